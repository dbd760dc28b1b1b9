package dev.gangway.operators.state;

import dev.gangway.operators.format.bytes.Bytes;
import java.util.Arrays;

/**
 * A reusable view of records that a {@link StageInput} released together, ordered by effective time. The input of a
 * stage without deferred state is in canonical order.
 */
public final class ReleasedRecords {
    private static final int MAX_INSERTION_SORT_COUNT = 32;

    private byte[] array = new byte[0];
    private int[] offsets = new int[64];
    private int[] scratch = new int[0];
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

    /** Sorts the records of each time by the long after it. Only the exception rows of one event have equal ones. */
    void sortBySequence() {
        for (int start = 0, end = 1; end <= recordCount; end++) {
            if (end == recordCount || getEffectiveTime(end) != getEffectiveTime(start)) {
                sortRange(start, end);
                start = end;
            }
        }
    }

    private void sortRange(int start, int end) {
        if (end - start <= MAX_INSERTION_SORT_COUNT) {
            for (int next = start + 1; next < end; next++) {
                int offset = offsets[next];
                int index = next;
                for (; index > start && isBefore(offset, offsets[index - 1]); index--) {
                    offsets[index] = offsets[index - 1];
                }
                offsets[index] = offset;
            }
            return;
        }
        int middle = (start + end) >>> 1;
        sortRange(start, middle);
        sortRange(middle, end);
        scratch = scratch.length < middle ? new int[offsets.length] : scratch;
        System.arraycopy(offsets, start, scratch, start, middle - start);
        for (int left = start, right = middle, index = start; left < middle; index++) {
            offsets[index] =
                    right < end && isBefore(offsets[right], scratch[left]) ? offsets[right++] : scratch[left++];
        }
    }

    private boolean isBefore(int first, int second) {
        long difference = Bytes.getLong(array, first + Long.BYTES) - Bytes.getLong(array, second + Long.BYTES);
        return difference != 0
                ? difference < 0
                : Arrays.compare(
                                array,
                                first,
                                first + TimeBucket.getRecordLength(array, first),
                                array,
                                second,
                                second + TimeBucket.getRecordLength(array, second))
                        < 0;
    }

    void reverseOrder() {
        for (int low = 0, high = recordCount - 1; low < high; low++, high--) {
            int offset = offsets[low];
            offsets[low] = offsets[high];
            offsets[high] = offset;
        }
    }
}
