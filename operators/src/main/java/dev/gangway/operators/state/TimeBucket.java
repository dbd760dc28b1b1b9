package dev.gangway.operators.state;

import dev.gangway.operators.format.bytes.Bytes;

/**
 * The held records of {@link #WIDTH_MS} consecutive milliseconds, in one pooled array. Each millisecond has a linked
 * list, so a release needs no sort.
 *
 * <p>Layout: one int per millisecond with the offset of its newest record, or 0; then for each record the offset of
 * the previous one of its millisecond (int), its length (int) and its bytes.
 */
final class TimeBucket {
    static final int WIDTH_BITS = 5;
    static final int WIDTH_MS = 1 << WIDTH_BITS;

    private static final int LIST_HEADS_BYTES = WIDTH_MS * Integer.BYTES;
    private static final int RECORD_HEADER_BYTES = 2 * Integer.BYTES;
    private static final int CACHE_LINE_BYTES = 64;

    /** This object, its array header and its tree node. */
    private static final int OVERHEAD_BYTES = 120;

    static final int MIN_BYTES = OVERHEAD_BYTES + 2 * LIST_HEADS_BYTES;

    private final MemoryAccount memory;
    private final long startTime;
    private byte[] array;
    private int length = LIST_HEADS_BYTES;

    /** Bit i is set if records of {@code startTime + i} are pending. */
    private int pendingMask;

    /** Stored only so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    TimeBucket(MemoryAccount memory, long startTime, int expectedBytes) {
        this.memory = memory;
        memory.addBytes(OVERHEAD_BYTES);
        this.startTime = startTime;
        array = memory.acquireBuffer(Math.max(2 * LIST_HEADS_BYTES, expectedBytes));
        for (int offset = 0; offset < LIST_HEADS_BYTES; offset += Long.BYTES) {
            Bytes.putLong(array, offset, 0);
        }
    }

    static int getRecordLength(byte[] array, int recordOffset) {
        return Bytes.getInt(array, recordOffset - Integer.BYTES);
    }

    long getStartTime() {
        return startTime;
    }

    boolean isEmpty() {
        return pendingMask == 0;
    }

    /** Requires a held record. */
    long getEarliestTime() {
        return startTime + Integer.numberOfTrailingZeros(pendingMask);
    }

    int getUsedBytes() {
        return length;
    }

    int getRecordBytes() {
        return length - LIST_HEADS_BYTES;
    }

    /** Returns the growth of {@link #getRecordBytes}. */
    int addRecord(long effectiveTime, byte[] record, int offset, int recordLength) {
        int recordOffset = length + RECORD_HEADER_BYTES;
        int newLength = recordOffset + recordLength;
        if (newLength > array.length) {
            growArray(newLength);
        }
        int timeIndex = (int) (effectiveTime - startTime);
        Bytes.putInt(array, length, Bytes.getInt(array, timeIndex * Integer.BYTES));
        Bytes.putInt(array, length + Integer.BYTES, recordLength);
        Bytes.copyPadded(record, offset, array, recordOffset, recordLength);
        Bytes.putInt(array, timeIndex * Integer.BYTES, recordOffset);
        pendingMask |= 1 << timeIndex;
        length = newLength;
        return RECORD_HEADER_BYTES + recordLength;
    }

    /** Moves the records below {@code watermark}, which is above the start time, to {@code released}. */
    void releaseRecords(long watermark, ReleasedRecords released) {
        int dueMask = pendingMask & (int) ((1L << Math.min(watermark - startTime, WIDTH_MS)) - 1);
        pendingMask &= ~dueMask;
        prefetchRecords();
        released.resetBatch(array);
        for (int timeIndex = WIDTH_MS - 1; timeIndex >= 0; timeIndex--) {
            if ((dueMask & 1 << timeIndex) == 0) {
                continue;
            }
            for (int offset = Bytes.getInt(array, timeIndex * Integer.BYTES);
                    offset != 0;
                    offset = Bytes.getInt(array, offset - RECORD_HEADER_BYTES)) {
                released.addRecord(offset);
            }
        }
        released.reverseOrder();
    }

    private void growArray(int minBytes) {
        if (minBytes > BufferPool.MAX_BUFFER_BYTES) {
            throw new StateLimitException("one key group holds more than " + BufferPool.MAX_BUFFER_BYTES
                    + " bytes of events within " + WIDTH_MS + " ms of event time. Submit the job with a higher"
                    + " max_parallelism, or use finer event times");
        }
        byte[] larger = memory.acquireBuffer(minBytes);
        System.arraycopy(array, 0, larger, 0, length);
        memory.recycleBuffer(array);
        array = larger;
    }

    /** Sequential loads overlap their cache misses; the dependent loads of a list traversal do not. */
    private void prefetchRecords() {
        int sum = 0;
        for (int offset = 0; offset < length; offset += CACHE_LINE_BYTES) {
            sum += array[offset];
        }
        prefetchSum = sum;
    }

    void recycleArray() {
        memory.addBytes(-OVERHEAD_BYTES);
        memory.recycleBuffer(array);
    }
}
