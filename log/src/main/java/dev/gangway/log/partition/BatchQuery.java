package dev.gangway.log.partition;

/**
 * Selects consecutive batches of one partition, from the first that ends after {@code offset} and has a timestamp above
 * {@code afterTimestampMs}.
 *
 * @param maxBytes exceeded only by the first batch
 */
public record BatchQuery(int ordinal, long offset, long afterTimestampMs, long maxTimestampMs, int maxBytes) {
    public static BatchQuery fromOffset(int ordinal, long offset, int maxBytes) {
        return new BatchQuery(ordinal, offset, Long.MIN_VALUE, Long.MAX_VALUE, maxBytes);
    }

    boolean isReached(PartitionBounds bounds) {
        return isReached(bounds.getEndOffset(ordinal), bounds.getMaxTimestampMs(ordinal));
    }

    boolean isReached(long endOffset, long timestampMs) {
        return endOffset > offset && (timestampMs > afterTimestampMs || afterTimestampMs == Long.MIN_VALUE);
    }
}
