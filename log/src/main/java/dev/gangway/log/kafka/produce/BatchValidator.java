package dev.gangway.log.kafka.produce;

import dev.gangway.protocol.log.BatchDecompressor;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.Set;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.CompressionType;
import org.apache.kafka.common.utils.ByteUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.xerial.snappy.SnappyError;

/**
 * Checks a produced batch down to the framing of every record, because a stored batch that a consumer cannot parse
 * would block its partition for good. Values are not interpreted, and no message quotes them.
 */
public final class BatchValidator {
    /** Kafka's default of {@code max.message.bytes}. */
    public static final int MAX_BATCH_BYTES = (1 << 20) + RecordBatches.LENGTH_PREFIX_BYTES;

    private static final int TRANSACTION_FLAGS = 0x30;
    private static final int ALLOWED_ATTRIBUTES =
            RecordBatches.COMPRESSION_MASK | RecordBatches.LOG_APPEND_TIME_FLAG | RecordBatches.EXPECTED_OFFSET_FLAG;

    /** Bounds the time that one request takes. */
    private static final int MAX_DECOMPRESSED_REQUEST_BYTES = 32 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(BatchValidator.class);

    private final BatchDecompressor decompressor = new BatchDecompressor();
    private final Set<CompressionType> unavailableCodecs = EnumSet.noneOf(CompressionType.class);
    private byte[] compressedRecords = new byte[0];
    private long requestBytes;

    /** Renews the decompression budget. */
    void beginRequest() {
        requestBytes = 0;
    }

    /** Throws the {@link ApiException} that the producer should receive. {@code batch} starts at index 0. */
    void validateBatch(ByteBuf batch) {
        validateEnvelope(batch);
        validateHeaderFields(batch);
        int compressionId = batch.getShort(RecordBatches.ATTRIBUTES_OFFSET) & RecordBatches.COMPRESSION_MASK;
        if (compressionId > CompressionType.ZSTD.id) {
            throw Errors.UNSUPPORTED_COMPRESSION_TYPE.exception("compression type=" + compressionId + " is unknown");
        }
        ByteBuffer records =
                batch.nioBuffer(RecordBatches.HEADER_BYTES, batch.readableBytes() - RecordBatches.HEADER_BYTES);
        if (compressionId != CompressionType.NONE.id) {
            records = decompressRecords(CompressionType.forId(compressionId), records, true);
        }
        validateRecords(records, batch.getInt(RecordBatches.RECORD_COUNT_OFFSET));
    }

    /** The next call overwrites the result. */
    ByteBuffer decompressRecords(CompressionType type, ByteBuffer compressed, boolean checksLz4Header) {
        if (requestBytes > MAX_DECOMPRESSED_REQUEST_BYTES) {
            // Retriable: the producer sends the remaining batches in another request.
            throw Errors.REQUEST_TIMED_OUT.exception(
                    "the request decompresses to more than " + MAX_DECOMPRESSED_REQUEST_BYTES + " bytes");
        }
        int length = compressed.remaining();
        compressedRecords = length > compressedRecords.length ? new byte[length] : compressedRecords;
        compressed.get(compressedRecords, 0, length);
        int byteCount = BatchDecompressor.MAX_DECOMPRESSED_BYTES;
        try {
            ByteBuffer records = decompressor.decompressRecords(type.id, compressedRecords, length, checksLz4Header);
            byteCount = records.remaining();
            return records;
        } catch (BatchDecompressor.SizeLimitException e) {
            throw Errors.MESSAGE_TOO_LARGE.exception(e.getMessage());
        } catch (IOException e) {
            byteCount = decompressor.getOutputBytes();
            throw Errors.INVALID_RECORD.exception("the batch is not valid " + type.name + " data");
        } catch (LinkageError | SnappyError e) {
            String message = "this log node cannot load the " + type.name + " library";
            if (unavailableCodecs.add(type)) {
                LOGGER.error(message, e);
            }
            throw Errors.KAFKA_STORAGE_ERROR.exception(message);
        } finally {
            requestBytes += byteCount;
        }
    }

    static void validateSize(ByteBuf batch) {
        int size = batch.readableBytes();
        if (size > MAX_BATCH_BYTES) {
            throw Errors.MESSAGE_TOO_LARGE.exception(
                    "batch of " + size + " bytes exceeds max.message.bytes=" + MAX_BATCH_BYTES);
        }
    }

