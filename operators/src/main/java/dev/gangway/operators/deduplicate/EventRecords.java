package dev.gangway.operators.deduplicate;

import dev.gangway.operators.format.ByteWriter;
import dev.gangway.operators.format.Bytes;
import dev.gangway.operators.format.DecodedEvent;
import dev.gangway.operators.format.Key;

/**
 * The shuffle record of an event on its way to the deduplicate stage.
 *
 * <p>Layout: effective time (long), input offset (long), input partition (int), id, lateness (varint: effective time
 * minus event time), one key for each window stage, the partition's watermark (long) if one of those is missing, and
 * the value if the job writes unique rows.
 */
final class EventRecords {
    static final int ID_OFFSET = 2 * Long.BYTES + Integer.BYTES;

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
        int position = event.getId().copyTo(array, ID_OFFSET);
        position = Bytes.putVarint(array, position, effectiveTime - event.getEventTimeMs());
        for (int windowIndex = 0; windowIndex < windowCount; windowIndex++) {
            position = event.getWindowKey(windowIndex).copyTo(array, position);
        }
        if (event.hasMissingKey()) {
            Bytes.putLong(array, position, event.getWatermark());
            position += Long.BYTES;
        }
        record.truncate(position);
    }

    static long getInputOffset(byte[] array, int record) {
        return Bytes.getLong(array, record + INPUT_OFFSET_OFFSET);
    }

    static int getPartition(byte[] array, int record) {
        return Bytes.getInt(array, record + PARTITION_OFFSET);
    }

    static int findLatenessOffset(byte[] array, int record) {
        return record + ID_OFFSET + Key.getEncodedLength(array, record + ID_OFFSET);
    }

    /** Compares two records with the same effective time in canonical order: by late, partition and input offset. */
    static int compareCanonicalOrder(byte[] array, int first, int second) {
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
