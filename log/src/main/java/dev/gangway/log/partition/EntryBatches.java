package dev.gangway.log.partition;

import dev.gangway.log.storage.Entries;
import dev.gangway.log.storage.Envelope;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;

/** Erases the records of batches within an entry. Sizes and batch headers stay, so a replay gives the same state. */
public final class EntryBatches {
    private EntryBatches() {}

    /** Selects the batches to erase. */
    public interface BatchFilter {
        boolean isErasable(int topicId, int partition, long baseOffset);
    }

    /** Overwrites the records and the checksum of each selected batch with zeros, and renews the entry's checksum. */
    public static void eraseRecords(ByteBuf entry, BatchFilter filter) {
        int index = findFirstBatchIndex(entry);
        while (index < entry.writerIndex()) {
            int start = index + 2 * Integer.BYTES;
            int size = RecordBatches.getSize(entry, start);
            if (filter.isErasable(
                    entry.getInt(index),
                    entry.getInt(index + Integer.BYTES),
                    entry.getLong(start + RecordBatches.BASE_OFFSET_OFFSET))) {
                entry.setInt(start + RecordBatches.CRC_OFFSET, 0)
                        .setZero(start + RecordBatches.HEADER_BYTES, size - RecordBatches.HEADER_BYTES);
            }
            index = start + size;
        }
        Envelope.updateCrc(entry);
    }

    /** From this index to its end, the entry has a topic id, a partition and a record batch for each batch. */
    private static int findFirstBatchIndex(ByteBuf entry) {
        return switch (Entries.getType(entry)) {
            case INPUT_BATCHES -> Entries.HEADER_BYTES;
            case JOB_BATCHES -> Entries.HEADER_BYTES + Long.BYTES + 2 * Integer.BYTES;
            case JOB_RANGES ->
                Entries.HEADER_BYTES + Integer.BYTES + entry.getInt(Entries.HEADER_BYTES) * JobProgress.RANGE_BYTES;
            case SEGMENT_START, CLOCK, JOIN, EVENTS, FENCE, COMMIT, TRIM -> entry.writerIndex();
        };
    }
}
