package dev.gangway.coordinator.lifecycle;

import dev.gangway.coordinator.metadata.BootstrapProgress;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Fence;
import dev.gangway.coordinator.metadata.InputRange;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.coordinator.topic.CorrectionTopics;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.cluster.LookupRoute;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.List;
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
 * A change of the definition stays pending until that watermark is committed, also while the job is suspended or failed.
 * Only a stop may come earlier, and each partition then ends at its own position.
 */
public final class JobSwitches {
    private JobSwitches() {}

    /** Whether the job may have rows beyond its committed epoch. */
    public static boolean hasStarted(Job job) {
        return job.findCommittedEpoch().epoch() > 0;
    }

    /** Whether the job's own topics may have rows. A rebuilt job has rows before its first commit. */
    public static boolean mayHaveRows(Job job) {
        // Release 0.6.0 did not mark a rebuilt backfill.
        return hasStarted(job) || job.definition().rebuilt() || job.progress().visibleWatermark() > Watermarks.MIN;
    }

    /** Whether an update must leave earlier rows to the previous definition and settings. */
    public static boolean needsSwitch(Job job) {
        return mayHaveRows(job) || continuesPredecessor(job);
    }

    private static boolean continuesPredecessor(Job job) {
        return job.lineage().predecessor() != null
                && job.definition().startMs() > Watermarks.MIN
                && job.spec().source().mode() != JobSpec.Mode.BACKFILL;
    }

    /** Where updated settings begin to apply if the job has reached {@code watermark}. A job that has started again has the rows up to its start. */
    public static long findSettingsStartMs(Job job, long watermark) {
        boolean hasEarlierRows = (job.definition().rebuilt() || continuesPredecessor(job))
                && !job.spec().source().decoding().updates().awaitsLiveStart();
        return hasEarlierRows ? Math.max(watermark, job.definition().startMs()) : watermark;
    }

    /** Precedes the change of the definition, if there is one. A pending switch keeps its watermark, unless it is deferred. */
    public static void beginSwitch(
            Transaction transaction, Job job, @Nullable JobState stopState, String reason, long timeMs) {
        Fence.Switch pending = job.fence().pendingSwitch();
        if (pending == null) {
            fenceJob(transaction, job, new Fence.Switch(job.definition(), stopState, timeMs, Watermarks.MIN), reason);
        } else if (stopState == null && job.fence().defersSwitch()) {
            // New settings must not wait for the deferred end, which the input may not have reached.
            fenceJob(
                    transaction,
                    job,
                    new Fence.Switch(pending.definition(), pending.stopState(), timeMs, Watermarks.MIN),
                    reason);
        } else if (stopState != null && pending.stopState() != JobState.CANCELED) {
            transaction.addChange(new Change.UpdateFence(
                    job.id(), job.fence().endWatermark(), pending.replaceStopState(stopState, timeMs)));
        }
    }

    /**
     * Lets the previous stages run up to {@code watermark}, which is above the committed end of the pending switch. The new settings
     * apply from that commit on: while the watermark is held, records below {@code watermark} can follow the update's return.
     */
    public static void deferSwitch(
            Transaction transaction, Job job, Fence.Switch pending, long watermark, long timeMs) {
        JobSpec spec = job.spec()
                .completeSwitch(
                        findSettingsStartMs(job, job.findCommittedEpoch().watermark()),
                        timeMs,
                        LookupRoute.MAX_LEAD_MS);
        transaction.addChange(new Change.DefineJob(job.id(), job.definition().replaceSpec(spec), timeMs));
        for (Job bootstrap : transaction.getMetadata().listBootstraps(job)) {
            transaction.addChange(
                    new Change.DefineJob(bootstrap.id(), adoptSettings(bootstrap.definition(), spec), timeMs));
        }
        transaction.addChange(new Change.UpdateFence(
                job.id(),
                watermark,
                new Fence.Switch(
                        adoptSettings(pending.definition(), spec), pending.stopState(), pending.timeMs(), watermark)));
        restartCopies(transaction, job, "updating");
    }

    /** Gives {@code definition} the source, the retention and the corrections of {@code settings}. */
    private static JobDefinition adoptSettings(JobDefinition definition, JobSpec settings) {
        JobSpec old = definition.spec();
        JobSpec.Deduplicate ids = old.deduplicate();
        return definition.replaceSpec(old.replaceStages(
                        old.name(),
                        ids == null
                                ? null
                                : ids.replaceRetention(settings.buildRetention().currentMs()),
                        old.windows())
                .replaceSource(settings.source())
                .replaceCorrections(settings.corrections()));
    }

    /**
     * Gives a job of an earlier release its corrections. Its changelogs lack earlier late records, so {@code max_lateness}
     * is 0 up to the watermark of a new fence.
     */
    public static void addCorrections(Transaction transaction, Job job) {
        JobSpec spec = CorrectionTopics.defineTopic(
                transaction, job.firstCopyId(), job.spec(), job.definition().outputShardIds());
        transaction.addChange(new Change.DefineJob(
                job.id(), job.definition().replaceSpec(spec.retainMaxLateness(job.spec())), job.submittedAtMs()));
        fenceJob(transaction, job, job.fence().pendingSwitch(), "adding the corrections topic");
    }

