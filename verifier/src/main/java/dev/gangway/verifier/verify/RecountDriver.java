package dev.gangway.verifier.verify;

import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.kafka.LogProbe;
import dev.gangway.verifier.recount.Recount;
import dev.gangway.verifier.recount.RecountResult;
import dev.gangway.verifier.recount.Violation;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Feeds a recount from a running log in bounded memory, some seconds behind the job.
 *
 * <ol>
 *   <li>The job's {@code committed_watermark} is W. The input's end offsets, fetched afterwards,
 *       therefore cover every record with an effective time below W. Together they are a checkpoint.
 *   <li>Once the watermark has passed the checkpoint's last append time, all exception rows of its input are visible.
 *   <li>Its input is then read and classified, and the horizon advances to W in steps.
 * </ol>
 */
final class RecountDriver {
    private record Checkpoint(long watermarkMs, LogProbe.InputEnd inputEnd) {}

    /** Where the cluster reports no watermark, an output partition that is further behind is assumed to be idle. */
    private static final long MAX_PARTITION_LAG_MS = 30_000;
    /** Covers the disorder of unique rows within an epoch, and topics that publish a commit at different moments. */
    private static final long PUBLISH_MARGIN_MS = 1000;

    /** Each step waits for its slowest fetch, so short steps leave the cores idle on a real network. */
    private static final long MIN_STEP_MS = 2000;

    private static final long TARGET_ROWS_PER_STEP = 2_000_000;
    private static final long MAX_VIOLATIONS = 100_000;
    private static final int MAX_CHECKPOINTS = 1000;

    private final Deque<Checkpoint> checkpoints = new ArrayDeque<>();
    private final Job job;
    private final VerifyOptions options;
    private final LogProbe probe;
    private final RecountReaders readers;
    private final Recount recount;
    private final long assumedDelayMs;
    private boolean hasDecidedEarly;
    private boolean isJobBehind;
    private long stepMs = MIN_STEP_MS;
    private volatile String progress = "recount: waiting for output";

    /** Whatever the lookahead, it decides nothing within {@code assumedDelayMs} of the unread input's append times. */
    RecountDriver(
            Job job,
            VerifyOptions options,
            LogProbe probe,
            RecountReaders readers,
            Recount recount,
            long assumedDelayMs) {
        this.assumedDelayMs = assumedDelayMs;
        this.job = job;
        this.options = options;
        this.probe = probe;
        this.readers = readers;
        this.recount = recount;
    }

    /** May be called from any thread. */
    String describeProgress() {
        return progress;
    }

    /** Returns false if it stopped early because of too many violations. */
    boolean runToCompletion() {
        while (!options.hasInputEnded() && !hasTooManyViolations()) {
            followJob();
        }
        CompletionDetector completion = new CompletionDetector(probe, job, options);
        while (!completion.isInputProcessed() && !hasTooManyViolations()) {
            followJob();
        }
        isJobBehind = !hasTooManyViolations() && !completion.isInputCommitted();
        readers.extendOutput(completion.pollOutputEndOffsets());
        decideCheckpoint(new Checkpoint(Recount.END_MS, completion.getInputEnd()));
        long dueTimeMs = recount.findLatestExpectedTimeMs() + job.source().maxOutOfOrdernessMs();
        while (!hasTooManyViolations()) {
            readers.extendOutput(completion.pollOutputEndOffsets());
            readRemainingRows();
            if (recount.countMissingRows() == 0
                    ? completion.isOutputQuiet(Long.MIN_VALUE)
                    : completion.hasTimedOut(dueTimeMs)) {
                return !hasTooManyViolations();
            }
            VerifyOptions.sleepPollInterval();
        }
        return false;
    }

    /** Whether a violation may be false, because an early decision has preceded a record that it depends on. */
    boolean hasExceededLookahead() {
        return hasDecidedEarly && recount.findMaxDelayMs() > assumedDelayMs;
    }

    /** Adds {@code UNFINISHED_JOB} to a mismatch if rows of the input may still arrive. */
    RecountResult qualifyResult(RecountResult result) {
        return isJobBehind && result.provesMismatch()
                ? result.addMissingFact(
                        Violation.UNFINISHED_JOB,
                        job.source().topic(),
                        "committed_watermark has not reached the input's end within --completion-timeout")
                : result;
    }

