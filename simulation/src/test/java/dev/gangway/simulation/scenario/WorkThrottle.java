package dev.gangway.simulation.scenario;

import dev.gangway.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** Limits the rate of one key group's work. */
final class WorkThrottle {
    private static final long MIN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private final EventLoop loop;
    private final long workPerSecond;
    private final Runnable retryTask;
    private long lastGrantNs;
    private boolean retryScheduled;

    WorkThrottle(EventLoop loop, long workPerSecond, Runnable retryTask) {
        this.retryTask = retryTask;
        this.loop = loop;
        this.workPerSecond = workPerSecond;
        lastGrantNs = loop.getNanoTime();
    }

    /** Returns how much of {@code maxWork} the key group may do now. */
    int acquireWork(int maxWork) {
        long elapsedNs = loop.getNanoTime() - lastGrantNs;
        int work = (int) Math.min(maxWork, elapsedNs * 1e-9 * workPerSecond);
        if (elapsedNs < MIN_INTERVAL_NS || work == 0) {
            // An attempt at its end watermark has no further barrier that would request the work.
            if (!retryScheduled) {
                retryScheduled = true;
                loop.scheduleTask(MIN_INTERVAL_NS, () -> {
                    retryScheduled = false;
                    retryTask.run();
                });
            }
            return 0;
        }
        lastGrantNs += elapsedNs;
        return work;
    }
}
