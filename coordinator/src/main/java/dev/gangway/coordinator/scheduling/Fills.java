package dev.gangway.coordinator.scheduling;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Fence;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the changes of fills. A <b>fill</b> computes the stages that an update has added from retained input, so the
 * job's other stages do not wait. It is a hidden job with its own source and deduplication on its parent's members. It
 * writes the added stages' changelogs and rows until it has caught up, and the parent continues them after a switch.
 */
public final class Fills {
    private Fills() {}

    /**
     * The stages for the next fill of {@code parent}, among those that {@code fills} lack. During a switch at {@code endWatermark}, those are the
     * removed stages that owe rows. One with new sizes owes none, since its successor writes them, unless a rebuild may
     * have left its partitions at different positions.
     */
    static List<JobDefinition.Stage> listDueStages(Job parent, List<Job> fills, long endWatermark) {
        JobDefinition running = parent.findRunningDefinition();
        List<JobDefinition.Stage> queuedStages = running.listFillingStages().stream()
                .filter(stage -> Job.findFill(fills, stage) == null)
                .toList();
        if (parent.fence().pendingSwitch() == null) {
            return queuedStages;
        }
        return queuedStages.stream()
                .filter(stage -> parent.definition().findStage(stage.stageId()) == null
                        && running.findWindow(stage.stageId()).findRowTime(stage.historyStart()) < endWatermark
                        && (running.rebuilt()
                                || parent.definition().stages().stream()
                                        .noneMatch(other -> other.outputTopicId() == stage.outputTopicId())))
                .toList();
    }

