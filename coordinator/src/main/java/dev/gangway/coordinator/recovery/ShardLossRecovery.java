package dev.gangway.coordinator.recovery;

import dev.gangway.coordinator.lifecycle.JobSwitches;
import dev.gangway.coordinator.lifecycle.JobTransitions;
import dev.gangway.coordinator.membership.LogSession;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.GroupOffsets;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.coordinator.shard.ShardHealth;
import dev.gangway.protocol.admin.AdminError.Kind;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.DataLossReport;
import dev.gangway.protocol.admin.DataLossReport.AffectedJob;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.Succession;
import dev.gangway.protocol.cluster.AcceptedLoss;
import dev.gangway.protocol.cluster.InputEnd;
import dev.gangway.protocol.cluster.RecordedPosition;
import dev.gangway.protocol.cluster.RecoveryReport;
import dev.gangway.protocol.cluster.RecoveryReport.Wait;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.ShardReport;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.control.ConsumerOffset;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogPosition;
import dev.gangway.protocol.log.LostOffsets;
import dev.gangway.protocol.wire.VersionRange;
import java.time.Instant;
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
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the command with which shards continue from what their replicas still hold. A shard that has lost its end
 * continues after a {@linkplain LostOffsets gap}. The jobs that read or write it get {@link Successors}, a job that has lost
 * only state rebuilds it, and the consumer groups that had read further move back.
 */
final class ShardLossRecovery {
    private final Transaction transaction;
    private final Metadata metadata;
    private final Membership membership;
    private final ShardHealth health;
    private final Successors successors;
    private final List<String> losses = new ArrayList<>();
    private final List<AffectedJob> affectedJobs = new ArrayList<>();
    private final Set<Long> jobIdsWithLostState = new TreeSet<>();

    ShardLossRecovery(Transaction transaction, Membership membership) {
        this.transaction = transaction;
        this.membership = membership;
        metadata = transaction.getMetadata();
        health = new ShardHealth(membership);
        successors = new Successors(transaction, health);
    }

    /** Covers the shards whose replicas all answer, and are known to be incomplete. */
    void acceptKnownLosses() {
        for (ShardInfo shard : List.copyOf(metadata.getShards())) {
            if (health.getRecoveryReport(shard).waitsFor().needsApproval()) {
                acceptLoss(shard);
            }
        }
    }

