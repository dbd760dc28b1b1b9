package dev.gangway.coordinator.admin;

import dev.gangway.coordinator.membership.LogSession;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.GroupOffsets;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.coordinator.scheduling.InputLosses;
import dev.gangway.coordinator.scheduling.JobSwitches;
import dev.gangway.coordinator.scheduling.JobTransitions;
import dev.gangway.coordinator.shard.ShardHealth;
import dev.gangway.protocol.admin.AdminError.Kind;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.DataLossReport;
import dev.gangway.protocol.admin.DataLossReport.AffectedJob;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.cluster.InputEnd;
import dev.gangway.protocol.cluster.LogPosition;
import dev.gangway.protocol.cluster.RecordedPosition;
import dev.gangway.protocol.cluster.RecoveryReport;
import dev.gangway.protocol.cluster.RecoveryReport.Wait;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.ShardReport;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.control.ConsumerOffset;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.log.OffsetGaps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Builds the command with which shards continue from what their replicas still hold. A shard that has lost its end
 * continues after a {@linkplain OffsetGaps gap}, and the jobs and consumer groups that had read further move back to that end.
 */
final class ShardLossRecovery {
    private final Transaction transaction;
    private final Metadata metadata;
    private final Membership membership;
    private final ShardHealth health;
    private final List<String> losses = new ArrayList<>();
    private final List<AffectedJob> affectedJobs = new ArrayList<>();
    private final Set<Long> jobIdsWithLostState = new TreeSet<>();

    ShardLossRecovery(Transaction transaction, Membership membership) {
        this.transaction = transaction;
        this.membership = membership;
        metadata = transaction.getMetadata();
        health = new ShardHealth(membership);
    }

    /** Covers the shards whose replicas all answer, and are known to be incomplete. */
    void acceptKnownLosses() {
        for (ShardInfo shard : List.copyOf(metadata.getShards())) {
            if (health.getRecoveryReport(shard).waitsFor().needsConsent()) {
                acceptLoss(shard);
            }
        }
        rebuildLostState();
    }

    /** Covers the waiting shards of which {@code nodeId}, which is now abandoned, was the last missing replica. A majority
     * that has reached the recorded position has lost nothing. */
    void acceptAbandonedReplicas(String nodeId) {
        for (ShardInfo shard : List.copyOf(metadata.getShards())) {
            if (shard.abandonedReplicas().contains(nodeId)
                    && health.getRecoveryReport(shard).waitsFor() != Wait.NONE
                    && !health.isServing(shard)
                    && listRemainingReplicas(shard).stream().allMatch(id -> canLoad(shard, id))
                    && listMissingBytes(shard).stream()
                                    .filter(bytes -> bytes <= 0)
                                    .count()
                            < shard.countMajority()) {
                if (shard.kind() != TopicKind.CHANGELOG) {
                    listRemainingReplicas(shard).forEach(id -> readEnd(shard, id));
                }
                acceptLoss(shard);
            }
        }
        rebuildLostState();
    }

    private boolean canLoad(ShardInfo shard, String nodeId) {
        ShardReport report = health.findReport(shard, nodeId);
        return report != null && report.state() != ShardReport.State.FAILED;
    }

    /**
     * Whether a remaining replica answers, but has not loaded its files. The shard's loss is then unknown, and the
     * replica may be waiting for an entry of the abandoned node.
     */
    boolean hasUnloadedReplica(ShardInfo shard) {
        return shard.kind() != TopicKind.CHANGELOG
                && health.getRecoveryReport(shard).waitsFor() != Wait.NONE
                && !health.isServing(shard)
                && listRemainingReplicas(shard).stream()
                        .anyMatch(id -> health.findReport(shard, id) != null
                                && findReplicaEnd(shard, id).isEmpty());
    }

    /** The shard may continue without a known loss, although a job's workers have read beyond its end. */
    void restartReaders(ShardInfo shard) {
        for (Job job : List.copyOf(metadata.getJobs())) {
            Topic input = metadata.findTopic(job.definition().inputTopicId());
            if (!job.state().hasEnded()
                    && input != null
                    && input.info().shardIds().contains(shard.id())) {
                JobTransitions.restartWithoutState(
                        transaction, job, "a replica of input shard " + shard.id() + " was abandoned");
            }
        }
    }

    DataLossReport createReport(long timeMs) {
        return new DataLossReport(timeMs, losses, affectedJobs);
    }

