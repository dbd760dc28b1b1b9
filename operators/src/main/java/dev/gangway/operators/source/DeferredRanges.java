package dev.gangway.operators.source;

import dev.gangway.protocol.job.CanonicalPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The part of one partition that was scanned and left in the log, as ranges in offset order. */
final class DeferredRanges {
    /** A range grows to this fraction of the deferred bytes, so the range count is logarithmic in a large backlog. */
    private static final int RANGE_SIZE_DIVISOR = 1024;

    /** Each range keeps a checkpoint, which grows with the partition's producers. */
    private static final int MIN_BYTES_PER_STATE_BYTE = 64;

    private final TreeMap<Long, DeferredRange> rangesByOffset = new TreeMap<>();
    private final long minRangeBytes;

    /** The range that the next scanned batch extends. */
    private @Nullable DeferredRange openRange;

    private long byteCount;
    private long recordCount;
    private CanonicalPosition minPosition = CanonicalPosition.MAX;
    private boolean minPositionStale;

    DeferredRanges(long minRangeBytes) {
        this.minRangeBytes = minRangeBytes;
    }

    /** The range for the records of the batch at which {@code state} stands. {@link #finishBatch} must follow. */
    DeferredRange startBatch(PartitionState state) {
        if (openRange == null || openRange.endOffset != state.nextOffset || isFull(openRange)) {
            openRange = new DeferredRange(state.createCheckpoint());
        }
        byteCount -= openRange.byteCount;
        recordCount -= openRange.recordCount;
        return openRange;
    }

    private boolean isFull(DeferredRange range) {
        return range.byteCount >= Math.max(minRangeBytes, byteCount / RANGE_SIZE_DIVISOR)
                && range.byteCount >= (long) MIN_BYTES_PER_STATE_BYTE * range.start.state().length;
    }

    /** A range begins with the first batch that has a deferred record. */
    void finishBatch(DeferredRange range, long endOffset, int batchBytes) {
        if (range.recordCount == 0) {
            return;
        }
        if (range.storedBytes == 0) {
            rangesByOffset.put(range.start.offset(), range);
        }
        range.addBatch(endOffset, batchBytes);
        byteCount += range.byteCount;
        recordCount += range.recordCount;
        minPosition = minPosition.min(range.minPosition);
    }

    /** The first consecutive ranges with a record before {@code due}. No batch is added to them afterwards. */
    List<DeferredRange> takeDueRanges(CanonicalPosition due) {
        List<DeferredRange> run = new ArrayList<>();
        for (DeferredRange range : rangesByOffset.values()) {
            if (due.isAfter(range.minPosition)
                    && (run.isEmpty() || run.get(run.size() - 1).endOffset == range.start.offset())) {
                run.add(range);
            } else if (!run.isEmpty()) {
                break;
            }
        }
        if (run.contains(openRange)) {
            openRange = null;
        }
        return run;
    }

    /** Replaces a range that was read again with {@code remainder}, which summarizes what is still deferred in it. */
    void replaceRange(DeferredRange range, DeferredRange remainder) {
        byteCount += remainder.byteCount - range.byteCount;
        recordCount += remainder.recordCount - range.recordCount;
        minPositionStale = true;
        if (remainder.recordCount == 0) {
            rangesByOffset.remove(range.start.offset());
        } else {
            rangesByOffset.put(range.start.offset(), remainder);
        }
    }

    /** The first deferred record, or {@link CanonicalPosition#MAX}. */
    CanonicalPosition findMinPosition() {
        if (minPositionStale) {
            minPositionStale = false;
            minPosition = CanonicalPosition.MAX;
            for (DeferredRange range : rangesByOffset.values()) {
                minPosition = minPosition.min(range.minPosition);
            }
        }
        return minPosition;
    }

    /** Where the first range starts, or {@link Long#MAX_VALUE}. */
    long getFirstOffset() {
        return rangesByOffset.isEmpty() ? Long.MAX_VALUE : rangesByOffset.firstKey();
    }

    long getRecordCount() {
        return recordCount;
    }
}
