package dev.gangway.protocol.job;

import java.util.function.LongPredicate;

/** The range of watermarks and effective times. Adding or subtracting any valid duration cannot overflow. */
public final class Watermarks {
    /** The watermark of a job that has processed nothing. No effective time is below it. */
    public static final long MIN = -(1L << 61);

    /** The watermark of a backfill job that has read all input. Every effective time is below it. */
    public static final long MAX = 1L << 61;

    /**
     * Barriers are multiples of this duration, and no combined count crosses one. So the changelog entries of a step add
     * up to the same counts however the input was cut. Stored changelogs depend on the value.
     */
    public static final int STEP_MS = 10;

    private Watermarks() {}

    /** The watermark that a user sees. A backfill that is still scanning counts up from {@link #MIN}, which is no time. */
    public static long toReported(long watermark) {
        return watermark < MIN / 2 ? MIN : watermark;
    }

    /** The largest multiple of {@code intervalMs} that is at most {@code time}. {@link #MIN} and {@link #MAX} count as multiples. */
    public static long roundDown(long time, long intervalMs) {
        return time >= MAX ? MAX : Math.max(MIN, time - Math.floorMod(time, intervalMs));
    }

    /** The first time from {@code minMs} on at which {@code condition} holds, or else {@code maxMs}. It must hold at all later times too. */
    public static long findFirstTime(long minMs, long maxMs, LongPredicate condition) {
        long lowMs = minMs;
        long highMs = maxMs;
        while (lowMs < highMs) {
            long middleMs = lowMs + (highMs - lowMs) / 2;
            if (condition.test(middleMs)) {
                highMs = middleMs;
            } else {
                lowMs = middleMs + 1;
            }
        }
        return highMs;
    }

    public static long roundDownToStep(long time) {
        return roundDown(time, STEP_MS);
    }

    public static long roundUpToStep(long time) {
        return time <= MIN ? MIN : roundDownToStep(time + STEP_MS - 1);
    }
}
