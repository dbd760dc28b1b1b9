package dev.gangway.log.partition;

import dev.gangway.log.storage.Envelope;
import dev.gangway.log.storage.ShardFiles;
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
 * <p>The summary, 24 bytes for each partition, stays in memory. The runs, one for each partition with 32 bytes for each
 * batch, and the events are read from the index file once the segment is sealed and no longer recent.
 *
 * <p>File layout: the summary in an {@link Envelope}, then each non-empty run followed by its CRC-32C.
 */
public final class SegmentIndex {
    private static final long[] NO_RUN = new long[0];
    private static final int MAX_SUMMARY_BYTES = 1 << 28;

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
    /** Null after {@link #releaseEvents}. */
    private @Nullable List<LogEvent> events = new ArrayList<>();

    /** The callbacks of the running read of the events, which the partitions of one fetch share. */
    private @Nullable List<Consumer<@Nullable List<LogEvent>>> eventCallbacks;

    private @Nullable LogEvent lastFaultEvent;
    private long lastEventTimeMs;
    private int eventCount;
    private int[] batchCounts = new int[0];
    private int[] byteCounts = new int[0];
    private long[][] runs = new long[0][];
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
            growOrdinals(Math.max(ordinal + 1, endBounds.getOrdinalCount()));
        }
        runs[ordinal] = BatchRun.appendBatch(runs[ordinal], batchCounts[ordinal]++, batch);
        byteCounts[ordinal] = (int) Math.min(Integer.MAX_VALUE, (long) byteCounts[ordinal] + batch.size());
        endBounds.addBatch(batch);
    }

    private void growOrdinals(int ordinalCount) {
        int oldCount = runs.length;
        batchCounts = Arrays.copyOf(batchCounts, ordinalCount);
        byteCounts = Arrays.copyOf(byteCounts, ordinalCount);
        runs = Arrays.copyOf(runs, ordinalCount);
        Arrays.fill(runs, oldCount, ordinalCount, NO_RUN);
    }

    /** Drops the runs of a segment whose index file is durable, and returns their arrays for {@link #reuseArrays}. */
    long[][] releaseRuns() {
        long[][] arrays = runs;
        for (int ordinal = 0; ordinal < arrays.length; ordinal++) {
            if (new BatchRun(ordinal, arrays[ordinal], batchCounts[ordinal]).isMostlyUnused()) {
                arrays[ordinal] = NO_RUN;
            }
        }
        runs = new long[0][];
        runsInMemory = false;
        return arrays;
    }

    /**
     * Lets a new segment overwrite the arrays of an earlier one. They live for two segments, so young collections would
     * copy every new one twice.
     */
    void reuseArrays(long[][] arrays) {
        growOrdinals(arrays.length);
        runs = arrays;
    }

    boolean hasRunsInMemory() {
        return runsInMemory;
    }

    /** The run of {@code ordinal}, which may be empty. It is valid until {@link #releaseRuns}. */
    BatchRun getRun(int ordinal) {
        return new BatchRun(ordinal, ordinal < runs.length ? runs[ordinal] : NO_RUN, getBatchCount(ordinal));
    }

    /** Yields the non-empty run of {@code ordinal}, possibly inside the call, or null if the index file is damaged. */
    void readRun(ShardFiles files, int ordinal, Consumer<@Nullable BatchRun> callback) {
        int batchCount = batchCounts[ordinal];
        if (runsInMemory) {
            callback.accept(getRun(ordinal));
            return;
        }
        long offset = summaryBytes;
        for (int earlierOrdinal = 0; earlierOrdinal < ordinal; earlierOrdinal++) {
            offset += BatchRun.getStoredBytes(batchCounts[earlierOrdinal]);
        }
        files.readIndex(basePosition, offset, BatchRun.getStoredBytes(batchCount), data -> {
            BatchRun run = null;
            if (data != null) {
                run = BatchRun.readFrom(data, ordinal, batchCount);
                data.release();
            }
            callback.accept(run);
        });
    }

    /** Yields whether the stored runs from {@code firstOrdinal} on are intact. */
    void verifyRuns(ShardFiles files, int firstOrdinal, Consumer<Boolean> callback) {
        for (int ordinal = firstOrdinal; ordinal < batchCounts.length; ordinal++) {
            if (batchCounts[ordinal] > 0) {
                int nextOrdinal = ordinal + 1;
                readRun(files, ordinal, run -> {
                    if (run == null) {
                        callback.accept(false);
                    } else {
                        verifyRuns(files, nextOrdinal, callback);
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
    static void readSummary(ShardFiles files, long base, Consumer<@Nullable SegmentIndex> callback) {
        files.readIndex(base, 0, Integer.BYTES, prefix -> {
            int size = 0;
            if (prefix != null) {
                size = prefix.readInt();
                prefix.release();
            }
            if (size < Envelope.HEADER_BYTES || size > MAX_SUMMARY_BYTES) {
                callback.accept(null);
                return;
            }
            files.readIndex(base, 0, size, data -> {
                SegmentIndex segment = null;
                if (data != null) {
                    segment = Envelope.isIntact(data, data.readerIndex()) ? decodeSummary(data) : null;
                    data.release();
                }
                callback.accept(segment);
            });
        });
    }

    private static SegmentIndex decodeSummary(ByteBuf input) {
        int summaryBytes = input.readableBytes();
        input.skipBytes(Envelope.HEADER_BYTES);
        SegmentIndex segment = new SegmentIndex(input.readLong(), input.readLong(), PartitionBounds.readFrom(input));
        segment.summaryBytes = summaryBytes;
        segment.endPosition = input.readLong();
        segment.endClockMs = input.readLong();
        segment.growOrdinals(segment.endBounds.getOrdinalCount());
        for (int ordinal = 0; ordinal < segment.batchCounts.length; ordinal++) {
            segment.batchCounts[ordinal] = input.readInt();
            segment.byteCounts[ordinal] = input.readInt();
        }
        for (int eventCount = input.readInt(); eventCount > 0; eventCount--) {
            LogEvent.Kind kind = EVENT_KINDS.get(input.readByte());
            segment.addEvent(new LogEvent(kind, input.readLong(), input.readLong(), input.readLong()));
        }
        segment.releaseRuns();
        return segment;
    }

    int getBatchCount(int ordinal) {
        return ordinal < batchCounts.length ? batchCounts[ordinal] : 0;
    }

    int getByteCount(int ordinal) {
        return ordinal < byteCounts.length ? byteCounts[ordinal] : 0;
    }

    /** Drops the events of a segment whose index file is durable. */
    void releaseEvents() {
        events = null;
    }

    /** Yields the events in the order of their times, possibly inside the call, or null if the index file is damaged. */
    void readEvents(ShardFiles files, Consumer<@Nullable List<LogEvent>> callback) {
        if (events != null) {
            callback.accept(events);
        } else if (eventCallbacks != null) {
            eventCallbacks.add(callback);
        } else {
            List<Consumer<@Nullable List<LogEvent>>> callbacks = new ArrayList<>();
            callbacks.add(callback);
            eventCallbacks = callbacks;
            readSummary(files, basePosition, stored -> {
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
