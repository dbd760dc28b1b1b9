package dev.gangway.operators.event;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.value.DecodedEvent;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.job.CanonicalPosition;

/**
 * The shuffle record of an event on an {@link EventEdge}.
 *
 * <p>Layout: effective time (long), {@link CanonicalPosition#sequence} (long), id (0 without deduplication), status
 * (varint: the effective time minus the event time, shifted left by one bit that says whether it has problems), the
 * output of each {@link EventProjection}, the partition's watermark (long) and the {@link EventProblems} if there are
 * any, and the value if the job writes unique rows.
 */
public final class EventRecords {
    public static final int ID_OFFSET = 2 * Long.BYTES;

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
