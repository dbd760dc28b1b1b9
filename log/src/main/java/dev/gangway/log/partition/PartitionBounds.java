package dev.gangway.log.partition;

import dev.gangway.log.storage.Buffers;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The end offset and the largest timestamp of each partition, by slot, at one position of the log. */
public final class PartitionBounds {
    private long[] endOffsets;
    private long[] maxTimestamps;

    PartitionBounds() {
        this(new long[0], new long[0]);
    }

    private PartitionBounds(long[] endOffsets, long[] maxTimestamps) {
        this.endOffsets = endOffsets;
        this.maxTimestamps = maxTimestamps;
    }

    static PartitionBounds readFrom(ByteBuf input) {
        return new PartitionBounds(Buffers.readLongs(input), Buffers.readLongs(input));
    }

    void writeTo(ByteBuf output) {
        Buffers.writeLongs(output, endOffsets);
        Buffers.writeLongs(output, maxTimestamps);
    }

    public PartitionBounds copyBounds() {
        return new PartitionBounds(endOffsets.clone(), maxTimestamps.clone());
    }

    void addBatch(StoredBatch batch) {
        int slot = batch.slot();
        if (batch.baseOffset() != getEndOffset(slot)) {
            throw new IllegalStateException(
                    "baseOffset=" + batch.baseOffset() + " must equal the partition's endOffset=" + getEndOffset(slot));
        }
        raiseTo(slot, batch.endOffset(), batch.timestampMs());
    }

    /** Takes the slot's values from {@code other} if its end offset is larger, and returns whether it was. */
    public boolean raiseTo(int slot, PartitionBounds other) {
        return raiseTo(slot, other.getEndOffset(slot), other.getMaxTimestampMs(slot));
    }

    boolean raiseTo(int slot, long endOffset, long timestampMs) {
        if (endOffset <= getEndOffset(slot)) {
            return false;
        }
        int oldLength = endOffsets.length;
        if (slot >= oldLength) {
            endOffsets = Arrays.copyOf(endOffsets, slot + 1);
            maxTimestamps = Arrays.copyOf(maxTimestamps, slot + 1);
            Arrays.fill(maxTimestamps, oldLength, slot + 1, Long.MIN_VALUE);
        }
        endOffsets[slot] = endOffset;
        maxTimestamps[slot] = timestampMs;
        return true;
    }

    /** Whether some slot ends above its entry of {@code offsets}. */
    public boolean exceedsAny(long[] offsets) {
        return IntStream.range(0, offsets.length).anyMatch(slot -> getEndOffset(slot) > offsets[slot]);
    }

    public boolean hasSameOffsets(PartitionBounds other) {
        return Arrays.equals(endOffsets, other.endOffsets);
    }

    public int getSlotCount() {
        return endOffsets.length;
    }

    public long getEndOffset(int slot) {
        return slot < endOffsets.length ? endOffsets[slot] : 0;
    }

    /** {@link Long#MIN_VALUE} if the partition has no batch. */
    public long getMaxTimestampMs(int slot) {
        return slot < maxTimestamps.length ? maxTimestamps[slot] : Long.MIN_VALUE;
    }
}
