package dev.gangway.runtime.netty;

import java.util.concurrent.TimeUnit;

/**
 * Detects a <em>bulk</em> connection: one with so many large frames that copying them takes the event loop much longer than
 * passing them to another thread would. See journal/decisions/log-cpu.md.
 */
final class BulkMeter {
    static final int MIN_FRAME_BYTES = 64 << 10;
    static final long MIN_BYTES_PER_SECOND = 8 << 20;

    private long periodStartNs = System.nanoTime();
    private long periodBytes;

    /** Counts a sent or received frame, and returns whether the connection is a bulk one. */
    boolean recordFrame(int frameBytes) {
        if (frameBytes < MIN_FRAME_BYTES) {
            return false;
        }
        long nowNs = System.nanoTime();
        if (nowNs - periodStartNs > TimeUnit.SECONDS.toNanos(1)) {
            periodStartNs = nowNs;
            periodBytes = 0;
        }
        periodBytes += frameBytes;
        return periodBytes >= MIN_BYTES_PER_SECOND;
    }
}
