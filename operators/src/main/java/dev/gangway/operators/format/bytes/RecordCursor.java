package dev.gangway.operators.format.bytes;

import dev.gangway.protocol.log.ProgressHeader;
import dev.gangway.protocol.log.RecordBatches;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A reusable cursor over the records of a Kafka record batch. Invalid framing throws {@link MalformedDataException}.
 */
public final class RecordCursor {
    /** The zigzag form of -1. */
    private static final byte NULL_LENGTH = 1;

    private static final byte[] PROGRESS_HEADER_NAME = ProgressHeader.NAME.getBytes(StandardCharsets.US_ASCII);

    private final ByteReader records = new ByteReader();
    private final ByteReader record = new ByteReader();
    private int valueOffset;
    private int valueLength;

    /** Positions the cursor before the first record of an uncompressed batch. */
    public RecordCursor wrapBatch(byte[] batch, int offset, int length) {
        return wrapRecords(batch, offset + RecordBatches.HEADER_BYTES, length - RecordBatches.HEADER_BYTES);
    }

    /** Positions the cursor before the first record of the decompressed bytes that follow a batch header. */
    public RecordCursor wrapRecords(byte[] array, int offset, int length) {
        records.wrapArray(array, offset, length);
        return this;
    }

    /** Checks that exactly {@code expectedCount} records follow, without moving the cursor. */
    public void validateRecordCount(long expectedCount) {
        byte[] array = records.getArray();
        int position = records.getPosition();
        int limit = position + records.getRemaining();
        long count = 0;
        // A record of under 64 bytes has a length of one byte.
        for (; position < limit && (array[position] & 0x81) == 0 && array[position] >> 1 < limit - position; count++) {
            position += 1 + (array[position] >> 1);
        }
        for (record.wrapArray(array, position, limit - position); record.getRemaining() > 0; count++) {
            record.skipPrefixedBytes();
        }
        if (count != expectedCount) {
            throw new MalformedDataException("found " + count + " records, but the header declares " + expectedCount);
        }
    }

    public boolean hasNextRecord() {
        return records.getRemaining() > 0;
    }

    /** The next record's timestamp minus the batch's first, without moving the cursor. */
    public long peekTimestampDelta() {
        record.wrapArray(records.getArray(), records.getPosition(), records.getRemaining());
        record.readShortZigzag(); // length
        record.skipBytes(1); // attributes
        return record.readShortZigzag();
    }

    /** After a failure within a record of valid length, the next call reads the following record. */
    public void readNextRecord() {
        int start = records.skipPrefixedBytes();
        int end = records.getPosition();
        if (!findValueOfKeylessRecord(records.getArray(), start, end)) {
            findValue(start, end);
        }
    }

    /**
     * Handles a valid record without a key, whose fields up to the value's length lie in the 8 bytes after the
     * attributes.
     */
    private boolean findValueOfKeylessRecord(byte[] array, int start, int end) {
        if (end - start <= Long.BYTES) {
            return false;
        }
        long word = Bytes.getLong(array, start + 1);
        long varintEnds = ~word & AsciiWords.HIGH_BITS;
        // The timestamp delta and the offset delta end at the first two.
        int deltaBytes = Bits.countTrailingZeroBytes(varintEnds & (varintEnds - 1)) + 1;
        int lengths = (int) (word >>> (Byte.SIZE * deltaBytes));
        int zigzagLength = (lengths >>> 8) & 0xFF;
        int offset = start + 1 + deltaBytes + 2;
        if (zigzagLength >= 0x80) {
            // Negative if the length has more than two bytes.
            zigzagLength = (zigzagLength & 0x7F) | (byte) (lengths >>> 16) << 7;
            offset++;
        }
        valueOffset = offset;
        valueLength = zigzagLength >> 1;
        return deltaBytes <= Long.BYTES - 3
                && (byte) lengths == NULL_LENGTH
                && (zigzagLength & (Integer.MIN_VALUE | 1)) == 0
                && valueLength <= end - offset;
    }

    private void findValue(int start, int end) {
        record.wrapArray(records.getArray(), start, end - start);
        record.skipBytes(1); // attributes
        record.readShortZigzag(); // timestamp delta
        record.readShortZigzag(); // offset delta
        long keyLength = record.readShortZigzag();
        record.skipBytes(keyLength == -1 ? 0 : keyLength);
        long valueLengthField = record.readShortZigzag();
        valueOffset = record.skipBytes(valueLengthField == -1 ? 0 : valueLengthField);
        valueLength = (int) valueLengthField;
    }

    /** The value of the current record's last {@link ProgressHeader}, or {@link ProgressHeader#NONE}. */
    public long readProgressMs() {
        byte[] array = records.getArray();
        int start = valueOffset + Math.max(valueLength, 0);
        long progressMs = ProgressHeader.NONE;
        try {
            record.wrapArray(array, start, records.getPosition() - start);
            for (long headerCount = record.readShortZigzag(); headerCount > 0; headerCount--) {
                int nameOffset = record.skipPrefixedBytes();
                boolean matches = Arrays.equals(
                        array, nameOffset, record.getPosition(), PROGRESS_HEADER_NAME, 0, PROGRESS_HEADER_NAME.length);
                long length = record.readShortZigzag();
                int offset = record.skipBytes(length == -1 ? 0 : length);
                progressMs = matches ? ProgressHeader.parseValue(array, offset, (int) length) : progressMs;
            }
            return progressMs;
        } catch (MalformedDataException e) {
            return ProgressHeader.NONE;
        }
    }

    public byte[] getArray() {
        return records.getArray();
    }

    public int getValueOffset() {
        return valueOffset;
    }

    /** -1 for a null value. */
    public int getValueLength() {
        return valueLength;
    }
}
