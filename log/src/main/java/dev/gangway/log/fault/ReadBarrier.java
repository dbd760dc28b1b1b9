package dev.gangway.log.fault;

import dev.gangway.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Finds the time up to which this node has handled every request that reached its sockets, by a pass over them with each
 * of the {@link PauseDetector}'s probes, and on demand.
 */
public final class ReadBarrier {
    /** A client may need the answers of a delayed pass before it sends more, so the next results wait this long. */
    private static final long CLIENT_TURNAROUND_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private final EventLoop loop;
    private long readThroughNs;
    private long lastPassEndNs;
    private long turnaroundEndNs;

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
        loop.executeAfterReads(() -> finishPass(() -> {
            readThroughNs += Math.max(0, startNs - readThroughNs);
            callback.run();
        }));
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
