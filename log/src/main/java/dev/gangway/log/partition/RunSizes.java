package dev.gangway.log.partition;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The number and the bytes of each partition's batches in one segment, by ordinal. */
final class RunSizes {
    private static final int BATCH_COUNT = 0;
    private static final int BYTE_COUNT = 1;
    private static final int ORDINALS_PER_OFFSET = 64;
    private static final int[] NO_COUNTS = new int[0];

    private int[] batchCounts = NO_COUNTS;
    private int[] byteCounts = NO_COUNTS;
    private int ordinalCount;
    private long storedBytes;

    /** Replaces both arrays once the segment is sealed. */
    private @Nullable PackedRows packed;

    /** The result of {@link #findRunOffset} for the multiples of {@link #ORDINALS_PER_OFFSET}. */
    private int[] runOffsets = NO_COUNTS;

    void addBatches(int ordinal, int batchCount, int byteCount) {
        if (ordinal >= batchCounts.length) {
            batchCounts = Arrays.copyOf(batchCounts, Capacities.growCapacity(batchCounts.length, ordinal));
            byteCounts = Arrays.copyOf(byteCounts, batchCounts.length);
        }
        ordinalCount = Math.max(ordinalCount, ordinal + 1);
        storedBytes -= BatchRun.getStoredBytes(batchCounts[ordinal]);
        batchCounts[ordinal] += batchCount;
        storedBytes += BatchRun.getStoredBytes(batchCounts[ordinal]);
        byteCounts[ordinal] = (int) Math.min(Integer.MAX_VALUE, (long) byteCounts[ordinal] + byteCount);
    }

    /** Makes the sizes immutable and small. They share memory with {@code neighbor} where both are equal. */
    void packSizes(@Nullable RunSizes neighbor) {
        runOffsets = new int[(ordinalCount + ORDINALS_PER_OFFSET - 1) / ORDINALS_PER_OFFSET];
        int offset = 0;
        for (int ordinal = 0; ordinal < ordinalCount; ordinal++) {
            if (ordinal % ORDINALS_PER_OFFSET == 0) {
                runOffsets[ordinal / ORDINALS_PER_OFFSET] = offset;
            }
            offset += BatchRun.getStoredBytes(getBatchCount(ordinal));
        }
        packed = PackedRows.packColumns(
                ordinalCount, neighbor == null ? null : neighbor.packed, this::getBatchCount, this::getByteCount);
        batchCounts = NO_COUNTS;
        byteCounts = NO_COUNTS;
    }

    /** The stored bytes of the runs before the non-empty one of {@code ordinal}. Requires {@link #packSizes}. */
    int findRunOffset(int ordinal) {
        int offset = runOffsets[ordinal / ORDINALS_PER_OFFSET];
        for (int earlierOrdinal = ordinal - ordinal % ORDINALS_PER_OFFSET; earlierOrdinal < ordinal; earlierOrdinal++) {
            offset += BatchRun.getStoredBytes(getBatchCount(earlierOrdinal));
        }
        return offset;
    }

    int getBatchCount(int ordinal) {
        return getCount(ordinal, batchCounts, BATCH_COUNT);
    }

    int getByteCount(int ordinal) {
        return getCount(ordinal, byteCounts, BYTE_COUNT);
    }

    private int getCount(int ordinal, int[] counts, int column) {
        if (ordinal >= ordinalCount) {
            return 0;
        }
        return packed == null ? counts[ordinal] : (int) packed.getValue(ordinal, column);
    }

    /** The size of all runs in the index file. */
    long getStoredBytes() {
        return storedBytes;
    }

    /** 0 until {@link #packSizes}. */
    long getPackedBytes() {
        return packed == null ? 0 : packed.getSizeBytes() + (long) Integer.BYTES * runOffsets.length;
    }
}
