package dev.gangway.operators.state;

import dev.gangway.operators.format.Bytes;
import java.util.Arrays;

/**
 * A reusable view of records that a {@link StageInput} released together, ordered by effective time and then by
 * arrival. Records with the same effective time are released together, unless they arrived in canonical order.
 */
public final class ReleasedRecords {
    private byte[] array = new byte[0];
    private int[] offsets = new int[64];
    private int recordCount;

    public int getRecordCount() {
        return recordCount;
    }

    public byte[] getArray() {
        return array;
    }

    public int getOffset(int index) {
        return offsets[index];
    }

    public int getEndOffset(int index) {
        int offset = offsets[index];
        return offset + TimeBucket.getRecordLength(array, offset);
    }

    public long getEffectiveTime(int index) {
        return Bytes.getLong(array, offsets[index]);
    }

    void resetBatch(byte[] array) {
        this.array = array;
        recordCount = 0;
    }

    void addRecord(int offset) {
        if (recordCount == offsets.length) {
            offsets = Arrays.copyOf(offsets, 2 * recordCount);
        }
        offsets[recordCount++] = offset;
    }

    void reverseOrder() {
        for (int low = 0, high = recordCount - 1; low < high; low++, high--) {
            int offset = offsets[low];
            offsets[low] = offsets[high];
            offsets[high] = offset;
        }
    }
}
