package dev.gangway.log.memory;

import org.jspecify.annotations.Nullable;

/**
 * A part of a node's heap that its replicas share. An account may grow while it is below a multiple of the free bytes. So
 * the largest accounts stop first, they never take all of the pool, and an idle replica takes nothing from a busy one.
 *
 * <p>The capacities of child pools may add up to more than their parent's. A child has at most its parent's free bytes.
 */
public final class MemoryPool {
    /** One account can take four fifths of the pool. */
    private static final int MAX_FREE_MULTIPLE = 4;

    /** An account may always grow to its equal share of this part of the pool, even if stored data exceeds the pool. */
    private static final int GUARANTEED_DIVISOR = 8;

    private final long capacityBytes;
    private final @Nullable MemoryPool parent;
    private long usedBytes;
    private int nonEmptyAccountCount;

    MemoryPool(long capacityBytes) {
        this(capacityBytes, null);
    }

    MemoryPool(long capacityBytes, @Nullable MemoryPool parent) {
        this.capacityBytes = capacityBytes;
        this.parent = parent;
    }

    private void addBytes(long byteCount) {
        usedBytes += byteCount;
        if (parent != null) {
            parent.addBytes(byteCount);
        }
    }

    private long getFreeBytes() {
        return Math.min(capacityBytes - usedBytes, parent == null ? Long.MAX_VALUE : parent.getFreeBytes());
    }

    /** The bytes of one structure of one replica. */
    public final class Account {
        private long byteCount;

        public void setBytes(long newByteCount) {
            addBytes(newByteCount - byteCount);
            nonEmptyAccountCount += Long.signum(newByteCount) - Long.signum(byteCount);
            byteCount = newByteCount;
        }

        public long getBytes() {
            return byteCount;
        }

        /** Whether the owner should free what it can do without. That leaves a quarter of the pool until it takes effect. */
        public boolean isScarce() {
            return isScarceAfter(0);
        }

        /** Whether {@link #isScarce} would hold with {@code addedBytes} more. */
        public boolean isScarceAfter(long addedBytes) {
            return exceedsLimit(byteCount + addedBytes, getFreeBytes() - capacityBytes / 4 - addedBytes);
        }

        /** Whether the structure must not grow. */
        public boolean isFull() {
            return exceedsLimit(byteCount, MAX_FREE_MULTIPLE * getFreeBytes());
        }

        private boolean exceedsLimit(long sizeBytes, long limitBytes) {
            int accountCount = nonEmptyAccountCount + (byteCount == 0 ? 1 : 0);
            return sizeBytes >= limitBytes && sizeBytes * accountCount > capacityBytes / GUARANTEED_DIVISOR;
        }
    }

    Account createAccount() {
        return new Account();
    }
}
