package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.clock.LeaderClock;

/** What the {@link FailureDetector} knows about one session. Times are those of the {@link LeaderClock}. */
final class Liveness {
    static final long NEVER = Long.MAX_VALUE;

    boolean alive = true;
    long lastHeardMs;
    /** The start of the current period of frequent heartbeats. */
    long busySinceMs = NEVER;
    /** The start of the first such period. */
    long firstBusyMs = NEVER;

    Liveness(long nowMs) {
        lastHeardMs = nowMs;
    }
}
