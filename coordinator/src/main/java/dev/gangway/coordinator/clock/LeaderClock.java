package dev.gangway.coordinator.clock;

import dev.gangway.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * The time and the timers of one leader term. Timers do not run after {@link #stop}.
 *
 * <p>{@link #getTimeMs} counts only time in which the event loop ran. A pause of this process therefore never looks
 * like the silence or stall of another node.
 */
public final class LeaderClock {
    public static final long TICK_MS = 50;

    private static final long MAX_STEP_NS = TimeUnit.MILLISECONDS.toNanos(2 * TICK_MS);

    private final EventLoop loop;
    private long lastReadNs;
    private long activeNs;
    private long lastPauseMs;
    private long lastPauseEndMs;
    private boolean stopped;

    public LeaderClock(EventLoop loop) {
        this.loop = loop;
        lastReadNs = loop.getNanoTime();
        schedulePeriodicTask(TICK_MS, this::advanceTime);
    }

    /** Milliseconds since the term began, without pauses. */
    public long getTimeMs() {
        advanceTime();
        return TimeUnit.NANOSECONDS.toMillis(activeNs);
    }

    /** The length of this process's longest pause that ended in about the last {@code periodMs}, or 0. */
    public long getRecentPauseMs(long periodMs) {
        return getTimeMs() - lastPauseEndMs <= periodMs ? lastPauseMs : 0;
    }

    public long getNanoTime() {
        return loop.getNanoTime();
    }

    public RandomGenerator getRandom() {
        return loop.getRandom();
    }

    public long getWallClockMs() {
        return loop.getCurrentTimeMs();
    }

    public void scheduleNs(long delayNs, Runnable task) {
        loop.scheduleTask(delayNs, () -> {
            if (!stopped) {
                task.run();
            }
        });
    }

    public void scheduleMs(long delayMs, Runnable task) {
        scheduleNs(TimeUnit.MILLISECONDS.toNanos(delayMs), task);
    }

    public void schedulePeriodicTask(long intervalMs, Runnable task) {
        scheduleMs(intervalMs, () -> {
            task.run();
            schedulePeriodicTask(intervalMs, task);
        });
    }

    public void stop() {
        stopped = true;
    }

    private void advanceTime() {
        long nowNs = loop.getNanoTime();
        long elapsedNs = nowNs - lastReadNs;
        lastReadNs = nowNs;
        activeNs += Math.min(elapsedNs, MAX_STEP_NS);
        if (elapsedNs > MAX_STEP_NS) {
            long nowMs = TimeUnit.NANOSECONDS.toMillis(activeNs);
            long pauseMs = TimeUnit.NANOSECONDS.toMillis(elapsedNs);
            // A short pause does not hide a long one that has only just ended.
            if (pauseMs >= lastPauseMs || nowMs - lastPauseEndMs > TimeUnit.SECONDS.toMillis(2)) {
                lastPauseMs = pauseMs;
                lastPauseEndMs = nowMs;
            }
        }
    }
}
