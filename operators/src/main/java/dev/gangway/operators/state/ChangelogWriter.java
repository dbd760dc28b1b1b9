package dev.gangway.operators.state;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.protocol.job.Watermarks;

/**
 * Writes entries in time order as changelog batches. Reusable: call {@link #start}, append entries, then {@link
 * #finishBatch}.
 *
 * <p>A batch has one record, whose value is the format version (byte), the base time (long), and then each {@link
 * StateEntry}. Its timestamp is at least the time of its last entry plus 1, and at most the end of that step.
 * The entries of a step share a batch, unless they exceed its size limit. The step is then split into <b>parts</b>,
 * which flags in the version byte mark. A state applies all parts of a step at once.
 */
public final class ChangelogWriter {
    static final byte FORMAT_VERSION = 1;
    /** The next batch has more entries of this batch's last step. */
    static final int CONTINUED_FLAG = 0x10;

    /** The batch has only further entries of the previous batch's last step. */
    static final int CONTINUATION_FLAG = 0x20;

    /** No entry has an odd value, so a window's batch has no late entry. Formats 1 to 6 never have this flag. */
    static final int EVEN_VALUES_FLAG = 0x40;

    static final int FLAG_MASK = CONTINUED_FLAG | CONTINUATION_FLAG | EVEN_VALUES_FLAG;
    static final int HEADER_BYTES = 1 + Long.BYTES;

    private final RecordBatchWriter batches = new RecordBatchWriter(Long.MIN_VALUE);
    private final ByteWriter entries = new ByteWriter(1024);
    private final int maxBatchBytes;
    private long minTimestamp = Long.MIN_VALUE;
    private boolean isContinuation;
    private long baseTime;
    private long lastTime;
    /** The union of the bits of the batch's values. */
    private long valueBits;

    public ChangelogWriter() {
        this(2 * RecordBatchWriter.SPLIT_BYTES);
    }

    /** A batch ends with a step from half of {@code maxBatchBytes} on. */
    ChangelogWriter(int maxBatchBytes) {
        this.maxBatchBytes = maxBatchBytes;
    }

    /** Applies to the next entries, and {@code isContinuation} to their first batch. */
    void setHeader(long minTimestamp, boolean isContinuation) {
        this.minTimestamp = minTimestamp;
        this.isContinuation = isContinuation;
    }

    public void start(BatchSink changelog, int keyGroup) {
        batches.start(changelog, keyGroup, 0);
        entries.clear();
    }

    public void appendEntry(long time, long value, byte[] key, int keyOffset, int keyLength) {
        if (entries.getLength() > maxBatchBytes / 2 || isContinuation) {
            if (Watermarks.roundDownToStep(time) > lastTime) {
                finishBatch();
            } else if (entries.getLength() > maxBatchBytes) {
                entries.getArray()[0] |= CONTINUED_FLAG;
                finishBatch();
                isContinuation = true;
            }
        }
        if (entries.getLength() == 0) {
            baseTime = time;
            valueBits = 0;
            entries.writeByte(isContinuation ? FORMAT_VERSION | CONTINUATION_FLAG : FORMAT_VERSION);
            entries.writeLong(baseTime);
        }
        StateEntry.writeEntry(entries, time - baseTime, value, key, keyOffset, keyLength);
        lastTime = time;
        valueBits |= value;
    }

    /** Writes the unfinished batch, if it has entries. */
    public void finishBatch() {
        if (entries.getLength() > 0) {
            isContinuation = false;
            entries.getArray()[0] |= (byte) ((valueBits & 1) == 0 ? EVEN_VALUES_FLAG : 0);
            batches.setTimestampMs(Math.max(minTimestamp, lastTime + 1));
            batches.appendRow(null, entries);
            batches.finishBatch();
            entries.clear();
        }
    }
}
