package dev.gangway.operators.state;

import dev.gangway.operators.format.bytes.Bytes;
import java.util.Arrays;

/**
 * A reusable copy of records that a {@link StageInput} released together, ordered by effective time. The input of a
 * stage without deferred state is in canonical order. It is small enough to stay in the first-level cache while an
 * operator makes several passes over it.
 */
public final class ReleasedRecords {
    public static final int MAX_RECORD_COUNT = 256;

    private static final int FULL_BYTES = 20 << 10;
    /** Readable after each record, so that its fields can be read and copied in whole words. */
    private static final int PADDING_BYTES = 32;

    private final long[] times = new long[MAX_RECORD_COUNT];
    private final int[] offsets = new int[MAX_RECORD_COUNT + 1];
    private byte[] array = new byte[0];
    private int recordCount;
    private int byteCount;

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
        return offsets[index + 1];
    }

    public long getEffectiveTime(int index) {
        return times[index];
    }

    public boolean isFull() {
        return recordCount == MAX_RECORD_COUNT || byteCount >= FULL_BYTES;
    }

    public void clearRecords() {
        recordCount = 0;
        byteCount = 0;
    }

    /** Copies a whole record. Requires that this object is not full. */
    public void addRecord(byte[] record, int offset, int length) {
        addRecord(Bytes.getLong(record, offset), 0, 0, record, offset, length);
    }

    /** The record is the first {@code headerBytes} of the time and the sequence, and then the body. */
    void addRecord(long time, long sequence, int headerBytes, byte[] body, int offset, int length) {
        int start = byteCount;
        int end = start + headerBytes + length;
        if (end + PADDING_BYTES > array.length) {
            array = Arrays.copyOf(array, end + end / 2 + PADDING_BYTES);
        }
        Bytes.putLong(array, start, time);
        Bytes.putLong(array, start + Long.BYTES, sequence);
        System.arraycopy(body, offset, array, start + headerBytes, length);
        times[recordCount++] = time;
        offsets[recordCount] = end;
        byteCount = end;
    }
}
