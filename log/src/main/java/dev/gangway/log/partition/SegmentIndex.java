package dev.gangway.log.partition;

import dev.gangway.log.storage.Envelope;
import dev.gangway.protocol.log.LogEvent;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The batches and events that the entries of one segment decide.
 *
 * <p>The summary, four values for each partition, stays in memory, and is packed once the segment is sealed. The runs, one
 * for each partition, and the events are read from the index file once the segment is sealed and no longer recent.
 *
 * <p>File layout: the summary in an {@link Envelope}, then each non-empty run followed by its CRC-32C.
 */
public final class SegmentIndex {
    private static final @Nullable PackedRows[] NO_RUNS = new PackedRows[0];
    private static final int MAX_SUMMARY_BYTES = 1 << 28;

    /** The heap for one event and its reference. */
    private static final int EVENT_BYTES = 48;

    /** The heap for this object and the other records of a segment, without its packed tables. */
    private static final int SEGMENT_BYTES = 480;

    /** The stored size of a partition's summary, and more than that of an event. */
    private static final int STORED_ITEM_BYTES = 32;

    /** In the order of their stored codes. */
    private static final List<LogEvent.Kind> EVENT_KINDS = List.of(
            LogEvent.Kind.PRODUCER_CLOSED,
            LogEvent.Kind.OUTAGE,
            LogEvent.Kind.PRODUCER_PAUSED,
            LogEvent.Kind.PRODUCER_RESUMED,
            LogEvent.Kind.FAULTS);

    private final long basePosition;
    private final long dataPosition;
    private final PartitionBounds endBounds;
    /** Null after {@link #releaseDetails}. */
    private @Nullable List<LogEvent> events = new ArrayList<>();

    /** The callbacks of the running read of the events, which the partitions of one fetch share. */
    private @Nullable List<Consumer<@Nullable List<LogEvent>>> eventCallbacks;

    private @Nullable LogEvent lastFaultEvent;
    private long lastEventTimeMs;
    private int eventCount;
    private final RunSizes runSizes = new RunSizes();
    private @Nullable PackedRows[] runs = NO_RUNS;
    private long runBytes;
    private boolean summaryPacked;
    private boolean runsInMemory = true;
    private long endPosition;
    private long endClockMs;
    private long firstBatchClockMs = Long.MAX_VALUE;
    private int summaryBytes;
    private boolean gap;

    SegmentIndex(long basePosition, long dataPosition, PartitionBounds bounds) {
        this.basePosition = basePosition;
        this.dataPosition = dataPosition;
        endBounds = bounds;
    }

    /** Stands for the segments that the replica lacks, from {@code basePosition} up to the start of {@code next}. */
    static SegmentIndex createGap(long basePosition, long dataPosition, SegmentStart next) {
        SegmentIndex index = new SegmentIndex(basePosition, dataPosition, next.bounds());
        index.endPosition = next.position();
        index.endClockMs = next.clockMs();
        index.gap = true;
        return index;
    }

    /** Whether this index has only the bounds of segments that the replica lacks. */
    public boolean isGap() {
        return gap;
    }

    SegmentStart getNextStart() {
        return new SegmentStart(endPosition, endClockMs, endBounds);
    }

    void addEffect(EntryEffect effect) {
        for (StoredBatch batch : effect.batches()) {
            addBatch(batch);
            firstBatchClockMs = Math.min(firstBatchClockMs, effect.clockMs());
        }
        if (!effect.events().isEmpty()) {
            effect.events().forEach(this::addEvent);
        }
        endPosition = effect.endPosition();
        endClockMs = effect.clockMs();
    }

    private void addEvent(LogEvent event) {
        Objects.requireNonNull(events).add(event);
        eventCount++;
        lastEventTimeMs = event.timeMs();
        if (event.kind() == LogEvent.Kind.FAULTS) {
            lastFaultEvent = event;
        }
    }

