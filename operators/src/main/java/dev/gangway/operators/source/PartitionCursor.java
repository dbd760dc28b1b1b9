package dev.gangway.operators.source;

import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.LostOffsets;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * A position in an input partition, which merges the batches and log events that follow it in log order. Every record
 * gets the same class and effective time however the log is cut into calls, and from whichever checkpoint the cursor
 * was restored.
 */
public abstract sealed class PartitionCursor permits PartitionReader, RangeReader {
    final SourceOperator source;
    final PartitionState state;

    PartitionCursor(SourceOperator source, PartitionState state) {
        this.source = source;
        this.state = state;
    }

    /**
     * Processes one {@code LogResponse.InputPartition} whose read clock is its clock. The buffer's indexes and reference count do not change.
     *
     * @param batches whole batches; may be empty or start before {@link #getNextOffset()}
     */
    public final void readBatches(ByteBuf batches, List<LogEvent> events, long clockMs) {
        readSlice(batches.duplicate(), events, clockMs, clockMs, Long.MAX_VALUE);
    }

    /**
     * Like {@link #readBatches}, but consumes {@code batches}, and stops once {@code maxBytes} are decoded. Call it again
     * with the same arguments while {@code batches} is readable. Returns the decompressed size of what it has read.
     *
     * @throws UnknownSchemasException with {@code batches} at the batch that cannot be read yet
     */
    public final long readSlice(ByteBuf batches, List<LogEvent> events, long clockMs, long readClockMs, long maxBytes) {
        int eventIndex = skipObservedEvents(events, 0);
        long decodedBytes = 0;
        InputBatch batch = source.inputBatch;
        batch.wrapBatches(batches);
        int index = batches.readerIndex();
        try {
            for (int endIndex = batches.writerIndex(); index < endIndex && !isAtEnd(); index = batch.getEndIndex()) {
                if (decodedBytes >= maxBytes) {
                    return decodedBytes;
                }
                batch.moveToIndex(index);
                if (hasUnreadRecords(batch)) {
                    long timeMs = state.readsOutput ? batch.getBaseTimestampMs() : batch.getAppendTimeMs();
                    boolean hasReadClock = RecordBatches.hasReadClock(batch.getAttributes());
                    eventIndex = advanceClock(
                            events, eventIndex, timeMs, hasReadClock ? batch.getBaseTimestampMs() : timeMs);
                    decodedBytes += readBatch(batch);
                    onProgress();
                }
            }
        } finally {
            batches.readerIndex(index);
            source.sink.finishSlice();
        }
        batches.skipBytes(batches.readableBytes());
        advanceClock(events, eventIndex, clockMs, readClockMs);
        onProgress();
        return decodedBytes;
    }

    private boolean hasUnreadRecords(InputBatch batch) {
        long baseOffset = batch.getBaseOffset();
        if (baseOffset > state.nextOffset && !LostOffsets.canFollow(state.nextOffset, baseOffset)) {
            throw new IllegalStateException("partition=" + state.partition + " has a batch at baseOffset=" + baseOffset
                    + ", but nextOffset=" + state.nextOffset);
        }
        return baseOffset + batch.getRecordCount() > state.nextOffset;
    }

    private int skipObservedEvents(List<LogEvent> events, int firstEventIndex) {
        int eventIndex = firstEventIndex;
        while (eventIndex < events.size() && events.get(eventIndex).timeMs() <= state.clockMs) {
            eventIndex++;
        }
        return eventIndex;
    }

    /** Observes the events up to {@code clockMs} and returns the index of the next one. */
    private int advanceClock(List<LogEvent> events, int firstEventIndex, long clockMs, long readClockMs) {
        int eventIndex = firstEventIndex;
        for (; eventIndex < events.size() && events.get(eventIndex).timeMs() <= clockMs; eventIndex++) {
            if (!state.isFinished()) {
                state.watermark.observeLogEvent(events.get(eventIndex));
            }
        }
        state.clockMs = Math.max(state.clockMs, clockMs);
        state.watermark.advanceClocks(state.clockMs, readClockMs);
        if (state.clockMs >= state.watermark.getUncheckedFromMs()) {
            source.getStartCheck().observeUncheckedClock(state.clockMs);
        }
        if (eventIndex > firstEventIndex) {
            onLogEvents();
        }
        return eventIndex;
    }

    public final int getPartition() {
        return state.partition;
    }

    public final long getNextOffset() {
        return state.nextOffset;
    }

    /** The cursor has seen the log events up to this time; {@link Watermarks#MIN} for a new reader. */
    public final long getClockMs() {
        return state.clockMs;
    }

    /** The value of the log's read clock that corresponds to the cursor's watermark. */
    public final long getReadClockMs() {
        return Math.min(state.clockMs, state.watermark.getReadClockMs());
    }

    /** Whether the cursor ignores all further batches. */
    public abstract boolean isAtEnd();

    /** Reads the batch, which contains the next offset, and returns its decompressed size. */
    abstract int readBatch(InputBatch batch);

    /** Called after log events, before the batch that follows them. */
    void onLogEvents() {}

    /** Called after each batch, and at the end of a response. */
    void onProgress() {}
}
