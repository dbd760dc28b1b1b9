package dev.gangway.log.input;

import dev.gangway.log.node.NodeServices;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.runtime.EventLoop;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** One timer for the <em>read times</em> of an input shard: the values of the log's clock that its fetches wait for. */
final class ReadTimer {
    static final long NO_READ = Long.MAX_VALUE;

    /** A later time is ignored, since a fetch repeats its request after each commit and each tick of the node. */
    private static final long MAX_WAIT_MS = 2 * NodeServices.TICK_MS;

    private final EventLoop loop;
    private final LongSupplier clockMs;
    private final Listener listener;
    private EventLoop.Timer timer = () -> {};
    private final NavigableSet<Long> readTimesMs = new TreeSet<>();
    private long dueNs;
    private long lastActiveReadMs;
    private long lastReadMs;

    /** The shard's clock at the last read time. */
    private long reachedMs;

    interface Listener {
        /** Advances the shard's clock to at least {@code readMs} if it can, and returns that clock. */
        long onReadTime(long readMs);
    }

    ReadTimer(EventLoop loop, LongSupplier clockMs, Listener listener) {
        this.loop = loop;
        this.clockMs = clockMs;
        this.listener = listener;
    }

    void requestRead(long readMs, boolean isReaderIdle) {
        lastActiveReadMs = isReaderIdle ? lastActiveReadMs : Math.max(lastActiveReadMs, readMs);
        if (readMs > reachedMs && !readTimesMs.contains(readMs) && readMs - clockMs.getAsLong() <= MAX_WAIT_MS) {
            readTimesMs.add(readMs);
            if (readMs == readTimesMs.first()) {
                startTimer();
            }
        }
    }

    /** The time until the next read, or {@link #NO_READ} if all readers are idle. */
    long findRemainingNs() {
        return readTimesMs.isEmpty() || readTimesMs.first() > lastActiveReadMs ? NO_READ : dueNs - loop.getNanoTime();
    }

    /** Readers that disagree about the time share a flush. */
    private long findNextReadMs() {
        long readMs = readTimesMs.first();
        return readMs < lastReadMs + Watermarks.STEP_MS ? Watermarks.roundUpToStep(readMs) : readMs;
    }

    private void startTimer() {
        long delayNs = TimeUnit.MILLISECONDS.toNanos(Math.max(0, findNextReadMs() - clockMs.getAsLong()));
        dueNs = loop.getNanoTime() + delayNs;
        timer.cancel();
        timer = loop.scheduleTask(delayNs, this::checkClock);
    }

    /** The clock may have stepped since the timer started. */
    private void checkClock() {
        long readMs = findNextReadMs();
        long nowMs = clockMs.getAsLong();
        if (readMs <= nowMs) {
            lastReadMs = Math.max(readMs, Objects.requireNonNull(readTimesMs.floor(nowMs)));
            readTimesMs.headSet(nowMs, true).clear();
            reachedMs = listener.onReadTime(lastReadMs);
        }
        readTimesMs.tailSet(nowMs + MAX_WAIT_MS, false).clear();
        if (!readTimesMs.isEmpty()) {
            startTimer();
        }
    }
}
