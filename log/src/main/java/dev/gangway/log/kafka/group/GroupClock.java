package dev.gangway.log.kafka.group;

import dev.gangway.runtime.EventLoop;

/**
 * The time base of session and rebalance timeouts. It excludes this process's pauses, in which no member can reach its
 * group. A pause counts as {@link #MAX_STEP_NS}, so timeouts also expire on a node whose every tick is late.
 */
final class GroupClock {
    static final long TICK_INTERVAL_NS = 100_000_000;

    private static final long MAX_STEP_NS = 2 * TICK_INTERVAL_NS;

    private final EventLoop loop;
    private long lastReadNs;
    private long runningTimeNs;

    GroupClock(EventLoop loop) {
        this.loop = loop;
        lastReadNs = loop.getNanoTime();
    }

    /** Must be called every {@link #TICK_INTERVAL_NS} while a timeout is pending. */
    long getRunningTimeNs() {
        long nowNs = loop.getNanoTime();
        runningTimeNs += Math.min(nowNs - lastReadNs, MAX_STEP_NS);
        lastReadNs = nowNs;
        return runningTimeNs;
    }
}
