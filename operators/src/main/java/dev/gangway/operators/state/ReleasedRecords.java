package dev.gangway.operators.state;

/**
 * A reusable view of records that a {@link StageInput} released together, ordered by effective time. The input of a
 * stage without deferred state is in canonical order. They are few enough to stay in the first-level cache while an
 * operator makes several passes over them.
 */
public final class ReleasedRecords {
    public static final int MAX_RECORD_COUNT = 256;

    private static final int FULL_BYTES = 20 << 10;

    private final long[] times = new long[MAX_RECORD_COUNT];
    /** Indexes of {@link #arrays}, since a reference for each record would need a write barrier. */
    private final int[] arrayIndexes = new int[MAX_RECORD_COUNT];

    private final int[] offsets = new int[MAX_RECORD_COUNT];
    private final int[] endOffsets = new int[MAX_RECORD_COUNT];
    private byte[][] arrays = new byte[0][];
    private int recordCount;
    private int byteCount;

    public int getRecordCount() {
        return recordCount;
    }

    public byte[] getArray(int index) {
        return arrays[arrayIndexes[index]];
    }

    public int getOffset(int index) {
        return offsets[index];
    }

    public int getEndOffset(int index) {
        return endOffsets[index];
    }

    public long getEffectiveTime(int index) {
        return times[index];
    }

    public boolean isFull() {
        return recordCount == MAX_RECORD_COUNT || byteCount >= FULL_BYTES;
    }

    /** Removes all records. The next ones lie in {@code newArrays}. */
    public void resetRecords(byte[][] newArrays) {
        arrays = newArrays;
        recordCount = 0;
        byteCount = 0;
    }

    /** Requires that this object is not full. */
    public void addRecord(long time, int arrayIndex, int offset, int length) {
        int index = recordCount++;
        times[index] = time;
        arrayIndexes[index] = arrayIndex;
        offsets[index] = offset;
        endOffsets[index] = offset + length;
        byteCount += length;
    }
}
