package dev.gangway.coordinator.consensus;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a replica that has failed, as on a full disk, starts its next incarnation. Each one that ends during its
 * admission costs the leader its term, so the delay doubles while the others have a leader.
 */
final class RestartBackoff {
    private static final long MIN_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Longer than every timer of a leader's term. */
    private static final long MAX_DELAY_NS = TimeUnit.MINUTES.toNanos(5);

    /** Longer than an election. */
    private static final long LEADERLESS_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    private long delayNs;
    private long failureNs;
    private long leaderSeenNs;

    void recordFailure(long nowNs) {
        boolean repeats = delayNs > 0 && nowNs - failureNs < delayNs + MAX_DELAY_NS;
        delayNs = repeats ? Math.min(2 * delayNs, MAX_DELAY_NS) : MIN_DELAY_NS;
        leaderSeenNs = repeats ? leaderSeenNs : nowNs;
        failureNs = nowNs;
    }

    /** Without a leader, the others may need this replica. */
    boolean isRestartDue(long nowNs, boolean hasLeader) {
        if (hasLeader) {
            leaderSeenNs = nowNs;
        }
        boolean isNeeded = nowNs - leaderSeenNs > LEADERLESS_TIMEOUT_NS;
        return delayNs == 0 || nowNs - failureNs >= (isNeeded ? MIN_DELAY_NS : delayNs);
    }
}