    void addBatch(StoredBatch batch) {
        int ordinal = batch.ordinal();
        if (ordinal >= runs.length) {
            int lastOrdinal = Math.max(ordinal, endBounds.getOrdinalCount() - 1);
            runs = Arrays.copyOf(runs, Capacities.growCapacity(runs.length, lastOrdinal));
        }
        PackedRows rows = runs[ordinal];
        if (rows == null) {
            rows = BatchRun.createRows();
            runs[ordinal] = rows;
        } else {
            runBytes -= rows.getSizeBytes();
        }
        BatchRun.appendBatch(rows, batch);
        runBytes += rows.getSizeBytes();
        runSizes.addBatches(ordinal, 1, batch.size());
        endBounds.addBatch(batch);
    }

    /** Shrinks the runs as far as possible. The next batch of a partition undoes that for its newest ones. */
    void packRuns() {
        runBytes = 0;
        for (PackedRows rows : runs) {
            if (rows != null) {
                rows.packAllRows();
                runBytes += rows.getSizeBytes();
            }
        }
    }

    /** Idempotent. No effect may follow. The summary shares memory with that of {@code neighbor} where both are equal. */
    void packSummary(@Nullable SegmentIndex neighbor) {
        if (!summaryPacked) {
            summaryPacked = true;
            endBounds.packBounds(neighbor == null ? null : neighbor.endBounds);
            runSizes.packSizes(neighbor == null ? null : neighbor.runSizes);
        }
    }

    /** Drops the runs and the events of a segment whose summary is packed and whose index file is durable. */
    void releaseDetails() {
        runs = NO_RUNS;
        runBytes = 0;
        runsInMemory = false;
        events = null;
    }

    /** The heap that {@link #releaseDetails} frees. */
    long getDetailBytes() {
        return runBytes + (events == null ? 0 : (long) EVENT_BYTES * eventCount);
    }

    /** The heap of the packed summary. The sizes count twice, for their totals in {@link RetentionSearch}. */
    long getPackedSummaryBytes() {
        return SEGMENT_BYTES + endBounds.getPackedBytes() + 2 * runSizes.getPackedBytes();
    }

    long estimateFileBytes() {
        return runSizes.getStoredBytes() + (long) STORED_ITEM_BYTES * (endBounds.getOrdinalCount() + eventCount);
    }

    /** The run of {@code ordinal}, which may be empty. Not after {@link #releaseDetails}. */
    BatchRun getRun(int ordinal) {
        PackedRows rows = ordinal < runs.length ? runs[ordinal] : null;
        return rows == null ? BatchRun.createEmpty(ordinal) : new BatchRun(ordinal, rows, rows.getRowCount());
    }

    /** Yields the run of {@code ordinal}, possibly inside the call, or null if the index file is damaged. */
    void readRun(IndexFileReader reader, int ordinal, Consumer<@Nullable BatchRun> callback) {
        int batchCount = getBatchCount(ordinal);
        if (runsInMemory || batchCount == 0) {
            callback.accept(getRun(ordinal));
            return;
        }
        reader.readRange(
                basePosition,
                (long) summaryBytes + runSizes.findRunOffset(ordinal),
                BatchRun.getStoredBytes(batchCount),
                data -> BatchRun.readFrom(data, ordinal, batchCount),
                callback);
    }

    /** Yields whether the stored runs from {@code firstOrdinal} on are intact. Requires {@link #packSummary}. */
    void verifyRuns(IndexFileReader reader, int firstOrdinal, Consumer<Boolean> callback) {
        for (int ordinal = firstOrdinal; ordinal < endBounds.getOrdinalCount(); ordinal++) {
            if (getBatchCount(ordinal) > 0) {
                int nextOrdinal = ordinal + 1;
                readRun(reader, ordinal, run -> {
                    if (run == null) {
                        callback.accept(false);
                    } else {
                        verifyRuns(reader, nextOrdinal, callback);
                    }
                });
                return;
            }
        }
        callback.accept(true);
    }