    private void followJob() {
        VerifyOptions.sleepPollInterval();
        if (job.source().isBackfill()) {
            return;
        }
        long watermarkMs = probe.fetchCommittedWatermarkMs().orElseGet(this::estimateWatermarkMs) - PUBLISH_MARGIN_MS;
        if (checkpoints.size() == MAX_CHECKPOINTS) {
            checkpoints.removeLast();
        }
        checkpoints.add(new Checkpoint(watermarkMs, probe.fetchInputEnd()));
        Checkpoint decidable = null;
        while (!checkpoints.isEmpty() && checkpoints.getFirst().inputEnd().maxAppendTimeMs() < watermarkMs) {
            decidable = checkpoints.removeFirst();
        }
        if (decidable != null) {
            readers.extendOutput(probe.fetchOutputEndOffsets());
            decideCheckpoint(decidable);
        }
    }

    private long estimateWatermarkMs() {
        LogProbe.RowTimes rowTimes = probe.fetchRowTimes();
        return Math.max(rowTimes.minMs(), rowTimes.maxMs() - MAX_PARTITION_LAG_MS);
    }

    /**
     * Reads the checkpoint's whole input first, if the lookahead allows. Otherwise it decides the oldest part early,
     * which assumes that no record was both on time and delayed by more than the lookahead.
     */
    private void decideCheckpoint(Checkpoint checkpoint) {
        readers.extendInput(checkpoint.inputEnd().endOffsets());
        long inputProgressMs = readers.findInputProgressMs();
        while (inputProgressMs < Recount.END_MS && !hasTooManyViolations()) {
            long limitMs = Math.min(inputProgressMs - assumedDelayMs, checkpoint.watermarkMs());
            if (recount.countPendingBytes() > options.lookaheadMib << 20 && recount.findNextWorkTimeMs() < limitMs) {
                hasDecidedEarly = true;
                advanceOneStep(limitMs);
            } else {
                readers.readInputThrough(inputProgressMs + MIN_STEP_MS);
                advanceHorizon(recount.getHorizonMs());
                inputProgressMs = readers.findInputProgressMs();
            }
        }
        while (recount.getHorizonMs() < checkpoint.watermarkMs() && !hasTooManyViolations()) {
            advanceOneStep(checkpoint.watermarkMs());
        }
    }

    /** Steps grow over sparse periods, such as years of backfill, and shrink over dense ones. */
    private void advanceOneStep(long limitMs) {
        long nextWorkTimeMs = recount.findNextWorkTimeMs();
        long horizonMs = Math.min(nextWorkTimeMs + stepMs, limitMs);
        long earlierRowCount = recount.countExpectedRows();
        if (nextWorkTimeMs < Recount.END_MS) {
            readers.readRowsThrough(horizonMs + PUBLISH_MARGIN_MS);
        }
        advanceHorizon(horizonMs);
        if (recount.countExpectedRows() - earlierRowCount > TARGET_ROWS_PER_STEP) {
            stepMs = Math.max(stepMs / 4, MIN_STEP_MS);
        } else if (horizonMs < limitMs && recount.countExpectedRows() - earlierRowCount < TARGET_ROWS_PER_STEP / 16) {
            stepMs *= 2;
        }
    }

    private void readRemainingRows() {
        while (readers.findRowProgressMs() < Recount.END_MS && !hasTooManyViolations()) {
            readers.readRowsThrough(readers.findRowProgressMs() + MIN_STEP_MS);
            advanceHorizon(Recount.END_MS);
        }
    }

    private void advanceHorizon(long horizonMs) {
        recount.advanceHorizon(horizonMs);
        boolean hasLag = !job.source().isBackfill() && horizonMs > 0 && horizonMs < Recount.END_MS;
        progress = String.format(
                "recount: %,d rows, %,d not yet received, %,d violations%s",
                recount.countExpectedRows(),
                recount.countMissingRows(),
                recount.countViolations(),
                hasLag ? ", " + (System.currentTimeMillis() - horizonMs) / 1000 + " s behind" : "");
    }

    private boolean hasTooManyViolations() {
        return recount.countViolations() > MAX_VIOLATIONS;
    }
}
