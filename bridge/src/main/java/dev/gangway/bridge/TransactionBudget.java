package dev.gangway.bridge;

import java.util.function.LongSupplier;

/**
 * Limits the bytes of an export's transaction to what Kafka accepts in {@link #TARGET_TRANSFER_MS}, far below its timeouts. Each
 * session starts at {@link #MIN_LIMIT_BYTES}, so it does not repeat a transaction that has timed out. A poll is admitted while the
 * transaction is below the limit, and is bounded by that limit itself. So a transaction has at most twice the limit, plus a record.
 */
final class TransactionBudget {
    static final long MIN_LIMIT_BYTES = 64 << 10;
    private static final long TARGET_TRANSFER_MS = 2_000;
    private static final long MAX_OVERHEAD_MS = 10_000;

    /** A quota admits a burst of 10 s at full speed, so a higher factor would overshoot it by a long throttle time. */
    private static final double GROWTH_FACTOR = 1.5;

    private final LongSupplier clockMs;
    private volatile long limitBytes = MIN_LIMIT_BYTES;
    private long byteCount;
    private long startMs;

    /** The duration that a smaller transaction would not save: the round trips, and the position of all partitions. */
    private long overheadMs = MAX_OVERHEAD_MS;

    TransactionBudget(LongSupplier clockMs) {
        this.clockMs = clockMs;
    }

    long getLimitBytes() {
        return limitBytes;
    }

    synchronized boolean isExhausted() {
        return byteCount >= limitBytes;
    }

    synchronized void waitForCapacity() throws InterruptedException {
        while (isExhausted()) {
            wait();
        }
    }

    /** Adds up to {@code maxBytes} within the limit, and returns that number. */
    synchronized long reserveBytes(long maxBytes) {
        long reservedBytes = Math.max(0, Math.min(maxBytes, limitBytes - byteCount));
        addBytes(reservedBytes);
        return reservedBytes;
    }

    /** A negative {@code addedBytes} returns the unused part of a reservation. */
    synchronized void addBytes(long addedBytes) {
        if (byteCount == 0) {
            startMs = clockMs.getAsLong();
        }
        byteCount += addedBytes;
        if (addedBytes < 0) {
            notifyAll();
        }
    }

    /** Adapts the limit to the transaction whose commit began at {@code commitStartMs} and has just ended. */
    synchronized void recordCommit(long commitStartMs) {
        long durationMs = Math.max(1, clockMs.getAsLong() - (byteCount == 0 ? commitStartMs : startMs));
        // A transaction at the lowest limit measures the overhead anew, since the round trip may have grown.
        overheadMs = Math.min(durationMs, limitBytes == MIN_LIMIT_BYTES ? MAX_OVERHEAD_MS : overheadMs);
        long targetMs = overheadMs + TARGET_TRANSFER_MS;
        long acceptedBytes = byteCount * targetMs / durationMs;
        if (durationMs > targetMs) {
            limitBytes = Math.max(MIN_LIMIT_BYTES, Math.min(limitBytes, acceptedBytes));
        } else {
            long grownBytes = (long) (GROWTH_FACTOR * Math.min(byteCount, limitBytes));
            limitBytes = Math.max(limitBytes, Math.min(grownBytes, acceptedBytes));
        }
        byteCount = 0;
        notifyAll();
    }
}