    private static void validateEnvelope(ByteBuf batch) {
        validateSize(batch);
        int size = batch.readableBytes();
        if (size < RecordBatches.HEADER_BYTES || batch.getByte(RecordBatches.MAGIC_OFFSET) != RecordBatches.MAGIC) {
            throw Errors.INVALID_RECORD.exception("records must be a record batch with magic=" + RecordBatches.MAGIC);
        }
        if (RecordBatches.getSize(batch, 0) != size) {
            throw Errors.INVALID_RECORD.exception("records must be exactly one complete record batch");
        }
        if (RecordBatches.computeCrc(batch, 0) != batch.getInt(RecordBatches.CRC_OFFSET)) {
            throw Errors.CORRUPT_MESSAGE.exception("the checksum of the batch does not match its content");
        }
    }

    private static void validateHeaderFields(ByteBuf batch) {
        int attributes = batch.getUnsignedShort(RecordBatches.ATTRIBUTES_OFFSET);
        if ((attributes & TRANSACTION_FLAGS) != 0) {
            throw Errors.INVALID_RECORD.exception(ProduceHandler.NO_TRANSACTIONS_MESSAGE);
        }
        if ((attributes & ~ALLOWED_ATTRIBUTES) != 0) {
            throw Errors.INVALID_RECORD.exception("attributes=" + attributes + " has reserved bits set");
        }
        int recordCount = batch.getInt(RecordBatches.RECORD_COUNT_OFFSET);
        int lastOffsetDelta = batch.getInt(RecordBatches.LAST_OFFSET_DELTA_OFFSET);
        if (recordCount <= 0 || lastOffsetDelta != recordCount - 1) {
            throw Errors.INVALID_RECORD.exception(
                    "recordCount=" + recordCount + " must be positive and follow lastOffsetDelta=" + lastOffsetDelta);
        }
        long producerId = batch.getLong(RecordBatches.PRODUCER_ID_OFFSET);
        short producerEpoch = batch.getShort(RecordBatches.PRODUCER_EPOCH_OFFSET);
        int baseSequence = batch.getInt(RecordBatches.BASE_SEQUENCE_OFFSET);
        if (producerId != -1 && (producerId < 0 || producerEpoch < 0 || baseSequence < 0)) {
            throw Errors.INVALID_RECORD.exception("producerId=" + producerId + ", producerEpoch=" + producerEpoch
                    + " and baseSequence=" + baseSequence + " must not be negative");
        }
    }

    private static void validateRecords(ByteBuffer records, int recordCount) {
        for (int index = 0; index < recordCount; index++) {
            if (!skipRecord(records, index)) {
                throw Errors.INVALID_RECORD.exception("the record at index=" + index + " has invalid framing");
            }
        }
        if (records.hasRemaining()) {
            throw Errors.INVALID_RECORD.exception("the batch has bytes after its recordCount=" + recordCount);
        }
    }

    /** Returns false if the record is invalid. Kafka's own iterator would allocate three objects per record. */
    private static boolean skipRecord(ByteBuffer records, int expectedOffsetDelta) {
        try {
            int length = ByteUtils.readVarint(records);
            int start = records.position();
            records.get(); // attributes
            ByteUtils.readVarlong(records); // timestamp delta
            if (ByteUtils.readVarint(records) != expectedOffsetDelta
                    || !skipField(records, -1) // key
                    || !skipField(records, -1)) { // value
                return false;
            }
            int headerCount = ByteUtils.readVarint(records);
            for (int index = 0; index < headerCount; index++) {
                if (!skipField(records, 0) || !skipField(records, -1)) {
                    return false;
                }
            }
            return headerCount >= 0 && records.position() - start == length;
        } catch (BufferUnderflowException | IllegalArgumentException e) {
            return false;
        }
    }

    /** A length of -1 is a null field. */
    private static boolean skipField(ByteBuffer records, int minLength) {
        int length = ByteUtils.readVarint(records);
        if (length < minLength || length > records.remaining()) {
            return false;
        }
        records.position(records.position() + Math.max(length, 0));
        return true;
    }
}
