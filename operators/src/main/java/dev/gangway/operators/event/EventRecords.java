package dev.gangway.operators.event;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.format.value.KeyText;
import dev.gangway.protocol.job.CanonicalPosition;

/**
 * The shuffle record of an event on an {@link EventEdge}.
 *
 * <p>Layout: effective time (long), {@link CanonicalPosition#sequence} (long), id (0 without deduplication), status
 * (varint: the effective time minus the event time, shifted left by one bit that says whether it has problems), the
 * output of each {@link EventProjection}, the partition's watermark (long) and the {@link EventProblems} if there are
 * any, and the value if the job writes unique rows. The value starts with a byte: the offset at which the 16 bytes of the id are
 * left out of it, or {@link #WHOLE_VALUE}.
 */
public final class EventRecords {
    public static final int ID_OFFSET = 2 * Long.BYTES;

    private static final byte WHOLE_VALUE = -1;

    private EventRecords() {}

    /** Appends the fields up to the status, and returns the offset of that. */
    static int encodeHeader(ByteWriter records, DecodedEvent event, long effectiveTime, long sequence) {
        int start = records.reserveBytes(ID_OFFSET + Key.MAX_WORDS * Long.BYTES + Bytes.MAX_VARINT_BYTES);
        byte[] array = records.getArray();
        Bytes.putLong(array, start, effectiveTime);
        Bytes.putLong(array, start + Long.BYTES, sequence);
        int statusOffset = event.getId().copyTo(array, start + ID_OFFSET);
        records.truncate(Bytes.putVarint(array, statusOffset, (effectiveTime - event.getEventTimeMs()) << 1));
        return statusOffset;
    }

    /** Moves {@code problems} to the end of {@code record}. */
    static void appendProblems(ByteWriter record, int statusOffset, long watermark, EventProblems problems) {
        record.getArray()[statusOffset] |= 1;
        record.writeLong(watermark);
        problems.drainDetails(record);
    }

    /** Appends the event's value. */
    static void appendValue(ByteWriter records, DecodedEvent event) {
        byte[] value = event.getValueArray();
        int start = event.getValueOffset();
        int idStart = event.getIdPosition();
        int suffixLength = start + event.getValueLength() - idStart - KeyText.UUID_BYTES;
        if ((idStart - start) >>> (Byte.SIZE - 1) != 0
                || suffixLength < 0
                || !event.getId().isUuidAt(value, idStart)) {
            records.writeByte(WHOLE_VALUE);
            records.writeBytes(value, start, event.getValueLength());
            return;
        }
        records.writeByte(idStart - start);
        if (idStart > start) {
            records.writeBytes(value, start, idStart - start);
        }
        records.writeBytes(value, idStart + KeyText.UUID_BYTES, suffixLength);
    }

    /**
     * Makes the result of {@link #appendValue} at {@code offset} whole, and returns where it then starts. That overwrites the other
     * fields of the record.
     */
    public static int restoreValue(byte[] array, int record, int offset) {
        int prefixLength = array[offset++];
        if (prefixLength == WHOLE_VALUE) {
            return offset;
        }
        long first = Bytes.getLong(array, record + ID_OFFSET + 1);
        long second = Bytes.getLong(array, record + ID_OFFSET + 1 + Long.BYTES);
        int start = offset - KeyText.UUID_BYTES;
        if (prefixLength > 0) {
            System.arraycopy(array, offset, array, start, prefixLength);
        }
        Bytes.putLong(array, start + prefixLength, first);
        Bytes.putLong(array, start + prefixLength + Long.BYTES, second);
        return start;
    }

    public static long getLatenessMs(long status) {
        return status >>> 1;
    }

    public static boolean isLate(byte[] array, int statusOffset) {
        return (array[statusOffset] & ~1) != 0;
    }

    public static boolean hasProblems(long status) {
        return (status & 1) != 0;
    }

    public static long getSequence(byte[] array, int record) {
        return Bytes.getLong(array, record + Long.BYTES);
    }

    public static int findStatusOffset(byte[] array, int record) {
        return record + ID_OFFSET + Key.getEncodedLength(array, record + ID_OFFSET);
    }
}
