package dev.gangway.log.input;

import dev.gangway.log.fault.ClientQueueMonitor;
import dev.gangway.log.fault.FaultDetector;
import dev.gangway.log.fault.ReadBarrier;
import dev.gangway.log.replication.Leader;
import dev.gangway.log.storage.ShardLog;
import dev.gangway.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Defers the flushes of an input shard while its syncs are slow. A replica runs one sync at a time, and a producer at its limit of
 * unanswered requests sends its backlog just after a commit. A sync that started with that commit would make the backlog wait for two.
 * So the next flush follows the previous commit and the producers' next requests. See journal/decisions/slow-syncs.md.
 */
final class SlowSyncGate {
    /** With quicker syncs, the wait for the producers would cost about as much as it saves. */
    private static final long SLOW_SYNC_NS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A single slow sync gains nothing from the wait, so the first of a series must be slower. */
    private static final long FIRST_SLOW_SYNC_NS = 2 * SLOW_SYNC_NS;

    /** Covers the next request of a producer that waits for each response, which the {@link ReadBarrier} does not await. */
    private static final long MIN_PRODUCER_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(5);

    /** The {@link ReadBarrier} waits for a producer for less than this after its response. */
    private static final long MAX_PRODUCER_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(60);

    /** A producer that is still without a response this long after a commit awaits the deferred flush, or another shard. */
    private static final long MAX_RESPONSE_WAIT_MS = 10;

    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private final EventLoop loop;
    private final Leader leader;
    private final ShardLog log;
    private final ReadBarrier barrier;
    private final ClientQueueMonitor clientQueues;
    private final int topicId;

    /** Oldest first. */
    private final Deque<Flush> uncommittedFlushes = new ArrayDeque<>();

    private boolean wasLastSyncSlow;
    private boolean awaitsProducers;
    private boolean hasDeferredFlush;

    private record Flush(long endPosition, long startNs) {}

    SlowSyncGate(EventLoop loop, Leader leader, FaultDetector faults, int topicId) {
        this.loop = loop;
        this.leader = leader;
        this.topicId = topicId;
        barrier = faults.getReadBarrier();
        clientQueues = faults.getClientQueues();
        log = leader.getStore().getLog();
    }

    /** Returns whether a flush that is due must wait. The gate then requests it again. */
    boolean deferFlush() {
        Flush oldest = uncommittedFlushes.peek();
        boolean awaitsCommit = oldest != null
                && (isSlow(oldest) || (wasLastSyncSlow && log.getSyncedPosition() < oldest.endPosition))
                && !leader.hasUnflushedChunk();
        hasDeferredFlush = awaitsCommit || awaitsProducers;
        return hasDeferredFlush;
    }

    void recordFlush() {
        uncommittedFlushes.add(new Flush(log.getEndPosition(), loop.getNanoTime()));
        leader.awaitCommit(this::recordCommit);
    }

    /** The leader's own sync tells slow disks from a slow network, on which flushes overlap. */
    private boolean isSlow(Flush flush) {
        boolean isSynced = log.getSyncedPosition() >= flush.endPosition;
        return (isSynced ? leader.getLastSyncNs() : loop.getNanoTime()) - flush.startNs
                > (wasLastSyncSlow ? SLOW_SYNC_NS : FIRST_SLOW_SYNC_NS);
    }

    private void recordCommit(boolean committed) {
        Flush flush = uncommittedFlushes.remove();
        wasLastSyncSlow = isSlow(flush);
        if (committed && wasLastSyncSlow && uncommittedFlushes.isEmpty() && !awaitsProducers) {
            awaitsProducers = true;
            long commitNs = loop.getNanoTime();
            long deadlineNs = commitNs + Math.min(MAX_PRODUCER_WAIT_NS, (commitNs - flush.startNs) / 2);
            pollProducers(MIN_PRODUCER_WAIT_NS, commitNs, deadlineNs);
        } else if (committed) {
            resumeFlush();
        }
    }

    private void pollProducers(long delayNs, long commitNs, long deadlineNs) {
        loop.scheduleTask(
                delayNs,
                () -> barrier.awaitReads(() -> {
                    if (expectsRequests(commitNs) && loop.getNanoTime() - deadlineNs < 0) {
                        pollProducers(POLL_INTERVAL_NS, commitNs, deadlineNs);
                    } else {
                        awaitsProducers = false;
                        leader.requestFlush();
                    }
                }));
    }

    private boolean expectsRequests(long commitNs) {
        long elapsedMs = TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - commitNs);
        return barrier.getReadThroughNs() - commitNs < 0
                && (elapsedMs < MAX_RESPONSE_WAIT_MS
                        || clientQueues.getLocalWaits().findBlockedMs(topicId) <= elapsedMs);
    }

    private void resumeFlush() {
        if (hasDeferredFlush) {
            leader.requestFlush();
        }
    }
}
