package dev.gangway.log.service;

import dev.gangway.log.fault.ReadBarrier;
import dev.gangway.log.replication.Leader;

/**
 * The time up to which an input shard's leader has appended every batch that reached its sockets, during one term.
 * Watermarks follow it, so a request that waits in a socket buffer does not become late. Each batch stores it.
 *
 * <p>Invariants: it never decreases, also between terms, and is between the shard's clock and {@link #MAX_LAG_MS} before.
 */
final class ReadClock {
    /** Lets a reader advance through old input without a batch. A longer delay is a fault. */
    static final long MAX_LAG_MS = 1_000;

    private final Leader leader;
    private final ReadBarrier barrier;
    private final Runnable commitListener;
    private long timeMs;
    private long requestedMs;
    private long committedMs;

    /** {@code commitListener} runs when {@link #getCommittedMs} advances without a commit. */
    ReadClock(Leader leader, ReadBarrier barrier, Runnable commitListener) {
        this.leader = leader;
        this.barrier = barrier;
        this.commitListener = commitListener;
        timeMs = leader.getStore().getState().getClockMs();
        committedMs = Math.min(timeMs, leader.getStore().getIndex().getClockMs());
    }

    /** The value for a batch that is appended now, at {@code appendTimeMs}. */
    long updateTimeMs(long appendTimeMs) {
        timeMs = Math.max(timeMs, appendTimeMs - Math.min(barrier.getLagMs(), MAX_LAG_MS));
        return timeMs;
    }

    /** Every batch that is not yet committed has at least this value. */
    long getCommittedMs() {
        return committedMs;
    }

    /** Makes {@link #getCommittedMs} reach the shard's current clock soon. */
    void requestAdvance() {
        long clockMs = leader.getStore().getState().getClockMs();
        if (clockMs > requestedMs) {
            requestedMs = clockMs;
            barrier.awaitReads(() -> publishTime(clockMs));
        }
    }

    private void publishTime(long clockMs) {
        timeMs = Math.max(timeMs, clockMs);
        leader.awaitCommit(committed -> committedMs = committed ? Math.max(committedMs, clockMs) : committedMs);
        if (committedMs >= clockMs) {
            commitListener.run();
        }
    }
}
