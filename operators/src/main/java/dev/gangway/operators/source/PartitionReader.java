package dev.gangway.operators.source;

import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * Reads one input partition: merges its batches and log events in log order, and keeps its watermark and replay points.
 * Every record gets the same class and effective time however the log is cut into {@link #readBatches} calls, and from
 * whichever checkpoint the reader was restored.
 */
public final class PartitionReader {
    private static final long REPLAY_POINT_INTERVAL_MS = 50;
    private static final long REPLAY_POINT_INTERVAL_BYTES = 256 << 10;

    private final BatchReader batchReader;
    private final PartitionState state;
    private final ReplayPoints replayPoints;
    private long replayPointClockMs;
    private long bytesSinceReplayPoint;

    PartitionReader(BatchReader batchReader, PartitionState state) {
        this.batchReader = batchReader;
        this.state = state;
        replayPoints = new ReplayPoints(state.createCheckpoint());
        replayPointClockMs = state.clockMs;
    }

    /**
     * Processes one {@code LogResponse.InputPartition}. The buffer's indexes and reference count do not change.
     *
     * @param batches whole batches; may be empty or start before {@link #getNextOffset()}
     */
    public void readBatches(ByteBuf batches, List<LogEvent> events, long clockMs) {
        int eventIndex = 0;
        while (eventIndex < events.size() && events.get(eventIndex).timeMs() <= state.clockMs) {
            eventIndex++;
        }
        int index = batches.readerIndex();
        while (index < batches.writerIndex() && !state.isFinished()) {
            int size = RecordBatches.getSize(batches, index);
            long baseOffset = batches.getLong(index + RecordBatches.BASE_OFFSET_OFFSET);
            if (baseOffset > state.nextOffset) {
                throw new IllegalStateException("partition=" + state.partition + " has a batch at baseOffset="
                        + baseOffset + ", but nextOffset=" + state.nextOffset);
            }
            if (baseOffset + batches.getInt(index + RecordBatches.LAST_OFFSET_DELTA_OFFSET) >= state.nextOffset) {
                eventIndex =
                        advanceClock(events, eventIndex, batches.getLong(index + RecordBatches.MAX_TIMESTAMP_OFFSET));
                batchReader.readBatch(batches, index, state);
                bytesSinceReplayPoint += size;
                addReplayPointIfDue();
            }
            index += size;
        }
        advanceClock(events, eventIndex, clockMs);
        addReplayPointIfDue();
    }

    /** Observes the events up to {@code clockMs} and returns the index of the next one. */
    private int advanceClock(List<LogEvent> events, int firstEventIndex, long clockMs) {
        int eventIndex = firstEventIndex;
        for (; eventIndex < events.size() && events.get(eventIndex).timeMs() <= clockMs; eventIndex++) {
            state.watermark.observeLogEvent(events.get(eventIndex));
        }
        state.clockMs = Math.max(state.clockMs, clockMs);
        state.watermark.advanceClock(state.clockMs);
        if (eventIndex > firstEventIndex) {
            // A job pins only offsets, so retention may delete these events while a replay still needs the next batch.
            addReplayPoint();
        }
        return eventIndex;
    }

    private void addReplayPointIfDue() {
        if (state.clockMs - replayPointClockMs >= REPLAY_POINT_INTERVAL_MS
                || bytesSinceReplayPoint >= REPLAY_POINT_INTERVAL_BYTES
                || state.isFinished()) {
            addReplayPoint();
        }
    }

    private void addReplayPoint() {
        replayPoints.addPoint(state.createCheckpoint(), state.maxEffectiveTime);
        replayPointClockMs = state.clockMs;
        bytesSinceReplayPoint = 0;
    }

    public long getNextOffset() {
        return state.nextOffset;
    }

    /** The reader has seen the log events up to this time; {@link Watermarks#MIN} for a new reader. */
    public long getClockMs() {
        return state.clockMs;
    }

    /**
     * No record that this reader emits from now on has a smaller effective time. It is at least the committed
     * watermark, and {@link Watermarks#MAX} once a backfill reader has reached its end offset.
     */
    public long getWatermark() {
        return state.isFinished() ? Watermarks.MAX : Math.max(state.committedWatermark, state.watermark.getWatermark());
    }

    /** The active producer that is furthest behind the log's clock, or -1. */
    public long getHoldingProducerId() {
        return state.watermark.getHoldingProducerId();
    }

    /** Approximately the emitted bytes that downstream stages still hold at the job watermark {@code watermark}. */
    public long getBytesAfter(long watermark) {
        return state.heldBytes.sumBytesAfter(watermark);
    }

    /**
     * A watermark above {@code jobWatermark}, and at most {@link #getWatermark()}, that releases about {@code maxBytes}
     * of this partition at most. Returns {@link #getWatermark()} if that is not above {@code jobWatermark}.
     */
    public long limitWatermark(long jobWatermark, long maxBytes) {
        long watermark = getWatermark();
        return watermark <= jobWatermark ? watermark : state.heldBytes.findLimit(jobWatermark, watermark, maxBytes);
    }

    /**
     * The newest replay point before which every effective time is below {@code jobWatermark}, which must not decrease
     * between calls. Frees what the reader keeps about earlier times.
     */
    public SourceCheckpoint takeCheckpoint(long jobWatermark) {
        state.heldBytes.removeBefore(jobWatermark);
        return replayPoints.takeCheckpoint(jobWatermark);
    }
}
