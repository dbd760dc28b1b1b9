package dev.gangway.operators.format;

import dev.gangway.protocol.log.RecordBatches;

/** A reusable cursor over the records of a Kafka record batch. Invalid framing throws {@link MalformedDataException}. */
public final class RecordCursor {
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
        records.wrap(array, offset, length);
        return this;
    }

    /** Checks that exactly {@code expectedCount} records follow, without moving the cursor. */
    public void validateRecordCount(long expectedCount) {
        record.wrap(records.getArray(), records.getPosition(), records.getRemaining());
        long count = 0;
        for (; record.getRemaining() > 0; count++) {
            record.skipBytes(record.readShortZigzag());
        }
        if (count != expectedCount) {
            throw new MalformedDataException("found " + count + " records, but the header declares " + expectedCount);
        }
    }

    public boolean hasNextRecord() {
        return records.getRemaining() > 0;
    }

    /** After a failure within a record of valid length, the next call reads the following record. */
    public void readNextRecord() {
        long length = records.readShortZigzag();
        int start = records.skipBytes(length);
        record.wrap(records.getArray(), start, (int) length);
        record.skipBytes(1); // attributes
        record.readShortZigzag(); // timestamp delta
        record.readShortZigzag(); // offset delta
        long keyLength = record.readShortZigzag();
        record.skipBytes(keyLength == -1 ? 0 : keyLength);
        long valueLengthField = record.readShortZigzag();
        valueOffset = record.skipBytes(valueLengthField == -1 ? 0 : valueLengthField);
        valueLength = (int) valueLengthField;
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
