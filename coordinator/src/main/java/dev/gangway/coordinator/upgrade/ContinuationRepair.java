package dev.gangway.coordinator.upgrade;

import dev.gangway.coordinator.lifecycle.ContinuationLimits;
import dev.gangway.coordinator.lifecycle.JobSwitches;
import dev.gangway.coordinator.lifecycle.StageBootstraps;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Fence;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.coordinator.recovery.StateRebuild;
import dev.gangway.coordinator.recovery.Successors;
import dev.gangway.coordinator.shard.ShardHealth;
import dev.gangway.protocol.cluster.ShardReport;
import dev.gangway.protocol.job.Corrections;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.UpdateHistory;
import dev.gangway.protocol.job.UpdatedDuration.FormerValue;
import dev.gangway.protocol.job.Watermarks;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Repairs the continued backfills of earlier releases: those without rows up to 0.5.0, and those without suspended limits up to 0.6.0. */
public final class ContinuationRepair {
    /** A job whose start is nearer is left alone, since it might write rows before the repair's fence arrives. */
    private static final long MIN_LEAD_MS = 300_000;

    private ContinuationRepair() {}

    /** {@code timeMs} is the log's time. Returns null if {@code job} needs no repair, or cannot have one now. */
    static @Nullable Consumer<Transaction> planRepair(Metadata metadata, ShardHealth health, Job job, long timeMs) {
        Long endWatermark = job.fence().endWatermark();
        if (endWatermark == null || job.spec().source().mode() == JobSpec.Mode.BACKFILL) {
            return null;
        }
        Fence.Switch pending = job.fence().pendingSwitch();
        if (pending != null) {
            return planEarlierSwitch(metadata, health, job, pending, timeMs);
        }
        Consumer<Transaction> repair = planMissingRows(metadata, health, job, timeMs);
        // Only the fence of a switch shows whether the job has passed a jump, and keeps it from doing so.
        return repair != null || planMissingSuspensions(metadata, health, job, endWatermark) == null
                ? repair
                : transaction -> JobSwitches.beginSwitch(
                        transaction, job, null, "suspending the limits of a continuation", timeMs);
    }

    /**
     * Release 0.6.0 defers a switch beyond the end of the rows, which is too late for the repair. A new fence lets it end first.
     * While the committed watermark is ahead of the clock, this release does not defer it again.
     */
    private static @Nullable Consumer<Transaction> planEarlierSwitch(
            Metadata metadata, ShardHealth health, Job job, Fence.Switch pending, long timeMs) {
        long watermark = job.findCommittedEpoch().watermark();
        return job.fence().defersSwitch()
                        && pending.stopState() == null
                        && watermark > pending.definition().spec().findMaxWatermark(timeMs)
                        && planMissingSuspensions(metadata, health, job, watermark) != null
                ? transaction -> JobSwitches.beginSwitch(transaction, job, null, "updating", timeMs)
                : null;
    }

    /** Returns the repair that replaces the end of the pending switch of {@code job}, or null. */
    public static @Nullable Consumer<Transaction> planRepairAtSwitch(Metadata metadata, ShardHealth health, Job job) {
        Fence.Switch pending = job.fence().pendingSwitch();
        Long endWatermark = job.fence().endWatermark();
        return pending != null
                        && endWatermark != null
                        && pending.stopState() == null
                        && pending.definition().equals(job.definition())
                ? planMissingSuspensions(metadata, health, job, endWatermark)
                : null;
    }

    /** No record has taken effect at the end of a jump that no partition has passed, so a new reading of the input changes no row. */
    private static @Nullable Consumer<Transaction> planMissingSuspensions(
            Metadata metadata, ShardHealth health, Job job, long endWatermark) {
        if (job.spec().source().mode() == JobSpec.Mode.BACKFILL
                || job.spec().source().decoding().updates().awaitsLiveStart()) {
            return null;
        }
        JobSpec spec = ContinuationLimits.addMissingSuspensions(
                metadata, job, Math.max(endWatermark, job.findCommittedEpoch().watermark()) - 1);
        if (spec.equals(job.spec())) {
            return null;
        }
        JobDefinition definition = job.definition().replaceSpec(spec);
        long startMs = Math.max(definition.startMs(), job.progress().visibleWatermark());
        long readFromMs =
                definition.restartAt(startMs, definition.mapChangelogIds()).findReadFromMs();
        return retainsInput(
                        metadata,
                        health,
                        job,
                        Math.max(readFromMs, Watermarks.MIN) - StageBootstraps.DELETION_MARGIN_MS)
                ? transaction -> {
                    transaction.addChange(new Change.FenceJob(job.id(), null));
                    StateRebuild.rebuildState(
                            transaction,
                            transaction.getMetadata().getJob(job.id()).replaceDefinition(definition));
                }
                : null;
    }

