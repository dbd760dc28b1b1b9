package dev.gangway.log.kafka.produce;

import dev.gangway.protocol.log.RecordBatches;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.CompressionType;
import org.apache.kafka.common.utils.BufferSupplier;
import org.apache.kafka.common.utils.ByteUtils;

/** Decompresses produced batches for validation, in bounded memory and, for each request, in bounded time. */
final class ProduceDecompressor {
    static final int MAX_BATCH_BYTES = 8 << 20;
    private static final int MAX_REQUEST_BYTES = 32 << 20;

    /** Java clients frame snappy blocks after a header that starts with these bytes; librdkafka sends one raw block. */
    private static final long SNAPPY_STREAM_MAGIC = 0x82_53_4e_41_50_50_59_00L;

    private static final int SNAPPY_STREAM_HEADER_BYTES = 16;

    private final BufferSupplier bufferSupplier = BufferSupplier.create();
    private byte[] output = new byte[64 << 10];
    private long requestBytes;

    void beginRequest() {
        requestBytes = 0;
    }

    /** The result is valid until the next call. */
    ByteBuffer decompressBatch(CompressionType type, ByteBuffer compressed) {
        if (requestBytes > MAX_REQUEST_BYTES) {
            // Retriable: the producer sends the remaining batches in another request.
            throw Errors.REQUEST_TIMED_OUT.exception(
                    "the request decompresses to more than " + MAX_REQUEST_BYTES + " bytes");
        }
        long size;
        try {
            size = type == CompressionType.SNAPPY ? sumSnappyBlockSizes(compressed.duplicate()) : 0;
            if (size <= MAX_BATCH_BYTES) {
                size = readIntoOutput(type, compressed);
            }
        } catch (IOException | RuntimeException e) {
            throw Errors.INVALID_RECORD.exception("the batch is not valid " + type.name + " data");
        }
        if (size > MAX_BATCH_BYTES) {
            throw Errors.MESSAGE_TOO_LARGE.exception(
                    "the batch decompresses to more than " + MAX_BATCH_BYTES + " bytes");
        }
        return ByteBuffer.wrap(output, 0, (int) size);
    }

    /** Stops one byte after the limit. */
    private int readIntoOutput(CompressionType type, ByteBuffer compressed) throws IOException {
        Compression codec = Compression.of(type).build();
        try (InputStream input = codec.wrapForInput(compressed, RecordBatches.MAGIC, bufferSupplier)) {
            int size = 0;
            while (true) {
                int byteCount = input.readNBytes(output, size, output.length - size);
                size += byteCount;
                requestBytes += byteCount;
                if (size < output.length || size > MAX_BATCH_BYTES) {
                    return size;
                }
                output = Arrays.copyOf(output, Math.min(2 * size, MAX_BATCH_BYTES + 1));
            }
        }
    }

    /** The snappy library allocates whatever length a block declares, so the lengths are checked first. */
    private static long sumSnappyBlockSizes(ByteBuffer input) {
        if (input.remaining() < SNAPPY_STREAM_HEADER_BYTES || input.getLong(0) != SNAPPY_STREAM_MAGIC) {
            return Integer.toUnsignedLong(ByteUtils.readUnsignedVarint(input));
        }
        long size = 0;
        input.position(SNAPPY_STREAM_HEADER_BYTES);
        while (input.hasRemaining()) {
            int blockLength = input.getInt();
            size += Integer.toUnsignedLong(ByteUtils.readUnsignedVarint(input.slice(input.position(), blockLength)));
            input.position(input.position() + blockLength);
        }
        return size;
    }
}
