package dev.gangway.worker.task;

import java.util.concurrent.TimeUnit;

/**
 * Keeps the first epochs after a restart or a stall small, since no row is visible until a whole epoch has committed.
 * The limit doubles each time the job's watermark advances. See journal/backlog.md.
 */
final class SlowStart {
    static final long STALL_NS = TimeUnit.MILLISECONDS.toNanos(400);

    private static final int INITIAL_DIVISOR = 16;

    private final long minBytes;
    private final long maxBytes;

    private long limitBytes;
    private long previousJobWatermark;
    private long previousBarrierNs;
    private long previousBarrierBytes;

    SlowStart(long maxBytes, long jobWatermark) {
        this.maxBytes = maxBytes;
        minBytes = Math.max(1, maxBytes / INITIAL_DIVISOR);
        limitBytes = minBytes;
        previousJobWatermark = jobWatermark;
    }

    /** Returns how many of {@code releasableBytes} the next barrier may release, at most. */
    long takeBarrierLimit(long jobWatermark, long releasableBytes, long nowNs) {
        if (nowNs - previousBarrierNs >= STALL_NS) {
            // Large epochs may be this far apart without a stall, and then keep their size.
            limitBytes = Math.max(minBytes, 2 * previousBarrierBytes);
        } else if (jobWatermark > previousJobWatermark) {
            limitBytes *= 2;
        }
        limitBytes = Math.min(limitBytes, maxBytes);
        previousJobWatermark = jobWatermark;
        previousBarrierNs = nowNs;
        previousBarrierBytes = Math.min(releasableBytes, limitBytes);
        return limitBytes;
    }
}
