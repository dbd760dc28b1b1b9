package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.clock.LeaderClock;

/** Tracks the current series of workers that register or return from silence. Workers that failed together return together. */
final class WorkerJoins {
    /** A series ends with a gap of this length, or of its own duration if that is longer: slower starts spread further. */
    private static final long MIN_GAP_MS = 1_000;

    private static final long MAX_GAP_MS = 3_000;

    /** A worker that keeps crashing must not prolong a series for ever. */
    private static final long MAX_DURATION_MS = 20_000;

    private final LeaderClock clock;
    private long firstJoinMs;
    private long lastJoinMs;

    WorkerJoins(LeaderClock clock) {
        this.clock = clock;
    }

    void recordJoin() {
        firstJoinMs = hasSeriesEnded() ? clock.getTimeMs() : firstJoinMs;
        lastJoinMs = clock.getTimeMs();
    }

    long getTimeSinceJoinMs() {
        return clock.getTimeMs() - lastJoinMs;
    }

    boolean areJoinsOngoing() {
        return !hasSeriesEnded() && lastJoinMs - firstJoinMs < MAX_DURATION_MS;
    }

    private boolean hasSeriesEnded() {
        return getTimeSinceJoinMs() >= Math.max(MIN_GAP_MS, Math.min(MAX_GAP_MS, lastJoinMs - firstJoinMs));
    }
}
