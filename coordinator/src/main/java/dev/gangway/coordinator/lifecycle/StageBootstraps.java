package dev.gangway.coordinator.lifecycle;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.metadata.BootstrapProgress;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.InputRange;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.TaskGroup;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.coordinator.topic.TopicOperations;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the changes of bootstraps. A <b>stage bootstrap</b> computes the stages that an update has added from retained input, so the
 * job's other stages do not wait. It is a hidden job with its own source and deduplication on its parent's members. It
 * writes the added stages' changelogs and rows until it has caught up, and the parent continues them after a switch.
 */
public final class StageBootstraps {
    /** Retention continues until the log has the update's pin. */
    public static final long DELETION_MARGIN_MS = 5_000;

    private StageBootstraps() {}

    /**
     * The stages for the next bootstrap of {@code parent}. Each waits for the rows of the former stages of its topic. A current
     * stage also waits for the other {@code bootstraps}, since each has its own ids.
     */
    public static List<JobDefinition.Stage> listDueStages(Job parent, List<Job> bootstraps) {
        JobDefinition definition = parent.definition();
        return definition.listBootstrappingStages().stream()
                .filter(stage -> BootstrapProgress.findBootstrap(bootstraps, stage) == null
                        && (bootstraps.isEmpty() || definition.isFormerStage(stage)))
                .filter(stage -> !FormerStages.awaitsFormerStage(definition, stage))
                .toList();
    }

    /** Creates and starts a bootstrap for {@code dueStages}. No switch of {@code parent} is pending. */
    public static void createBootstrap(
            Transaction transaction,
            Job parent,
            List<JobDefinition.Stage> dueStages,
            JobDefinition.ReadBack readBack,
            long timeMs) {
        long bootstrapId = transaction.getMetadata().getNextJobId();
        // An earlier bootstrap may have written a stage's changelog, and released its beginning.
        JobDefinition definition = parent.definition()
                .replaceStages(stage -> dueStages.contains(stage)
                        ? stage.replaceTopics(
                                stage.outputTopicId(), addChangelog(transaction, parent, bootstrapId, stage.stageId()))
                        : stage);
        transaction.addChange(new Change.DefineJob(parent.id(), definition, timeMs));
        dueStages.forEach(stage -> transaction.addChange(new Change.DeleteTopic(stage.changelogTopicId())));
        List<JobDefinition.Stage> stages = new ArrayList<>();
        JobSpec.Deduplicate deduplicate = definition.spec().deduplicate();
        if (deduplicate != null) {
            stages.add(new JobDefinition.Stage(
                    JobSpec.DEDUPLICATE_STAGE_ID,
                    Deployment.NO_TOPIC,
                    addChangelog(transaction, parent, bootstrapId, JobSpec.DEDUPLICATE_STAGE_ID),
                    Watermarks.MIN,
                    deduplicate.retentionMs(),
                    false));
        }
        List<JobSpec.Window> windows = new ArrayList<>();
        long startMs = Watermarks.MAX;
        for (JobDefinition.Stage dueStage : dueStages) {
            JobDefinition.Stage stage = requireNonNull(definition.findStage(dueStage.stageId()));
            JobSpec.Window window = definition.findWindow(stage.stageId());
            stages.add(stage);
            windows.add(window);
            startMs = Math.min(startMs, window.findRowTime(stage.historyStart()));
        }
        JobDefinition bootstrap = new JobDefinition(
                buildSpec(definition.spec(), windows),
                definition.inputTopicId(),
                definition.inputPartitionCount(),
                Deployment.NO_TOPIC,
                List.copyOf(stages),
                parent.definition().lastStageId(),
                definition.outputShardIds(),
                definition.changelogShardIds(),
                startMs,
                parent.firstCopyId(),
                List.of(),
                false,
                JobDefinition.ReadBack.CHECKED,
                false,
                false);
        if (readBack == JobDefinition.ReadBack.ALL) {
            bootstrap = bootstrap.extendReadBack(transaction.getMetadata().getClusterVersion());
        }
        transaction.addChange(new Change.DefineJob(bootstrapId, bootstrap, timeMs));
        transaction.addChange(new Change.InheritCheckpoints(bootstrapId, parent.id()));

        restartBootstrap(transaction, parent, transaction.getMetadata().getJob(bootstrapId));
    }

