package dev.gangway.log.replication;

import dev.gangway.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Groups a leader's entries into flushes. A flush costs a sync on every replica and two messages for each follower,
 * whatever its size, so a busy shard flushes at a fixed interval and a quiet one at once. See journal/log-group-commit.md.
 */
final class FlushScheduler {
    private static final long INTERVAL_NS = Long.getLong("gangway.flushUs", 4000) * 1000;

    private final EventLoop loop;
    private final Runnable flush;
    private EventLoop.@Nullable Timer timer;
    private boolean taskSubmitted;
    private long lastFlushNs;

    FlushScheduler(EventLoop loop, Runnable flush) {
        this.loop = loop;
        this.flush = flush;
        lastFlushNs = loop.getNanoTime() - INTERVAL_NS;
    }

    /** Flushes once the interval since the previous flush has passed, and never inside the call. */
    void scheduleFlush() {
        if (taskSubmitted || timer != null) {
            return;
        }
        long delayNs = lastFlushNs + INTERVAL_NS - loop.getNanoTime();
        if (delayNs > 0) {
            timer = loop.schedule(delayNs, this::runFlush);
        } else {
            scheduleImmediateFlush();
        }
    }

    /** Flushes after the current loop task. */
    void scheduleImmediateFlush() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
        if (!taskSubmitted) {
            taskSubmitted = true;
            loop.execute(this::runFlush);
        }
    }

    private void runFlush() {
        timer = null;
        taskSubmitted = false;
        lastFlushNs = loop.getNanoTime();
        flush.run();
    }
}
