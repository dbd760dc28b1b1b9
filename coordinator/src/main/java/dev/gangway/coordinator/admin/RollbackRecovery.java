package dev.gangway.coordinator.admin;

import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobBackup;
import dev.gangway.coordinator.metadata.LogNodeRecord;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.NodeMode;
import dev.gangway.coordinator.metadata.Rollback;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.coordinator.scheduling.Fills;
import dev.gangway.coordinator.scheduling.JobTransitions;
import dev.gangway.protocol.admin.DataLossReport;
import dev.gangway.protocol.admin.DataLossReport.AffectedJob;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.cluster.IdRanges;
import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.MetadataCopy;
import dev.gangway.protocol.cluster.MetadataPosition;
import dev.gangway.protocol.cluster.ShardDeletions;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Builds the command with which coordinators continue from metadata that is older than the log.
 *
 * <ol>
 *   <li>Take jobs, topics, shards, replicas and deletions from the newest copy that a log node has stored.
 *   <li>Skip every id, attempt and leader epoch that the lost metadata may have used.
 *   <li>Restart the jobs from their commits, without the workers' newer state.
 * </ol>
 */
final class RollbackRecovery {
    /** Covers the changes that only an absent log node has recorded. */
    private static final int MARGIN = 1_000_000;

    private static final String CAUSE = "the coordinators continued from old metadata";

    private final Transaction transaction;
    private final Metadata metadata;
    private final List<String> losses = new ArrayList<>();
    private final List<AffectedJob> affectedJobs = new ArrayList<>();

    RollbackRecovery(Transaction transaction) {
        this.transaction = transaction;
        metadata = transaction.getMetadata();
    }

    DataLossReport acceptRollback(Rollback rollback, Collection<MetadataCopy> copies, long timeMs) {
        losses.add("the metadata after " + rollback.metadataPosition()
                + ": consumer offsets, changes of schemas, and drains");
        long recordedVersion = rollback.recordedTopologyVersion();
        long recordedTermNumber = rollback.recordedPosition().termNumber();
        for (MetadataCopy copy : copies) {
            recordedVersion = Math.max(recordedVersion, copy.topology().version());
            recordedTermNumber = Math.max(recordedTermNumber, copy.position().termNumber());
        }
        // Each id, attempt or leader epoch that was allocated has also raised the topology version.
        int skippedIdCount = Math.toIntExact(Math.max(0, recordedVersion - metadata.getTopologyVersion()) + MARGIN);
        copies.stream()
                .filter(copy -> !copy.topology().nodes().isEmpty())
                .max(Comparator.comparingLong(
                                (MetadataCopy copy) -> copy.topology().version())
                        .thenComparing(MetadataCopy::position, MetadataPosition.ORDER))
                .filter(copy -> !metadata.getLossRecords().getHistory().containsPosition(copy.position()))
                .ifPresent(copy -> {
                    adoptJobs(JobBackup.decodeJobs(copy.encodedJobs()));
                    adoptTopology(copy.topology());
                });
        long termNumber = Math.max(
                recordedTermNumber, metadata.getLossRecords().getPosition().termNumber());
        transaction.addChange(new Change.EndRollback(termNumber + MARGIN, skippedIdCount));
        List.copyOf(metadata.getJobs()).stream()
                .filter(job -> !job.state().hasEnded())
                .forEach(this::restartJob);
        return new DataLossReport(timeMs, losses, affectedJobs);
    }

    private void adoptJobs(List<Job> jobs) {
        for (Job known : List.copyOf(metadata.getJobs())) {
            Job fill = metadata.findFill(known);
            if (fill != null && jobs.stream().noneMatch(job -> job.id() == fill.id())) {
                Fills.deleteFill(transaction, known);
            }
            Job second = metadata.findOtherCopy(known);
            if (second != null && jobs.stream().noneMatch(job -> job.id() == second.id())) {
                transaction.addChange(new Change.DeleteJob(second.id()));
            }
        }
        jobs.forEach(job -> transaction.addChange(new Change.PutJob(job)));
    }

    private void adoptTopology(LogTopology topology) {
        applyDeletions(topology.deletions().shardIds());
        IdRanges deletedIds = metadata.getLossRecords()
                .getDeletions()
                .shardIds()
                .addRanges(topology.deletions().shardIds());
        for (LogNodeInfo node : topology.nodes()) {
            if (metadata.findLogNode(node.id()) == null) {
                transaction.addChange(new Change.PutLogNode(
                        new LogNodeRecord(node, node.address().host(), null, 0, NodeMode.ACTIVE).withAlive(false)));
            }
        }
        for (ShardInfo shard : topology.shards()) {
            if (!deletedIds.containsId(shard.id())) {
                transaction.addChange(new Change.PutShard(shard));
            }
        }
        transaction.addChange(new Change.PutDeletions(
                new ShardDeletions(deletedIds, topology.deletions().retiredReplicas())));
        topology.topics().stream()
                .filter(topic -> topic.shardIds().stream().noneMatch(deletedIds::containsId))
                .forEach(this::adoptTopic);
        for (TopicInfo topic : metadata.getTopics().stream().map(Topic::info).toList()) {
            if (topic.kind() == TopicKind.CHANGELOG && !isUsedByJob(topic)) {
                transaction.addChange(new Change.DeleteTopic(topic.id()));
            }
        }
    }

    private void applyDeletions(IdRanges deletedIds) {
        for (Job job : List.copyOf(metadata.getJobs())) {
            if (!job.state().hasEnded()
                    && job.definition().changelogShardIds().stream().anyMatch(deletedIds::containsId)) {
                JobTransitions.stopJob(transaction, job, JobState.CANCELED, "it had ended before " + CAUSE);
                affectedJobs.add(new AffectedJob(job.spec().name(), "had ended, and is canceled"));
            }
        }
        for (Topic topic : List.copyOf(metadata.getTopics())) {
            if (topic.info().shardIds().stream().anyMatch(deletedIds::containsId)) {
                transaction.addChange(new Change.DeleteTopic(topic.info().id()));
            }
        }
    }

    private void adoptTopic(TopicInfo info) {
        Topic known = metadata.findTopic(info.id());
        if (known == null && info.kind() != TopicKind.CHANGELOG) {
            // Output topics share shards, so the deletion of one leaves no deleted shard.
            Topic namesake = metadata.findTopic(info.name());
            if (namesake != null) {
                transaction.addChange(new Change.DeleteTopic(namesake.info().id()));
            }
            losses.add("the schema of topic " + info.name() + ", whose records are kept");
        }
        long jobId = metadata.getShard(info.shardIds().get(0)).jobId();
        transaction.addChange(new Change.PutTopic(new Topic(info, jobId, known == null ? null : known.schema())));
    }

    private boolean isUsedByJob(TopicInfo changelog) {
        return metadata.getCopiesAndFills().stream()
                .filter(job -> !job.state().hasEnded())
                .flatMap(job -> job.listAllStages().stream())
                .anyMatch(stage -> stage.changelogTopicId() == changelog.id());
    }

    private void restartJob(Job job) {

        JobTransitions.restartWithoutState(transaction, job, CAUSE);
        affectedJobs.add(new AffectedJob(
                job.spec().name(),
                "continues from committed_epoch=" + job.committed().epoch()));
    }
}
