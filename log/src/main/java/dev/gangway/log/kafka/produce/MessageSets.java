package dev.gangway.log.kafka.produce;

import dev.gangway.protocol.log.BatchDecompressor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.AbstractLegacyRecordBatch;
import org.apache.kafka.common.record.CompressionType;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.MemoryRecordsBuilder;
import org.apache.kafka.common.record.RecordBatch;
import org.apache.kafka.common.record.TimestampType;

/** Converts the message sets of Produce versions 0 to 2 to the record batches that the log stores. */
final class MessageSets {
    private MessageSets() {}

    /**
     * Throws the {@link org.apache.kafka.common.errors.ApiException} that the producer should receive. Kafka's own
     * iterator would decompress without a limit, so {@code validator} does that.
     */
    static ByteBuf convertMessages(ByteBuf messageSet, BatchValidator validator) {
        BatchValidator.validateSize(messageSet);
        try {
            return buildBatch(messageSet, validator);
        } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
            throw Errors.CORRUPT_MESSAGE.exception("a message has an invalid length or codec");
        }
    }

    private static ByteBuf buildBatch(ByteBuf messageSet, BatchValidator validator) {
        List<AbstractLegacyRecordBatch> messages = readMessages(messageSet.nioBuffer());
        try (MemoryRecordsBuilder batch = MemoryRecords.builder(
                ByteBuffer.allocate(messageSet.readableBytes()),
                Compression.of(messages.get(0).compressionType()).build(),
                TimestampType.CREATE_TIME,
                0)) {
            long byteCount = 0;
            for (AbstractLegacyRecordBatch outer : messages) {
                for (AbstractLegacyRecordBatch message : unwrapMessage(outer, validator)) {
                    byteCount += message.sizeInBytes();
                    if (message.isCompressed()) {
                        throw Errors.CORRUPT_MESSAGE.exception("a compressed message contains another");
                    } else if (byteCount > BatchDecompressor.MAX_DECOMPRESSED_BYTES) {
                        throw Errors.MESSAGE_TOO_LARGE.exception(
                                "decompressed size exceeds " + BatchDecompressor.MAX_DECOMPRESSED_BYTES + " bytes");
                    }
                    batch.append(
                            Math.max(RecordBatch.NO_TIMESTAMP, message.timestamp()), message.key(), message.value());
                }
            }
            return Unpooled.wrappedBuffer(batch.build().buffer());
        }
    }

    private static List<AbstractLegacyRecordBatch> unwrapMessage(
            AbstractLegacyRecordBatch message, BatchValidator validator) {
        if (!message.isCompressed()) {
            return List.of(message);
        } else if (message.value() == null) {
            throw Errors.CORRUPT_MESSAGE.exception("a compressed message has no value");
        }
        // The clients of magic 0 compute the checksum of an LZ4 header wrongly.
        return readMessages(validator.decompressRecords(
                message.compressionType(), message.value(), message.magic() > RecordBatch.MAGIC_VALUE_V0));
    }

    private static List<AbstractLegacyRecordBatch> readMessages(ByteBuffer buffer) {
        List<AbstractLegacyRecordBatch> messages = new ArrayList<>();
        int byteCount = 0;
        for (RecordBatch entry : MemoryRecords.readableRecords(buffer).batches()) {
            entry.ensureValid();
            if (!(entry instanceof AbstractLegacyRecordBatch message)
                    || message.compressionType() == CompressionType.ZSTD) {
                throw Errors.CORRUPT_MESSAGE.exception("magic=2 and zstd require Produce version 3 or later");
            }
            messages.add(message);
            byteCount += message.sizeInBytes();
        }
        if (messages.isEmpty() || byteCount != buffer.remaining()) {
            throw Errors.CORRUPT_MESSAGE.exception("the message set is empty, or ends within a message");
        }
        return messages;
    }
}
