package dev.gangway.coordinator.scheduling;

import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Fence;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.job.Decoding;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Builds the changes by which a job changes its stages or stops at one watermark.
 *
 * <ol>
 *   <li>Fence the job's shards, and record how far they are written.
 *   <li>Run the previous definition up to that watermark, and commit it.
 *   <li>Begin an attempt with the new definition, or stop.
 * </ol>
 *
 * A job that cannot reach the watermark switches at its committed one. Each partition then ends at its own position.
 */
public final class JobSwitches {
    private JobSwitches() {}

    /** Whether the job may have rows beyond its committed epoch. */
    public static boolean hasStarted(Job job) {
        return job.committed().epoch() > 0;
    }

    /** Precedes the change of the definition, if there is one. A pending switch keeps its watermark. */
    public static void beginSwitch(
            Transaction transaction, Job job, @Nullable JobState stopState, String reason, long timeMs) {
        Fence.Switch pending = job.fence().pendingSwitch();
        if (pending == null) {
            fenceJob(transaction, job, new Fence.Switch(job.definition(), stopState, timeMs), reason);
        } else if (stopState != null && pending.stopState() != JobState.CANCELED) {
            transaction.addChange(new Change.UpdateFence(
                    job.id(), job.fence().endWatermark(), new Fence.Switch(pending.definition(), stopState, timeMs)));
        }
    }

    /** Restarts each copy with tasks on the same members. */
    static void fenceJob(Transaction transaction, Job job, Fence.@Nullable Switch pendingSwitch, String reason) {
        transaction.addChange(new Change.FenceJob(job.id(), pendingSwitch));
        for (Job copy : transaction.getMetadata().listCopies(job)) {
            if (copy.state().occupiesSlots()) {
                transaction.addChange(
                        new Change.BeginAttempt(copy.id(), JobState.RECOVERING, reason, copy.findActiveGroup(), null));
            }
        }
    }

    /**
     * Ends the pending switch at the committed watermark. The caller then deploys or stops the job.
     *
     * @param job its newest copy
     * @param reached false if writers of the previous definition may still be running
     */
    static void endSwitch(Transaction transaction, Job job, boolean reached, long timeMs) {
        job.listAllStages().stream()
                .filter(stage -> job.definition().findStage(stage.stageId()) == null)
                .forEach(stage -> transaction.addChange(new Change.DeleteTopic(stage.changelogTopicId())));
        transaction.addChange(
                reached
                        ? new Change.UpdateFence(job.id(), job.fence().endWatermark(), null)
                        : new Change.FenceJob(job.id(), null));
        long watermark = job.committed().watermark();
        Job fill = transaction.getMetadata().findFill(job);
        boolean filled = fill != null && Fills.hasReached(fill, watermark);
        if (filled) {
            Fills.deleteFill(transaction, job);
        }

        JobDefinition definition = job.definition()
                .replaceStages(stage -> stage.historyStart() == JobDefinition.Stage.NEXT_SWITCH
                        ? stage.replaceHistory(watermark, false)
                        : stage.replaceHistory(findHistoryStart(job, stage), stage.filling() && !filled));
        transaction.addChange(new Change.DefineJob(job.id(), definition, timeMs));
        Long endWatermark = job.fence().endWatermark();
        if (endWatermark != null) {
            completeHistory(transaction, job.id(), Math.max(watermark, endWatermark), timeMs);
        }
    }

    /** A stage with new sizes begins where the one that it replaces has ended. */
    private static long findHistoryStart(Job job, JobDefinition.Stage stage) {
        boolean replaces = stage.filling()
                && job.findRunningDefinition().stages().stream()
                        .anyMatch(former -> former.outputTopicId() == stage.outputTopicId()
                                && former.stageId() != stage.stageId()
                                && !former.filling());
        return replaces
                ? Math.max(
                        stage.historyStart(),
                        job.definition().findWindow(stage.stageId()).findWindowStart(job.findEmittedWatermark()))
                : stage.historyStart();
    }

    /** Fixes the times from which the updated settings apply. No row at or after {@code watermark} is written. */
    static void completeHistory(Transaction transaction, long jobId, long watermark, long timeMs) {
        JobDefinition old = transaction.getMetadata().getJob(jobId).definition();
        Decoding decoding = old.spec().source().decoding();
        JobDefinition definition = old.replaceStages(
                old.spec().replaceDecoding(decoding.completeSwitch(watermark, timeMs)), stage -> stage);
        if (decoding.updates().awaitsLiveStart()) {
            definition = definition.restartAt(
                    Math.max(watermark, old.startMs()),
                    old.stages().stream()
                            .collect(Collectors.toMap(
                                    JobDefinition.Stage::stageId, JobDefinition.Stage::changelogTopicId)));
        }
        if (!definition.equals(old)) {
            transaction.addChange(new Change.DefineJob(jobId, definition, timeMs));
        }
    }
}
