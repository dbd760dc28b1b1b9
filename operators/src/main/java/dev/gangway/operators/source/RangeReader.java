package dev.gangway.operators.source;

import dev.gangway.protocol.job.CanonicalPosition;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Reads consecutive deferred ranges again, and pushes their deferred records before a limit.
 *
 * <p>It also pushes a range's <b>outliers</b>: the few records, such as retried copies, that are much older than the rest.
 * Otherwise each of them would make the range due once more.
 */
public final class RangeReader extends PartitionCursor {
    private final DeferredRanges deferred;
    private final ArrayDeque<DeferredRange> ranges;
    private final CanonicalPosition end;

    /** What stays deferred of the first range, up to the next offset. */
    private DeferredRange remainder;

    /** The limit for the first range: {@code end}, or the end of its outliers. */
    private CanonicalPosition rangeEnd;

    private long remainingBytes;

    /** {@code state} is restored from the start of the first of {@code ranges}. */
    RangeReader(
            SourceOperator source,
            PartitionState state,
            DeferredRanges deferred,
            List<DeferredRange> ranges,
            CanonicalPosition end) {
        super(source, state);
        this.deferred = deferred;
        this.ranges = new ArrayDeque<>(ranges);
        this.end = end;
        rangeEnd = end;
        remainder = new DeferredRange(ranges.get(0).start);
        remainingBytes = ranges.stream().mapToLong(range -> range.storedBytes).sum();
    }

    @Override
    int readBatch(InputBatch batch) {
        source.batchReader.requireSchemas(batch);
        DeferredRange range = ranges.element();
        if (remainder.storedBytes == 0) {
            rangeEnd =
                    source.hasOutlierBudget() ? end.max(CanonicalPosition.atTime(range.times.findOutlierLimit())) : end;
        }
        source.filter.startReread(range.minPosition, end, rangeEnd, remainder);
        int decodedBytes = source.batchReader.readBatch(batch, state);
        int batchBytes = batch.getSize();
        remainder.addBatch(state.nextOffset, batchBytes);
        remainingBytes -= batchBytes;
        if (state.nextOffset >= range.endOffset) {
            deferred.replaceRange(ranges.remove(), remainder);
            if (!ranges.isEmpty()) {
                remainder = new DeferredRange(ranges.element().start);
            }
        }
        return decodedBytes;
    }

    @Override
    public boolean isAtEnd() {
        return ranges.isEmpty();
    }

    /** The size in the log of the batches that remain. */
    public long getRemainingBytes() {
        return remainingBytes;
    }
}
