package dev.gangway.operators.correction;

import dev.gangway.operators.format.bytes.RecordCursor;
import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.operators.state.ChangelogWriter;
import dev.gangway.operators.window.ReadAhead;
import dev.gangway.operators.window.WindowKeyGroup;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes the entries of one key through a window state, and queues its rows. */
final class ReplayedWindow {
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Row(long windowEnd, byte[] value) {}

    /** Receives the entries, in time order. */
    final ChangelogWriter entries = new ChangelogWriter();

    private final WindowKeyGroup state;
    private final long maxHotBytes;
    private final Function<ReadAhead, ReplayEviction> evictionFactory;
    private final RecordCursor records = new RecordCursor();
    private final ArrayDeque<Row> rows = new ArrayDeque<>();

    /** Null until the state exceeds {@code maxHotBytes}, which that of most keys never does. */
    private @Nullable ReplayEviction eviction;

    ReplayedWindow(WindowKeyGroup state, long maxHotBytes, Function<ReadAhead, ReplayEviction> evictionFactory) {
        this.state = state;
        this.maxHotBytes = maxHotBytes;
        this.evictionFactory = evictionFactory;
        entries.start((partition, batch, offset, length) -> state.applyChangelog(batch, offset, length), 0);
    }

    /**
     * Continues with the rows up to {@code watermark}. Exactly the entries below it have been added.
     *
     * @return false if it waits for evicted entries
     */
    boolean emitRows(long watermark, WorkBudget work) {
        if (eviction != null && !eviction.loadEntries(work)) {
            return false;
        }
        long startWork = state.countWork();
        entries.finishBatch();
        state.emitRows(watermark, work.getRemainingWork(), this::queueRows);
        state.releaseUndoHistory(state.getEmittedThrough());
        work.chargeEntries(1 + state.countWork() - startWork);
        if (eviction == null && state.getMemory().getUsedBytes() > maxHotBytes) {
            eviction = evictionFactory.apply(state.createReadAhead(maxHotBytes));
        }
        if (eviction != null) {
            eviction.evictEntries();
        }
        return true;
    }

    private void queueRows(int unusedPartition, byte[] batch, int offset, int length) {
        long baseTimestampMs = RecordBatchWriter.readBaseTimestampMs(batch, offset);
        for (records.wrapBatch(batch, offset, length); records.hasNextRecord(); ) {
            long windowEnd = baseTimestampMs + records.peekTimestampDelta();
            records.readNextRecord();
            int start = records.getValueOffset();
            rows.add(new Row(windowEnd, Arrays.copyOfRange(batch, start, start + records.getValueLength())));
        }
    }

    /** Every row up to the returned window end has been queued. */
    long getEmittedThrough() {
        return state.getEmittedThrough();
    }

    /** The window end of the first queued row, or {@link Long#MAX_VALUE}. */
    long peekWindowEnd() {
        return rows.isEmpty() ? Long.MAX_VALUE : rows.element().windowEnd;
    }

    /** Removes the first queued row and returns its value, if it has {@code windowEnd}. */
    byte @Nullable [] pollRow(long windowEnd) {
        return peekWindowEnd() == windowEnd ? rows.remove().value : null;
    }

    void releaseMemory() {
        state.getMemory().close();
    }
}
