package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.clock.LeaderClock;

/** What the {@link FailureDetector} knows about one session. Times are those of the {@link LeaderClock}. */
final class Liveness {
    private static final long NEVER = Long.MAX_VALUE;
    private static final long WARM_UP_PERIOD_MS = 20_000;

    /** Long enough for a new leader to learn the gaps of the node's host. */
    private static final long RESUMED_WARM_UP_PERIOD_MS = 5_000;

    boolean alive = true;
    long lastReceivedMs;

    /** When a worker last reported that it cannot connect to the node. */
    long unreachableMs = Long.MIN_VALUE;

    /** When a job that uses the node was last draining a backlog. */
    long drainMs = Long.MIN_VALUE;

    /** When the node last missed the deadline of an admission's probe. */
    long missedProbeMs = Long.MIN_VALUE;

    /** The start of the current period of frequent heartbeats. */
    long busySinceMs = NEVER;

    /** The start of the first such period. */
    private long firstBusyMs = NEVER;

    private long warmUpPeriodMs = WARM_UP_PERIOD_MS;

    Liveness(long nowMs) {
        lastReceivedMs = nowMs;
    }

    /** The node was already working when its session began. */
    void markResumed() {
        warmUpPeriodMs = RESUMED_WARM_UP_PERIOD_MS;
    }

    void trackBusyPeriod(boolean busy, long nowMs) {
        busySinceMs = busy ? Math.min(busySinceMs, nowMs) : NEVER;
        firstBusyMs = Math.min(firstBusyMs, busySinceMs);
    }

    boolean isWarmingUp(long nowMs) {
        return nowMs - firstBusyMs < warmUpPeriodMs;
    }

    long measureSilenceMs(long nowMs) {
        return nowMs - (busySinceMs == NEVER ? lastReceivedMs : Math.max(lastReceivedMs, busySinceMs));
    }
}
