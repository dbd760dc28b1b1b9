package dev.gangway.operators.state;

import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.bytes.RecordCursor;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.RecordBatches;
import java.util.zip.CRC32C;

/** A reusable cursor over the entries of a batch that {@link ChangelogWriter} wrote, or over its runs. */
public final class ChangelogReader extends StateEntry {
    private static final byte KAFKA_RECORD_VERSION = 1;

    private final CRC32C crc = new CRC32C();
    private byte[] array = NO_BYTES;
    private long firstTime;
    private long baseTime;
    private long timestamp;
    private int nextOffset;
    private int limit;
    private int batchEnd;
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
        int flags = readFlags(batch, offset);
        int start = offset + RecordBatches.HEADER_BYTES;
        boolean hasRuns = hasRuns(batch, offset);
        if ((flags & ~ChangelogWriter.FLAG_MASK) != (hasRuns ? ChangelogWriter.FORMAT_VERSION : KAFKA_RECORD_VERSION)) {
            throw new IllegalStateException(
                    "a changelog batch has formatVersion=" + flags + "; this release reads versions "
                            + KAFKA_RECORD_VERSION + " and " + ChangelogWriter.FORMAT_VERSION);
        }
        firstTime = readFirstTime(batch, offset);
        boolean isContinuation = (flags & ChangelogWriter.CONTINUATION_FLAG) != 0;
        if ((isContinuation ? Watermarks.roundUpToStep(firstTime + 1) : firstTime) < minTime) {
            throw new IllegalStateException("a changelog batch is repeated or out of order: baseTime=" + firstTime
                    + " is below minTime=" + minTime);
        }
        timestamp = Bytes.getLongBigEndian(batch, offset + RecordBatches.MAX_TIMESTAMP_OFFSET);
        hasOnlyEvenValues = (flags & ChangelogWriter.EVEN_VALUES_FLAG) != 0;
        array = batch;
        if (hasRuns) {
            batchEnd = offset + length;
            limit = start + 1;
            moveToNextRun();
        } else {
            RecordCursor record = readRecord(batch, offset);
            baseTime = firstTime;
            nextOffset = record.getValueOffset() + 1 + Long.BYTES;
            limit = record.getValueOffset() + record.getValueLength();
            batchEnd = limit;
        }
    }

    private static boolean hasRuns(byte[] batch, int offset) {
        return (batch[offset + RecordBatches.HEADER_BYTES] & 1) != 0;
    }

    /** The version byte of a batch, which is not validated. */
    static int readFlags(byte[] batch, int offset) {
        return batch[
                hasRuns(batch, offset)
                        ? offset + RecordBatches.HEADER_BYTES
                        : readRecord(batch, offset).getValueOffset()];
    }

    /** The time of the first entry of a batch, which is not validated. */
    static long readFirstTime(byte[] batch, int offset) {
        return hasRuns(batch, offset)
                ? Bytes.getLongBigEndian(batch, offset + RecordBatches.BASE_TIMESTAMP_OFFSET)
                : Bytes.getLong(batch, readRecord(batch, offset).getValueOffset() + 1);
    }

    private static RecordCursor readRecord(byte[] batch, int offset) {
        RecordCursor record = new RecordCursor().wrapBatch(batch, offset, batch.length - offset);
        record.readNextRecord();
        return record;
    }

    /** Skips the rest of the current run. Returns false if it is the last. */
    public boolean moveToNextRun() {
        if (limit == batchEnd) {
            return false;
        }
        long timeDelta = Bytes.getVarint(array, limit);
        int lengthOffset = limit + Bytes.getVarintSize(timeDelta);
        long length = Bytes.getVarint(array, lengthOffset);
        baseTime = firstTime + timeDelta;
        nextOffset = lengthOffset + Bytes.getVarintSize(length);
        limit = length == 0 ? batchEnd : nextOffset + (int) length;
        return true;
    }

    /** The time of the current run's first entry. */
    public long getBaseTime() {
        return baseTime;
    }

    /** Above the time of every entry of the current run, and at most the batch's timestamp or the next entry's time. */
    public long getRunEndTime() {
        return limit == batchEnd ? timestamp : firstTime + Bytes.getVarint(array, limit);
    }

    /** Above the time of every entry, and at most the end of the last step. */
    public long getTimestamp() {
        return timestamp;
    }

    /** If false, an entry may have an odd value. */
    public boolean hasOnlyEvenValues() {
        return hasOnlyEvenValues;
    }

    /** Where the next entry of the current run starts. */
    public int getNextOffset() {
        return nextOffset;
    }

    /** The offset after the last entry of the current run. */
    public int getLimit() {
        return limit;
    }

    /** Returns false after the last entry of the last run. */
    public boolean readNextEntry() {
        if (nextOffset >= limit && !moveToNextRun()) {
            return false;
        }
        nextOffset = decodeEntry(array, nextOffset, baseTime);
        return true;
    }
}
