package dev.gangway.log.partition;

/**
 * Selects consecutive batches of one partition, from the first that ends after {@code offset} and has a timestamp above
 * {@code afterTimestampMs}.
 *
 * @param maxBytes exceeded only by the first batch
 */
public record BatchQuery(int slot, long offset, long afterTimestampMs, long maxTimestampMs, int maxBytes) {
    public static BatchQuery fromOffset(int slot, long offset, int maxBytes) {
        return new BatchQuery(slot, offset, Long.MIN_VALUE, Long.MAX_VALUE, maxBytes);
    }

    public static BatchQuery afterTimestamp(int slot, long afterTimestampMs, int maxBytes) {
        return new BatchQuery(slot, 0, afterTimestampMs, Long.MAX_VALUE, maxBytes);
    }

    boolean isReached(PartitionBounds bounds) {
        return isReached(bounds.getEndOffset(slot), bounds.getMaxTimestampMs(slot));
    }

    boolean isReached(long endOffset, long timestampMs) {
        return endOffset > offset && (timestampMs > afterTimestampMs || afterTimestampMs == Long.MIN_VALUE);
    }
}