    private static int addChangelog(Transaction transaction, Job parent, long bootstrapId, int stageId) {
        return TopicOperations.addTopic(
                transaction,
                parent.spec().name() + ":" + parent.firstCopyId() + ":changelog-" + stageId + "-bootstrap-"
                        + bootstrapId,
                TopicKind.CHANGELOG,
                parent.spec().maxParallelism(),
                parent.definition().changelogShardIds(),
                parent.firstCopyId(),
                null);
    }

    /** Whether the bootstrap may have written rows. Until then it pins all input, so another bootstrap can replace it. */
    public static boolean mayHaveRows(Job bootstrap) {
        return hasStarted(bootstrap) && !bootstrap.checksStart();
    }

    public static void deleteBootstraps(Transaction transaction, Job parent) {
        transaction.getMetadata().listBootstraps(parent).forEach(bootstrap -> deleteBootstrap(transaction, bootstrap));
    }

    public static void deleteBootstrap(Transaction transaction, Job bootstrap) {
        transaction.addChange(new Change.DeleteJob(bootstrap.id()));
        JobDefinition.Stage ids = bootstrap.definition().findStage(JobSpec.DEDUPLICATE_STAGE_ID);
        if (ids != null) {
            transaction.addChange(new Change.DeleteTopic(ids.changelogTopicId()));
        }
    }

    /** Whether the bootstrap's first commit has shown how much input is retained, and its stages have started. */
    public static boolean hasStarted(Job bootstrap) {
        return bootstrap.definition().listBootstrappingStages().isEmpty();
    }

    public static boolean hasReached(Job bootstrap, long watermark) {
        return hasStarted(bootstrap) && bootstrap.findEmittedWatermark() >= watermark;
    }

    /**
     * Whether the job with the definition {@code parent} can continue the bootstrap's stages at {@code watermark}. Before its start, the
     * job may not know the ids that the bootstrap has read back.
     */
    public static boolean canTakeOver(JobDefinition parent, Job bootstrap, long watermark) {
        return hasReached(bootstrap, watermark)
                && (watermark >= parent.startMs()
                        || watermark <= bootstrap.definition().findReadFromMs())
                && listStages(parent, bootstrap).stream()
                        .noneMatch(stage -> FormerStages.hasPendingRows(parent, stage));
    }

    /** The window stages of {@code parent} that {@code bootstrap} computes. */
    public static List<JobDefinition.Stage> listStages(JobDefinition parent, Job bootstrap) {
        return parent.listBootstrappingStages().stream()
                .filter(stage -> bootstrap.definition().findStage(stage.stageId()) != null)
                .toList();
    }

    /** Whether an update of {@code parent} has replaced or removed a stage of the bootstrap. */
    private static boolean hasFormerStage(Job parent, Job bootstrap) {
        return bootstrap.spec().windows().stream()
                .anyMatch(window -> parent.spec().findWindow(window.stageId()) == null);
    }

    /** Gives each bootstrap of {@code job} the job's settings and definitions. Each keeps its commit. */
    static void updateBootstraps(Transaction transaction, Job job, long timeMs) {
        Job parent = transaction.getMetadata().getJob(job.id());
        transaction
                .getMetadata()
                .listBootstraps(parent)
                .forEach(bootstrap -> updateBootstrap(transaction, parent, bootstrap, timeMs));
    }

    private static void updateBootstrap(Transaction transaction, Job parent, Job bootstrap, long timeMs) {
        List<JobSpec.Window> windows = new ArrayList<>();
        List<JobDefinition.Stage> stages = new ArrayList<>();
        for (JobDefinition.Stage stage : bootstrap.definition().stages()) {
            JobDefinition.Stage current = parent.definition().findStage(stage.stageId());
            if (stage.stageId() == JobSpec.DEDUPLICATE_STAGE_ID) {
                stages.add(stage);
            } else if (current != null) {
                stages.add(stage.replaceTopics(current.outputTopicId(), stage.changelogTopicId()));
                windows.add(parent.definition().findWindow(stage.stageId()));
            }
        }
        JobDefinition definition = bootstrap
                .definition()
                .replaceStageLists(buildSpec(parent.spec(), windows), List.copyOf(stages), List.of());
        if (windows.isEmpty()) {
            deleteBootstrap(transaction, bootstrap);
        } else if (!definition.equals(bootstrap.definition())) {
            transaction.addChange(new Change.DefineJob(bootstrap.id(), definition, timeMs));
            restartBootstrap(transaction, parent, transaction.getMetadata().getJob(bootstrap.id()));
        }
    }