    /** Encodes the first part of the index file. */
    ByteBuf encodeSummary(ByteBufAllocator allocator) {
        ByteBuf output = allocator.buffer().writeZero(Envelope.HEADER_BYTES);
        endBounds.writeTo(output.writeLong(basePosition).writeLong(dataPosition));
        output.writeLong(endPosition).writeLong(endClockMs);

        for (int ordinal = 0; ordinal < endBounds.getOrdinalCount(); ordinal++) {
            output.writeInt(getBatchCount(ordinal)).writeInt(getByteCount(ordinal));
        }
        output.writeInt(eventCount);
        for (LogEvent event : Objects.requireNonNull(events)) {
            output.writeByte(EVENT_KINDS.indexOf(event.kind()));
            output.writeLong(event.timeMs()).writeLong(event.sinceMs()).writeLong(event.value());
        }
        Envelope.sealBuffer(output);
        summaryBytes = output.writerIndex();

        return output;
    }

    /** Reads the summary from a segment's index file; yields null if the file is missing or damaged. */
    static void readSummary(IndexFileReader reader, long base, Consumer<@Nullable SegmentIndex> callback) {
        reader.<Integer>readRange(base, 0, Integer.BYTES, ByteBuf::readInt, size -> {
            if (size == null || size < Envelope.HEADER_BYTES || size > MAX_SUMMARY_BYTES) {
                callback.accept(null);
            } else {
                reader.readRange(
                        base,
                        0,
                        size,
                        data -> Envelope.isIntact(data, data.readerIndex()) ? decodeSummary(data) : null,
                        callback);
            }
        });
    }

    private static SegmentIndex decodeSummary(ByteBuf input) {
        int summaryBytes = input.readableBytes();
        input.skipBytes(Envelope.HEADER_BYTES);
        SegmentIndex segment = new SegmentIndex(input.readLong(), input.readLong(), PartitionBounds.readFrom(input));
        segment.summaryBytes = summaryBytes;
        segment.endPosition = input.readLong();
        segment.endClockMs = input.readLong();
        for (int ordinal = 0; ordinal < segment.endBounds.getOrdinalCount(); ordinal++) {
            segment.runSizes.addBatches(ordinal, input.readInt(), input.readInt());
        }
        for (int eventCount = input.readInt(); eventCount > 0; eventCount--) {
            LogEvent.Kind kind = EVENT_KINDS.get(input.readByte());
            segment.addEvent(new LogEvent(kind, input.readLong(), input.readLong(), input.readLong()));
        }
        segment.runsInMemory = false;
        return segment;
    }

    int getBatchCount(int ordinal) {
        return runSizes.getBatchCount(ordinal);
    }

    int getByteCount(int ordinal) {
        return runSizes.getByteCount(ordinal);
    }

    /** Yields the events in the order of their times, possibly inside the call, or null if the index file is damaged. */
    void readEvents(IndexFileReader reader, Consumer<@Nullable List<LogEvent>> callback) {
        if (events != null) {
            callback.accept(events);
        } else if (eventCallbacks != null) {
            eventCallbacks.add(callback);
        } else {
            List<Consumer<@Nullable List<LogEvent>>> callbacks = new ArrayList<>();
            callbacks.add(callback);
            eventCallbacks = callbacks;
            readSummary(reader, basePosition, stored -> {
                eventCallbacks = null;
                callbacks.forEach(waiting -> waiting.accept(stored == null ? null : stored.events));
            });
        }
    }

    int getEventCount() {
        return eventCount;
    }

    /** Requires an event. */
    long getLastEventTimeMs() {
        return lastEventTimeMs;
    }

    @Nullable
    LogEvent getLastFaultEvent() {
        return lastFaultEvent;
    }

    public long getBasePosition() {
        return basePosition;
    }

    /** The first byte of the log that this index may refer to. */
    public long getDataPosition() {
        return dataPosition;
    }

    public long getEndPosition() {
        return endPosition;
    }

    /** Covers the batches of this and all earlier segments. */
    public PartitionBounds getEndBounds() {
        return endBounds;
    }

    public long getEndClockMs() {
        return endClockMs;
    }

    /** For the open segment, the clock at its first batch, or {@link Long#MAX_VALUE} if it has none. */
    public long getFirstBatchClockMs() {
        return firstBatchClockMs;
    }
}
