package dev.gangway.log.fault;

import dev.gangway.log.replication.TraceEvents;
import dev.gangway.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Finds the time up to which this node has handled every request that reached its sockets, by a pass over them with each
 * of the {@link PauseDetector}'s probes, and on demand. That time stops where a producer became unable to send, until this
 * node has answered it.
 */
public final class ReadBarrier {
    /** A client may need several requests for what it has queued, so its hold lasts this much longer. */
    private static final long CLIENT_TURNAROUND_NS = TimeUnit.MILLISECONDS.toNanos(5);

    /** A shard that commits nothing for longer must not stop the read clocks of the others. */
    private static final long MAX_BLOCKED_NS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    /** In the order of their start. */
    private final Deque<Hold> holds = new ArrayDeque<>();

    private long readThroughNs;
    private long lastPassEndNs;

    private static final class Hold {
        final long startNs;
        long endNs;

        Hold(long startNs, long endNs) {
            this.startNs = startNs;
            this.endNs = endNs;
        }
    }

    ReadBarrier(EventLoop loop) {
        this.loop = loop;
        readThroughNs = loop.getNanoTime();
        lastPassEndNs = readThroughNs;
    }

    /** Every request that is older than this has been handled. Rounded up. */
    public long getLagMs() {
        return TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - readThroughNs) + 1;
    }

    /** The {@link EventLoop#getNanoTime} up to which every request has been handled. */
    public long getReadThroughNs() {
        return readThroughNs;
    }

    /** Runs {@code callback} after a pass over the sockets; never inside this call. */
    public void awaitReads(Runnable callback) {
        long startNs = loop.getNanoTime();
        loop.executeAfterReads(() -> {
            finishPass(startNs);
            callback.run();
        });
    }

    /** Holds the time until the returned action has run, and the producer has had time to send. */
    public Runnable addBlockedProducer() {
        long startNs = loop.getNanoTime();
        Hold hold = new Hold(startNs, startNs + MAX_BLOCKED_NS);
        holds.add(hold);
        TraceEvents.BlockedProducer event = new TraceEvents.BlockedProducer();
        event.begin();
        return () -> {
            event.commit();
            hold.endNs = loop.getNanoTime() + CLIENT_TURNAROUND_NS;
        };
    }

    private void finishPass(long startNs) {
        long nowNs = loop.getNanoTime();
        if (nowNs - lastPassEndNs > 2 * PauseDetector.PROBE_INTERVAL_NS) {
            // Any client may have waited for this loop.
            holds.addFirst(new Hold(readThroughNs, nowNs + CLIENT_TURNAROUND_NS));
        }
        lastPassEndNs = nowNs;
        while (!holds.isEmpty() && startNs - holds.getFirst().endNs >= 0) {
            holds.removeFirst();
        }
        long advanceNs = startNs - readThroughNs;
        if (!holds.isEmpty()) {
            advanceNs = Math.min(advanceNs, holds.getFirst().startNs - readThroughNs);
        }
        readThroughNs += Math.max(0, advanceNs);
    }
}
