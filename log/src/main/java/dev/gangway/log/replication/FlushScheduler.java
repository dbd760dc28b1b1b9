package dev.gangway.log.replication;

import dev.gangway.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Flushes a leader's entries at the earliest of their deadlines. A flush costs a sync on every replica and two messages for
 * each follower, whatever its size, so the writers choose the latest deadline that delays no row. See
 * journal/decisions/one-schedule.md.
 */
final class FlushScheduler {
    private final EventLoop loop;
    private final Runnable flush;
    private EventLoop.@Nullable Timer timer;
    private long deadlineNs;
    private boolean taskSubmitted;

    FlushScheduler(EventLoop loop, Runnable flush) {
        this.loop = loop;
        this.flush = flush;
    }

    /** Never flushes inside the call. With a {@code maxDelayNs} of 0 or less, the flush follows the current task. */
    void scheduleFlush(long maxDelayNs) {
        if (taskSubmitted) {
            return;
        }
        long newDeadlineNs = loop.getNanoTime() + maxDelayNs;
        if (timer != null) {
            if (maxDelayNs > 0 && deadlineNs - newDeadlineNs <= 0) {
                return;
            }
            timer.cancel();
        }
        deadlineNs = newDeadlineNs;
        taskSubmitted = maxDelayNs <= 0;
        timer = taskSubmitted ? null : loop.scheduleTask(maxDelayNs, this::runFlush);
        if (taskSubmitted) {
            loop.executeTask(this::runFlush);
        }
    }

    private void runFlush() {
        timer = null;
        taskSubmitted = false;
        flush.run();
    }
}
