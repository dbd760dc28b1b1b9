package dev.gangway.operators.window;

/**
 * The value of a window entry, in shuffle records, changelogs and memory. It is either a number of on-time events
 * ({@code (count - 1) << 1}), or one late event ({@code latenessMs << 1 | 1}).
 *
 * <p>Here an event is late only if its event time is in an earlier slide than its effective time. Otherwise it counts
 * in the same windows as an on-time event. {@code latenessMs} runs from the event time; in entries of
 * formats 1 to 6, from the start of its slide.
 */
public final class Increments {
    public static final long ONE_ON_TIME = 0;

    private Increments() {}

    public static long encodeLate(long latenessMs) {
        return latenessMs << 1 | 1;
    }

    public static boolean isLate(long increment) {
        return (increment & 1) != 0;
    }

    /** Both increments are on time. */
    static long addOnTime(long first, long second) {
        return first + second + 2;
    }

    static long getOnTimeCount(long onTimeIncrement) {
        return (onTimeIncrement >>> 1) + 1;
    }

    public static long getLatenessMs(long lateIncrement) {
        return lateIncrement >>> 1;
    }
}
