package dev.gangway.operators.state;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.RecordBatches;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes entries in time order as changelog batches. Reusable: call {@link #start}, append entries, then {@link
 * #finishBatch}.
 *
 * <p>A batch has the header of a Kafka batch with one record, which the log indexes. In place of that record follow the
 * format version (byte) and <b>runs</b>. A run is its base time minus the header's (varint), the length of its entries (varint; 0 in
 * the last run), and each {@link StateEntry}. Further runs come from {@link ChangelogBatches#joinBatches}.
 *
 * <p>Its timestamp is at least the time of its last entry plus 1, and at most the end of that step.
 * The entries of a step share a batch, unless they exceed its size limit. The step is then split into <b>parts</b>,
 * which flags in the version byte mark. A state applies all parts of a step at once.
 */
public final class ChangelogWriter {
    /** It is odd, unlike the first byte of a Kafka record. Version 1 is the value of one: the version, the base time (long), the entries. */
    static final byte FORMAT_VERSION = 3;
    /** The next batch has more entries of this batch's last step. */
    static final int CONTINUED_FLAG = 0x10;

    /** The batch has only further entries of the previous batch's last step. */
    static final int CONTINUATION_FLAG = 0x20;

    /** No entry has an odd value, so a window's batch has no late entry. Formats 1 to 6 never have this flag. */
    static final int EVEN_VALUES_FLAG = 0x40;

    static final int FLAG_MASK = CONTINUED_FLAG | CONTINUATION_FLAG | EVEN_VALUES_FLAG;
    /** In a batch with one run. */
    static final int ENTRIES_OFFSET = RecordBatches.HEADER_BYTES + 3;

    private final CRC32C crc = new CRC32C();

    /** Empty, or the unfinished batch. */
    private final ByteWriter batch = new ByteWriter(1024);

    private final int maxBatchBytes;
    private final int splitLength;
    private @Nullable BatchSink sink;
    private int keyGroup;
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
        splitLength = RecordBatches.HEADER_BYTES + maxBatchBytes / 2;
    }

    /** Applies to the next entries, and {@code isContinuation} to their first batch. */
    void setHeader(long minTimestamp, boolean isContinuation) {
        this.minTimestamp = minTimestamp;
        this.isContinuation = isContinuation;
    }

    public void start(BatchSink changelog, int keyGroup) {
        sink = changelog;
        this.keyGroup = keyGroup;
        batch.clear();
    }

    public void appendEntry(long time, long value, byte[] key, int keyOffset, int keyLength) {
        if (batch.getLength() == 0 || batch.getLength() > splitLength || isContinuation) {
            prepareBatch(time);
        }
        StateEntry.writeEntry(batch, time - baseTime, value, key, keyOffset, keyLength);
        lastTime = time;
        valueBits |= value;
    }

    /** Ends the batch if it is full for an entry at {@code time}, and starts one if there is none. */
    private void prepareBatch(long time) {
        if (Watermarks.roundDownToStep(time) > lastTime) {
            finishBatch();
        } else if (batch.getLength() - RecordBatches.HEADER_BYTES > maxBatchBytes) {
            batch.getArray()[RecordBatches.HEADER_BYTES] |= CONTINUED_FLAG;
            finishBatch();
            isContinuation = true;
        }
        if (batch.getLength() == 0) {
            baseTime = time;
            valueBits = 0;
            batch.reserveBytes(ENTRIES_OFFSET);
            Bytes.putInt(
                    batch.getArray(),
                    RecordBatches.HEADER_BYTES,
                    isContinuation ? FORMAT_VERSION | CONTINUATION_FLAG : FORMAT_VERSION);
        }
    }

    /** Writes the unfinished batch, if it has entries. */
    public void finishBatch() {
        if (batch.getLength() > 0) {
            isContinuation = false;
            byte[] array = batch.getArray();
            array[RecordBatches.HEADER_BYTES] |= (byte) ((valueBits & 1) == 0 ? EVEN_VALUES_FLAG : 0);
            RecordBatchWriter.putHeader(
                    array, batch.getLength(), 1, baseTime, Math.max(minTimestamp, lastTime + 1), crc);
            Objects.requireNonNull(sink, "start was not called").writeBatch(keyGroup, array, 0, batch.getLength());
            batch.clear();
        }
    }
}
