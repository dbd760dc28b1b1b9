package dev.gangway.log.fault;

import io.netty.buffer.ByteBuf;

/** A leaky bucket that allows {@code burstCount} occurrences at once, and one for each {@code intervalMs} after that. */
final class RateLimiter {
    private final long intervalMs;
    private final long burstCount;
    private long emptyAtMs;

    RateLimiter(long intervalMs, long burstCount) {
        this.intervalMs = intervalMs;
        this.burstCount = burstCount;
    }

    /** The excess is capped at {@code burstCount}, so that the limiter recovers soon after any history. */
    void recordOccurrence(long nowMs) {
        emptyAtMs = Math.min(Math.max(emptyAtMs, nowMs) + intervalMs, nowMs + 2 * burstCount * intervalMs);
    }

    void writeState(ByteBuf output) {
        output.writeLong(emptyAtMs);
    }

    void readState(ByteBuf input) {
        emptyAtMs = input.readLong();
    }

    boolean isWithinLimit(long nowMs) {
        return emptyAtMs - nowMs <= (burstCount - 1) * intervalMs;
    }
}
