package dev.gangway.coordinator.update;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.lifecycle.JobSwitches;
import dev.gangway.coordinator.lifecycle.RowSchemas;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.coordinator.shard.ShardPlacer;
import dev.gangway.coordinator.topic.CorrectionTopics;
import dev.gangway.coordinator.topic.TopicOperations;
import dev.gangway.protocol.admin.AdminError.Kind;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.OutputSchemas;
import dev.gangway.protocol.admin.TopicSchema;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.FormerWindow;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.wire.VersionRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Creates the topics and shards of a new or updated job. A refusal is an {@link AdminException}. */
public final class JobDefinitions {
    private final Transaction transaction;
    private final long jobId;
    private final JobSpec spec;
    private final ShardPlacer.JobShards shards;

    private JobDefinitions(Transaction transaction, long jobId, JobSpec spec, ShardPlacer.JobShards shards) {
        this.transaction = transaction;
        this.jobId = jobId;
        this.spec = spec;
        this.shards = shards;
    }

    public static JobDefinition defineJob(Transaction transaction, long jobId, JobSpec spec, long startMs) {
        Topic input = transaction.getMetadata().findTopic(spec.source().topic());
        if (input != null) {
            ChainedJobs.requireReadable(transaction.getMetadata(), input);
        }
        return defineJob(transaction, jobId, spec, startMs, stageId -> false);
    }

    /** Only a successor has former stages at its submission: those that {@code hasStage}. They write corrections, and no rows. */
    public static JobDefinition defineJob(
            Transaction transaction, long jobId, JobSpec spec, long startMs, IntPredicate hasStage) {
        Topic input = transaction.getMetadata().findTopic(spec.source().topic());
        if (input == null) {
            throw new AdminException(
                    Kind.INVALID,
                    "source.topic: " + spec.source().topic()
                            + " does not exist; create it with 'gangway topic create'");
        }
        if (input.schema() == null) {
            transaction.addChange(new Change.PutTopic(input.replaceSchema(OutputSchemas.getInputSchema(spec))));
        }
        JobDefinitions factory = new JobDefinitions(
                transaction, jobId, spec, ShardPlacer.createJobShards(transaction, jobId, spec.maxParallelism()));
        List<JobDefinition.Stage> stages = new ArrayList<>();
        if (spec.deduplicate() != null) {
            stages.add(factory.createDeduplicateStage(spec.deduplicate()));
        }
        spec.windows()
                .forEach(window -> stages.add(factory.createWindowStage(
                        window, factory.createCountTopic(window), window.findWindowStart(startMs))));
        spec.formerWindows().stream()
                .filter(FormerWindow::endsStage)
                .map(FormerWindow::window)
                .filter(window -> hasStage.test(window.stageId()))
                .forEach(window -> stages.add(
                        factory.createWindowStage(window, Deployment.NO_TOPIC, window.findWindowStart(startMs))));
        int exceptionsTopicId = factory.createOutputTopic(spec.exceptionsTopic(), OutputSchemas.JSON);
        return new JobDefinition(
                        CorrectionTopics.defineTopic(transaction, jobId, spec, factory.shards.outputShardIds()),
                        input.info().id(),
                        input.info().partitionCount(),
                        exceptionsTopicId,
                        List.copyOf(stages),
                        spec.formerWindows().stream()
                                .mapToInt(former -> former.window().stageId())
                                .reduce(findLastStageId(spec, 0), Math::max),
                        factory.shards.outputShardIds(),
                        factory.shards.changelogShardIds(),
                        startMs,
                        0,
                        List.of(),
                        false,
                        JobDefinition.ReadBack.CHECKED,
                        false,
                        false)
                .addLookupWindows(stage -> true);
    }

    /**
     * Gives each of the {@code formerStageIds} of a successor's {@code definition} a new topic. A bootstrap writes the stage's rows from the
     * successor's start to the removal.
     */
    public static JobDefinition defineRemovedTopics(
            Transaction transaction, long jobId, JobDefinition definition, Set<Integer> formerStageIds) {
        JobDefinitions factory = new JobDefinitions(
                transaction,
                jobId,
                definition.spec(),
                new ShardPlacer.JobShards(definition.outputShardIds(), definition.changelogShardIds()));
        List<JobDefinition.Stage> stages = new ArrayList<>();
        List<JobDefinition.RemovedStage> removedStages = new ArrayList<>();
        for (JobDefinition.Stage stage : definition.stages()) {
            if (formerStageIds.contains(stage.stageId())) {
                JobSpec.Window window = definition.findWindow(stage.stageId());
                int topicId = factory.createCountTopic(window);
                removedStages.add(new JobDefinition.RemovedStage(window, topicId, stage.historyStart()));
                stages.add(stage.replaceTopics(topicId, stage.changelogTopicId())
                        .replaceHistory(stage.historyStart(), true));
            } else {
                stages.add(stage);
            }
        }
        return definition.replaceStageLists(definition.spec(), List.copyOf(stages), List.copyOf(removedStages));
    }

