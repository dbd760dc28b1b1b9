package dev.gangway.coordinator.recovery;

import dev.gangway.coordinator.lifecycle.JobTransitions;
import dev.gangway.coordinator.membership.History;
import dev.gangway.coordinator.membership.MetadataRollbackDetector;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.ClusterOrigin;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobBackup;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.LogNodeRecord;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.NodeMode;
import dev.gangway.coordinator.metadata.Rollback;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.coordinator.update.JobSchemas;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.DataLossReport;
import dev.gangway.protocol.admin.DataLossReport.AffectedJob;
import dev.gangway.protocol.admin.OutputSchemas;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.cluster.IdRanges;
import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.MetadataExcerpt;
import dev.gangway.protocol.cluster.MetadataPosition;
import dev.gangway.protocol.cluster.RecordedPosition;
import dev.gangway.protocol.cluster.ShardDeletions;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.JobSpec;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the command with which coordinators continue from metadata that is older than the log, or from one {@link History}
 * of a fork. Then the cluster takes a new id, which refuses the directories and backups of the others. Unless the
 * coordinators' own history is kept:
 *
 * <ol>
 *   <li>Take nodes, jobs, topics, shards, replicas and deletions from the history's newest copy. The metadata
 *       need not be its ancestor: two histories give other meanings to the same ids.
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
    private final Set<MetadataPosition> acceptedTerms = new LinkedHashSet<>();
    private final List<String> losses = new ArrayList<>();
    private final List<AffectedJob> affectedJobs = new ArrayList<>();

    RollbackRecovery(Transaction transaction) {
        this.transaction = transaction;
        metadata = transaction.getMetadata();
    }

    /** @param historyId null if the operator has chosen no history */
    DataLossReport acceptRollback(
            Rollback rollback,
            MetadataRollbackDetector rollbackDetector,
            List<String> missingNodeIds,
            @Nullable String historyId,
            long timeMs) {
        Optional<History> chosen = historyId == null
                ? rollbackDetector.findCompleteHistory()
                : rollbackDetector.listHistories().stream()
                        .filter(history -> history.getId().equals(historyId))
                        .findFirst();
        History kept = chosen.orElseThrow(() -> new AdminException(
                AdminError.Kind.CONFLICT,
                (historyId == null ? "" : "no history has id=" + historyId + "; ") + rollbackDetector.describeWait()));
        if (historyId == null) {
            acceptedTerms.addAll(metadata.getLossRecords().getHistory().listTerms());
            // An absent node may be further in one of these terms.
            Stream.concat(
                            Stream.of(rollback.recordedPosition()),
                            rollbackDetector.listSummaries().stream().map(MetadataExcerpt::position))
                    .filter(position -> !metadata.getLossRecords().getHistory().recordsPosition(position))
                    .forEach(position -> acceptedTerms.add(
                            new MetadataPosition(position.termNumber(), position.termId(), Long.MAX_VALUE)));
            continueFromLog(rollback, kept, rollbackDetector, missingNodeIds);
            return new DataLossReport(timeMs, losses, affectedJobs);
        }
        for (History other : rollbackDetector.listHistories()) {
            List<String> nodeIds = new ArrayList<>(rollbackDetector.listNodeIds(other));
            nodeIds.removeAll(rollbackDetector.listNodeIds(kept));
            if (!other.getId().equals(historyId)) {
                losses.add("history " + other.getId() + " since the fork. Its log nodes " + nodeIds
                        + " are refused until they start with empty directories");
            }
        }
        losses.add("the use of earlier metadata backups, since the cluster takes a new id");
        if (kept.copy() == null) {
            transaction.addChange(new Change.RecordRollback(null));
        } else {
            continueFromLog(rollback, kept, rollbackDetector, missingNodeIds);
        }
        UUID clusterId =
                UUID.nameUUIDFromBytes((metadata.getClusterId() + historyId + timeMs).getBytes(StandardCharsets.UTF_8));
        ClusterOrigin.planClusterId(
                        metadata,
                        clusterId.toString(),
                        metadata.getLossRecords().getOrigin().groupIdentity())
                .forEach(transaction::addChange);
        return new DataLossReport(timeMs, losses, affectedJobs);
    }

    private void continueFromLog(
            Rollback rollback, History kept, MetadataRollbackDetector rollbackDetector, List<String> missingNodeIds) {
        losses.add("the metadata after " + rollback.metadataPosition()
                + ": consumer offsets, and changes of input topics' schemas");
        if (!rollbackDetector.containsServedMetadata(kept)) {
            transaction.addChange(new Change.ResetOffsets());
            losses.add("all consumer offsets, which count the records of another history. They are set to 0");
        }
        acceptedTerms.addAll(kept.terms().listTerms());
        long recordedVersion = rollback.recordedTopologyVersion();
        long recordedTermNumber = rollback.recordedPosition().termNumber();
        for (MetadataExcerpt copy : rollbackDetector.listSummaries()) {
            recordedVersion = Math.max(recordedVersion, copy.topology().version());
            recordedTermNumber = Math.max(recordedTermNumber, copy.position().termNumber());
        }
        // Each id, attempt or leader epoch that was allocated has also raised the topology version.
        int skippedIdCount = Math.toIntExact(Math.max(0, recordedVersion - metadata.getTopologyVersion()) + MARGIN);
        if (kept.copy() != null) {
            adoptCopy(kept.copy(), kept, rollbackDetector);
        }
        acceptMissingNodes(rollback, rollbackDetector, missingNodeIds);
        long termNumber = Math.max(
                recordedTermNumber, metadata.getLossRecords().getPosition().termNumber());
        transaction.addChange(new Change.EndRollback(termNumber + MARGIN, skippedIdCount, List.copyOf(acceptedTerms)));
        List.copyOf(metadata.getJobs()).stream()
                .filter(job -> !job.state().hasEnded())
                .forEach(this::restartJob);
    }

    private void adoptCopy(MetadataExcerpt copy, History kept, MetadataRollbackDetector rollbackDetector) {
        JobBackup backup = JobBackup.decodeBackup(copy.encodedJobs());
        transaction.addChange(new Change.RaiseClusterVersion(backup.clusterVersion()));
        if (backup.nodes() != null) {
            // Precedes the topology, in which a log node may have a former worker's id.
            List.copyOf(metadata.getWorkers())
                    .forEach(worker -> transaction.addChange(new Change.DeleteNode(worker.id())));
        }
        adoptJobs(backup.jobs());
        deleteFormerTopics(copy.topology(), kept, rollbackDetector);
        adoptTopology(copy.topology());
        adoptIncarnations(copy.topology(), rollbackDetector);
        adoptNodes(backup.nodes());
        backup.shardPositions().forEach(this::adoptShardPosition);
        backup.offsetFloors().forEach(this::adoptOffsetFloor);
    }

    /** Any log node may be the only one with the newest copy, so a majority does not suffice. */
    private void acceptMissingNodes(
            Rollback rollback, MetadataRollbackDetector rollbackDetector, List<String> acceptedNodeIds) {
        List<String> missingNodeIds = Stream.concat(
                        metadata.getLogNodes().stream().map(LogNodeRecord::id), Stream.of(rollback.nodeId()))
                .distinct()
                .filter(nodeId -> !rollbackDetector.hasRegistered(nodeId))
                .toList();
        if (missingNodeIds.isEmpty()) {
            return;
        }
        String nodeList = String.join(",", missingNodeIds);
        String loss = "every change that only log nodes " + nodeList
                + " have recorded: newer topics with all their records, newer jobs and stages with their rows, and the records that an earlier, shorter retention deletes";
        if (!acceptedNodeIds.containsAll(missingNodeIds)) {
            throw new AdminException(
                    AdminError.Kind.CONFLICT,
                    "log nodes " + nodeList
                            + " have not registered, and may have newer metadata. Start them, and repeat the command. If they will not return, add `--missing-nodes "
                            + nodeList + "`, which loses " + loss);
        }
        losses.add(loss);
    }

    private void adoptJobs(List<Job> jobs) {
        for (Job known : metadata.getJobs()) {
            if (!known.state().hasEnded()
                    && jobs.stream()
                            .noneMatch(
                                    job -> job.spec().name().equals(known.spec().name()))) {
                affectedJobs.add(new AffectedJob(known.spec().name(), "is unknown to the log nodes, and is removed"));
            }
        }
        for (Job known : List.copyOf(metadata.getCopiesAndBootstraps())) {
            if (jobs.stream().noneMatch(job -> job.id() == known.id() && job.firstCopyId() == known.firstCopyId())) {
                transaction.addChange(new Change.DeleteJob(known.id()));
            }
        }
        jobs.forEach(job -> transaction.addChange(new Change.PutJob(job)));
    }

    /**
     * Deletes the topics that {@code topology} lacks, with their offsets and recorded positions. One stays if a log node
     * of {@code kept} stores it under ids that {@code topology} has never used.
     */
    private void deleteFormerTopics(LogTopology topology, History kept, MetadataRollbackDetector rollbackDetector) {
        for (TopicInfo topic : metadata.getTopics().stream().map(Topic::info).toList()) {
            if (topology.topics().stream().anyMatch(other -> isSameTopic(topic, other))) {
                continue;
            }
            boolean reusedId = topology.topics().stream().anyMatch(other -> other.id() == topic.id());
            boolean knownShards =
                    topic.shardIds().stream().anyMatch(topology.deletions().shardIds()::containsId)
                            || topology.shards().stream()
                                    .anyMatch(shard -> topic.shardIds().contains(shard.id()));
            if (reusedId
                    || knownShards
                    || topic.shardIds().stream().noneMatch(id -> rollbackDetector.storesShard(kept, id))) {
                transaction.addChange(new Change.DeleteTopic(topic.id()));
                if ((reusedId || !knownShards) && topic.kind() != TopicKind.CHANGELOG) {
                    losses.add("topic " + topic.name() + " of the restored metadata, which the log nodes do not have");
                }
            }
        }
    }

    private static boolean isSameTopic(TopicInfo topic, TopicInfo other) {
        return topic.id() == other.id()
                && topic.kind() == other.kind()
                && topic.name().equals(other.name())
                && topic.partitionCount() == other.partitionCount()
                && topic.shardIds().equals(other.shardIds());
    }

    /** No shard of {@code topology} counts as deleted, whatever the metadata has recorded for its id. */
    private void adoptTopology(LogTopology topology) {
        for (LogNodeInfo node : topology.nodes()) {
            LogNodeRecord known = metadata.findLogNode(node.id());
            // The restored coordinators may have registered an empty node under another node's broker id.
            if (known == null || known.info().brokerId() != node.brokerId()) {
                transaction.addChange(new Change.PutLogNode(
                        new LogNodeRecord(node, node.address().host(), null, 0, NodeMode.ACTIVE).withAlive(false)));
            }
        }
        IdRanges deletedIds = metadata.getLossRecords()
                .getDeletions()
                .shardIds()
                .addRanges(topology.deletions().shardIds());
        for (ShardInfo shard : topology.shards()) {
            transaction.addChange(new Change.PutShard(shard));
            deletedIds = deletedIds.removeId(shard.id());
        }
        transaction.addChange(new Change.PutDeletions(
                new ShardDeletions(deletedIds, topology.deletions().retiredReplicas())));
        topology.topics().forEach(this::adoptTopic);
        for (TopicInfo topic : metadata.getTopics().stream().map(Topic::info).toList()) {
            if (topic.kind() == TopicKind.CHANGELOG && !isUsedByJob(topic)) {
                transaction.addChange(new Change.DeleteTopic(topic.id()));
            }
        }
        deleteRemovedNodes(topology);
    }

    /**
     * Keeps the replicas of a node open that has restarted since the old metadata. Only the recorded incarnation gets assignments, so a
     * process with open shards and the newest topology has had no successor.
     */
    private void adoptIncarnations(LogTopology topology, MetadataRollbackDetector rollbackDetector) {
        for (LogNodeInfo node : topology.nodes()) {
            NodeMessage.RegisterLogNode registration = rollbackDetector.findRegistration(node.id());
            MetadataExcerpt copy = registration == null ? null : registration.metadata();
            if (registration != null
                    && registration.hasOpenShards()
                    && copy != null
                    && copy.topology().version() == topology.version()
                    && copy.topology().clusterId().equals(metadata.getClusterId())) {
                transaction.addChange(new Change.PutLogNode(new LogNodeRecord(
                        node,
                        registration.host(),
                        registration.zone(),
                        registration.incarnation(),
                        metadata.getLogNode(node.id()).mode())));
            }
        }
    }

    private void adoptNodes(JobBackup.@Nullable Nodes nodes) {
        if (nodes == null) {
            losses.add("later drains, and removals of workers and of running log nodes");
            return;
        }
        nodes.workers().forEach(worker -> transaction.addChange(new Change.PutWorker(worker)));
        for (LogNodeRecord node : List.copyOf(metadata.getLogNodes())) {
            NodeMode mode = nodes.logNodeModes().getOrDefault(node.id(), node.mode());
            if (mode != node.mode()) {
                transaction.addChange(new Change.PutLogNode(node.withMode(mode)));
            }
        }
    }

    /** The metadata's own position may be of an abandoned history, which the log never reaches. */
    private void adoptShardPosition(RecordedPosition position) {
        long knownFloor =
                metadata.getLossRecords().getShardPosition(position.shardId()).offsetFloor();
        transaction.addChange(new Change.PutShardPositions(List.of(position)));
        adoptOffsetFloor(position.shardId(), knownFloor);
    }

    private void adoptOffsetFloor(int shardId, long offsetFloor) {
        RecordedPosition recorded = metadata.getLossRecords().getShardPosition(shardId);
        if (offsetFloor > recorded.offsetFloor()) {
            transaction.addChange(new Change.PutShardPositions(List.of(recorded.withOffsetFloor(offsetFloor))));
        }
    }

    private void deleteRemovedNodes(LogTopology topology) {
        for (LogNodeRecord node : List.copyOf(metadata.getLogNodes())) {
            if (topology.nodes().stream().noneMatch(other -> other.id().equals(node.id()))
                    && metadata.getShards().stream().noneMatch(shard -> shard.hasCopy(node.id()))) {
                transaction.addChange(new Change.DeleteNode(node.id()));
            }
        }
    }

    private void adoptTopic(TopicInfo info) {
        Topic known = metadata.findTopic(info.id());
        if (known == null && info.kind() != TopicKind.CHANGELOG) {
            Topic namesake = metadata.findTopic(info.name());
            if (namesake != null) {
                transaction.addChange(new Change.DeleteTopic(namesake.info().id()));
            }
        }
        if (known == null && info.kind() == TopicKind.INPUT) {
            losses.add("any declared schema of topic " + info.name() + ", whose records are kept");
        }
        long jobId = metadata.getShard(info.shardIds().get(0)).jobId();
        Topic topic = known == null ? new Topic(info, jobId, null) : known.replaceInfo(info);
        TopicSchema schema = info.kind() == TopicKind.OUTPUT ? findOutputSchema(info, jobId) : findReaderSchema(topic);
        Topic adopted = schema == null ? topic : topic.replaceSchema(schema);
        Job reader = JobSchemas.findShortestReader(metadata, info.id()).orElse(null);
        if (info.kind() == TopicKind.INPUT && adopted.schema() != null && reader != null) {
            adopted = adopted.replaceSchema(JobSchemas.appendReaderFields(adopted.schema(), reader.spec()));
        }
        // The change contains the schema, and all schemas together may be a large part of the heap.
        if (!adopted.equals(known)) {
            transaction.addChange(new Change.PutTopic(adopted));
        }
    }

    /** The schema that the writer gave the topic when it was submitted or last updated. */
    private @Nullable TopicSchema findOutputSchema(TopicInfo info, long jobId) {
        int topicId = info.id();
        Job writer = metadata.findJob(jobId);
        if (writer == null) {
            return null;
        }
        JobDefinition definition = writer.definition();
        if (definition.exceptionsTopicId() == topicId || info.hasCorrections()) {
            return OutputSchemas.JSON;
        }
        for (JobDefinition.Stage stage : definition.listCurrentStages()) {
            if (stage.outputTopicId() == topicId) {
                return stage.stageId() == JobSpec.DEDUPLICATE_STAGE_ID
                        ? OutputSchemas.getInputSchema(writer.spec())
                        : OutputSchemas.buildCountSchema(writer.spec(), definition.findWindow(stage.stageId()));
            }
        }
        return definition.removedStages().stream()
                .filter(removed -> removed.outputTopicId() == topicId)
                .findFirst()
                .map(removed -> OutputSchemas.buildCountSchema(writer.spec(), removed.window()))
                .orElse(null);
    }

    /**
     * The schema of the topic's shortest raw Avro reader.
     * Otherwise that of its newest reader, preferably of one that has not ended: it passed the checks against the
     * lost schema last. Null if the topic keeps its schema, which only a reader that has not ended can contradict.
     */
    private @Nullable TopicSchema findReaderSchema(Topic topic) {
        TopicSchema known = topic.schema();
        return JobSchemas.findShortestReader(metadata, topic.info().id())
                .or(() -> metadata.getJobs().stream()
                        .filter(job ->
                                job.definition().inputTopicId() == topic.info().id())
                        .max(Comparator.comparing((Job job) -> !job.state().hasEnded())
                                .thenComparingLong(Job::id)))
                .filter(job ->
                        known == null || !(job.state().hasEnded() || JobSchemas.canReadSchema(job.spec(), known)))
                .map(job -> OutputSchemas.getInputSchema(job.spec()))
                .orElse(null);
    }

    private boolean isUsedByJob(TopicInfo changelog) {
        return metadata.getCopiesAndBootstraps().stream()
                .filter(job -> !job.state().hasEnded())
                .flatMap(job -> job.listAllStages().stream())
                .anyMatch(stage -> stage.changelogTopicId() == changelog.id());
    }

    private void restartJob(Job job) {
        JobTransitions.restartWithoutState(transaction, job, CAUSE);
        affectedJobs.add(new AffectedJob(
                job.spec().name(),
                "continues from committed_epoch=" + job.findCommittedEpoch().epoch()));
    }
}
