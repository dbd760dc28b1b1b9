package dev.gangway.coordinator.update;

import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.InputRange;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.coordinator.shard.ShardPlacer;
import dev.gangway.coordinator.topic.CorrectionTopics;
import dev.gangway.coordinator.topic.TopicOperations;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.OutputSchemas;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.UpdateHistory;
import dev.gangway.protocol.job.Watermarks;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Builds the changes by which a finished backfill continues as a live job. A backfill keeps no state, so the job starts
 * again, as if with {@code start_from} at the end of its rows. Its fence finds that time. The input up to the backfill's
 * end offsets may still be in any order.
 */
public final class LiveContinuation {
    private LiveContinuation() {}

    public static boolean isRequested(Job job, JobSpec update) {
        return job.state() == JobState.FINISHED
                && update.source().mode() != JobSpec.Mode.BACKFILL
                && job.spec().source().mode() == JobSpec.Mode.BACKFILL;
    }

    /** Leaves the job suspended. A refusal is an {@link AdminException}. */
    public static void reopenJob(Transaction transaction, Job job, AdminRequest.UpdateJob request, long timeMs) {
        JobSpec update = request.spec();
        JobDefinition old = job.definition();
        JobSpec merged = JobUpdates.mergeUpdate(old, request);
        requireContinuable(transaction.getMetadata(), job, merged);
        Topic input = transaction.getMetadata().getTopic(old.inputTopicId());
        ChainedJobs.requireReadable(transaction.getMetadata(), input);
        ChainedJobs.requireKnownLiveStart(transaction.getMetadata(), input);
        ChainedJobs.requireBoundedEventTime(transaction.getMetadata(), input, merged);
        // A change of the topic's schema leaves out backfills.
        if (input.schema() != null) {
            merged = merged.replaceSource(JobSchemas.adoptTopicSchema(replaceSpec(job, merged), input.schema()));
        }
        require(
                Objects.equals(
                                JobSchemas.mergeSchema(input, replaceSpec(job, merged), update, timeMs)
                                        .schema(),
                                merged.source().schema())
                        && merged.replicas().equals(old.spec().replicas())
                        && merged.windows().equals(old.spec().windows())
                        && Objects.equals(merged.deduplicate(), old.spec().deduplicate()),
                "change its schema, replicas and stages in a later update");
        merged = JobSchemas.moveRegistry(transaction, job, merged, update);
        JobDefinition.Stage ids = old.findStage(JobSpec.DEDUPLICATE_STAGE_ID);
        if (ids != null && ids.outputTopicId() != Deployment.NO_TOPIC) {
            Topic unique = transaction.getMetadata().getTopic(ids.outputTopicId());
            transaction.addChange(new Change.PutTopic(unique.replaceSchema(OutputSchemas.getInputSchema(merged))));
        }
        UpdateHistory updates = merged.source().decoding().updates();
        JobSpec spec = merged.replaceUpdates(updates.replaceFormerValues(List.of(), updates.retentions())
                .replaceLiveStart(
                        UpdateHistory.PENDING,
                        findBackfillEndMs(transaction.getMetadata().findNewestCopy(job), timeMs)));

        List<Integer> shardIds = ShardPlacer.createChangelogShards(
                transaction, job.id(), old.outputShardIds().size());
        List<JobDefinition.Stage> stages = old.stages().stream()
                .map(stage -> new JobDefinition.Stage(
                        stage.stageId(),
                        stage.outputTopicId(),
                        TopicOperations.addTopic(
                                transaction,
                                spec.name() + ":" + job.id() + ":live-changelog-" + stage.stageId(),
                                TopicKind.CHANGELOG,
                                spec.maxParallelism(),
                                shardIds,
                                job.id(),
                                null),
                        stage.historyStart(),
                        stage.historyMs(),
                        false))
                .toList();
        transaction.addChange(new Change.ReopenJob(job.id()));
        transaction.addChange(new Change.DefineJob(
                job.id(),
                new JobDefinition(
                        CorrectionTopics.defineTopic(transaction, job.id(), spec, old.outputShardIds()),
                        old.inputTopicId(),
                        old.inputPartitionCount(),
                        old.exceptionsTopicId(),
                        stages,
                        old.lastStageId(),
                        old.outputShardIds(),
                        shardIds,
                        old.startMs(),
                        0,
                        old.removedStages(),
                        true,
                        JobDefinition.ReadBack.CHECKED,
                        InputRange.findFormerRowsMayDiffer(transaction.getMetadata(), job),
                        false),
                timeMs));
        transaction.addChange(new Change.FenceJob(job.id(), null));
        TopicOperations.applyOutputRetentions(transaction, update);
    }

    /** See {@link UpdateHistory#backfillEndMs}. All input of {@code backfill} was appended by {@code timeMs}. */
    private static long findBackfillEndMs(Job backfill, long timeMs) {
        long maxEventTimeMs = findMaxEventTimeMs(backfill);
        return maxEventTimeMs == Watermarks.MAX
                ? timeMs
                : maxEventTimeMs - backfill.spec().source().maxClockSkewMs();
    }

    /** The highest event time that {@code backfill} has read, or {@link Watermarks#MAX} if it is unknown. */
    public static long findMaxEventTimeMs(Job backfill) {
        return backfill.findCommittedEpoch().watermark() != Watermarks.MAX
                ? Watermarks.MAX
                : backfill.findCommittedEpoch().checkpoints().stream()
                        .mapToLong(SourceCheckpoint::readMaxEventTimeMs)
                        .reduce(0, Math::max);
    }

    private static Job replaceSpec(Job job, JobSpec spec) {
        return job.replaceDefinition(job.definition().replaceSpec(spec));
    }

    private static void requireContinuable(Metadata metadata, Job job, JobSpec spec) {
        JobDefinition old = job.definition();
        require(!spec.source().decoding().legacyRules(), "release 0.1.0 or 0.2.0 ran it");
        require(
                !job.findCommittedEpoch().checkpoints().isEmpty(),
                "an accepted loss has taken its input or its end offsets");
        require(job.lineage().successor() == null, "it has a successor");
        metadata.getTopics().stream()
                .filter(topic -> topic.jobId() == job.id())
                .forEach(topic ->
                        ChainedJobs.requireNoReader(metadata, topic.info().id()));
        require(
                Stream.concat(
                                Stream.of(old.inputTopicId(), old.exceptionsTopicId()),
                                old.stages().stream().map(JobDefinition.Stage::outputTopicId))
                        .allMatch(id -> id == Deployment.NO_TOPIC || metadata.findTopic(id) != null),
                "one of its topics was deleted");
    }

    private static void require(boolean condition, String problem) {
        if (!condition) {
            throw new AdminException(AdminError.Kind.INVALID, "the backfill cannot continue as a live job: " + problem);
        }
    }
}
