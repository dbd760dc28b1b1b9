package dev.gangway.worker.task;

import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.List;

/**
 * Chooses the times of the log's clock that a source's fetches from one shard wait for. Each distinct time costs the shard
 * a sync, so all sources choose among the same <em>ticks</em>: multiples of a step, plus {@code max_out_of_orderness}.
 *
 * <p>The next barrier is due at the first tick that covers the watermark's <em>hold</em>. The hold of a steady producer varies
 * from tick to tick, so the recent maximum applies. A longer hold then costs one more step, and not a barrier interval.
 */
final class FetchSchedule {
    /** The longest time between the fetches of a job that is not idle, if its barrier interval is a multiple of it. */
    private static final int MAX_TICK_INTERVAL_MS = 20;

    /** A longer hold is exceptional, or else it is measured anew at each tick. */
    private static final long MAX_USUAL_HOLD_MS = 20;

    private static final long USUAL_HOLD_MEMORY_MS = 1_000;

    /** If more of the recent holds exceed the usual one, but by little, no tick predicts the barrier, so every step is one. */
    private static final double MAX_LONG_HOLD_SHARE = 0.1;

    private static final long MAX_LONG_HOLD_MS = 100;
    private static final int HOLD_SAMPLE_COUNT = 64;

    /** Covers a commit and a round trip on a loaded network. */
    private static final long PREFETCH_MS = 50;

    private final long outOfOrdernessMs;
    private long usualHoldMs;
    private long usualHoldExpiryMs = Long.MIN_VALUE;
    private long previousWatermark = Watermarks.MIN;

    /** Doubles while the watermark stands still, so that a long hold costs no more fetches than none. */
    private long minWaitMs;

    private long previousHoldMs;
    private double longHoldShare;

    /** See {@link dev.gangway.protocol.log.LogRequest.FetchInput}. {@code laterTicksMs} will probably follow. */
    record Tick(long clockMs, long minReadClockMs, List<Long> laterTicksMs) {
        static Tick createSingle(long clockMs) {
            return new Tick(clockMs, Watermarks.MIN, List.of());
        }
    }

    FetchSchedule(long outOfOrdernessMs) {
        this.outOfOrdernessMs = outOfOrdernessMs;
    }

    /**
     * Returns the tick for a source that has {@code watermark} at {@code readClockMs}, after a response for {@code lastTickMs}. While
     * producers hold the watermark anyway, the read clock may trail the tick by as much.
     */
    Tick chooseTick(long lastTickMs, long readClockMs, long watermark, int barrierIntervalMs, boolean isJobIdle) {
        long reachedMs = Math.max(readClockMs, lastTickMs);
        boolean isHeld = watermark < readClockMs - outOfOrdernessMs;
        long holdMs = Watermarks.roundUpToStep((isHeld ? reachedMs : readClockMs) - outOfOrdernessMs - watermark);
        recordHold(holdMs, reachedMs);
        int intervalMs = isJobIdle ? barrierIntervalMs : findTickIntervalMs(barrierIntervalMs);
        minWaitMs =
                watermark > previousWatermark ? 1 : Math.min(2 * minWaitMs + 1, intervalMs - Watermarks.STEP_MS + 1);
        previousWatermark = watermark;
        long tickMs = Math.max(
                findTickMs(reachedMs, outOfOrdernessMs + Math.max(holdMs, usualHoldMs), intervalMs),
                Watermarks.roundUpToStep(reachedMs + minWaitMs - outOfOrdernessMs) + outOfOrdernessMs);
        long laterPhaseMs = outOfOrdernessMs + Math.max(Math.min(holdMs, previousHoldMs), usualHoldMs);
        previousHoldMs = holdMs;
        // The phase follows a stopped watermark's hold, so predicted ticks would only add fetches.
        boolean isPredictable = !isJobIdle && holdMs <= MAX_LONG_HOLD_MS;
        List<Long> laterTicksMs = new ArrayList<>();
        for (long laterMs = findTickMs(tickMs, laterPhaseMs, intervalMs);
                isPredictable && (laterTicksMs.isEmpty() || laterMs <= tickMs + PREFETCH_MS);
                laterMs += intervalMs) {
            laterTicksMs.add(laterMs);
        }
        return new Tick(tickMs, tickMs - Math.max(0, usualHoldMs), laterTicksMs);
    }

    private void recordHold(long holdMs, long clockMs) {
        if (Math.min(holdMs, MAX_USUAL_HOLD_MS) >= usualHoldMs || clockMs > usualHoldExpiryMs) {
            usualHoldMs = Math.min(holdMs, MAX_USUAL_HOLD_MS);
            usualHoldExpiryMs = clockMs + USUAL_HOLD_MEMORY_MS;
        }
        boolean isLong = holdMs > MAX_USUAL_HOLD_MS && holdMs <= MAX_LONG_HOLD_MS;
        longHoldShare += ((isLong ? 1 : 0) - longHoldShare) / HOLD_SAMPLE_COUNT;
    }

    private int findTickIntervalMs(int barrierIntervalMs) {
        if (barrierIntervalMs == MAX_TICK_INTERVAL_MS && longHoldShare > MAX_LONG_HOLD_SHARE) {
            return Watermarks.STEP_MS;
        }
        return barrierIntervalMs % MAX_TICK_INTERVAL_MS == 0 ? MAX_TICK_INTERVAL_MS : barrierIntervalMs;
    }

    private static long findTickMs(long afterMs, long phaseMs, int intervalMs) {
        return afterMs + intervalMs - Math.floorMod(afterMs - phaseMs, intervalMs);
    }
}
