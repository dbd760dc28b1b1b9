package dev.gangway.operators.state;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;

/** Buffers consecutive records for an executor that has sorted them by effective time. Reusable. */
public final class SortedRecords implements StageInput {
    /** Each record follows its length, as in a {@link TimeBucket}. */
    private final ByteWriter records = new ByteWriter(1024);

    /** Copies the record. Its effective time is at least that of every earlier one. */
    public void addRecord(byte[] record, int offset, int length) {
        int start = records.reserveBytes(Integer.BYTES);
        Bytes.putInt(records.getArray(), start, length);
        records.writeBytes(record, offset, length);
    }

    public int getByteCount() {
        return records.getLength();
    }

    /** Releases all records. They are valid until the next is added. */
    @Override
    public boolean releaseNext(ReleasedRecords released) {
        byte[] array = records.getArray();
        released.resetBatch(array);
        for (int offset = 0; offset < records.getLength(); offset += Integer.BYTES + Bytes.getInt(array, offset)) {
            released.addRecord(offset + Integer.BYTES);
        }
        records.clear();
        return released.getRecordCount() > 0;
    }
}
