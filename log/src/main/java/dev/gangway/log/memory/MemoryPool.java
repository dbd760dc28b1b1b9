package dev.gangway.log.memory;

/**
 * A part of a node's heap that its replicas share. An account may grow while it is below a multiple of the free bytes. So
 * the largest accounts stop first, they never take all of the pool, and an idle replica takes nothing from a busy one.
 */
public final class MemoryPool {
    /** One account can take four fifths of the pool. */
    private static final int MAX_FREE_MULTIPLE = 4;

    /** An account may always grow to its equal share of this part of the pool, even if stored data exceeds the pool. */
    private static final int GUARANTEED_DIVISOR = 8;

    private final long capacityBytes;
    private long usedBytes;
    private int nonEmptyAccountCount;

    MemoryPool(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** The bytes of one structure of one replica. */
    public final class Account {
        private long byteCount;

        public void setBytes(long newByteCount) {
            usedBytes += newByteCount - byteCount;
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
            return exceedsLimit(byteCount + addedBytes, capacityBytes - capacityBytes / 4 - usedBytes - addedBytes);
        }

        /** Whether the structure must not grow. */
        public boolean isFull() {
            return exceedsLimit(byteCount, MAX_FREE_MULTIPLE * (capacityBytes - usedBytes));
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