    /** Covers the waiting shards of which {@code nodeId}, which is now abandoned, was the last missing replica. A majority
     * that has reached the recorded position has lost nothing. */
    void acceptAbandonedReplicas(String nodeId) {
        for (ShardInfo shard : List.copyOf(metadata.getShards())) {
            if (shard.abandonedReplicas().contains(nodeId)
                    && isWaiting(shard)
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
    }

    /** A leader reports no wait at the start of each election, such as the one after the previous abandonment. */
    private boolean isWaiting(ShardInfo shard) {
        return health.getRecoveryReport(shard).waitsFor() != Wait.NONE
                || listRemainingReplicas(shard).size() < shard.countMajority();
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

    /** Follows the accepted losses. */
    DataLossReport recoverJobs(long timeMs) {
        for (long jobId : jobIdsWithLostState) {
            Job job = metadata.getJob(jobId);
            if (!successors.containsJob(job)) {
                StateRebuild.rebuildState(transaction, job);
                addEffect(job, "has lost state, and computes it again from the retained input");
            }
        }
        try {
            List<Succession> successions = successors.replaceJobs(membership.estimateLogTimeOrWallClockMs());
            affectedJobs.addAll(successors.listLimits());
            return new DataLossReport(timeMs, losses, affectedJobs, successions);
        } catch (AdminException e) {
            if (e.getError().kind() != Kind.UNAVAILABLE || membership.isIncomplete()) {
                throw e;
            }
            throw new AdminException(
                    Kind.CONFLICT,
                    "start new log nodes first, because the loss gives jobs new output topics: " + e.getMessage());
        }
    }

    private void acceptLoss(ShardInfo shard) {
        requireOffsets(shard);
        RecoveryReport report = health.getRecoveryReport(shard);
        List<TopicInfo> topics = metadata.getTopics().stream()
                .map(Topic::info)
                .filter(topic -> topic.shardIds().contains(shard.id()))
                .toList();
        boolean sealed = report.waitsFor() == Wait.SEALED_SEGMENTS;
        long lostBytes = Math.max(
                report.lostBytes(),
                sealed ? 0 : listMissingBytes(shard).stream().min(Long::compare).orElse(0L));
        RecordedPosition recorded = metadata.getLossRecords().getShardPosition(shard.id());
        boolean known = lostBytes > 0
                || sealed
                || report.waitsFor() == Wait.RECORDED_POSITION
                || (shard.kind() != TopicKind.CHANGELOG && hasReaderBeyondEnd(shard));
        String amount = lostBytes > 0
                ? lostBytes + (sealed ? " bytes and all older records" : " bytes at the end")
                : known ? "the end" : "possibly the last second";
        losses.add(amount + " of shard " + shard.id() + " ("
                + topics.stream().map(TopicInfo::name).collect(Collectors.joining(", ")) + ")"
                + (known ? "" : describeUnrecordedLoss(shard)));
        long leaderEpoch = shard.leaderEpoch() + 1;
        // A writer that knows of no lost row sends the unconfirmed ones again, at the same offsets.
        boolean hasGap = !sealed && (shard.kind() == TopicKind.INPUT || (known && shard.kind() == TopicKind.OUTPUT));
        long offsetFloor = hasGap ? computeOffsetFloor(shard, recorded) : recorded.offsetFloor();
        // A leader drops lost segments only in the epoch of the approval, so that of a lost end skips this epoch.
        transaction.addChange(new Change.PutShard(shard.withLeaderEpoch(sealed ? leaderEpoch : leaderEpoch + 1)));
        transaction.addChange(new Change.PutShardPositions(List.of(new RecordedPosition(
                shard.id(), recorded.position(), leaderEpoch, offsetFloor, findAcceptedLoss(shard, sealed)))));
        if (hasGap) {
            rewindConsumerGroups(shard, topics);
        }
        if (known && shard.kind() != TopicKind.CHANGELOG) {
            listReaders(shard).forEach(job -> recoverReader(job, shard, sealed));
        }
        Job writer = metadata.findJob(shard.jobId());
        if (writer != null && shard.kind() == TopicKind.CHANGELOG) {
            recoverState(writer, shard, known || !hasCommittedState(writer, shard, recorded));
        } else if (writer != null && known) {
            recoverWriter(writer, shard, sealed);
        }
    }

    /** A shard also commits without the coordinators, whose recorded position then stays behind. */
    private String describeUnrecordedLoss(ShardInfo shard) {
        long clockMs = findReportedEnd(shard).clockMs();
        return ", or everything" + (clockMs == 0 ? "" : " after " + Instant.ofEpochMilli(clockMs))
                + " if its lost replicas ran without the coordinators";
    }

    /** The extent from which the report, the successors and the rewinds are derived; null before cluster version 8. */
    private @Nullable AcceptedLoss findAcceptedLoss(ShardInfo shard, boolean sealed) {
        if (metadata.getClusterVersion() < VersionRange.VERSION_8) {
            return null;
        } else if (!sealed) {
            return new AcceptedLoss(findReportedEnd(shard).position(), 0);
        }
        long endPosition = readEnd(shard, shard.leader()).lostSegmentsEndPosition();
        if (endPosition == 0) {
            throw new AdminException(
                    Kind.UNAVAILABLE,
                    "log node " + shard.leader() + " has not reported the lost segments of shard " + shard.id());
        }
        return new AcceptedLoss(null, endPosition);
    }

    /** Each commit records the positions that it needs. Those of earlier releases did not, and have no field values either. */
    private boolean hasCommittedState(Job job, ShardInfo shard, RecordedPosition recorded) {
        return !metadata.findNewestCopy(job).progress().hasValueByField().isEmpty()
                && listRemainingReplicas(shard).stream()
                        .flatMap(nodeId -> findReplicaEnd(shard, nodeId).stream())
                        .anyMatch(end -> end.position().compareTo(recorded.position()) >= 0);
    }

    /** The running attempt may depend on lost entries even if its last commit does not. */
    private void recoverState(Job job, ShardInfo shard, boolean isCommitLost) {
        if (isCommitLost && JobSwitches.hasStarted(job)) {
            jobIdsWithLostState.add(job.id());
        } else {
            JobTransitions.restartWithoutState(
                    transaction, job, "changelog shard " + shard.id() + " may have lost data");
        }
    }

    private void recoverReader(Job job, ShardInfo shard, boolean sealed) {
        String cause = "its input has a gap in shard " + shard.id();
        if (sealed) {
            Map<Integer, Long> startOffsets = readEnd(shard, shard.leader())
                    .startOffsets()
                    .getOrDefault(job.definition().inputTopicId(), Map.of());
            if (JobSwitches.mayHaveRows(job) && needsOffsetsBelow(job, startOffsets)) {
                successors.addJob(job, Watermarks.MAX, cause);
            }
            return;
        }
        Map<Integer, Long> endOffsets = findEndOffsets(job.definition().inputTopicId(), shard);
        if (job.spec().source().mode() == JobSpec.Mode.BACKFILL
                && job.state() != JobState.CANCELED
                && !job.findCommittedEpoch().checkpoints().isEmpty()
                && !exceedsOffsets(job, SourceCheckpoint::readEndOffset, endOffsets)) {
            return;
        }
        transaction.addChange(new Change.RewindInput(job.id(), endOffsets, Watermarks.MIN));
        if (job.state() == JobState.FINISHED && job.lineage().successor() == null) {
            metadata.listCopies(job)
                    .forEach(copy -> transaction.addChange(new Change.PutJob(copy.withoutCheckpoints())));
            addEffect(job, "keeps the rows of its lost input, and cannot continue as a live job");
        } else {
            replaceJob(job, cause, () -> successors.addJob(job, findEnd(shard).clockMs(), cause));
        }
    }

    private void recoverWriter(Job job, ShardInfo shard, boolean sealed) {
        String cause = "its output has a gap in shard " + shard.id();
        if (metadata.findTopic(job.definition().inputTopicId()) == null) {
            addEffect(job, "cannot compute its lost rows again, because its input topic was deleted");
        } else if (!sealed) {
            replaceJob(job, cause, () -> successors.addJob(job, findEnd(shard).clockMs(), cause));
        } else if (job.lineage().successor() == null) {
            replaceJob(job, cause, () -> successors.addJobWithoutOldRows(job, cause));
        }
    }

    /** A job without rows only starts again. A shard that has lost a confirmed fence refuses writes until the next one. */
    private void replaceJob(Job job, String cause, Runnable addSuccessor) {
        if (JobSwitches.mayHaveRows(job) || job.state().hasEnded()) {
            addSuccessor.run();
        } else {
            JobTransitions.restartWithoutState(transaction, job, cause);
        }
    }

    private List<Job> listReaders(ShardInfo shard) {
        return metadata.getJobs().stream()
                .filter(job -> {
                    Topic input = metadata.findTopic(job.definition().inputTopicId());
                    return input != null && input.info().shardIds().contains(shard.id());
                })
                .toList();
    }

    private boolean hasReaderBeyondEnd(ShardInfo shard) {
        return listReaders(shard).stream()
                .anyMatch(job -> !job.state().hasEnded()
                        && exceedsOffsets(
                                job,
                                SourceCheckpoint::offset,
                                findEndOffsets(job.definition().inputTopicId(), shard)));
    }

    private boolean exceedsOffsets(Job job, ToLongFunction<SourceCheckpoint> offset, Map<Integer, Long> endOffsets) {
        return metadata.findNewestCopy(job).findCommittedEpoch().checkpoints().stream()
                .anyMatch(checkpoint -> offset.applyAsLong(checkpoint)
                        > endOffsets.getOrDefault(checkpoint.partition(), Long.MAX_VALUE));
    }

    private boolean needsOffsetsBelow(Job job, Map<Integer, Long> startOffsets) {
        return !job.state().hasEnded()
                && Stream.concat(metadata.listCopies(job).stream(), metadata.listBootstraps(job).stream())
                        .flatMap(reader -> reader.findCommittedEpoch().checkpoints().stream())
                        .anyMatch(checkpoint ->
                                checkpoint.offset() < startOffsets.getOrDefault(checkpoint.partition(), 0L));
    }

    /** A record takes at least one byte of the log. The former floor counts too, since the records above it may be lost. */
    private long computeOffsetFloor(ShardInfo shard, RecordedPosition recorded) {
        InputEnd end = findReportedEnd(shard);
        long endOffset = end.endOffsets().values().stream()
                .flatMap(offsets -> offsets.values().stream())
                .reduce(recorded.offsetFloor(), Math::max);
        long lostBytes = recorded.position().position() - end.position().position();
        return LostOffsets.computeFloor(endOffset + Math.max(0, lostBytes));
    }

    /** A group that stayed beyond the shard's end would have a negative lag, and never reach the end. */
    private void rewindConsumerGroups(ShardInfo shard, List<TopicInfo> topics) {
        Set<Integer> topicIds = topics.stream().map(TopicInfo::id).collect(Collectors.toSet());
        Map<Integer, Map<Integer, Long>> endOffsetsByTopicId = new HashMap<>();
        for (GroupOffsets group : List.copyOf(metadata.getConsumerGroups().listOffsets())) {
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

    /** Like {@link #findEnd}, but ignores the replicas that have reported none. */
    private InputEnd findReportedEnd(ShardInfo shard) {
        return listRemainingReplicas(shard).stream()
                .flatMap(nodeId -> findReplicaEnd(shard, nodeId).stream())
                .max(Comparator.comparing(InputEnd::position))
                .orElse(new InputEnd(shard.id(), LogPosition.NONE, 0, Map.of(), Map.of(), 0, false));
    }

    private InputEnd readEnd(ShardInfo shard, String nodeId) {
        return findReplicaEnd(shard, nodeId)
                .orElseThrow(() -> new AdminException(
                        Kind.UNAVAILABLE, "log node " + nodeId + " has not reported the end of shard " + shard.id()));
    }

    private Optional<InputEnd> findReplicaEnd(ShardInfo shard, String nodeId) {
        LogSession session = membership.findLiveLogNode(nodeId);
        return Optional.ofNullable(session == null ? null : session.findInputEnd(shard.id()));
    }

    /** Heartbeats omit the offsets of many partitions. They arrive for all shards before the command is repeated. */
    private void requireOffsets(ShardInfo shard) {
        if (listRemainingReplicas(shard).stream()
                .flatMap(nodeId -> findReplicaEnd(shard, nodeId).stream())
                .anyMatch(InputEnd::omitsOffsets)) {
            membership.getLogNodes().forEach(node -> node.sendMessage(new CoordinatorMessage.RequestEndOffsets()));
            throw new AdminException(
                    Kind.UNAVAILABLE, "the log nodes have not reported the end offsets of shard " + shard.id());
        }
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
