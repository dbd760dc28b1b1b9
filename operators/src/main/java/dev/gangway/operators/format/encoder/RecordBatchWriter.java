package dev.gangway.operators.format.encoder;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.bytes.LengthPrefix;
import dev.gangway.operators.format.value.Key;
import dev.gangway.protocol.log.RecordBatches;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes rows as uncompressed Kafka record batches without a producer id. Reusable: call {@link #start}, append any
 * number of rows, then {@link #finishBatch}. A batch exceeds {@link #SPLIT_BYTES} only if it has a single row.
 */
public final class RecordBatchWriter {
    public static final int SPLIT_BYTES = 512 * 1024;

    /** Above the size of a record without its key and value, and of the padding that writing them may need. */
    private static final int MAX_RECORD_OVERHEAD_BYTES = 64;

    private static final byte NULL_LENGTH = 1;
    private static final byte NO_HEADERS = 0;
    /** The attributes, the key length and the header count. */
    private static final int KEYLESS_FIXED_BYTES = 3;
    /** The largest length whose zigzag varint is one byte. */
    private static final int MAX_SHORT_LENGTH = 63;

    private static final int TWO_BYTE_ZIGZAG_BITS = 13;

    private final ByteWriter batch = new ByteWriter(1024);
    private final LengthPrefix recordLength = new LengthPrefix();
    private final ByteWriter keyText = new ByteWriter(0);
    private final CRC32C crc = new CRC32C();
    private final long minTimestampMs;
    private @Nullable BatchSink sink;
    private int partition;
    private long timestampMs;
    private long baseTimestampMs;
    private long maxTimestampMs;
    private int recordCount;

    /** The sizes of the lengths of a keyed row, and where the last two are followed by their content. */
    private int keyPrefixBytes = 1;

    private int rowPrefixBytes = 1;
    private int valuePrefixBytes = 1;
    private int rowContentStart;
    private int valueStart;

    public RecordBatchWriter() {
        this(0);
    }

    /** Batches that no Kafka client reads may have a {@code minTimestampMs} below 0. */
    public RecordBatchWriter(long minTimestampMs) {
        this.minTimestampMs = minTimestampMs;
    }

    /** Rows get the timestamp {@code timestampMs} until {@link #setTimestampMs} is called. */
    public void start(BatchSink sink, int partition, long timestampMs) {
        this.sink = sink;
        this.partition = partition;
        this.timestampMs = timestampMs;
        resetBatch();
    }

    /** Drops the reference to the sink, until the next {@link #start}. */
    public void releaseSink() {
        sink = null;
    }

    /**
     * Sets the timestamp of the following rows; it does not decrease within a batch. Kafka has no negative timestamps,
     * so such rows get 0 and a batch of their own, whose base offset holds the true value until the log assigns offsets.
     */
    public void setTimestampMs(long timestampMs) {
        if (this.timestampMs < 0 && timestampMs != this.timestampMs) {
            finishBatch();
        }
        this.timestampMs = timestampMs;
    }

    /** The timestamp of the first row of a batch that this class wrote, even if it is negative. */
    public static long readBaseTimestampMs(byte[] batch, int offset) {
        return Long.reverseBytes(Bytes.getLong(batch, offset + RecordBatches.BASE_OFFSET_OFFSET))
                + Long.reverseBytes(Bytes.getLong(batch, offset + RecordBatches.BASE_TIMESTAMP_OFFSET));
    }

    /** Appends a row of another batch: its key, value and headers, each with its length. */
    public void appendEncodedRow(byte[] fields, int offset, int length) {
        batch.truncate(reserveRecord(length));
        recordLength.beginContent(batch);
        batch.truncate(putRecordHeader(batch.getArray(), batch.getLength(), 2 * recordCount++));
        batch.writeBytes(fields, offset, length);
        recordLength.endContent(batch);
    }

    /** Appends a row whose record key is the text form of {@code key}, or null. */
    public void appendRow(@Nullable Key key, byte[] value, int offset, int length) {
        if (key == null) {
            appendKeylessRow(value, offset, length);
            return;
        }
        keyText.clear();
        key.writeText(keyText);
        appendKeyedRow(keyText, value, offset, length);
    }

    public void appendKeyedRow(ByteWriter recordKey, byte[] value, int offset, int length) {
        int position = beginKeyedRow(timestampMs, recordKey.getLength() + length);
        Bytes.copyPadded(recordKey.getArray(), 0, getArray(), position, recordKey.getLength());
        position = beginValue(position, position + recordKey.getLength());
        Bytes.copyPadded(value, offset, getArray(), position, length);
        endKeyedRow(position + length);
    }

    /** Like {@link #setTimestampMs} and {@link #appendRow}. It writes the fields before a value of under 8 KiB as two words. */
    public void appendKeylessRow(long rowTimestampMs, byte[] value, int offset, int length) {
        byte[] array = batch.getArray();
        int start = batch.getLength();
        long timeDelta = rowTimestampMs - baseTimestampMs;
        int maxEnd = start + MAX_RECORD_OVERHEAD_BYTES + length;
        if (recordCount == 0
                || timestampMs < 0
                || (timeDelta | recordCount | (length + 2 * Long.BYTES)) >>> TWO_BYTE_ZIGZAG_BITS != 0
                || maxEnd > array.length
                || maxEnd > SPLIT_BYTES) {
            setTimestampMs(rowTimestampMs);
            appendKeylessRow(value, offset, length);
            return;
        }
        timestampMs = rowTimestampMs;
        maxTimestampMs = rowTimestampMs;
        int timeBytes = countZigzagBytes((int) timeDelta);
        int deltaBytes = timeBytes + countZigzagBytes(recordCount);
        int fieldBytes = 2 + deltaBytes + countZigzagBytes(length);
        int recordBytes = fieldBytes + length + 1;
        int fieldStart = start + countZigzagBytes(recordBytes);
        long keyAndLength = NULL_LENGTH | encodeShortZigzag(length) << Byte.SIZE;
        Bytes.putLong(array, start, encodeShortZigzag(recordBytes));
        Bytes.putLong(
                array,
                fieldStart,
                (encodeShortZigzag((int) timeDelta)
                                | encodeShortZigzag(recordCount++) << (Byte.SIZE * timeBytes)
                                | keyAndLength << (Byte.SIZE * deltaBytes))
                        << Byte.SIZE);
        Bytes.copyPadded(value, offset, array, fieldStart + fieldBytes, length);
        array[fieldStart + recordBytes - 1] = NO_HEADERS;
        batch.truncate(fieldStart + recordBytes);
    }

    private static int countZigzagBytes(int value) {
        return value <= MAX_SHORT_LENGTH ? 1 : 2;
    }

    /** {@code value} has at most {@link #TWO_BYTE_ZIGZAG_BITS}. */
    private static long encodeShortZigzag(int value) {
        return value <= MAX_SHORT_LENGTH ? 2 * value : (2 * value & 0x7F) | 0x80 | value >> 6 << Byte.SIZE;
    }

    /** Without a key, the record's length is known in advance. */
    private void appendKeylessRow(byte[] value, int offset, int length) {
        int position = reserveRecord(length);
        byte[] array = batch.getArray();
        int offsetDelta = 2 * recordCount++;
        int recordBytes = KEYLESS_FIXED_BYTES
                + Bytes.getVarintSize(2 * (timestampMs - baseTimestampMs))
                + Bytes.getVarintSize(offsetDelta)
                + Bytes.getVarintSize(2L * length)
                + length;
        position = putRecordHeader(array, Bytes.putVarint(array, position, 2L * recordBytes), offsetDelta);
        array[position] = NULL_LENGTH;
        position = Bytes.putVarint(array, position + 1, 2L * length);
        Bytes.copyPadded(value, offset, array, position, length);
        array[position + length] = NO_HEADERS;
        batch.truncate(position + length + 1);
    }

    /**
     * Starts a record whose key and value the caller puts into {@link #getArray}, and returns the position of the key.
     * {@link #beginValue} and {@link #endKeyedRow} follow. Each length gets the space that it took in the previous row.
     */
    public int beginKeyedRow(long rowTimestampMs, int maxBytes) {
        setTimestampMs(rowTimestampMs);
        int start = reserveRecord(maxBytes);
        rowContentStart = start + rowPrefixBytes;
        return putRecordHeader(batch.getArray(), rowContentStart, 2 * recordCount++) + keyPrefixBytes;
    }

    public byte[] getArray() {
        return batch.getArray();
    }

    /** Returns the position of the value. */
    public int beginValue(int keyStart, int keyEnd) {
        int end = putLength(keyPrefixBytes, keyStart, keyEnd);
        keyPrefixBytes += end - keyEnd;
        valueStart = end + valuePrefixBytes;
        return valueStart;
    }

    public void endKeyedRow(int valueEnd) {
        int end = putLength(valuePrefixBytes, valueStart, valueEnd);
        valuePrefixBytes += end - valueEnd;
        batch.getArray()[end++] = NO_HEADERS;
        int rowEnd = putLength(rowPrefixBytes, rowContentStart, end);
        rowPrefixBytes += rowEnd - end;
        batch.truncate(rowEnd);
    }

    /** Puts the length of some content into the {@code prefixBytes} before it, or moves it. Returns its end. */
    private int putLength(int prefixBytes, int start, int end) {
        byte[] array = batch.getArray();
        if (prefixBytes == 1 && end - start <= MAX_SHORT_LENGTH) {
            array[start - 1] = (byte) (2 * (end - start));
            return end;
        }
        int shift = Bytes.getVarintSize(2L * (end - start)) - prefixBytes;
        if (shift != 0) {
            System.arraycopy(array, start, array, start + shift, end - start);
        }
        Bytes.putVarint(array, start - prefixBytes, 2L * (end - start));
        return end + shift;
    }

    public void appendRow(@Nullable Key key, ByteWriter value) {
        appendRow(key, value.getArray(), 0, value.getLength());
    }

    /** Writes the unfinished batch, if it has rows. More rows may be appended afterwards. */
    public void finishBatch() {
        if (recordCount == 0) {
            return;
        }
        byte[] array = batch.getArray();
        int length = batch.getLength();
        putHeader(
                array,
                length,
                recordCount,
                Math.max(minTimestampMs, baseTimestampMs),
                Math.max(minTimestampMs, maxTimestampMs),
                crc);
        Bytes.putLongBigEndian(array, RecordBatches.BASE_OFFSET_OFFSET, Math.min(0, baseTimestampMs));
        Objects.requireNonNull(sink, "start was not called").writeBatch(partition, array, 0, length);
        resetBatch();
    }

    /** Completes the batch of {@code length} bytes at the start of {@code array}. Its base offset is 0. */
    public static void putHeader(
            byte[] array, int length, int recordCount, long baseTimestampMs, long maxTimestampMs, CRC32C crc) {
        Bytes.putLong(array, RecordBatches.BASE_OFFSET_OFFSET, 0);
        Bytes.putIntBigEndian(array, RecordBatches.LENGTH_OFFSET, length - RecordBatches.LENGTH_PREFIX_BYTES);
        Bytes.putInt(array, RecordBatches.LEADER_EPOCH_OFFSET, 0);
        // This also clears the attributes.
        Bytes.putLong(array, RecordBatches.MAGIC_OFFSET, RecordBatches.MAGIC);
        Bytes.putIntBigEndian(array, RecordBatches.LAST_OFFSET_DELTA_OFFSET, recordCount - 1);
        Bytes.putLongBigEndian(array, RecordBatches.BASE_TIMESTAMP_OFFSET, baseTimestampMs);
        Bytes.putLongBigEndian(array, RecordBatches.MAX_TIMESTAMP_OFFSET, maxTimestampMs);
        // -1 stands for no producer id, no producer epoch and no sequence.
        Bytes.putLong(array, RecordBatches.PRODUCER_ID_OFFSET, -1);
        Bytes.putLong(array, RecordBatches.PRODUCER_EPOCH_OFFSET, -1);
        Bytes.putIntBigEndian(array, RecordBatches.RECORD_COUNT_OFFSET, recordCount);
        crc.reset();
        crc.update(array, RecordBatches.ATTRIBUTES_OFFSET, length - RecordBatches.ATTRIBUTES_OFFSET);
        Bytes.putIntBigEndian(array, RecordBatches.CRC_OFFSET, (int) crc.getValue());
    }

    /**
     * Reserves space for a record, in a new batch if necessary, and returns its offset. The caller truncates the rest.
     */
    private int reserveRecord(int maxValueBytes) {
        int maxBytes = MAX_RECORD_OVERHEAD_BYTES + maxValueBytes;
        if (batch.getLength() + maxBytes > SPLIT_BYTES) {
            finishBatch();
        }
        baseTimestampMs = recordCount == 0 ? timestampMs : baseTimestampMs;
        maxTimestampMs = timestampMs;
        return batch.reserveBytes(maxBytes);
    }

    /** Writes the attributes, and the zigzag forms of the timestamp delta and the offset delta. */
    private int putRecordHeader(byte[] array, int offset, int offsetDelta) {
        array[offset] = 0;
        return Bytes.putVarint(
                array, Bytes.putVarint(array, offset + 1, 2 * (timestampMs - baseTimestampMs)), offsetDelta);
    }

    private void resetBatch() {
        recordCount = 0;
        batch.clear();
        batch.reserveBytes(RecordBatches.HEADER_BYTES);
    }
}
