package dev.gangway.log.input;

import dev.gangway.log.node.NodeServices;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** One timer for the <em>read times</em> of an input shard: the values of the log's clock that its fetches wait for. */
final class ReadTimer {
    private static final long NONE = Long.MAX_VALUE;

    private final EventLoop loop;
    private final LongSupplier clockMs;
    private final Listener listener;
    private EventLoop.Timer timer = () -> {};
    private long nextReadMs = NONE;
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

    /** Only the earliest time is kept, so a fetch repeats the call after each commit and each tick of the node. */
    void requestRead(long minClockMs) {
        if (minClockMs <= reachedMs || minClockMs >= nextReadMs) {
            return;
        }
        // Readers that disagree about the time share a flush.
        long readMs = minClockMs < lastReadMs + Watermarks.STEP_MS ? Watermarks.roundUpToStep(minClockMs) : minClockMs;
        if (readMs < nextReadMs) {
            nextReadMs = readMs;
            startTimer();
        }
    }

    /** The clock may step, so a long wait checks it in between. */
    private void startTimer() {
        long delayMs = Math.max(0, Math.min(nextReadMs - clockMs.getAsLong(), NodeServices.TICK_MS));
        timer.cancel();
        timer = loop.scheduleTask(TimeUnit.MILLISECONDS.toNanos(delayMs), this::checkClock);
    }

    private void checkClock() {
        long readMs = nextReadMs;
        long remainingMs = readMs - clockMs.getAsLong();
        if (remainingMs > NodeServices.TICK_MS) {
            // A fetch that still waits starts the timer again.
            nextReadMs = NONE;
        } else if (remainingMs > 0) {
            startTimer();
        } else {
            nextReadMs = NONE;
            lastReadMs = readMs;
            reachedMs = listener.onReadTime(readMs);
        }
    }
}
