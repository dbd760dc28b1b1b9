package dev.gangway.coordinator.consensus;

import java.util.concurrent.TimeUnit;

/** Detects a log whose appended entries do not reach the disk. Any thread may call it. */
final class FlushMonitor {
    static final long STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

    /** The oldest observed entry that has not been flushed, or an earlier one. */
    private long awaitedIndex = -1;

    private long awaitedSinceNs;

    /** Returns whether an entry has waited for its flush for {@link #STALL_TIMEOUT_NS}. */
    synchronized boolean checkStalled(long lastIndex, long flushIndex, long nowNs) {
        if (flushIndex >= Math.min(awaitedIndex, lastIndex)) {
            awaitedIndex = lastIndex;
            awaitedSinceNs = nowNs;
        }
        return nowNs - awaitedSinceNs >= STALL_TIMEOUT_NS;
    }
}