    private static JobSpec buildSpec(JobSpec parent, List<JobSpec.Window> windows) {
        JobSpec.Deduplicate ids = parent.deduplicate();
        return parent.replaceStages(
                        parent.name() + " (bootstrap)",
                        ids == null ? null : ids.replaceOutputTopic(null),
                        List.copyOf(windows))
                .replaceReplicas(1);
    }

    /** Starts the stages with the first windows that the retained input covers completely. {@code timeMs} is of the log's clock. */
    public static void startStages(Transaction transaction, Job parent, Job bootstrap, long timeMs) {
        long missingThroughMs =
                InputRange.findRange(transaction.getMetadata(), bootstrap).missingThroughMs();
        ToLongFunction<JobDefinition.Stage> historyStarts =
                stage -> findHistoryStart(bootstrap, stage, missingThroughMs);
        long watermark = parent.findCommittedEpoch().watermark();
        // A parent that lags advances towards timeMs until a switch stops it, so a short delay costs fewer rows.
        long maxSwitchMs = Math.max(watermark, Math.min(timeMs, watermark + DELETION_MARGIN_MS));
        if (startsAfter(transaction.getMetadata(), parent, bootstrap, maxSwitchMs)) {
            JobSwitches.beginSwitch(transaction, parent, null, "starting the added stages", timeMs);
            return;
        }
        for (Job job : List.of(parent, bootstrap)) {
            JobDefinition definition = job.definition()
                    .replaceStages(stage ->
                            stage.bootstrapping() && bootstrap.definition().findStage(stage.stageId()) != null
                                    ? LookupWindows.limitToInput(
                                                    bootstrap.definition(), stage, historyStarts.applyAsLong(stage))
                                            .replaceHistory(
                                                    Math.max(stage.historyStart(), historyStarts.applyAsLong(stage)),
                                                    job.id() == parent.id())
                                            .replaceCorrectionsStart(Math.max(
                                                    stage.correctionsStart(), historyStarts.applyAsLong(stage)))
                                    : stage);
            definition = FormerStages.recordLateStarts(job.definition(), definition);
            if (job.id() == parent.id()
                    && !parent.checksStart()
                    && bootstrap.definition().readBack() == JobDefinition.ReadBack.ALL
                    && ((missingThroughMs != Watermarks.MIN
                                    && !bootstrap.definition().checksAllInput())
                            || InputRange.mayDifferFromAllInput(parent))) {
                definition = definition.replaceReadBack(JobDefinition.ReadBack.INCOMPLETE);
            }
            transaction.addChange(new Change.DefineJob(job.id(), definition, timeMs));
        }
        restartBootstrap(transaction, parent, bootstrap);
    }

    private static long findHistoryStart(Job bootstrap, JobDefinition.Stage stage, long missingThroughMs) {
        return Math.max(
                bootstrap.definition().findCompleteFromMs(stage, missingThroughMs),
                findAbsentFieldsEndMs(bootstrap.definition()));
    }

    /** Whether a stage of {@code bootstrap} would have earlier windows if it started empty in {@code parent} at {@code switchMs}. */
    private static boolean startsAfter(Metadata metadata, Job parent, Job bootstrap, long switchMs) {
        long missingThroughMs = InputRange.findRange(metadata, bootstrap).missingThroughMs();
        return bootstrap.definition().listBootstrappingStages().stream()
                        .anyMatch(stage -> findHistoryStart(bootstrap, stage, missingThroughMs) > switchMs)
                && parent.findCommittedEpoch().watermark()
                        >= parent.definition().startMs()
                && !hasFormerStage(parent, bootstrap);
    }

