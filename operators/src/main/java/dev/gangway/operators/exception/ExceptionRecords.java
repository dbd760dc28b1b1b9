package dev.gangway.operators.exception;

import dev.gangway.operators.format.ByteWriter;
import dev.gangway.operators.format.Key;
import org.jspecify.annotations.Nullable;

/** The shuffle record of an exception: effective time (long), id length (varint, 0 for no id), id, JSON row. */
public final class ExceptionRecords {
    static final int ID_LENGTH_OFFSET = Long.BYTES;

    private ExceptionRecords() {}

    /** Replaces the content of {@code record}. */
    public static void encodeRecord(ByteWriter record, @Nullable Key id, long effectiveTime, ByteWriter row) {
        record.clear();
        record.writeLong(effectiveTime);
        record.writeVarint(id == null ? 0 : id.getLength());
        if (id != null) {
            record.writeBytes(id.getBytes(), 0, id.getLength());
        }
        record.writeBytes(row.getArray(), 0, row.getLength());
    }
}
