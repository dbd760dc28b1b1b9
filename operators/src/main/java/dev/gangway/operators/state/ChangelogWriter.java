package dev.gangway.operators.state;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.ByteWriter;
import dev.gangway.operators.format.RecordBatchWriter;
import dev.gangway.protocol.job.Watermarks;

/**
 * Writes entries in time order as changelog batches. Reusable: call {@link #start}, append entries, then {@link
 * #finishBatch}.
 *
 * <p>A batch has one record, whose value is the format version (byte), the base time (long), and then each {@link
 * StateEntry}. Its timestamp is the time of its last entry plus 1. The entries of a step share a batch.
 */
public final class ChangelogWriter {
    static final byte FORMAT_VERSION = 1;
    static final int HEADER_BYTES = 1 + Long.BYTES;

    private final RecordBatchWriter batches = new RecordBatchWriter(Long.MIN_VALUE);
    private final ByteWriter entries = new ByteWriter(1024);
    private long baseTime;
    private long lastTime;

    public void start(BatchSink changelog, int keyGroup) {
        batches.start(changelog, keyGroup, 0);
        entries.clear();
    }

    public void appendEntry(long time, long value, byte[] key, int keyOffset, int keyLength) {
        if (entries.getLength() >= RecordBatchWriter.SPLIT_BYTES && Watermarks.roundDownToStep(time) > lastTime) {
            finishBatch();
        }
        if (entries.getLength() == 0) {
            baseTime = time;
            entries.writeByte(FORMAT_VERSION);
            entries.writeLong(baseTime);
        }
        int offset = entries.reserveBytes(StateEntry.MAX_HEADER_BYTES + keyLength);
        entries.truncate(
                StateEntry.encodeEntry(entries.getArray(), offset, time - baseTime, value, key, keyOffset, keyLength));
        lastTime = time;
    }

    /** Writes the unfinished batch, if it has entries. */
    public void finishBatch() {
        if (entries.getLength() > 0) {
            batches.setTimestampMs(lastTime + 1);
            batches.appendRow(null, entries);
            batches.finishBatch();
            entries.clear();
        }
    }
}