    /** Creates and starts a fill for the {@link #listDueStages due stages}, if there are any. */
    static void createFill(
            Transaction transaction, Job parent, JobDefinition.ReadBack readBack, long endWatermark, long timeMs) {
        List<JobDefinition.Stage> dueStages =
                listDueStages(parent, transaction.getMetadata().listFills(parent), endWatermark);
        if (dueStages.isEmpty()) {
            return;
        }
        long fillId = transaction.getMetadata().getNextJobId();
        // An earlier fill may have written a stage's changelog, and released its beginning.
        JobDefinition definition = parent.findRunningDefinition()
                .replaceStages(stage -> dueStages.contains(stage)
                        ? new JobDefinition.Stage(
                                stage.stageId(),
                                stage.outputTopicId(),
                                addChangelog(transaction, parent, fillId, stage.stageId()),
                                stage.historyStart(),
                                stage.correctionsStart(),
                                stage.historyMs(),
                                true)
                        : stage);
        Fence.Switch pending = parent.fence().pendingSwitch();
        transaction.addChange(
                pending == null
                        ? new Change.DefineJob(parent.id(), definition, timeMs)
                        : new Change.UpdateFence(
                                parent.id(),
                                parent.fence().endWatermark(),
                                new Fence.Switch(definition, pending.stopState(), pending.timeMs())));
        dueStages.forEach(stage -> transaction.addChange(new Change.DeleteTopic(stage.changelogTopicId())));
        List<JobDefinition.Stage> stages = new ArrayList<>();
        JobSpec.Deduplicate deduplicate = definition.spec().deduplicate();
        if (deduplicate != null) {
            stages.add(new JobDefinition.Stage(
                    JobSpec.DEDUPLICATE_STAGE_ID,
                    Deployment.NO_TOPIC,
                    addChangelog(transaction, parent, fillId, JobSpec.DEDUPLICATE_STAGE_ID),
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
        JobDefinition fill = new JobDefinition(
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
                readBack);
        transaction.addChange(new Change.DefineJob(fillId, fill, timeMs));
        transaction.addChange(new Change.InheritCheckpoints(fillId, parent.id()));
        setEndWatermark(transaction, parent, transaction.getMetadata().getJob(fillId), endWatermark);
        restartFill(transaction, parent, transaction.getMetadata().getJob(fillId));
    }

    private static int addChangelog(Transaction transaction, Job parent, long fillId, int stageId) {
        return TopicOperations.addTopic(
                transaction,
                parent.spec().name() + ":" + parent.firstCopyId() + ":changelog-" + stageId + "-fill-" + fillId,
                TopicKind.CHANGELOG,
                parent.spec().maxParallelism(),
                parent.definition().changelogShardIds(),
                parent.firstCopyId(),
                null);
    }

    /** Whether the fill may have written rows. Until then it pins all input, so another fill can replace it. */
    public static boolean mayHaveRows(Job fill) {
        return hasStarted(fill) && !fill.checksStart();
    }

    public static void deleteFills(Transaction transaction, Job parent) {
        transaction.getMetadata().listFills(parent).forEach(fill -> deleteFill(transaction, fill));
    }

    public static void deleteFill(Transaction transaction, Job fill) {
        transaction.addChange(new Change.DeleteJob(fill.id()));
        JobDefinition.Stage ids = fill.definition().findStage(JobSpec.DEDUPLICATE_STAGE_ID);
        if (ids != null) {
            transaction.addChange(new Change.DeleteTopic(ids.changelogTopicId()));
        }
    }

    /** Whether the fill's first commit has shown how much input is retained, and its stages have started. */
    public static boolean hasStarted(Job fill) {
        return fill.definition().listFillingStages().isEmpty();
    }

    static boolean hasReached(Job fill, long watermark) {
        return hasStarted(fill) && fill.findEmittedWatermark() >= watermark;
    }

    /**
     * Whether {@code parent} can continue the fill's stages at {@code watermark}. Before its start, the parent may not
     * know the ids that the fill has read back.
     */
    static boolean canTakeOver(Job parent, Job fill, long watermark) {
        return hasReached(fill, watermark)
                && (watermark >= parent.definition().startMs()
                        || watermark <= fill.definition().findReadFromMs());
    }

    /** Whether an update of {@code parent} removes or resizes a stage of the fill. */
    public static boolean hasRemovedStage(Job parent, Job fill) {
        return fill.definition().stages().stream()
                .anyMatch(stage -> parent.definition().findStage(stage.stageId()) == null);
    }

    /**
     * Makes a fill with a removed stage stop at {@code watermark}, unless it already has an end. The parent's switch may
     * come later, and a fill that is slower than its input would never reach that.
     */
    static void setEndWatermark(Transaction transaction, Job parent, Job fill, long watermark) {
        if (hasRemovedStage(parent, fill) && fill.findFillEndWatermark() == Watermarks.MAX) {
            transaction.addChange(new Change.UpdateFence(fill.id(), watermark, null));
        }
    }

    /** Takes effect in the fill's next attempt. */
    static void clearEndWatermark(Transaction transaction, Job fill) {
        transaction.addChange(new Change.UpdateFence(fill.id(), null, null));
    }

    /**
     * Whether a fill still has to write rows below {@code watermark} for a stage that an update of {@code parent} removes
     * or resizes. Removing the stage is the remedy for a failed fill, so such a fill is not awaited.
     */
    static boolean hasPendingRows(Metadata metadata, Job parent, long watermark) {
        return metadata.listFills(parent).stream()
                .anyMatch(fill -> fill.state() != JobState.FAILED
                        && !hasReached(fill, Math.min(watermark, fill.findFillEndWatermark()))
                        && hasRemovedStage(parent, fill));
    }

    /** Gives the fill its parent's settings, and removes the stages that the parent no longer has. It keeps its commit. */
    static void updateFill(Transaction transaction, Job parent, Job fill, long timeMs) {
        List<JobSpec.Window> windows = fill.spec().windows().stream()
                .filter(window -> parent.definition().findStage(window.stageId()) != null)
                .toList();
        if (windows.isEmpty()) {
            deleteFill(transaction, fill);
            return;
        }
        JobDefinition definition = fill.definition()
                .replaceStageLists(
                        buildSpec(parent.spec(), windows),
                        fill.definition().stages().stream()
                                .filter(stage -> parent.definition().findStage(stage.stageId()) != null)
                                .toList(),
                        List.of());
        if (!definition.equals(fill.definition())) {
            transaction.addChange(new Change.DefineJob(fill.id(), definition, timeMs));
            clearEndWatermark(transaction, fill);
            restartFill(transaction, parent, transaction.getMetadata().getJob(fill.id()));
        }
    }

    private static JobSpec buildSpec(JobSpec parent, List<JobSpec.Window> windows) {
        JobSpec.Deduplicate ids = parent.deduplicate();
        return parent.replaceStages(
                        parent.name() + " (fill)",
                        ids == null ? null : new JobSpec.Deduplicate(ids.keyField(), ids.retentionMs(), null),
                        List.copyOf(windows))
                .replaceReplicas(1);
    }

    /** Starts the stages with the first windows that the retained input covers completely. */
    static void startStages(Transaction transaction, Job parent, Job fill, long timeMs) {
        long deletedThroughMs = fill.progress().inputDeletedThroughMs();
        long completeFromMs = fill.definition().findCompleteFromMs(deletedThroughMs);
        long historyStart = Math.max(completeFromMs, findAbsentFieldsEndMs(fill.definition()));
        long watermark = parent.committed().watermark();
        if (historyStart > watermark && watermark >= parent.definition().startMs() && !hasRemovedStage(parent, fill)) {
            abandonFill(transaction, parent, timeMs);
            return;
        }
        for (Job job : List.of(parent, fill)) {
            JobDefinition definition = job.definition()
                    .replaceStages(stage -> stage.filling() && fill.definition().findStage(stage.stageId()) != null
                            ? stage.replaceHistory(
                                            Math.max(stage.historyStart(), historyStart), job.id() == parent.id())
                                    .replaceCorrectionsStart(Math.max(stage.correctionsStart(), historyStart))
                            : stage);
            if (job.id() == parent.id()
                    && !parent.checksStart()
                    && fill.definition().readBack() == JobDefinition.ReadBack.ALL
                    && deletedThroughMs != Watermarks.MIN) {
                definition = definition.replaceReadBack(JobDefinition.ReadBack.INCOMPLETE);
            }
            transaction.addChange(new Change.DefineJob(job.id(), definition, timeMs));
        }
        restartFill(transaction, parent, fill);
    }

    /** Under the former decoding rules, a field that a record's schema lacks is absent. Such records precede the result. */
    private static long findAbsentFieldsEndMs(JobDefinition fill) {
        Decoding decoding = fill.spec().source().decoding();
        long appendTimeMs = decoding.formerSchemas().stream()
                .filter(former -> former.untilWatermark() > Watermarks.MIN && former.lacksField(fill.spec()))
                .mapToLong(former ->
                        Math.max(former.untilWatermark() + fill.findWatermarkHistoryMs(), former.untilAppendMs()))
                .reduce(Watermarks.MIN, Math::max);
        long endMs = Math.min(appendTimeMs, decoding.rules().currentFromMs());
        return endMs == Watermarks.MIN ? endMs : endMs + fill.spec().source().maxClockSkewMs();
    }

    /** The fill keeps its commit and pins its input. It continues at the parent's next restart, or {@code job resume}. */
    static void failFill(Transaction transaction, Job fill, String cause) {
        transaction.addChange(new Change.BeginAttempt(fill.id(), JobState.FAILED, cause, null, null));
    }

    /** Returns why the added stages of {@code parent} wait, or null unless a fill has failed. */
    public static @Nullable String describeFailure(Metadata metadata, Job parent) {
        return metadata.listFills(parent).stream()
                .filter(fill -> fill.state() == JobState.FAILED)
                .map(fill -> "the added stages have failed, and only the others have rows: "
                        + fill.attempt().reason())
                .findFirst()
                .orElse(null);
    }

    /** Restarts each failed fill of {@code parent}. */
    public static void resumeFill(Transaction transaction, Job parent) {
        for (Job fill : transaction.getMetadata().listFills(parent)) {
            if (fill.state() == JobState.FAILED) {
                restartFill(transaction, parent, fill);
            }
        }
    }

    /** The stages start empty instead, and emit only the windows that they see completely. */
    private static void abandonFill(Transaction transaction, Job parent, long timeMs) {
        deleteFills(transaction, parent);
        JobSwitches.beginSwitch(transaction, parent, null, "starting the added stages", timeMs);
        JobDefinition definition = parent.definition()
                .replaceStages(stage ->
                        stage.filling() ? stage.replaceHistory(JobDefinition.Stage.NEXT_SWITCH, false) : stage);
        transaction.addChange(new Change.DefineJob(parent.id(), definition, timeMs));
    }

    /** The fill's tasks go where the parent has the same key groups. It keeps no standby copies. */
    static void restartFill(Transaction transaction, Job parent, Job fill) {
        Job copy = transaction.getMetadata().findActiveCopy(parent);
        TaskGroup group = copy == null ? null : copy.findActiveGroup();
        if (group == null) {
            transaction.addChange(new Change.BeginAttempt(fill.id(), JobState.SUSPENDED, "", null, null));
            return;
        }
        List<TaskGroup.Stage> stages = Stream.concat(
                        Stream.of(TaskGroup.SOURCE_STAGE_ID),
                        fill.definition().stages().stream().map(JobDefinition.Stage::stageId))
                .map(stageId -> {
                    TaskGroup.Stage tasks = group.getStageTasks(stageId);
                    return new TaskGroup.Stage(stageId, tasks.taskCounts(), tasks.owners(), List.of());
                })
                .toList();
        transaction.addChange(new Change.BeginAttempt(
                fill.id(), JobState.RECOVERING, "", new TaskGroup(group.parallelism(), group.members(), stages), null));
    }
}
