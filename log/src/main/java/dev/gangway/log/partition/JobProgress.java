package dev.gangway.log.partition;

import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.OutputPosition;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The fence of a job shard and the positions of its partitions, at the end of the log. */
public final class JobProgress {
    /** The topic id, the {@link #encodeStream partition and stream}, and the end position of a stored range. */
    public static final int RANGE_BYTES = 2 * Integer.BYTES + OutputPosition.BYTES;

    private static final int STREAM_SHIFT = 24;

    private final UndecidedBatches undecidedBatches = new UndecidedBatches();
    /** By the partition's number in {@link PartitionTable}. */
    private final List<OutputPosition> positions = new ArrayList<>();

    /** The positions of the other streams than the main one, by {@link #toStreamKey}. */
    private final Map<Long, OutputPosition> streamPositions = new TreeMap<>();

    private long fence;
    private boolean dataLost;

    public long getFence() {
        return fence;
    }

    /** Whether the shard has provably lost a committed epoch. It stays so. */
    public boolean isDataLost() {
        return dataLost;
    }

    /** The partition of {@code range}, with its stream in the highest byte. */
    public static int encodeStream(LogRequest.Range range) {
        return range.stream() << STREAM_SHIFT | range.partition();
    }

    /** Identifies the stream of {@code range} within the shard. */
    public static long toStreamKey(LogRequest.Range range) {
        return PartitionTable.toKey(range.topicId(), encodeStream(range));
    }

    /** The position of the stream of {@code range}, whose partition has {@code ordinal}. */
    public OutputPosition getPosition(int ordinal, LogRequest.Range range) {
        if (range.stream() != LogRequest.Range.MAIN_STREAM) {
            return streamPositions.getOrDefault(toStreamKey(range), OutputPosition.MIN);
        }
        return ordinal < positions.size() ? positions.get(ordinal) : OutputPosition.MIN;
    }

    /** The first barrier that no partition has passed. */
    public long findEndWatermark() {
        return Stream.concat(positions.stream(), streamPositions.values().stream())
                .mapToLong(OutputPosition::roundUpToStep)
                .reduce(Watermarks.MIN, Math::max);
    }

    UndecidedBatches getUndecidedBatches() {
        return undecidedBatches;
    }

    List<StoredBatch> addRanges(ByteBuf body, long entryPosition, PartitionTable partitions) {
        ByteBuf ranges = body.readSlice(body.readInt() * RANGE_BYTES);
        List<StoredBatch> batches = new ArrayList<>();
        while (body.isReadable()) {
            batches.add(partitions.decideBatch(partitions.addBatch(body, entryPosition)));
        }
        while (ranges.isReadable()) {
            int topicId = ranges.readInt();
            int encodedStream = ranges.readInt();
            if (encodedStream >>> STREAM_SHIFT != LogRequest.Range.MAIN_STREAM) {
                streamPositions.put(PartitionTable.toKey(topicId, encodedStream), OutputPosition.readFrom(ranges));
                continue;
            }
            int ordinal = partitions.findOrdinal(topicId, encodedStream);
            while (positions.size() <= ordinal) {
                positions.add(OutputPosition.MIN);
            }
            positions.set(ordinal, OutputPosition.readFrom(ranges));
        }
        return batches;
    }

    /** Returns the batches of earlier formats that the fence commits. */
    List<StoredBatch> applyFence(ByteBuf body, PartitionTable partitions, int formatVersion) {
        fence = body.readLong();
        List<StoredBatch> decidedBatches = undecidedBatches.commitEpoch(body.readLong(), partitions);
        undecidedBatches.discardBatches(partitions);
        dataLost |= body.readBoolean();
        if (formatVersion >= 4) {
            addMissingPositions(partitions.copyDecidedBounds());
        }
        if (formatVersion >= 6) {
            lowerPositions(partitions.copyDecidedBounds());
        }
        return decidedBatches;
    }

    /**
     * A range may end long after its last row. The fenced writers' successor may have rows in between, as when a live job
     * continues a backfill. No row's time exceeds its timestamp.
     */
    private void lowerPositions(PartitionBounds bounds) {
        for (int ordinal = 0; ordinal < positions.size(); ordinal++) {
            OutputPosition end = OutputPosition.atTime(Watermarks.roundUpToStep(bounds.getMaxTimestampMs(ordinal) + 1));
            if (end.isBefore(positions.get(ordinal))) {
                positions.set(ordinal, end);
            }
        }
    }

    /** A partition of an earlier format has every row below its last timestamp, unless that was raised to 0. */
    private void addMissingPositions(PartitionBounds bounds) {
        for (int ordinal = positions.size(); ordinal < bounds.getOrdinalCount(); ordinal++) {
            long timestampMs = bounds.getMaxTimestampMs(ordinal);
            positions.add(timestampMs > 0 ? OutputPosition.atTime(timestampMs) : OutputPosition.MIN);
        }
    }

    static JobProgress readFrom(ByteBuf input, int formatVersion) {
        JobProgress progress = new JobProgress();
        progress.fence = input.readLong();
        if (formatVersion < 4) {
            input.skipBytes(Long.BYTES); // committed epoch
            progress.dataLost = input.readBoolean();
            input.skipBytes(input.readInt() * (Integer.BYTES + Long.BYTES)); // each member's sequence number
        } else {
            progress.dataLost = input.readBoolean();
            for (int count = input.readInt(); count > 0; count--) {
                progress.positions.add(OutputPosition.readFrom(input));
            }
        }
        for (int count = formatVersion < 6 ? 0 : input.readInt(); count > 0; count--) {
            progress.streamPositions.put(input.readLong(), OutputPosition.readFrom(input));
        }
        progress.undecidedBatches.readBatches(input);
        return progress;
    }

    void writeTo(ByteBuf output) {
        output.writeLong(fence).writeBoolean(dataLost).writeInt(positions.size());
        positions.forEach(position -> position.writeTo(output));
        output.writeInt(streamPositions.size());
        streamPositions.forEach((key, position) -> position.writeTo(output.writeLong(key)));
        undecidedBatches.writeTo(output);
    }
}
