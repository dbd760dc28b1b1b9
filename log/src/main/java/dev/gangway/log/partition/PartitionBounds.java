package dev.gangway.log.partition;

import dev.gangway.log.storage.Buffers;
import dev.gangway.protocol.log.LostOffsets;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The end offset and the largest timestamp of each partition, by ordinal, at one position of the log. */
public final class PartitionBounds {
    private static final int END_OFFSET = 0;
    private static final int MAX_TIMESTAMP = 1;
    private static final long[] NO_VALUES = new long[0];

    private long[] endOffsets;
    private long[] maxTimestamps;
    private int ordinalCount;

    /** Replaces both arrays in the bounds of a sealed segment. */
    private @Nullable PackedRows packed;

    PartitionBounds() {
        this(NO_VALUES, NO_VALUES);
    }

    private PartitionBounds(long[] endOffsets, long[] maxTimestamps) {
        this.endOffsets = endOffsets;
        this.maxTimestamps = maxTimestamps;
        ordinalCount = endOffsets.length;
    }

    static PartitionBounds readFrom(ByteBuf input) {
        return new PartitionBounds(Buffers.readLongs(input), Buffers.readLongs(input));
    }

    void writeTo(ByteBuf output) {
        Buffers.writeLongs(output, ordinalCount, this::getEndOffset);
        Buffers.writeLongs(output, ordinalCount, this::getMaxTimestampMs);
    }

    /** The copy is mutable. */
    public PartitionBounds copyBounds() {
        PartitionBounds copy = new PartitionBounds(new long[ordinalCount], new long[ordinalCount]);
        Arrays.setAll(copy.endOffsets, this::getEndOffset);
        Arrays.setAll(copy.maxTimestamps, this::getMaxTimestampMs);
        return copy;
    }

    /** Makes the bounds immutable and small. They share memory with {@code neighbor} where both are equal. */
    void packBounds(@Nullable PartitionBounds neighbor) {
        packed = PackedRows.packColumns(
                ordinalCount, neighbor == null ? null : neighbor.packed, this::getEndOffset, this::getMaxTimestampMs);
        endOffsets = NO_VALUES;
        maxTimestamps = NO_VALUES;
    }

    /** 0 until {@link #packBounds}. */
    long getPackedBytes() {
        return packed == null ? 0 : packed.getSizeBytes();
    }

    void addBatch(StoredBatch batch) {
        int ordinal = batch.ordinal();
        if (!LostOffsets.canFollow(getEndOffset(ordinal), batch.baseOffset())) {
            throw new IllegalStateException("baseOffset=" + batch.baseOffset()
                    + " must equal the partition's endOffset=" + getEndOffset(ordinal));
        }
        raiseTo(ordinal, batch.endOffset(), batch.timestampMs());
    }

    /** Takes the ordinal's values from {@code other} if its end offset is larger, and returns whether it was. */
    public boolean raiseTo(int ordinal, PartitionBounds other) {
        return raiseTo(ordinal, other.getEndOffset(ordinal), other.getMaxTimestampMs(ordinal));
    }

    boolean raiseTo(int ordinal, long endOffset, long timestampMs) {
        if (endOffset <= getEndOffset(ordinal)) {
            return false;
        }
        if (packed != null) {
            throw new IllegalStateException("cannot raise ordinal=" + ordinal + " in the bounds of a sealed segment");
        }
        int oldLength = endOffsets.length;
        if (ordinal >= oldLength) {
            endOffsets = Arrays.copyOf(endOffsets, Capacities.growCapacity(oldLength, ordinal));
            maxTimestamps = Arrays.copyOf(maxTimestamps, endOffsets.length);
            Arrays.fill(maxTimestamps, oldLength, maxTimestamps.length, Long.MIN_VALUE);
        }
        ordinalCount = Math.max(ordinalCount, ordinal + 1);
        endOffsets[ordinal] = endOffset;
        maxTimestamps[ordinal] = timestampMs;
        return true;
    }

    /** Whether some ordinal ends above its entry of {@code offsets}. */
    public boolean exceedsAny(long[] offsets) {
        return IntStream.range(0, offsets.length).anyMatch(ordinal -> getEndOffset(ordinal) > offsets[ordinal]);
    }

    public boolean hasSameOffsets(PartitionBounds other) {
        return ordinalCount == other.ordinalCount
                && IntStream.range(0, ordinalCount)
                        .allMatch(ordinal -> getEndOffset(ordinal) == other.getEndOffset(ordinal));
    }

    public int getOrdinalCount() {
        return ordinalCount;
    }

    public long getEndOffset(int ordinal) {
        return ordinal < ordinalCount ? getValue(ordinal, endOffsets, END_OFFSET) : 0;
    }

    /** Of all partitions; {@link Long#MIN_VALUE} without a batch. */
    public long findMaxTimestampMs() {
        return IntStream.range(0, ordinalCount)
                .mapToLong(this::getMaxTimestampMs)
                .reduce(Long.MIN_VALUE, Math::max);
    }

    /** {@link Long#MIN_VALUE} if the partition has no batch. */
    public long getMaxTimestampMs(int ordinal) {
        return ordinal < ordinalCount ? getValue(ordinal, maxTimestamps, MAX_TIMESTAMP) : Long.MIN_VALUE;
    }

    private long getValue(int ordinal, long[] values, int column) {
        return packed == null ? values[ordinal] : packed.getValue(ordinal, column);
    }
}
