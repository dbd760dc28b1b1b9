package dev.gangway.operators.event;

import dev.gangway.operators.format.ByteWriter;
import dev.gangway.operators.format.Bytes;
import dev.gangway.operators.format.DecodedEvent;
import dev.gangway.operators.format.Key;

/**
 * The shuffle record of an event on an {@link EventEdge}.
 *
 * <p>Layout: effective time (long), input offset (long), input partition (int), id (0 without deduplication), lateness (varint: effective time
 * minus event time), one key for each window stage, the partition's watermark (long) if one of those is missing, and
 * the value if the job writes unique rows.
 */
public final class EventRecords {
    public static final int ID_OFFSET = 2 * Long.BYTES + Integer.BYTES;

    private static final int INPUT_OFFSET_OFFSET = Long.BYTES;
    private static final int PARTITION_OFFSET = 2 * Long.BYTES;

    private EventRecords() {}

    /** Replaces the content of {@code record} with all fields but the value. */
    static void encodeHeader(
            ByteWriter record, DecodedEvent event, int windowCount, long effectiveTime, int partition, long offset) {
        record.clear();
        record.reserveBytes(
                ID_OFFSET + Bytes.MAX_VARINT_BYTES + Long.BYTES + (1 + windowCount) * Key.MAX_WORDS * Long.BYTES);
        byte[] array = record.getArray();
        Bytes.putLong(array, 0, effectiveTime);
        Bytes.putLong(array, INPUT_OFFSET_OFFSET, offset);
        Bytes.putInt(array, PARTITION_OFFSET, partition);
        int end = event.getId().copyTo(array, ID_OFFSET);
        end = Bytes.putVarint(array, end, effectiveTime - event.getEventTimeMs());
        for (int windowIndex = 0; windowIndex < windowCount; windowIndex++) {
            end = event.getWindowKey(windowIndex).copyTo(array, end);
        }
        if (event.hasMissingKey()) {
            Bytes.putLong(array, end, event.getWatermark());
            end += Long.BYTES;
        }
        record.truncate(end);
    }

    public static long getInputOffset(byte[] array, int record) {
        return Bytes.getLong(array, record + INPUT_OFFSET_OFFSET);
    }

    public static int getPartition(byte[] array, int record) {
        return Bytes.getInt(array, record + PARTITION_OFFSET);
    }

    public static int findLatenessOffset(byte[] array, int record) {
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
        return array[findLatenessOffset(array, record)] != 0;
    }
}