    /** {@code update} comes from {@link JobUpdates#mergeUpdate}. The output topic of a removed stage stays. */
    public static JobDefinition redefineJob(Transaction transaction, Job job, JobSpec update) {
        JobDefinition old = job.definition();
        // A new topic with the name of a deleted one must not get the corrections of that one's rows.
        Predicate<FormerWindow> isOfDeletedTopic = former -> {
            String topic = former.window().outputTopic();
            return update.findWindow(topic) != null && transaction.getMetadata().findTopic(topic) == null;
        };
        JobSpec spec = update.replaceFormerWindows(update.formerWindows().stream()
                .filter(isOfDeletedTopic.negate())
                .toList());
        JobDefinitions factory = new JobDefinitions(
                transaction, job.id(), spec, new ShardPlacer.JobShards(old.outputShardIds(), old.changelogShardIds()));
        List<JobDefinition.Stage> stages = new ArrayList<>();
        if (spec.deduplicate() != null) {
            stages.add(requireNonNull(old.findStage(JobSpec.DEDUPLICATE_STAGE_ID)));
        }
        List<JobDefinition.RemovedStage> removedStages = new ArrayList<>(old.removedStages());
        removedStages.removeIf(removed -> transaction.getMetadata().findTopic(removed.outputTopicId()) == null);

        List<Change> changelogDeletions = new ArrayList<>();
        for (JobDefinition.Stage stage : old.listCurrentStages()) {
            if (stage.stageId() != JobSpec.DEDUPLICATE_STAGE_ID && spec.findWindow(stage.stageId()) == null) {
                ChainedJobs.requireNoReader(transaction.getMetadata(), stage.outputTopicId());
                removedStages.add(describeRemovedStage(job, stage));
                if (job.fence().pendingSwitch() == null
                        || job.findRunningDefinition().findStage(stage.stageId()) == null) {
                    changelogDeletions.add(new Change.DeleteTopic(stage.changelogTopicId()));
                }
            }
        }
        // A stage with other state replaces the removed one in its topic.
        for (JobSpec.Window window : spec.windows()) {
            JobDefinition.Stage stage = old.findStage(window.stageId());
            stages.add(stage != null ? stage : factory.addWindowStage(job, window, removedStages));
        }
        for (JobDefinition.Stage stage : old.stages()) {
            if (spec.findStageEnd(stage.stageId()) != null) {
                stages.add(stage);
            } else if (old.isFormerStage(stage) && !JobSwitches.needsSwitch(job)) {
                changelogDeletions.add(new Change.DeleteTopic(stage.changelogTopicId()));
            }
        }
        // These follow the new changelogs, because the deletion of a shard's last topic deletes the shard.
        changelogDeletions.forEach(transaction::addChange);
        return new JobDefinition(
                        CorrectionTopics.defineTopic(transaction, job.id(), spec, old.outputShardIds()),
                        old.inputTopicId(),
                        old.inputPartitionCount(),
                        old.exceptionsTopicId(),
                        List.copyOf(stages),
                        findLastStageId(spec, old.lastStageId()),
                        old.outputShardIds(),
                        old.changelogShardIds(),
                        old.startMs(),
                        0,
                        List.copyOf(removedStages),
                        old.rebuilt(),
                        old.readBack(),
                        old.formerRowsMayDiffer(),
                        old.checksAllInput())
                .addLookupWindows(stage -> old.findStage(stage.stageId()) == null
                        && !replacesRunningStage(job, requireNonNull(spec.findWindow(stage.stageId()))));
    }

    /** Whether another definition writes the topic of {@code window} until the switch. */
    private static boolean replacesRunningStage(Job job, JobSpec.Window window) {
        JobSpec.Window running = job.findRunningDefinition().spec().findWindow(window.outputTopic());
        return JobSwitches.needsSwitch(job) && running != null && !running.sharesStateWith(window);
    }

    /** A lower bound suffices: the positions of the partitions keep a later stage from repeating rows. */
    private static JobDefinition.RemovedStage describeRemovedStage(Job job, JobDefinition.Stage stage) {
        JobSpec.Window window = job.definition().findWindow(stage.stageId());
        long missingFrom = window.findWindowStart(job.findEmittedWatermark());
        if (stage.historyStart() != JobDefinition.Stage.NEXT_SWITCH) {
            missingFrom = stage.bootstrapping() ? stage.historyStart() : Math.max(missingFrom, stage.historyStart());
        }
        // A stage with a shorter window may have the input of the rows that this one has skipped.
        long switchMs =
                Math.max(job.findCommittedEpoch().watermark(), job.definition().startMs());
        return new JobDefinition.RemovedStage(
                window, stage.outputTopicId(), Math.min(missingFrom, window.findWindowStart(switchMs)));
    }

