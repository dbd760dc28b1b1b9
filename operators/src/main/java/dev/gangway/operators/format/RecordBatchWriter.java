package dev.gangway.operators.format;

import dev.gangway.operators.BatchSink;
import dev.gangway.protocol.log.RecordBatches;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes rows as uncompressed Kafka record batches without a producer id. Reusable: call {@link #start}, append any
 * number of rows, then {@link #finish}. A batch exceeds {@link #SPLIT_BYTES} only if it has a single row.
 */
public final class RecordBatchWriter {
    public static final int SPLIT_BYTES = 512 * 1024;

    /** Above the size of a record without its value; a key's text has at most 512 bytes. */
    private static final int MAX_RECORD_OVERHEAD_BYTES = 600;

    /** Above the size of a JSON count row with the longest key and field names, all escaped. */
    private static final int MAX_COUNT_ROW_BYTES = 32 * 1024;

    private static final byte NULL_LENGTH = 1;

    private final ByteWriter batch = new ByteWriter(1024);
    private final LengthPrefix recordLength = new LengthPrefix();
    private final LengthPrefix keyLength = new LengthPrefix();
    private final LengthPrefix valueLength = new LengthPrefix();
    private final CRC32C crc = new CRC32C();
    private @Nullable BatchSink sink;
    private int partition;
    private long timestampMs;
    private int recordCount;

    /** Every row until {@link #finish} gets the timestamp {@code timestampMs}. */
    public void start(BatchSink sink, int partition, long timestampMs) {
        this.sink = sink;
        this.partition = partition;
        this.timestampMs = timestampMs;
        resetBatch();
    }

    /** Replaces the timestamp of the unfinished batch and of later ones. */
    public void setTimestampMs(long timestampMs) {
        this.timestampMs = timestampMs;
    }

    /** Appends a row whose record key is the text form of {@code key}, or null. */
    public void appendRow(@Nullable Key key, byte[] value, int offset, int length) {
        beginRecord(key, length);
        batch.writeZigzag(length);
        batch.writeBytes(value, offset, length);
        endRecord();
    }

    /** Appends a count row, which {@code encoder} writes directly into the batch. */
    public void appendCountRow(CountRowEncoder encoder, Key key, long windowEnd, long[] counts, int countsOffset) {
        beginRecord(key, MAX_COUNT_ROW_BYTES);
        valueLength.beginContent(batch);
        encoder.writeRow(key, windowEnd, counts, countsOffset, batch);
        valueLength.endContent(batch);
        endRecord();
    }

    public void appendRow(@Nullable Key key, ByteWriter value) {
        appendRow(key, value.getArray(), 0, value.getLength());
    }

    /** Writes the unfinished batch, if it has rows. More rows may be appended afterwards. */
    public void finish() {
        if (recordCount == 0) {
            return;
        }
        byte[] array = batch.getArray();
        int length = batch.getLength();
        Arrays.fill(array, 0, RecordBatches.PRODUCER_ID_OFFSET, (byte) 0);
        // -1 stands for no producer id, no producer epoch and no sequence.
        Arrays.fill(array, RecordBatches.PRODUCER_ID_OFFSET, RecordBatches.RECORD_COUNT_OFFSET, (byte) -1);
        Bytes.putIntBigEndian(array, RecordBatches.LENGTH_OFFSET, length - RecordBatches.LENGTH_PREFIX_BYTES);
        array[RecordBatches.MAGIC_OFFSET] = RecordBatches.MAGIC;
        Bytes.putIntBigEndian(array, RecordBatches.LAST_OFFSET_DELTA_OFFSET, recordCount - 1);
        Bytes.putLongBigEndian(array, RecordBatches.BASE_TIMESTAMP_OFFSET, timestampMs);
        Bytes.putLongBigEndian(array, RecordBatches.MAX_TIMESTAMP_OFFSET, timestampMs);
        Bytes.putIntBigEndian(array, RecordBatches.RECORD_COUNT_OFFSET, recordCount);
        crc.reset();
        crc.update(array, RecordBatches.ATTRIBUTES_OFFSET, length - RecordBatches.ATTRIBUTES_OFFSET);
        Bytes.putIntBigEndian(array, RecordBatches.CRC_OFFSET, (int) crc.getValue());
        Objects.requireNonNull(sink, "start was not called").write(partition, array, 0, length);
        resetBatch();
    }

    private void beginRecord(@Nullable Key key, int maxValueBytes) {
        if (batch.getLength() + MAX_RECORD_OVERHEAD_BYTES + maxValueBytes > SPLIT_BYTES) {
            finish();
        }
        recordLength.beginContent(batch);
        // The attributes and the timestamp delta are 0.
        int offset = batch.reserveBytes(2);
        batch.getArray()[offset] = 0;
        batch.getArray()[offset + 1] = 0;
        batch.writeZigzag(recordCount++);
        if (key == null) {
            batch.writeByte(NULL_LENGTH);
        } else {
            keyLength.beginContent(batch);
            key.writeText(batch);
            keyLength.endContent(batch);
        }
    }

    private void endRecord() {
        batch.writeByte(0); // header count
        recordLength.endContent(batch);
    }

    private void resetBatch() {
        recordCount = 0;
        batch.clear();
        batch.reserveBytes(RecordBatches.HEADER_BYTES);
    }
}
