package dev.gangway.operators.source;

import dev.gangway.protocol.cluster.SourceCheckpoint;

/**
 * Consecutive batches of a partition that must be read again. Invariant: of their records, exactly those with an
 * effective time below {@link #minTime} have been pushed or committed.
 */
final class DeferredRange {
    /** The reader's state immediately before the first batch, after the log events that precede it. */
    final SourceCheckpoint start;

    long endOffset;

    /** The size of the batches in the log. */
    long storedBytes;

    long minTime = Long.MAX_VALUE;

    /** The size and number of the records that are still deferred. */
    long byteCount;

    long recordCount;

    DeferredRange(SourceCheckpoint start) {
        this.start = start;
    }

    /** Appends the batch that {@code filter} has just summarized. */
    void addBatch(RecordFilter filter, long batchEndOffset, int batchBytes) {
        endOffset = batchEndOffset;
        storedBytes += batchBytes;
        minTime = Math.min(minTime, filter.minDeferredTime);
        byteCount += filter.deferredBytes;
        recordCount += filter.deferredCount;
    }
}
