package dev.gangway.log.kafka.topology;

import dev.gangway.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Delays the response to one request until it can report a failover. The client may send no further request. */
public final class FailoverWait {
    /** Below the request timeout of tuned clients. */
    private static final long MAX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(750);

    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private final EventLoop loop;
    private final long deadlineNs;

    public FailoverWait(EventLoop loop) {
        this.loop = loop;
        deadlineNs = loop.getNanoTime() + MAX_DELAY_NS;
    }

    public void runAfterFailover(BooleanSupplier isFailingOver, Runnable action) {
        if (isFailingOver.getAsBoolean() && loop.getNanoTime() - deadlineNs < 0) {
            loop.scheduleTask(POLL_INTERVAL_NS, () -> runAfterFailover(isFailingOver, action));
        } else {
            action.run();
        }
    }
}
