package dev.gangway.operators.event;

import dev.gangway.operators.format.ByteWriter;
import dev.gangway.operators.format.Bytes;
import dev.gangway.operators.format.DecodedEvent;
import dev.gangway.operators.format.Key;

/**
 * The shuffle record of an event on an {@link EventEdge}.
 *
 * <p>Layout: effective time (long), input offset (long), input partition (int), id (0 without deduplication), status
 * (varint: the effective time minus the event time, shifted left by one bit that says whether it has problems), the
 * output of each {@link EventProjection}, the partition's watermark (long) and the {@link EventProblems} if there are
 * any, and the value if the job writes unique rows.
 */
public final class EventRecords {
    public static final int ID_OFFSET = 2 * Long.BYTES + Integer.BYTES;

    private static final int INPUT_OFFSET_OFFSET = Long.BYTES;
    private static final int PARTITION_OFFSET = 2 * Long.BYTES;

    private EventRecords() {}

    /** Replaces the content of {@code record} with the fields up to the status, and returns the offset of that. */
    static int encodeHeader(ByteWriter record, DecodedEvent event, long effectiveTime, int partition, long offset) {
        record.clear();
        record.reserveBytes(ID_OFFSET + Key.MAX_WORDS * Long.BYTES + Bytes.MAX_VARINT_BYTES);
        byte[] array = record.getArray();
        Bytes.putLong(array, 0, effectiveTime);
        Bytes.putLong(array, INPUT_OFFSET_OFFSET, offset);
        Bytes.putInt(array, PARTITION_OFFSET, partition);
        int statusOffset = event.getId().copyTo(array, ID_OFFSET);
        record.truncate(Bytes.putVarint(array, statusOffset, (effectiveTime - event.getEventTimeMs()) << 1));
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

    public static boolean hasProblems(long status) {
        return (status & 1) != 0;
    }

    public static long getInputOffset(byte[] array, int record) {
        return Bytes.getLong(array, record + INPUT_OFFSET_OFFSET);
    }

    public static int getPartition(byte[] array, int record) {
        return Bytes.getInt(array, record + PARTITION_OFFSET);
    }

    public static int findStatusOffset(byte[] array, int record) {
        return record + ID_OFFSET + Key.getEncodedLength(array, record + ID_OFFSET);
    }

    /** Compares two records with the same effective time in canonical order: by late, partition and input offset. */
    public static int compareCanonicalOrder(byte[] array, int first, int second) {
        int order = Boolean.compare(isLate(array, first), isLate(array, second));
        if (order == 0) {
            order = Integer.compare(getPartition(array, first), getPartition(array, second));
        }
        return order != 0 ? order : Long.compare(getInputOffset(array, first), getInputOffset(array, second));
    }

    private static boolean isLate(byte[] array, int record) {
        return getLatenessMs(Bytes.getVarint(array, findStatusOffset(array, record))) != 0;
    }
}
