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

    /** The length prefix, attributes, timestamp delta, offset delta, key length, value length and header count. */
    private static final int MAX_RECORD_OVERHEAD_BYTES = 5 + 1 + 1 + 5 + 5 + 5 + 1;

    private final ByteWriter batch = new ByteWriter(1024);
    private final ByteWriter keyText = new ByteWriter(64);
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
    public void appendRow(@Nullable Key key, byte[] value, int valueOffset, int valueLength) {
        keyText.clear();
        if (key != null) {
            key.writeText(keyText);
        }
        int keyLength = keyText.getLength();
        int maxRecordBytes = MAX_RECORD_OVERHEAD_BYTES + keyLength + valueLength;
        if (batch.getLength() + maxRecordBytes > SPLIT_BYTES) {
            finish();
        }
        long offsetDeltaField = Bytes.encodeZigzag(recordCount++);
        long keyLengthField = Bytes.encodeZigzag(key == null ? -1 : keyLength);
        long valueLengthField = Bytes.encodeZigzag(valueLength);
        int bodyBytes = 3
                + Bytes.getVarintSize(offsetDeltaField)
                + Bytes.getVarintSize(keyLengthField)
                + keyLength
                + Bytes.getVarintSize(valueLengthField)
                + valueLength;

        int position = batch.reserveBytes(maxRecordBytes);
        byte[] array = batch.getArray();
        position = Bytes.putVarint(array, position, Bytes.encodeZigzag(bodyBytes));
        array[position++] = 0; // attributes
        array[position++] = 0; // timestamp delta
        position = Bytes.putVarint(array, position, offsetDeltaField);
        position = Bytes.putVarint(array, position, keyLengthField);
        System.arraycopy(keyText.getArray(), 0, array, position, keyLength);
        position = Bytes.putVarint(array, position + keyLength, valueLengthField);
        System.arraycopy(value, valueOffset, array, position, valueLength);
        array[position + valueLength] = 0; // header count
        batch.truncate(position + valueLength + 1);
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

    private void resetBatch() {
        recordCount = 0;
        batch.clear();
        batch.reserveBytes(RecordBatches.HEADER_BYTES);
    }
}
