package dev.gangway.coordinator.execution;

import java.util.concurrent.TimeUnit;

/**
 * Chooses the length of epochs. Each epoch costs every member a round of messages, so a larger group gets longer ones.
 * When commits take over twice that long, the hosts are short of CPU or syncs and more epochs would only queue, so the
 * interval stretches to keep about two in flight. See journal/epoch-length.md.
 */
final class EpochPacer {
    private static final int SMALL_GROUP_MEMBERS = 16;
    private static final long SMALL_GROUP_INTERVAL_MS = 10;
    private static final int LARGE_GROUP_MEMBERS = 150;
    private static final long LARGE_GROUP_INTERVAL_MS = 25;
    private static final long MAX_STRETCHED_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(60);
    private static final int TARGET_EPOCHS_IN_FLIGHT = 2;

    /** A step per commit makes the interval follow the median commit, which a single pause hardly moves. */
    private static final int STEPS_PER_INTERVAL = 16;

    private final long minIntervalNs;
    private final long maxIntervalNs;
    private long intervalNs;

    /** A {@code fixedIntervalMs} of 0 lets the engine choose. */
    EpochPacer(int memberCount, long fixedIntervalMs) {
        minIntervalNs =
                TimeUnit.MILLISECONDS.toNanos(fixedIntervalMs > 0 ? fixedIntervalMs : chooseIntervalMs(memberCount));
        maxIntervalNs = fixedIntervalMs > 0 ? minIntervalNs : Math.max(minIntervalNs, MAX_STRETCHED_INTERVAL_NS);
        intervalNs = minIntervalNs;
    }

    long getIntervalNs() {
        return intervalNs;
    }

    long getIntervalMs() {
        return TimeUnit.NANOSECONDS.toMillis(intervalNs);
    }

    void recordCommit(long commitLatencyNs) {
        long stepNs =
                Long.signum(commitLatencyNs - TARGET_EPOCHS_IN_FLIGHT * intervalNs) * intervalNs / STEPS_PER_INTERVAL;
        intervalNs = Math.max(minIntervalNs, Math.min(maxIntervalNs, intervalNs + stepNs));
    }

    private static long chooseIntervalMs(int memberCount) {
        return SMALL_GROUP_INTERVAL_MS
                + Math.max(0, memberCount - SMALL_GROUP_MEMBERS)
                        * (LARGE_GROUP_INTERVAL_MS - SMALL_GROUP_INTERVAL_MS)
                        / (LARGE_GROUP_MEMBERS - SMALL_GROUP_MEMBERS);
    }
}
