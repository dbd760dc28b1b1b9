package dev.gangway.coordinator.metadata;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.gangway.protocol.admin.DataLossReport;
import dev.gangway.protocol.admin.Incident;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.RestartPhases;
import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.cluster.MetadataPosition;
import dev.gangway.protocol.cluster.RecordCounts;
import dev.gangway.protocol.cluster.RecordedPosition;
import dev.gangway.protocol.cluster.ShardDeletions;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.control.GroupMembership;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.registry.SchemaRegistry;
import dev.gangway.protocol.registry.WriterSchema;
import dev.gangway.protocol.wire.Since;
import dev.gangway.protocol.wire.VersionRange;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One change of the {@link Metadata}. The leader decides; a change only records the decision. The simple name of each
 * type and its component names are part of the stored format.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
public sealed interface Change {
    void applyTo(Metadata metadata);

    record InitializeCluster(String clusterId) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.initializeCluster(clusterId);
        }
    }

    record RaiseClusterVersion(int version) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            if (version > metadata.getClusterVersion()) {
                metadata.raiseClusterVersion(version);
                metadata.advanceTopologyVersion();
            }
        }
    }

    record PutOrigin(ClusterOrigin origin) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.getLossRecords().setOrigin(origin);
        }
    }

    /** The first change of each leader term. */
    record BeginTerm(long termId) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.beginTerm(termId);
        }
    }

    record RecordLeader(String nodeId, long timeMs) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            // A replica of release 0.6.0 must compute the same metadata.
            OptionalLong lastCommitMs = metadata.getClusterVersion() < VersionRange.VERSION_8
                    ? OptionalLong.empty()
                    : metadata.getCopies().stream()
                            .filter(job -> job.state() == JobState.RUNNING)
                            .mapToLong(job -> job.progress().commitTimeMs())
                            .max();
            metadata.setIncidents(metadata.getIncidents().recordLeader(nodeId, timeMs, lastCommitMs));
        }
    }

    record PutIncident(Incident incident) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.setIncidents(metadata.getIncidents().putIncident(incident));
        }
    }

    record RecordRollback(@Nullable Rollback rollback) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.getLossRecords().setRollback(rollback);
        }
    }

    /**
     * Continues the history at {@code termNumber}, and raises every id counter and leader epoch.
     *
     * @param acceptedTerms the last accepted position of each; empty in a command of a release before 0.5.0
     */
    record EndRollback(long termNumber, int skippedIdCount, List<MetadataPosition> acceptedTerms) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.endRollback(termNumber, skippedIdCount, acceptedTerms);
        }
    }

    /** A shard's leader has served under the current state. */
    record RecordServing() implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.getLossRecords().recordServing();
        }
    }

    /** Precedes the first lookup. From then on, an update must leave the answers valid. */
    record RecordLookupUse() implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.recordLookupUse();
        }
    }

    /** Sets every consumer offset to 0, because it counts the records of an abandoned history. */
    record ResetOffsets() implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.getConsumerGroups().resetOffsets();
        }
    }

    /** Takes the decisions of lost metadata from a log node's copy. */
    record PutDeletions(ShardDeletions deletions) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.getLossRecords().setDeletions(deletions);
        }
    }

    /** Takes a job of lost metadata from a log node's copy. */
    record PutJob(Job job) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.putJob(job);
        }
    }

    record PutShardPositions(List<RecordedPosition> positions) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            positions.forEach(metadata.getLossRecords()::putShardPosition);
        }
    }

    /**
     * Makes a backfill end at {@code maxOffsets} at the latest, by partition.
     *
     * @param formerLossWatermark {@link Watermarks#MIN}, except in a command that {@link LossUpgrade} has converted
     */
    record RewindInput(long jobId, Map<Integer, Long> maxOffsets, long formerLossWatermark) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            Job job = metadata.getJob(jobId);
            Job.Lineage lineage = formerLossWatermark == Watermarks.MIN
                    ? job.lineage()
                    : new Job.Lineage(job.firstCopyId(), null, null, formerLossWatermark);
            metadata.replaceCopies(job, copy -> copy.limitEndOffsets(maxOffsets).replaceLineage(lineage));
        }
    }

    /** Adds the watermark up to which the job's rows are complete to its {@link WatermarkHistory}. */
    record SampleWatermark(long jobId, long logTimeMs) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            Job job = metadata.getJob(jobId);
            WatermarkHistory.Sample sample =
                    new WatermarkHistory.Sample(logTimeMs, metadata.findCompleteWatermark(job));
            metadata.putJob(job.replaceWatermarks(job.history().watermarks().addSample(sample)));
        }
    }

    /** Makes a finished job a suspended one without a commit. */
    record ReopenJob(long jobId) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            Job newest = metadata.findNewestCopy(metadata.getJob(jobId));
            metadata.replaceCopies(
                    newest, copy -> copy.adoptCommit(newest).discardCommit().reopenJob());
        }
    }

    /** Makes the job start to read again, as it did before its first commit. */
    record DiscardCommit(long jobId) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            Job newest = metadata.findNewestCopy(metadata.getJob(jobId));
            metadata.replaceCopies(newest, copy -> copy.adoptCommit(newest).discardCommit());
        }
    }

    /** Gives a new bootstrap or successor the backfill's end offsets that the other job's checkpoints have. */
    record InheritCheckpoints(@JsonProperty("fillId") long bootstrapId, long parentCopyId) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.putJob(metadata.getJob(bootstrapId).inheritCheckpoints(metadata.getJob(parentCopyId)));
        }
    }

    record RecordDataLoss(DataLossReport report) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.getLossRecords().setLastReport(report);
        }
    }

    record PutWorker(WorkerRecord worker) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.putWorker(worker);
        }
    }

    record PutLogNode(LogNodeRecord node) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.putLogNode(node);
        }
    }

    record DeleteNode(String nodeId) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.deleteNode(nodeId);
        }
    }

    @Since(VersionRange.VERSION_8)
    record PutRemovedProcess(RemovedProcess process) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.putRemovedProcess(process);
        }
    }

    @Since(VersionRange.VERSION_8)
    record SetCoordinatorDrained(String nodeId, boolean drained) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.setCoordinatorDrained(nodeId, drained);
        }
    }

    record PutExclusion(ExclusionRecord exclusion) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.putExclusion(exclusion);
        }
    }

    record DeleteExclusion(String nodeId) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.deleteExclusion(nodeId);
        }
    }

    record PutShard(ShardInfo shard) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.putShard(shard);
        }
    }

    record PutTopic(Topic topic) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.putTopic(topic);
        }
    }

    /** Also deletes the topic's consumer offsets, and the shards that no other topic uses. */
    record DeleteTopic(int topicId) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.deleteTopic(topicId);
        }
    }

    /** Creates a job or replaces its definition. */
    record DefineJob(long jobId, JobDefinition definition, long timeMs) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            Job job = metadata.findJob(jobId);
            metadata.putJob(job == null ? Job.createJob(jobId, definition, timeMs) : job.replaceDefinition(definition));
            // A stage that is added again and a continued backfill write rows below the sampled watermarks.
            Job first = metadata.getJob(metadata.getJob(jobId).firstCopyId());
            metadata.putJob(first.replaceWatermarks(
                    first.history().watermarks().limitTo(metadata.findCompleteWatermark(first))));
        }
    }

    /** Stores answers of the job's schema registry; see {@link SchemaRegistry#mergeAnswers}. */
    record RecordSchemas(
            long jobId, List<WriterSchema> entries, List<Integer> removedIds, Map<Integer, Integer> outputIds)
            implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            Job job = metadata.getJob(jobId);
            SchemaRegistry registry =
                    requireNonNull(job.spec().source().decoding().registry());
            JobSpec spec = job.spec().replaceRegistry(registry.mergeAnswers(entries, removedIds, outputIds));
            metadata.putJob(job.replaceDefinition(job.definition().replaceSpec(spec)));
            if (!outputIds.isEmpty()
                    || entries.stream().anyMatch(entry -> registry.findWriterSchema(entry.id()) == null)) {
                // Starts the attempts that wait for an output id, and renews the log nodes' backups of the job.
                metadata.advanceTopologyVersion();
            }
        }
    }

    /** Replaces what the coordinators have recorded about the decoding of the job's input. */
    record PutDecoding(long jobId, Decoding decoding) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            Job job = metadata.getJob(jobId);
            metadata.putJob(job.replaceDefinition(
                    job.definition().replaceSpec(job.spec().replaceDecoding(decoding))));
            // Starts the attempts that wait for the rules, and renews the log nodes' backups of the job.
            metadata.advanceTopologyVersion();
        }
    }

    record PutLineage(long jobId, Job.Lineage lineage) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.replaceCopies(metadata.getJob(jobId), copy -> copy.replaceLineage(lineage));
        }
    }

    /** Gives the job a second copy, which waits for slots. */
    record AddCopy(long jobId) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.putJob(metadata.getJob(jobId).createSecondCopy(metadata.getNextJobId()));
        }
    }

    /** The id of a first copy deletes both. */
    record DeleteJob(long jobId) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.deleteJob(jobId);
        }
    }

    /**
     * Ends the attempt of one copy, and begins the next at the newest committed epoch of either.
     *
     * @param group present exactly if {@code state} is RECOVERING
     * @param restart the entry for the job's history, if any
     * @param keepsState whether the workers of a SUSPENDED job keep its state, so that the job keeps its last group
     */
    record BeginAttempt(
            long jobId,
            JobState state,
            String reason,
            @Nullable TaskGroup group,
            JobStatus.@Nullable Restart restart,
            @Since(VersionRange.VERSION_8) boolean keepsState)
            implements Change {
        public BeginAttempt(
                long jobId,
                JobState state,
                String reason,
                @Nullable TaskGroup group,
                JobStatus.@Nullable Restart restart) {
            this(jobId, state, reason, group, restart, false);
        }

        @Override
        public void applyTo(Metadata metadata) {
            Job job = metadata.getJob(jobId);
            Job other = metadata.findOtherCopy(job);
            metadata.putJob(
                    (other == null ? job : job.adoptCommit(other)).beginAttempt(metadata.allocateAttempt(), this));
        }
    }

    /**
     * Commits an epoch and all earlier ones of its attempt.
     *
     * @param checkpoints only the renewed ones
     * @param counts of the attempt
     * @param absentFields the input fields in which no record of the attempt has a value; null if an earlier release wrote the change
     */
    record CommitEpoch(
            long jobId,
            long attempt,
            long epoch,
            long watermark,
            List<SourceCheckpoint> checkpoints,
            List<EmitPosition> emitPositions,
            RecordCounts counts,
            @Nullable List<String> absentFields,
            long inputDeletedThroughMs,
            long timeMs)
            implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.putJob(metadata.getJob(jobId).commitEpoch(this));
        }
    }

    /** Stops the job's writers. A job with tasks needs a new attempt afterwards. */
    record FenceJob(long jobId, Fence.@Nullable Switch pendingSwitch) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            Job job = metadata.getJob(jobId);
            metadata.putJob(job.replaceFence(new Fence(
                    metadata.allocateAttempt(), job.findCommittedEpoch().epoch(), null, pendingSwitch)));
        }
    }

    /** Records what the shards have reported for the job's fence, or changes its switch. */
    record UpdateFence(long jobId, @Nullable Long endWatermark, Fence.@Nullable Switch pendingSwitch)
            implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            Job job = metadata.getJob(jobId);
            metadata.putJob(job.replaceFence(
                    new Fence(job.fence().number(), job.fence().baseEpoch(), endWatermark, pendingSwitch)));
            metadata.advanceTopologyVersion();
        }
    }

    /** Adds the timings to the job's last restart. */
    record RecordRestartPhases(long jobId, RestartPhases phases) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.putJob(metadata.getJob(jobId).recordRestartPhases(phases));
        }
    }

    /** Records that consumers see every row up to {@code watermark}. */
    record PublishWatermark(long jobId, long watermark) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.putJob(metadata.getJob(jobId).publishWatermark(watermark));
        }
    }

    /** Lowers the published watermark of a job that ends before its bootstraps have written the rows up to it. */
    record RetractWatermark(long jobId, long watermark) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.replaceCopies(metadata.getJob(jobId), copy -> copy.replaceVisibleWatermark(watermark));
        }
    }

    /** Replaces the offsets of the partitions that {@code update} lists. */
    record CommitOffsets(GroupOffsets update) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.getConsumerGroups().commitOffsets(update);
        }
    }

    record DeleteConsumerGroup(String name) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.getConsumerGroups().deleteOffsets(name);
        }
    }

    record PutGroupMembership(String name, GroupMembership membership) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.getConsumerGroups().putMembership(name, membership);
        }
    }

    /** Makes a retry of the administrative request a no-op with the same answer. */
    record PutRequest(RequestRecord request) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.getRequests().putRequest(request);
        }
    }

    record PutSubmission(Submission submission) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.getRequests().putSubmission(submission);
        }
    }

    /** The form of {@link PutRequest} up to version 2. */
    record RecordRequest(String requestId) implements Change {
        @Override
        public void applyTo(Metadata metadata) {
            metadata.getRequests().putRequest(new RequestRecord(requestId, null, null, null));
        }
    }
}
