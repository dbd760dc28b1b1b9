package dev.gangway.log.fault;

/** In which of the last 64 intervals of 250 ms a connection has sent a batch. Times are monotonic. */
final class ActivityHistory {
    static final long WINDOW_MS = 8_000;

    private static final long INTERVAL_MS = 250;
    private static final int MIN_ACTIVE_INTERVAL_COUNT = 8;
    private static final long WINDOW_MASK = (1L << (WINDOW_MS / INTERVAL_MS)) - 1;

    /** Bit {@code i} stands for the interval {@code lastInterval - i}. */
    private long activeIntervals;

    private long lastInterval;

    void recordBatch(long nowMs) {
        long interval = Math.floorDiv(nowMs, INTERVAL_MS);
        activeIntervals = alignIntervals(interval) | 1;
        lastInterval = interval;
    }

    /** Whether enough intervals of the {@link #WINDOW_MS} up to {@code endMs} have a batch. Forgotten ones have none. */
    boolean isSteady(long endMs) {
        long intervals = alignIntervals(Math.floorDiv(endMs, INTERVAL_MS));
        return Long.bitCount(intervals & WINDOW_MASK) >= MIN_ACTIVE_INTERVAL_COUNT;
    }

    /** Returns the bits such that bit 0 stands for {@code interval}. */
    private long alignIntervals(long interval) {
        long distance = interval - lastInterval;
        if (Math.abs(distance) >= Long.SIZE) {
            return 0;
        }
        return distance >= 0 ? activeIntervals << distance : activeIntervals >>> -distance;
    }
}
