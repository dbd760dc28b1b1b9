package dev.gangway.operators.state;

import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.bytes.RecordCursor;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.RecordBatches;
import java.util.zip.CRC32C;

/** A reusable cursor over the entries of a batch that {@link ChangelogWriter} wrote. */
public final class ChangelogReader extends StateEntry {
    private final RecordCursor records = new RecordCursor();
    private final CRC32C crc = new CRC32C();
    private byte[] array = NO_BYTES;
    private long baseTime;
    private long timestamp;
    private int nextOffset;
    private int limit;
    private boolean hasOnlyEvenValues;

    /**
     * Positions the cursor before the first entry.
     *
     * @param minTime the lowest time that the state can still accept
     * @throws IllegalStateException if the batch is corrupt, has an unknown version or starts below {@code minTime}
     */
    public void wrapBatch(byte[] batch, int offset, int length, long minTime) {
        crc.reset();
        crc.update(batch, offset + RecordBatches.ATTRIBUTES_OFFSET, length - RecordBatches.ATTRIBUTES_OFFSET);
        if ((int) crc.getValue() != Integer.reverseBytes(Bytes.getInt(batch, offset + RecordBatches.CRC_OFFSET))) {
            throw new IllegalStateException("a changelog batch of length=" + length + " has a wrong checksum");
        }
        records.wrapBatch(batch, offset, length).readNextRecord();
        int valueOffset = records.getValueOffset();
        if ((batch[valueOffset] & ~ChangelogWriter.FLAG_MASK) != ChangelogWriter.FORMAT_VERSION) {
            throw new IllegalStateException("a changelog batch has formatVersion=" + batch[valueOffset]
                    + "; this release reads only version " + ChangelogWriter.FORMAT_VERSION);
        }
        baseTime = Bytes.getLong(batch, valueOffset + 1);
        boolean isContinuation = (batch[valueOffset] & ChangelogWriter.CONTINUATION_FLAG) != 0;
        if ((isContinuation ? Watermarks.roundUpToStep(baseTime + 1) : baseTime) < minTime) {
            throw new IllegalStateException("a changelog batch is repeated or out of order: baseTime=" + baseTime
                    + " is below minTime=" + minTime);
        }
        timestamp = Long.reverseBytes(Bytes.getLong(batch, offset + RecordBatches.MAX_TIMESTAMP_OFFSET));
        hasOnlyEvenValues = (batch[valueOffset] & ChangelogWriter.EVEN_VALUES_FLAG) != 0;
        array = batch;
        nextOffset = valueOffset + ChangelogWriter.HEADER_BYTES;
        limit = valueOffset + records.getValueLength();
    }

    /** The time of the first entry of {@code batch}, which is not validated. */
    static long readBaseTime(byte[] batch) {
        return Bytes.getLong(batch, findValueOffset(batch) + 1);
    }

    static int findValueOffset(byte[] batch) {
        RecordCursor record = new RecordCursor().wrapBatch(batch, 0, batch.length);
        record.readNextRecord();
        return record.getValueOffset();
    }

    /** The time of the batch's first entry. */
    public long getBaseTime() {
        return baseTime;
    }

    /** Above the time of every entry, and at most the end of the last step. */
    public long getTimestamp() {
        return timestamp;
    }

    /** If false, an entry may have an odd value. */
    public boolean hasOnlyEvenValues() {
        return hasOnlyEvenValues;
    }

    /** Where the next entry starts. */
    public int getNextOffset() {
        return nextOffset;
    }

    /** The offset after the last entry. */
    public int getLimit() {
        return limit;
    }

    /** Returns false after the last entry. */
    public boolean readNextEntry() {
        if (nextOffset >= limit) {
            return false;
        }
        nextOffset = decodeEntry(array, nextOffset, baseTime);
        return true;
    }
}
