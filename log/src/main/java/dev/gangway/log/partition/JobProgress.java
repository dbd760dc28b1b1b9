package dev.gangway.log.partition;

import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.OutputPosition;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The fence of a job shard and the positions of its partitions, at the end of the log. */
public final class JobProgress {
    /** The topic id, the partition and the end position of a stored range. */
    public static final int RANGE_BYTES = 2 * Integer.BYTES + OutputPosition.BYTES;

    private final UndecidedBatches undecidedBatches = new UndecidedBatches();
    /** By the partition's number in {@link PartitionTable}. */
    private final List<OutputPosition> positions = new ArrayList<>();

    private long fence;
    private boolean dataLost;

    public long getFence() {
        return fence;
    }

    /** Whether the shard has provably lost a committed epoch. It stays so. */
    public boolean isDataLost() {
        return dataLost;
    }

    public OutputPosition getPosition(int ordinal) {
        return ordinal < positions.size() ? positions.get(ordinal) : OutputPosition.MIN;
    }

    /** The first barrier that no partition has passed. */
    public long findEndWatermark() {
        return positions.isEmpty() ? Watermarks.MIN : Collections.max(positions).roundUpToStep();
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
            int ordinal = partitions.findOrdinal(ranges.readInt(), ranges.readInt());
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
        return decidedBatches;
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
        progress.undecidedBatches.readBatches(input);
        return progress;
    }

    void writeTo(ByteBuf output) {
        output.writeLong(fence).writeBoolean(dataLost).writeInt(positions.size());
        positions.forEach(position -> position.writeTo(output));
        undecidedBatches.writeTo(output);
    }
}
