package dev.gangway.worker.log;

import dev.gangway.protocol.log.LogRequest;
import dev.gangway.runtime.EventLoop;
import io.netty.buffer.Unpooled;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends one read at a time to a shard's leader. An overdue read is sent again through a follower, since a network may delay
 * the packets of a single pair of hosts, and every row waits for every source. The leader answers both copies, so either answer
 * is right.
 *
 * <p>Each of the two paths has at most one request in flight. So while the direct path owes an answer, later reads take the
 * other one at once. See journal/decisions/input-commit.md.
 */
public final class HedgedReader {
    /** Above a step, by which the wait of a fetch varies without any delay. */
    private static final long MIN_MARGIN_NS = 15_000_000;

    private static final long INITIAL_MEAN_NS = 100_000_000;
    private static final int DEVIATION_FACTOR = 4;
    private static final int SMOOTHING_FACTOR = 16;

    private final LogClient log;
    private final EventLoop loop;
    private final Object owner;
    private final int shardId;
    private @Nullable Read currentRead;

    /** The reads that each path has not answered. */
    private @Nullable Read directRead;

    private @Nullable Read relayedRead;
    private long meanDurationNs = INITIAL_MEAN_NS;
    private long meanDeviationNs;

    private final class Read {
        final LongFunction<LogRequest> factory;
        final LogClient.Callback callback;
        final long startNs = loop.getNanoTime();

        /** Exists if the read is periodic, and began on the direct path. */
        EventLoop.@Nullable Timer timer;

        boolean overdue;

        Read(LongFunction<LogRequest> factory, LogClient.Callback callback) {
            this.factory = factory;
            this.callback = callback;
        }
    }

    public HedgedReader(LogClient log, EventLoop loop, Object owner, int shardId) {
        this.log = log;
        this.loop = loop;
        this.owner = owner;
        this.shardId = shardId;
    }

    /**
     * Requires that the previous read has been answered or cancelled.
     *
     * @param isPeriodic whether it should take as long as the earlier periodic reads. No other read becomes overdue
     */
    public void submitRead(LongFunction<LogRequest> factory, boolean isPeriodic, LogClient.Callback callback) {
        Read read = new Read(factory, callback);
        currentRead = read;
        read.overdue = directRead != null;
        if (isPeriodic && !read.overdue && log.hasRelay(shardId)) {
            read.timer = loop.scheduleTask(computeTimeoutNs(), () -> {
                read.overdue = true;
                sendCurrentRead();
            });
        }
        sendCurrentRead();
    }

    /** Accompanies {@link LogClient#cancelRequests} for the owner. */
    public void cancelRead() {
        finishCurrentRead();
        directRead = null;
        relayedRead = null;
    }

    private long computeTimeoutNs() {
        return meanDurationNs + Math.max(MIN_MARGIN_NS, DEVIATION_FACTOR * meanDeviationNs);
    }

    private void sendCurrentRead() {
        Read read = currentRead;
        if (read != null && directRead == null) {
            directRead = read;
            sendRead(read, false);
        }
        if (read != null && read.overdue && relayedRead == null && log.hasRelay(shardId)) {
            relayedRead = read;
            sendRead(read, true);
        }
    }

    private void sendRead(Read read, boolean relayed) {
        log.submitRequest(owner, shardId, relayed, read.factory, Unpooled.EMPTY_BUFFER, (response, payload) -> {
            if (relayed) {
                relayedRead = null;
            } else {
                directRead = null;
                recordDuration(read);
            }
            if (read == currentRead) {
                finishCurrentRead();
                read.callback.onResponse(response, payload);
            } else {
                sendCurrentRead();
            }
        });
    }

    /** A single long delay counts as twice the timeout, so that the next one is hedged about as early. */
    private void recordDuration(Read read) {
        if (read.timer != null) {
            long errorNs = Math.min(loop.getNanoTime() - read.startNs, 2 * computeTimeoutNs()) - meanDurationNs;
            meanDurationNs += errorNs / SMOOTHING_FACTOR;
            meanDeviationNs += (Math.abs(errorNs) - meanDeviationNs) / SMOOTHING_FACTOR;
        }
    }

    private void finishCurrentRead() {
        if (currentRead != null && currentRead.timer != null) {
            currentRead.timer.cancel();
        }
        currentRead = null;
    }
}
