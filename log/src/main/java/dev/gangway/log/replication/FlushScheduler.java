package dev.gangway.log.replication;

import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Groups a leader's entries into flushes. A flush costs a sync on every replica and two messages for each follower,
 * whatever its size, so the interval after a flush grows with its entry count: a lightly loaded shard barely waits, and
 * a busy one reaches the maximum. See journal/decisions/log-group-commit.md.
 */
final class FlushScheduler {
    private static final long INTERVAL_PER_ENTRY_NS = 2_000_000;
    private static final long MAX_INTERVAL_NS = 8_000_000;
    /** No row waits for a changelog. */
    private static final long MAX_CHANGELOG_INTERVAL_NS = 32_000_000;

    private final EventLoop loop;
    private final long maxIntervalNs;
    private final Runnable flush;
    private EventLoop.@Nullable Timer timer;
    private boolean taskSubmitted;

    private int deferrableEntryCount;
    private long nextFlushNs;

    FlushScheduler(EventLoop loop, TopicKind kind, Runnable flush) {
        maxIntervalNs = kind == TopicKind.CHANGELOG ? MAX_CHANGELOG_INTERVAL_NS : MAX_INTERVAL_NS;
        this.loop = loop;
        this.flush = flush;
        nextFlushNs = loop.getNanoTime();
    }

    /** Called for each entry. Never flushes inside the call. */
    void scheduleFlush(FlushPolicy policy) {
        switch (policy) {
            case IMMEDIATE -> submitFlush();
            case AFTER_INTERVAL -> deferFlush(nextFlushNs - loop.getNanoTime());
        }
    }

    private void deferFlush(long delayNs) {
        deferrableEntryCount++;

        if (taskSubmitted || timer != null) {
            return;
        }
        if (delayNs > 0) {
            timer = loop.scheduleTask(delayNs, this::runFlush);
        } else {
            submitFlush();
        }
    }

    private void submitFlush() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
        if (!taskSubmitted) {
            taskSubmitted = true;
            loop.executeTask(this::runFlush);
        }
    }

    private void runFlush() {

        timer = null;
        taskSubmitted = false;
        nextFlushNs = loop.getNanoTime() + Math.min(maxIntervalNs, deferrableEntryCount * INTERVAL_PER_ENTRY_NS);
        deferrableEntryCount = 0;
        flush.run();
    }
}
