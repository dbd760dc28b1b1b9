package dev.gangway.operators.source;

import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * A reusable view of one fetched record batch. A batch often has under ten records, and each call of a {@link ByteBuf}
 * costs about as much as a field of one. So the view copies many batches at once, and reads them from its array.
 */
final class InputBatch {
    /** Stays in the first-level cache. */
    private static final int COPIED_BYTES = 8 << 10;
    /** Lets the last record be read in whole words. */
    private static final int PADDING_BYTES = 32;

    private ByteBuf batches = Unpooled.EMPTY_BUFFER;
    private byte[] array = new byte[0];
    /** The indexes in {@link #batches} of the array's content. */
    private int copiedStart;

    private int copiedEnd;
    private int start;
    private int size;
    private long baseOffset;
    private long recordCount;
    private int attributes;
    private long baseTimestampMs;
    private long appendTimeMs;

    /** Precedes {@link #moveToIndex}. */
    void wrapBatches(ByteBuf batches) {
        this.batches = batches;
        copiedStart = 0;
        copiedEnd = 0;
        size = 0;
    }

    /** Moves to the batch at {@code index}, which does not decrease. */
    void moveToIndex(int index) {
        if (index + RecordBatches.HEADER_BYTES > copiedEnd) {
            copyBytes(index, RecordBatches.HEADER_BYTES);
        }
        start = index - copiedStart;
        size = RecordBatches.LENGTH_PREFIX_BYTES + readInt(RecordBatches.LENGTH_OFFSET);
        if (index + size > copiedEnd) {
            copyBytes(index, size);
            start = 0;
        }
        baseOffset = readLong(RecordBatches.BASE_OFFSET_OFFSET);
        recordCount = readInt(RecordBatches.LAST_OFFSET_DELTA_OFFSET) + 1L;
        attributes = readInt(RecordBatches.ATTRIBUTES_OFFSET) >> Short.SIZE;
        baseTimestampMs = readLong(RecordBatches.BASE_TIMESTAMP_OFFSET);
        appendTimeMs = readLong(RecordBatches.MAX_TIMESTAMP_OFFSET);
    }

    private void copyBytes(int index, int minBytes) {
        int length = Math.max(minBytes, Math.min(COPIED_BYTES, batches.writerIndex() - index));
        if (array.length < length + PADDING_BYTES) {
            array = new byte[Math.max(length + PADDING_BYTES, 2 * array.length)];
        }
        batches.getBytes(index, array, 0, length);
        copiedStart = index;
        copiedEnd = index + length;
    }

    /** Returns false after the last batch. */
    boolean moveToNext() {
        boolean hasNext = getEndIndex() < batches.writerIndex();
        if (hasNext) {
            moveToIndex(getEndIndex());
        }
        return hasNext;
    }

    int getEndIndex() {
        return copiedStart + start + size;
    }

    /** Including the header. */
    int getSize() {
        return size;
    }

    byte[] getArray() {
        return array;
    }

    /** The offset in {@link #getArray} of the records, which may be compressed. */
    int getRecordsOffset() {
        return start + RecordBatches.HEADER_BYTES;
    }

    long getBaseOffset() {
        return baseOffset;
    }

    long getRecordCount() {
        return recordCount;
    }

    int getAttributes() {
        return attributes;
    }

    long getBaseTimestampMs() {
        return baseTimestampMs;
    }

    long getAppendTimeMs() {
        return appendTimeMs;
    }

    long getProducerId() {
        return readLong(RecordBatches.PRODUCER_ID_OFFSET);
    }

    int getBaseSequence() {
        return readInt(RecordBatches.BASE_SEQUENCE_OFFSET);
    }

    private int readInt(int fieldOffset) {
        return Bytes.getIntBigEndian(array, start + fieldOffset);
    }

    private long readLong(int fieldOffset) {
        return Bytes.getLongBigEndian(array, start + fieldOffset);
    }
}