    /** Whether retention has deleted no input from {@code fromMs} on that the job's state has. That state could not be computed again. */
    private static boolean retainsInput(Metadata metadata, ShardHealth health, Job job, long fromMs) {
        long maxDeletedThroughMs = Math.max(fromMs, job.progress().inputDeletedThroughMs());
        return matchesReports(
                metadata,
                health,
                metadata.getTopic(job.definition().inputTopicId()).info().shardIds(),
                report -> report.deletedThroughMs() <= maxDeletedThroughMs);
    }

    private static @Nullable Consumer<Transaction> planMissingRows(
            Metadata metadata, ShardHealth health, Job job, long timeMs) {
        Decoding decoding = job.spec().source().decoding();
        Long liveFromMs = decoding.updates().liveFromMs();
        if (liveFromMs == null || !Successors.listReaders(metadata, job).isEmpty()) {
            return null;
        }
        JobDefinition definition = job.definition();
        if (definition.stages().stream().anyMatch(stage -> isEndOfBackfill(stage.historyStart()))) {
            return transaction -> bootstrapSilentStages(transaction, job, liveFromMs);
        }
        boolean canStartEarlier = liveFromMs > timeMs + MIN_LEAD_MS
                && !decoding.readsOutput()
                && matchesReports(
                        metadata, health, definition.listShardIds(), report -> report.endWatermark() < liveFromMs)
                && retainsInput(metadata, health, job, Watermarks.MIN);
        return canStartEarlier ? transaction -> continueAgain(transaction, job, liveFromMs) : null;
    }

    private static boolean matchesReports(
            Metadata metadata, ShardHealth health, List<Integer> shardIds, Predicate<ShardReport> condition) {
        return shardIds.stream()
                .map(metadata::findShard)
                .map(shard -> shard == null ? null : health.findServingReport(shard))
                .allMatch(report -> report != null && condition.test(report));
    }

    private static boolean isEndOfBackfill(long historyStart) {
        return historyStart > Watermarks.MAX / 2;
    }

    /** A stage that was updated after the backfill's last input still starts there. A bootstrap computes its live rows. */
    private static void bootstrapSilentStages(Transaction transaction, Job job, long liveFromMs) {
        JobDefinition definition = job.definition()
                .replaceStages(stage ->
                        isEndOfBackfill(stage.historyStart()) ? stage.replaceHistory(liveFromMs, true) : stage);
        transaction.addChange(new Change.DefineJob(job.id(), definition, job.submittedAtMs()));
        JobSwitches.fenceJob(transaction, job, null, "computing the rows of a stage that had none");
    }

    /** Undoes what the continuation at {@code liveFromMs} has stored. The next fence finds the end of the backfill's rows. */
    private static void continueAgain(Transaction transaction, Job job, long liveFromMs) {
        StateRebuild.rebuildState(transaction, job);
        JobDefinition old = transaction.getMetadata().getJob(job.id()).definition();
        JobDefinition definition = old.replaceStages(
                        reopenHistory(old.spec(), liveFromMs), stage -> stage.replaceHistory(Watermarks.MIN, false))
                .restartAt(job.findFirstStartMs(), old.mapChangelogIds());
        transaction.addChange(new Change.DefineJob(job.id(), definition, job.submittedAtMs()));
        transaction.addChange(new Change.RetractWatermark(job.id(), Watermarks.MIN));
    }

    /** Every update since the continuation has switched at {@code liveFromMs}, and moves with it. */
    private static JobSpec reopenHistory(JobSpec spec, long liveFromMs) {
        Decoding old = spec.source().decoding();
        UpdateHistory updates = old.updates();
        JobSpec reopened = spec.replaceDecoding(new Decoding(
                false,
                old.formerSchemas().stream()
                        .map(former -> former.untilWatermark() < liveFromMs
                                ? former
                                : new Decoding.FormerSchema(
                                        former.schema(), Decoding.FormerSchema.NEXT_SWITCH, former.untilAppendMs()))
                        .toList(),
                old.registry(),
                new UpdateHistory(
                        updates.outOfOrderness(),
                        updates.retentions().stream()
                                .filter(value -> value.untilMs() < liveFromMs)
                                .toList(),
                        UpdateHistory.PENDING,
                        updates.backfillEndMs()),
                old.readsOutput(),
                old.rules()));
        Corrections corrections = spec.corrections();
        return corrections == null
                ? reopened
                : reopened.replaceCorrections(
                        corrections.replaceFormerMaxLateness(List.of(new FormerValue(0, UpdateHistory.PENDING))));
    }
}
