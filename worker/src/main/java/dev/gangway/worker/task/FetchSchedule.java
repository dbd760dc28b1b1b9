package dev.gangway.worker.task;

import dev.gangway.protocol.job.Watermarks;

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

    private final long outOfOrdernessMs;
    private long usualHoldMs;
    private long usualHoldExpiryMs = Long.MIN_VALUE;
    private long previousWatermark = Watermarks.MIN;

    /** Doubles while the watermark stands still, so that a long hold costs no more fetches than none. */
    private long minWaitMs;

    private long previousHoldMs;
    private long previousTickMs = Watermarks.MIN;

    /** The arguments of {@link dev.gangway.protocol.log.LogRequest.FetchInput}. */
    record Tick(long clockMs, long minReadClockMs, long nextClockMs) {
        /** A fetch that announces no further one. */
        static Tick createSingle(long clockMs) {
            return new Tick(clockMs, Watermarks.MIN, 0);
        }
    }

    FetchSchedule(long outOfOrdernessMs) {
        this.outOfOrdernessMs = outOfOrdernessMs;
    }

    /**
     * Returns the tick for a source that has {@code watermark} at the log's {@code clockMs} and {@code readClockMs}. While
     * producers hold the watermark anyway, the read clock may trail the tick by as much.
     */
    Tick chooseTick(long clockMs, long readClockMs, long watermark, int barrierIntervalMs, boolean isJobIdle) {
        int tickIntervalMs =
                !isJobIdle && barrierIntervalMs % MAX_TICK_INTERVAL_MS == 0 ? MAX_TICK_INTERVAL_MS : barrierIntervalMs;
        minWaitMs = watermark > previousWatermark
                ? 1
                : Math.min(2 * minWaitMs + 1, tickIntervalMs - Watermarks.STEP_MS + 1);
        previousWatermark = watermark;
        long reachedMs = clockMs >= previousTickMs ? Math.max(readClockMs, previousTickMs) : readClockMs;
        boolean isHeld = watermark < readClockMs - outOfOrdernessMs;
        long holdMs = Watermarks.roundUpToStep((isHeld ? reachedMs : readClockMs) - outOfOrdernessMs - watermark);
        if (Math.min(holdMs, MAX_USUAL_HOLD_MS) >= usualHoldMs || reachedMs > usualHoldExpiryMs) {
            usualHoldMs = Math.min(holdMs, MAX_USUAL_HOLD_MS);
            usualHoldExpiryMs = reachedMs + USUAL_HOLD_MEMORY_MS;
        }
        long tickMs = Math.max(
                findTickMs(reachedMs, outOfOrdernessMs + Math.max(holdMs, usualHoldMs), tickIntervalMs),
                Watermarks.roundUpToStep(reachedMs + minWaitMs - outOfOrdernessMs) + outOfOrdernessMs);
        long lastingHoldMs = Math.max(Math.min(holdMs, previousHoldMs), usualHoldMs);
        previousHoldMs = holdMs;
        previousTickMs = tickMs;
        return new Tick(
                tickMs,
                tickMs - Math.max(0, usualHoldMs),
                isJobIdle ? 0 : findTickMs(tickMs, outOfOrdernessMs + lastingHoldMs, tickIntervalMs));
    }

    private static long findTickMs(long afterMs, long phaseMs, int intervalMs) {
        return afterMs + intervalMs - Math.floorMod(afterMs - phaseMs, intervalMs);
    }
}