    public static void fenceJob(Transaction transaction, Job job, Fence.@Nullable Switch pendingSwitch, String reason) {
        transaction.addChange(new Change.FenceJob(job.id(), pendingSwitch));
        restartCopies(transaction, job, reason);
    }

    /** Restarts each copy with tasks on the same members. */
    static void restartCopies(Transaction transaction, Job job, String reason) {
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
    public static void endSwitch(Transaction transaction, Job job, boolean reached, long timeMs) {
        long watermark = job.findCommittedEpoch().watermark();
        List<Job> bootstraps = transaction.getMetadata().listBootstraps(job);
        JobDefinition ended = FormerStages.endDefinitions(job, bootstraps, watermark);
        List<Job> completeBootstraps = bootstraps.stream()
                .filter(bootstrap -> StageBootstraps.canTakeOver(ended, bootstrap, watermark))
                .toList();
        completeBootstraps.forEach(bootstrap -> StageBootstraps.deleteBootstrap(transaction, bootstrap));
        job.listAllStages().stream()
                .filter(stage -> ended.findStage(stage.stageId()) == null)
                .forEach(stage -> transaction.addChange(new Change.DeleteTopic(stage.changelogTopicId())));
        JobDefinition started = ended.replaceStages(stage -> stage.historyStart() == JobDefinition.Stage.NEXT_SWITCH
                ? stage.replaceHistory(watermark, false)
                : stage.replaceHistory(
                        stage.historyStart(),
                        stage.bootstrapping() && BootstrapProgress.findBootstrap(completeBootstraps, stage) == null));
        transaction.addChange(new Change.DefineJob(
                job.id(),
                LookupWindows.keepReplacedStates(
                        transaction.getMetadata(),
                        job,
                        FormerStages.retireStages(started, stage -> !stage.bootstrapping())),
                timeMs));
        transaction.addChange(
                reached
                        ? new Change.UpdateFence(job.id(), job.fence().endWatermark(), null)
                        : new Change.FenceJob(job.id(), null));
        FormerStages.deleteObsoleteStages(transaction, transaction.getMetadata().getJob(job.id()), timeMs);
        Long endWatermark = job.fence().endWatermark();
        if (endWatermark != null && !job.fence().needsRenewal()) {
            completeHistory(transaction, job.id(), Math.max(watermark, endWatermark), timeMs);
        }
    }

    /** Fixes the times from which the updated settings apply. No row at or after {@code watermark} is written. */
    public static void completeHistory(Transaction transaction, long jobId, long watermark, long timeMs) {
        Job job = transaction.getMetadata().getJob(jobId);
        JobDefinition old = job.definition();
        Decoding decoding = old.spec().source().decoding();
        long maxLeadMs = mayHaveAnswered(transaction.getMetadata(), job) ? LookupRoute.MAX_LEAD_MS : 0;

        JobDefinition definition =
                old.replaceSpec(old.spec().completeSwitch(findSettingsStartMs(job, watermark), timeMs, maxLeadMs));
        if (decoding.updates().awaitsLiveStart()) {
            long startMs = Math.max(watermark, old.startMs());
            definition = InputRange.recordFormerRows(
                            transaction.getMetadata(), job, resolveFinalSwitch(definition, startMs))
                    .replaceSpec(ContinuationLimits.suspendLimits(
                            transaction.getMetadata(), job, definition.spec(), watermark))
                    .restartAt(startMs, old.mapChangelogIds());
        }
        if (!definition.equals(old)) {
            transaction.addChange(new Change.DefineJob(jobId, definition, timeMs));
        }
        StageBootstraps.updateBootstraps(transaction, job, timeMs);
    }

    /** Whether the job may have answered lookups, which the updated settings must not contradict. */
    public static boolean mayHaveAnswered(Metadata metadata, Job job) {
        return metadata.servesLookups()
                && mayHaveRows(job)
                && job.spec().corrections() != null
                && job.spec().source().mode() != JobSpec.Mode.BACKFILL
                && !job.spec().source().decoding().updates().awaitsLiveStart();
    }

    /**
     * A backfill that has read all input switches at {@link Watermarks#MAX}, or finishes before its switch. For the live job
     * that continues it at {@code startMs}, that switch is at {@code startMs}.
     */
    private static JobDefinition resolveFinalSwitch(JobDefinition definition, long startMs) {
        return definition.replaceStageLists(
                definition
                        .spec()
                        .replaceFormerWindows(definition.spec().formerWindows().stream()
                                .map(former -> former.limitEnd(startMs))
                                .toList()),
                definition.stages().stream()
                        .map(stage -> stage.historyStart() == JobDefinition.Stage.NEXT_SWITCH
                                ? stage.replaceHistory(startMs, false)
                                : stage)
                        .toList(),
                definition.removedStages().stream()
                        .map(removed -> removed.replaceHistoryStart(Math.min(
                                removed.historyStart(), removed.window().findWindowStart(startMs))))
                        .toList());
    }
}