    /**
     * A stage that an earlier update removed continues in its topic, and leaves {@code removedStages}. One that is added to a
     * backfill has no bootstrap, because that job pins no input that it has read.
     */
    private JobDefinition.Stage addWindowStage(
            Job job, JobSpec.Window window, List<JobDefinition.RemovedStage> removedStages) {
        JobDefinition.RemovedStage removed = removedStages.stream()
                .filter(candidate -> candidate.window().outputTopic().equals(window.outputTopic()))
                .findFirst()
                .orElse(null);
        JobDefinition.Stage stage;
        if (removed == null) {
            long startMs = Math.max(
                    job.findCommittedEpoch().watermark(), job.definition().startMs());
            stage = createWindowStage(window, createCountTopic(window), window.findWindowStart(startMs));
            if (transaction.getMetadata().getClusterVersion() >= VersionRange.VERSION_8) {
                stage = stage.replaceRequestedStart(startMs);
            }
        } else {
            JobUpdates.requireSameRowIdentity(
                    "the stage that wrote " + window.outputTopic() + " had another definition, and its ",
                    removed.window(),
                    window);
            ChainedJobs.requireNoReader(transaction.getMetadata(), removed.outputTopicId());
            removedStages.remove(removed);
            stage = createWindowStage(
                    window, removed.outputTopicId(), window.findWindowStart(findContinuationMs(removed, window)));

            Topic topic = transaction.getMetadata().getTopic(removed.outputTopicId());
            RowSchemas.requireCompatibleRows(window.outputTopic(), topic.schema(), spec, window);
            RowSchemas.requireFormerFieldTypes(job, topic.schema(), spec, window);
            transaction.addChange(
                    new Change.PutTopic(topic.replaceSchema(OutputSchemas.buildCountSchema(spec, window))));
        }
        if (!JobSwitches.needsSwitch(job)) {
            return stage;
        }
        return spec.source().mode() != JobSpec.Mode.BACKFILL
                ? stage.replaceHistory(stage.historyStart(), true)
                : stage.replaceHistory(JobDefinition.Stage.NEXT_SWITCH, false);
    }

    /** A stage that was removed after a failure lacks some rows of its range. Only an equal definition may write those. */
    private long findContinuationMs(JobDefinition.RemovedStage removed, JobSpec.Window window) {
        return spec.formerWindows().stream()
                .filter(former -> former.window().outputTopic().equals(window.outputTopic())
                        && !former.window()
                                .equals(window.replaceStageId(former.window().stageId())))
                .flatMap(former ->
                        Stream.ofNullable(spec.findStageEnd(former.window().stageId())))
                .mapToLong(FormerWindow::endMs)
                .reduce(removed.window().findRowTime(removed.historyStart()), Math::max);
    }

    private static int findLastStageId(JobSpec spec, int earlierStageId) {
        return spec.windows().stream().mapToInt(JobSpec.Window::stageId).reduce(earlierStageId, Math::max);
    }

    private JobDefinition.Stage createDeduplicateStage(JobSpec.Deduplicate deduplicate) {
        String output = deduplicate.outputTopic();
        return new JobDefinition.Stage(
                JobSpec.DEDUPLICATE_STAGE_ID,
                output == null ? Deployment.NO_TOPIC : createOutputTopic(output, OutputSchemas.getInputSchema(spec)),
                createChangelog(JobSpec.DEDUPLICATE_STAGE_ID),
                Watermarks.MIN,
                deduplicate.retentionMs(),
                false);
    }

    private JobDefinition.Stage createWindowStage(JobSpec.Window window, int outputTopicId, long historyStart) {
        return new JobDefinition.Stage(
                window.stageId(),
                outputTopicId,
                createChangelog(window.stageId()),
                historyStart,
                window.computeHistoryMs(),
                false);
    }

    private int createCountTopic(JobSpec.Window window) {
        return createOutputTopic(window.outputTopic(), OutputSchemas.buildCountSchema(spec, window));
    }

    private int createOutputTopic(String name, TopicSchema schema) {
        TopicOperations.requireUnusedOutputName(transaction, jobId, name);
        return TopicOperations.addTopic(
                transaction, name, TopicKind.OUTPUT, spec.maxParallelism(), shards.outputShardIds(), jobId, schema);
    }

    /** The name is no valid topic name, so it never collides with a user's. */
    private int createChangelog(int stageId) {
        String name = spec.name() + ":" + jobId + ":changelog-" + stageId;
        return TopicOperations.addTopic(
                transaction, name, TopicKind.CHANGELOG, spec.maxParallelism(), shards.changelogShardIds(), jobId, null);
    }
}