    /** Under the former decoding rules, a field that a record's schema lacks is absent. Such records precede the result. */
    private static long findAbsentFieldsEndMs(JobDefinition bootstrap) {
        Decoding decoding = bootstrap.spec().source().decoding();
        long appendTimeMs = decoding.formerSchemas().stream()
                .filter(former -> former.untilWatermark() > Watermarks.MIN && former.lacksField(bootstrap.spec()))
                .mapToLong(former ->
                        Math.max(former.untilWatermark() + bootstrap.findWatermarkHistoryMs(), former.untilAppendMs()))
                .reduce(Watermarks.MIN, Math::max);
        long endMs = Math.min(appendTimeMs, decoding.rules().currentFromMs());
        return endMs == Watermarks.MIN
                ? endMs
                : endMs + bootstrap.spec().source().maxClockSkewMs();
    }

    /** The bootstrap keeps its commit and pins its input. It continues at the parent's next restart, or {@code job resume}. */
    public static void failBootstrap(Transaction transaction, Job bootstrap, String cause) {
        transaction.addChange(new Change.BeginAttempt(bootstrap.id(), JobState.FAILED, cause, null, null));
    }

    /** Returns why the added stages of {@code parent} wait, or null unless a bootstrap has failed. */
    public static @Nullable String describeFailure(Metadata metadata, Job parent) {
        return metadata.listBootstraps(parent).stream()
                .filter(bootstrap -> bootstrap.state() == JobState.FAILED)
                .map(bootstrap -> "the added stages have failed, and only the others have rows: "
                        + bootstrap.attempt().reason())
                .findFirst()
                .orElse(null);
    }

    /** Restarts each failed bootstrap of {@code parent}. */
    public static void resumeBootstrap(Transaction transaction, Job parent) {
        for (Job bootstrap : transaction.getMetadata().listBootstraps(parent)) {
            if (bootstrap.state() == JobState.FAILED) {
                restartBootstrap(transaction, parent, bootstrap);
            }
        }
    }

    /**
     * Precedes the end of a switch that changes no definition, and returns {@code parent} afterwards. If a bootstrap would start its
     * stages after that switch, they start empty instead, and emit only the windows that they see completely. Only the switch can
     * decide that: a job that lags advances by any amount until its fence.
     */
    public static Job abandonLateBootstrap(Transaction transaction, Job parent, long timeMs) {
        Metadata metadata = transaction.getMetadata();
        boolean isLate = parent.findRunningDefinition().equals(parent.definition())
                && metadata.listBootstraps(parent).stream()
                        .anyMatch(bootstrap -> bootstrap.findCommittedEpoch().epoch() > 0
                                && startsAfter(
                                        metadata,
                                        parent,
                                        bootstrap,
                                        parent.findCommittedEpoch().watermark()));
        if (!isLate) {
            return parent;
        }
        deleteBootstraps(transaction, parent);
        JobDefinition definition = parent.definition()
                .replaceStages(stage ->
                        stage.bootstrapping() ? stage.replaceHistory(JobDefinition.Stage.NEXT_SWITCH, false) : stage);
        transaction.addChange(new Change.DefineJob(parent.id(), definition, timeMs));
        return transaction.getMetadata().getJob(parent.id());
    }

    /** The bootstrap's tasks go where the parent has the same key groups. It has no standbys. */
    public static void restartBootstrap(Transaction transaction, Job parent, Job bootstrap) {
        Job copy = transaction.getMetadata().findActiveCopy(parent);
        TaskGroup group = copy == null ? null : copy.findActiveGroup();
        if (group == null) {
            transaction.addChange(new Change.BeginAttempt(bootstrap.id(), JobState.SUSPENDED, "", null, null));
            return;
        }
        List<TaskGroup.Stage> stages = Stream.concat(
                        Stream.of(TaskGroup.SOURCE_STAGE_ID),
                        bootstrap.definition().stages().stream().map(JobDefinition.Stage::stageId))
                .map(stageId -> {
                    TaskGroup.Stage tasks = group.getStageTasks(stageId);
                    return new TaskGroup.Stage(stageId, tasks.taskCounts(), tasks.owners(), List.of());
                })
                .toList();
        transaction.addChange(new Change.BeginAttempt(
                bootstrap.id(),
                JobState.RECOVERING,
                "",
                new TaskGroup(group.parallelism(), group.members(), stages, group.starvedWorkerIds()),
                null));
    }
}
