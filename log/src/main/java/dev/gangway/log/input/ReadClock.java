package dev.gangway.log.input;

import dev.gangway.log.fault.ClientQueueMonitor;
import dev.gangway.log.fault.FaultDetector;
import dev.gangway.log.fault.ProducerMonitor;
import dev.gangway.log.fault.ReadBarrier;
import dev.gangway.log.replication.Leader;
import dev.gangway.log.replication.TraceEvents;
import dev.gangway.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The time up to which an input shard's leader has appended every batch that reached its sockets, during one term.
 * Watermarks follow it, so a request that waits in a socket buffer does not become late. It also waits for the
 * records that the log keeps waiting in a client, and briefly for a frequent producer that falls silent. Each batch stores it.
 *
 * <p>Invariants: it never decreases, also between terms, and is between the shard's clock and {@link #MAX_LAG_MS} before.
 */
public final class ReadClock {
    /** Lets a reader advance through old input without a batch. A longer delay is a fault. */
    public static final long MAX_LAG_MS = 1_000;

    private static final long RETRY_INTERVAL_NS = 2_000_000;

    private final EventLoop loop;
    private final Leader leader;
    private final ReadBarrier barrier;
    private final ClientQueueMonitor clientQueues;
    private final ProducerMonitor producers;
    private final int topicId;
    private final Runnable commitListener;
    private long timeMs;
    private long requestedMs;
    private long requestedNs;
    private long committedMs;
    private EventLoop.@Nullable Timer retryTimer;

    /** {@code commitListener} runs when {@link #getCommittedMs} advances without a commit. */
    ReadClock(
            EventLoop loop,
            Leader leader,
            FaultDetector faults,
            ProducerMonitor producers,
            int topicId,
            long initialMs,
            Runnable commitListener) {
        this.loop = loop;
        this.leader = leader;
        barrier = faults.getReadBarrier();
        clientQueues = faults.getClientQueues();
        this.producers = producers;
        this.topicId = topicId;
        this.commitListener = commitListener;
        timeMs = initialMs;
        committedMs = Math.min(timeMs, leader.getStore().getIndex().getClockMs());
    }

    /** The value for a batch that is appended now, at {@code appendTimeMs}. */
    long updateTimeMs(long appendTimeMs) {
        long lagMs = Math.max(barrier.getLagMs(), findClientWaitMs(appendTimeMs));
        timeMs = Math.max(timeMs, appendTimeMs - Math.min(lagMs, MAX_LAG_MS));
        return timeMs;
    }

    private long findClientWaitMs(long clockMs) {
        return Math.max(clientQueues.findWaitMs(topicId), producers.findWaitMs(clockMs));
    }

    /** At least every value that was stored or served. */
    long getTimeMs() {
        return timeMs;
    }

    /** Every batch that is not yet committed has at least this value. */
    long getCommittedMs() {
        return committedMs;
    }

    /** Lets the commit of a flush that begins now prove the current value. */
    void recordFlush() {
        advanceAtCommit(updateTimeMs(leader.getStore().getState().getClockMs()));
    }

    /** Flushes the shard with the read clock that is known now, and again once that has reached the shard's current clock. */
    void requestAdvance() {
        long clockMs = leader.getStore().getState().getClockMs();
        if (clockMs > requestedMs) {
            requestedMs = clockMs;
            requestedNs = loop.getNanoTime();
            awaitReads(clockMs, requestedNs, true);
        }
    }

    /** The shard's clock had reached {@code clockMs} at {@code startNs}. */
    private void awaitReads(long clockMs, long startNs, boolean isFirstPass) {
        TraceEvents.ReadAdvance event = new TraceEvents.ReadAdvance();
        event.begin();
        barrier.awaitReads(() -> {
            long elapsedMs = TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - startNs);
            long unreadNs = startNs - barrier.getReadThroughNs();
            long lagMs = Math.min(
                    Math.max(
                            unreadNs > 0 ? TimeUnit.NANOSECONDS.toMillis(unreadNs) + 1 : 0,
                            findClientWaitMs(clockMs + elapsedMs) - elapsedMs),
                    MAX_LAG_MS - elapsedMs);
            event.clockMs = clockMs;
            event.lagMs = lagMs;
            event.commit();
            publishTime(clockMs - Math.max(0, lagMs));
            if (lagMs <= 0 || isFirstPass) {
                leader.requestFlush();
            }
            if (lagMs > 0 && retryTimer == null) {
                retryTimer = loop.scheduleTask(RETRY_INTERVAL_NS, this::retryAdvance);
            }
        });
    }

    /** Repeats a {@link #requestAdvance} that waits for a client. */
    private void retryAdvance() {
        if (retryTimer != null) {
            retryTimer.cancel();
            retryTimer = null;
            awaitReads(requestedMs, requestedNs, false);
        }
    }

    private void publishTime(long clockMs) {
        timeMs = Math.max(timeMs, clockMs);
        advanceAtCommit(clockMs);
        if (committedMs >= clockMs) {
            commitListener.run();
        }
    }

    private void advanceAtCommit(long clockMs) {
        leader.awaitCommit(committed -> committedMs = committed ? Math.max(committedMs, clockMs) : committedMs);
    }
}