    /** Follows the rewinds of the input, which need the job's commit. */
    private void rebuildLostState() {
        for (long jobId : jobIdsWithLostState) {
            Job job = metadata.getJob(jobId);
            StateRebuild.rebuildState(transaction, job);
            addEffect(job, "has lost state, and computes it again from the retained input");
        }
    }

    private void acceptLoss(ShardInfo shard) {
        RecoveryReport report = health.getRecoveryReport(shard);
        List<TopicInfo> topics = metadata.getTopics().stream()
                .map(Topic::info)
                .filter(topic -> topic.shardIds().contains(shard.id()))
                .toList();
        boolean sealed = report.waitsFor() == Wait.SEALED_SEGMENTS;
        long lostBytes = Math.max(
                report.lostBytes(),
                sealed ? 0 : listMissingBytes(shard).stream().min(Long::compare).orElse(0L));
        String amount = lostBytes > 0
                ? lostBytes + (sealed ? " bytes and all older records" : " bytes at the end")
                : "possibly the last second";
        losses.add(amount + " of shard " + shard.id() + " ("
                + topics.stream().map(TopicInfo::name).collect(Collectors.joining(", ")) + ")");
        long leaderEpoch = shard.leaderEpoch() + 1;
        RecordedPosition recorded = metadata.getLossRecords().getShardPosition(shard.id());
        long offsetFloor = sealed || shard.kind() == TopicKind.CHANGELOG
                ? recorded.offsetFloor()
                : computeOffsetFloor(shard, recorded);
        transaction.addChange(new Change.PutShard(shard.withLeaderEpoch(leaderEpoch)));
        transaction.addChange(new Change.PutShardPositions(
                List.of(new RecordedPosition(shard.id(), recorded.position(), leaderEpoch, offsetFloor))));
        if (!sealed) {
            rewindConsumerGroups(shard, topics);
        }
        for (Job job : metadata.getJobs()) {
            boolean reads = topics.stream()
                    .anyMatch(topic -> topic.id() == job.definition().inputTopicId());
            if (job.state().hasEnded()) {
                if (reads && !sealed && job.state() == JobState.FINISHED) {
                    // If it continues as a live job, the records after the gap are new.
                    InputLosses.rewindInput(transaction, job, findEndOffsets(job, shard));
                }
            } else if (reads && sealed) {
                addEffect(job, "fails if it still needs the lost input of shard " + shard.id());
            } else if (reads) {
                rewindJob(metadata.findNewestCopy(job), shard);
            } else if (job.id() == shard.jobId() && shard.kind() == TopicKind.OUTPUT) {
                JobTransitions.restartWithoutState(
                        transaction, job, "output shard " + shard.id() + " continued after a loss");
                addEffect(
                        job,
                        "does not write the lost rows of shard " + shard.id()
                                + " again, and fails if nothing of that shard is left");
            } else if (job.id() == shard.jobId() && JobSwitches.hasStarted(job)) {
                jobIdsWithLostState.add(job.id());
            } else if (job.id() == shard.jobId()) {
                // The job has no state yet, but a shard that has lost a confirmed fence refuses writes until the next
                // one.
                JobTransitions.restartWithoutState(
                        transaction, job, "changelog shard " + shard.id() + " continued after a loss");
            }
        }
    }

    /** A record takes at least one byte of the log. The former floor counts too, since the records above it may be lost. */
    private long computeOffsetFloor(ShardInfo shard, RecordedPosition recorded) {
        InputEnd end = listRemainingReplicas(shard).stream()
                .flatMap(nodeId -> findReplicaEnd(shard, nodeId).stream())
                .max(Comparator.comparing(InputEnd::position))
                .orElse(new InputEnd(shard.id(), LogPosition.NONE, Map.of()));
        long endOffset = end.endOffsets().values().stream()
                .flatMap(offsets -> offsets.values().stream())
                .reduce(recorded.offsetFloor(), Math::max);
        long lostBytes = recorded.position().position() - end.position().position();
        return OffsetGaps.computeFloor(endOffset + Math.max(0, lostBytes));
    }

