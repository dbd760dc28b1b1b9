package dev.gangway.log.fault;

import dev.gangway.log.replication.TraceEvents;
import dev.gangway.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Finds the time up to which this node has handled every request that reached its sockets, by a pass over them with each
 * of the {@link PauseDetector}'s probes, and on demand. A pass also waits for the producers that cannot send before this node
 * answers them.
 */
public final class ReadBarrier {
    /** A client may need the answers of a delayed pass before it sends more, so the next results wait this long. */
    private static final long CLIENT_TURNAROUND_NS = TimeUnit.MILLISECONDS.toNanos(5);

    /** A shard that commits nothing for longer must not stop the read clocks of the others. */
    private static final long MAX_BLOCKED_NS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    /** In the order of their start. */
    private final Deque<BlockedProducer> blockedProducers = new ArrayDeque<>();

    private long readThroughNs;
    private long lastPassEndNs;
    private long turnaroundEndNs;

    private static final class BlockedProducer {
        final long startNs;
        /** The passes that wait for this producer and the earlier ones. */
        final List<Runnable> waitingPasses = new ArrayList<>();

        boolean released;

        BlockedProducer(long startNs) {
            this.startNs = startNs;
        }
    }

    ReadBarrier(EventLoop loop) {
        this.loop = loop;
        readThroughNs = loop.getNanoTime();
        lastPassEndNs = readThroughNs;
        turnaroundEndNs = readThroughNs;
    }

    /** Every request that is older than this has been handled. Rounded up. */
    public long getLagMs() {
        return TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - readThroughNs) + 1;
    }

    /** Runs {@code callback} once every request that has arrived by now has been handled; never inside this call. */
    public void awaitReads(Runnable callback) {
        long startNs = loop.getNanoTime();
        Runnable pass = () -> finishPass(() -> {
            readThroughNs += Math.max(0, startNs - readThroughNs);
            callback.run();
        });
        loop.executeAfterReads(() -> {
            resumePasses();
            if (blockedProducers.isEmpty()) {
                pass.run();
            } else {
                blockedProducers.getLast().waitingPasses.add(pass);
            }
        });
    }

    /** Makes later passes wait until the returned action has run, and the producer has had time to send. */
    public Runnable addBlockedProducer() {
        BlockedProducer producer = new BlockedProducer(loop.getNanoTime());
        blockedProducers.add(producer);
        TraceEvents.BlockedProducer event = new TraceEvents.BlockedProducer();
        event.begin();
        return () -> {
            event.commit();
            producer.released = true;
            resumePasses();
        };
    }

    private void resumePasses() {
        long nowNs = loop.getNanoTime();
        while (!blockedProducers.isEmpty()
                && (blockedProducers.getFirst().released
                        || nowNs - blockedProducers.getFirst().startNs > MAX_BLOCKED_NS)) {
            turnaroundEndNs = nowNs + CLIENT_TURNAROUND_NS;
            blockedProducers.removeFirst().waitingPasses.forEach(Runnable::run);
        }
    }

    private void finishPass(Runnable publication) {
        long nowNs = loop.getNanoTime();
        if (nowNs - lastPassEndNs > 2 * PauseDetector.PROBE_INTERVAL_NS) {
            turnaroundEndNs = nowNs + CLIENT_TURNAROUND_NS;
        }
        lastPassEndNs = nowNs;
        if (nowNs - turnaroundEndNs >= 0) {
            publication.run();
        } else {
            loop.scheduleTask(turnaroundEndNs - nowNs, () -> loop.executeAfterReads(publication));
        }
    }
}
