package dev.gangway.log.clock;

import dev.gangway.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/** This node's wall clock without its steps, which it finds by comparison with the monotonic clock. */
final class SteadyClock {
    /** A smaller change is followed. */
    static final long MIN_STEP_MS = 500;

    private final EventLoop loop;
    private long wallMinusMonotonicMs;
    private long ignoredMs;
    private long stepNs;

    SteadyClock(EventLoop loop) {
        this.loop = loop;
        wallMinusMonotonicMs = loop.getCurrentTimeMs() - TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime());
    }

    static boolean isStep(long differenceMs) {
        return Math.abs(differenceMs) > MIN_STEP_MS;
    }

    long getTimeMs(long nowNs) {
        long wallClockMs = loop.getCurrentTimeMs();
        long changeMs = wallClockMs - TimeUnit.NANOSECONDS.toMillis(nowNs) - wallMinusMonotonicMs;
        wallMinusMonotonicMs += changeMs;
        if (isStep(changeMs)) {
            setIgnoredMs(ignoredMs + changeMs);
            stepNs = nowNs;
        }
        return wallClockMs - ignoredMs;
    }

    /** The wall clock minus this clock. */
    long getIgnoredMs() {
        return ignoredMs;
    }

    void setIgnoredMs(long differenceMs) {
        ignoredMs = isStep(differenceMs) ? differenceMs : 0;
    }

    /** When the last step was found. */
    long getStepNs() {
        return stepNs;
    }
}
