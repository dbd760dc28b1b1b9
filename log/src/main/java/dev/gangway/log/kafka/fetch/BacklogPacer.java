package dev.gangway.log.kafka.fetch;

import dev.gangway.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Starts the reads of consumers with a backlog in turn, at a limited rate. Live traffic then waits behind about one small
 * response in the event loop and on the network link, and not behind a large one for each such consumer. See
 * journal/decisions/backlog-reads.md.
 */
final class BacklogPacer {
    static final int READ_BYTES = 512 << 10;

    private static final long BASE_BYTES_PER_SECOND = 64 << 20;
    /** A consumer of all topics catches up at any load. */
    private static final int APPEND_FACTOR = 2;

    private final EventLoop loop;
    private final LongSupplier appendBytesPerSecond;
    private final ArrayDeque<Runnable> waitingReads = new ArrayDeque<>();
    private EventLoop.Timer timer = () -> {};
    private long nextStartNs;

    BacklogPacer(EventLoop loop, LongSupplier appendBytesPerSecond) {
        this.loop = loop;
        this.appendBytesPerSecond = appendBytesPerSecond;
        nextStartNs = loop.getNanoTime();
    }

    /** Runs {@code read} in a later task. It is charged {@link #READ_BYTES} until it calls {@link #finishRead}. */
    void submitRead(Runnable read) {
        waitingReads.add(read);
        scheduleNextRead();
    }

    /** Corrects the charge of a read that returned {@code byteCount} bytes. */
    void finishRead(int byteCount) {
        nextStartNs += computeDurationNs(byteCount - READ_BYTES);
        scheduleNextRead();
    }

    private void scheduleNextRead() {
        timer.cancel();
        if (!waitingReads.isEmpty()) {
            timer = loop.scheduleTask(Math.max(0, nextStartNs - loop.getNanoTime()), this::startRead);
        }
    }

    private void startRead() {
        nextStartNs = loop.getNanoTime() + computeDurationNs(READ_BYTES);
        Runnable read = waitingReads.remove();
        scheduleNextRead();
        read.run();
    }

    private long computeDurationNs(long byteCount) {
        return byteCount
                * TimeUnit.SECONDS.toNanos(1)
                / (BASE_BYTES_PER_SECOND + APPEND_FACTOR * appendBytesPerSecond.getAsLong());
    }
}