    /** A group that stayed beyond the shard's end would have a negative lag, and never reach the end. */
    private void rewindConsumerGroups(ShardInfo shard, List<TopicInfo> topics) {
        Set<Integer> topicIds = topics.stream().map(TopicInfo::id).collect(Collectors.toSet());
        Map<Integer, Map<Integer, Long>> endOffsetsByTopicId = new HashMap<>();
        for (GroupOffsets group : List.copyOf(metadata.getConsumerGroups())) {
            List<ConsumerOffset> rewound = new ArrayList<>();
            for (ConsumerOffset committed : group.offsets()) {
                Long endOffset = topicIds.contains(committed.topicId())
                        ? endOffsetsByTopicId
                                .computeIfAbsent(committed.topicId(), topicId -> findEndOffsets(topicId, shard))
                                .get(committed.partition())
                        : null;
                if (endOffset != null && endOffset < committed.offset()) {
                    rewound.add(new ConsumerOffset(
                            committed.topicId(), committed.partition(), endOffset, committed.metadata()));
                }
            }
            if (!rewound.isEmpty()) {
                transaction.addChange(
                        new Change.CommitOffsets(new GroupOffsets(group.name(), group.commitTimeMs(), rewound)));
            }
        }
    }

    private void rewindJob(Job job, ShardInfo shard) {
        Map<Integer, Long> endOffsets = findEndOffsets(job, shard);
        long lostCount = 0;
        for (SourceCheckpoint checkpoint : job.committed().checkpoints()) {
            lostCount +=
                    Math.max(0, checkpoint.offset() - endOffsets.getOrDefault(checkpoint.partition(), Long.MAX_VALUE));
        }
        InputLosses.rewindInput(transaction, job, endOffsets);
        JobTransitions.restartWithoutState(transaction, job, "input shard " + shard.id() + " continued after a loss");
        addEffect(
                job,
                (lostCount == 0 ? "may have read" : "has read at least " + lostCount) + " lost records of shard "
                        + shard.id() + ": their rows stay, and it "
                        + (job.spec().source().mode() == JobSpec.Mode.BACKFILL
                                ? "ends before them"
                                : "continues with the new records"));
    }

    /** Of the partitions of the job's input. */
    private Map<Integer, Long> findEndOffsets(Job job, ShardInfo shard) {
        return findEndOffsets(job.definition().inputTopicId(), shard);
    }

    /** Of every partition that the topic has in the shard. */
    private Map<Integer, Long> findEndOffsets(int topicId, ShardInfo shard) {
        TopicInfo topic = metadata.getTopic(topicId).info();
        Map<Integer, Long> endOffsets =
                new TreeMap<>(findEnd(shard).endOffsets().getOrDefault(topicId, Map.of()));
        IntStream.range(0, topic.partitionCount())
                .filter(partition -> topic.findShardId(partition) == shard.id())
                .forEach(partition -> endOffsets.putIfAbsent(partition, 0L));
        return endOffsets;
    }

    /** The end of the log that the election will adopt. */
    private InputEnd findEnd(ShardInfo shard) {
        return listRemainingReplicas(shard).stream()
                .map(nodeId -> readEnd(shard, nodeId))
                .max(Comparator.comparing(InputEnd::position))
                .orElseThrow();
    }

    private InputEnd readEnd(ShardInfo shard, String nodeId) {
        return findReplicaEnd(shard, nodeId)
                .orElseThrow(() -> new AdminException(
                        Kind.UNAVAILABLE, "log node " + nodeId + " has not reported the end of shard " + shard.id()));
    }

    private Optional<InputEnd> findReplicaEnd(ShardInfo shard, String nodeId) {
        LogSession session = membership.findLiveLogNode(nodeId);
        return (session == null ? List.<InputEnd>of() : session.getHeartbeat().inputEnds())
                .stream().filter(end -> end.shardId() == shard.id()).findFirst();
    }

    /** How far each remaining replica that answers is behind the recorded position. */
    private List<Long> listMissingBytes(ShardInfo shard) {
        LogPosition recorded =
                metadata.getLossRecords().getShardPosition(shard.id()).position();
        return listRemainingReplicas(shard).stream()
                .map(nodeId -> health.findReport(shard, nodeId))
                .filter(Objects::nonNull)
                .map(report -> recorded.position() - report.progress().syncedPosition())
                .toList();
    }

    private static List<String> listRemainingReplicas(ShardInfo shard) {
        return shard.replicas().stream()
                .filter(nodeId -> !shard.abandonedReplicas().contains(nodeId))
                .toList();
    }

    private void addEffect(Job job, String effect) {
        affectedJobs.add(new AffectedJob(job.spec().name(), effect));
    }
}
