package dev.gangway.operators.source;

import dev.gangway.protocol.cluster.SourceCheckpoint;

/**
 * Consecutive batches of a partition that must be read again. Invariant: of their records, exactly those with an
 * effective time below {@link #minTime} have been pushed or committed.
 */
final class DeferredRange {
    /** The reader's state immediately before the first batch, after the log events that precede it. */
    final SourceCheckpoint start;

    /** Of the records that are still deferred. */
    final TimeSample times = new TimeSample();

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

    void addRecord(long effectiveTime, int recordBytes) {
        minTime = Math.min(minTime, effectiveTime);
        times.addTime(effectiveTime);
        byteCount += recordBytes;
        recordCount++;
    }

    /** Follows the {@link #addRecord} calls of a batch. */
    void addBatch(long batchEndOffset, int batchBytes) {
        endOffset = batchEndOffset;
        storedBytes += batchBytes;
    }
}
