package dev.gangway.log.partition;

import dev.gangway.log.storage.Buffers;
import dev.gangway.protocol.log.LostOffsets;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The end offset and the largest timestamp of each partition, by ordinal, at one position of the log. */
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
        int oldLength = endOffsets.length;
        if (ordinal >= oldLength) {
            endOffsets = Arrays.copyOf(endOffsets, ordinal + 1);
            maxTimestamps = Arrays.copyOf(maxTimestamps, ordinal + 1);
            Arrays.fill(maxTimestamps, oldLength, ordinal + 1, Long.MIN_VALUE);
        }
        endOffsets[ordinal] = endOffset;
        maxTimestamps[ordinal] = timestampMs;
        return true;
    }

    /** Whether some ordinal ends above its entry of {@code offsets}. */
    public boolean exceedsAny(long[] offsets) {
        return IntStream.range(0, offsets.length).anyMatch(ordinal -> getEndOffset(ordinal) > offsets[ordinal]);
    }

    public boolean hasSameOffsets(PartitionBounds other) {
        return Arrays.equals(endOffsets, other.endOffsets);
    }

    public int getOrdinalCount() {
        return endOffsets.length;
    }

    public long getEndOffset(int ordinal) {
        return ordinal < endOffsets.length ? endOffsets[ordinal] : 0;
    }

    /** Of all partitions; {@link Long#MIN_VALUE} without a batch. */
    public long findMaxTimestampMs() {
        return Arrays.stream(maxTimestamps).reduce(Long.MIN_VALUE, Math::max);
    }

    /** {@link Long#MIN_VALUE} if the partition has no batch. */
    public long getMaxTimestampMs(int ordinal) {
        return ordinal < maxTimestamps.length ? maxTimestamps[ordinal] : Long.MIN_VALUE;
    }
}
