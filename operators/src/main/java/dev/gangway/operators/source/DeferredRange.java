package dev.gangway.operators.source;

import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.job.CanonicalPosition;

/**
 * Consecutive batches of a partition that must be read again. Invariant: of their records, exactly those before
 * {@link #minPosition} have been pushed or committed.
 */
final class DeferredRange {
    /** The reader's state immediately before the first batch, after the log events that precede it. */
    final SourceCheckpoint start;

    /** Of the records that are still deferred. */
    final TimeSample times = new TimeSample();

    long endOffset;

    /** The size of the batches in the log. */
    long storedBytes;

    CanonicalPosition minPosition = CanonicalPosition.MAX;

    /** The size and number of the records that are still deferred. */
    long byteCount;

    long recordCount;

    DeferredRange(SourceCheckpoint start) {
        this.start = start;
    }

    void addRecord(long effectiveTime, long sequence, int recordBytes) {
        if (minPosition.isAfter(effectiveTime, sequence)) {
            minPosition = new CanonicalPosition(effectiveTime, sequence);
        }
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
