package dev.gangway.log.replication;

import java.util.concurrent.TimeUnit;

/** Measures how long ago the leader committed the oldest entry that one replica has not synced. */
final class LagTracker {
    static final long MAX_LAG_MS = 1_000;
    private static final long MAX_LAG_NS = TimeUnit.MILLISECONDS.toNanos(MAX_LAG_MS);

    private long sampledCommitPosition = Long.MAX_VALUE;
    private long sampledNs;

    /** The replica has synced every entry that was committed at this time. */
    private long syncedThroughNs;

    LagTracker(long nowNs) {
        syncedThroughNs = nowNs - MAX_LAG_NS;
        sampledNs = syncedThroughNs;
    }

    void recordPositions(long syncedPosition, long commitPosition, long nowNs) {
        if (syncedPosition >= commitPosition) {
            syncedThroughNs = nowNs;
        } else if (syncedPosition >= sampledCommitPosition) {
            syncedThroughNs = sampledNs;
        } else if (nowNs - sampledNs < MAX_LAG_NS) {
            return;
        }
        sampledCommitPosition = commitPosition;
        sampledNs = nowNs;
    }

    boolean isInSync(long nowNs) {
        return nowNs - syncedThroughNs < MAX_LAG_NS;
    }
}
