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

    FetchSchedule(long outOfOrdernessMs) {
        this.outOfOrdernessMs = outOfOrdernessMs;
    }

    /** Returns a tick after {@code readClockMs}, at which the source has {@code watermark}. */
    long chooseTickMs(long readClockMs, long watermark, int barrierIntervalMs, boolean isJobIdle) {
        int tickIntervalMs =
                !isJobIdle && barrierIntervalMs % MAX_TICK_INTERVAL_MS == 0 ? MAX_TICK_INTERVAL_MS : barrierIntervalMs;
        minWaitMs = watermark > previousWatermark
                ? 1
                : Math.min(2 * minWaitMs + 1, tickIntervalMs - Watermarks.STEP_MS + 1);
        previousWatermark = watermark;
        long holdMs = Watermarks.roundUpToStep(readClockMs - outOfOrdernessMs - watermark);
        if (Math.min(holdMs, MAX_USUAL_HOLD_MS) >= usualHoldMs || readClockMs > usualHoldExpiryMs) {
            usualHoldMs = Math.min(holdMs, MAX_USUAL_HOLD_MS);
            usualHoldExpiryMs = readClockMs + USUAL_HOLD_MEMORY_MS;
        }
        long phaseMs = outOfOrdernessMs + Math.max(holdMs, usualHoldMs);
        long tickMs = readClockMs + tickIntervalMs - Math.floorMod(readClockMs - phaseMs, tickIntervalMs);
        return Math.max(
                tickMs, Watermarks.roundUpToStep(readClockMs + minWaitMs - outOfOrdernessMs) + outOfOrdernessMs);
    }
}
