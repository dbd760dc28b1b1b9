package dev.gangway.protocol.log;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.GZIPInputStream;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.xxhash.XXHashFactory;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyCodec;

/**
 * Decompresses the records of a Kafka batch into a reused buffer of bounded size. The log validates with it what the
 * workers read with it, so it also refuses what a Kafka consumer could not read. The Snappy and LZ4 framing is read
 * here, because those libraries' streams allocate whatever size the input declares, for every batch.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps an array from index 0.
public final class BatchDecompressor {
    public static final int MAX_DECOMPRESSED_BYTES = 8 << 20;

    private static final int GZIP = 1;
    private static final int SNAPPY = 2;
    private static final int LZ4 = 3;
    private static final int ZSTD = 4;
    private static final int READ_BYTES = 64 << 10;
    private static final ByteBuffer SNAPPY_MAGIC = ByteBuffer.wrap(SnappyCodec.getMagicHeader());
    private static final int LZ4_MAGIC = 0x184D2204;
    private static final int LZ4_BLOCK_CHECKSUM_FLAG = 0x10;
    private static final int LZ4_CONTENT_SIZE_FLAG = 0x08;
    private static final int LZ4_CONTENT_CHECKSUM_FLAG = 0x04;

    /** Version 1 with independent blocks and no dictionary, under {@link #LZ4_FIXED_FLAGS_MASK}. */
    private static final int LZ4_FIXED_FLAGS = 0x60;

    private static final int LZ4_FIXED_FLAGS_MASK = 0xE3;
    private static final int ZSTD_SINGLE_SEGMENT_FLAG = 0x20;

    /** The descriptor of 128 MiB, above which a streaming decoder refuses the window. */
    private static final int ZSTD_MAX_WINDOW_DESCRIPTOR = 17 << 3;

    /** Creating a context costs several times as much as decompressing a small batch. */
    private static final ThreadLocal<ZstdDecompressCtx> ZSTD_CONTEXT = ThreadLocal.withInitial(ZstdDecompressCtx::new);

    private byte[] output = new byte[0];
    private int outputBytes;

    /** The records exceed {@link #MAX_DECOMPRESSED_BYTES}. */
    public static final class SizeLimitException extends IOException {
        private static final long serialVersionUID = 1L;

        SizeLimitException() {
            super("decompressed size exceeds " + MAX_DECOMPRESSED_BYTES + " bytes");
        }
    }

    /**
     * Returns the records at the start of an array that the next call overwrites.
     *
     * @param codec the compression bits of the batch attributes, not 0
     * @throws IOException if the data is invalid or too large
     */
    public ByteBuffer decompressRecords(int codec, byte[] array, int length) throws IOException {
        return decompressRecords(codec, array, length, true);
    }

    /** Without {@code checksLz4Header}, the checksum of an LZ4 frame's header may be wrong. */
    public ByteBuffer decompressRecords(int codec, byte[] array, int length, boolean checksLz4Header)
            throws IOException {
        outputBytes = 0;
        ByteBuffer input = ByteBuffer.wrap(array, 0, length);
        try {
            switch (codec) {
                case GZIP -> readStream(new GZIPInputStream(new ByteArrayInputStream(array, 0, length), 4096));
                case SNAPPY -> readSnappy(input);
                case LZ4 -> readLz4Frame(input.order(ByteOrder.LITTLE_ENDIAN), checksLz4Header);
                case ZSTD -> readZstd(input);
                default -> throw new IOException("the codec is unknown");
            }
            checkSize(0);
        } catch (SizeLimitException e) {
            throw e;
        } catch (IOException
                | LZ4Exception
                | ZstdException
                | BufferUnderflowException
                | IllegalArgumentException
                | IndexOutOfBoundsException e) {
            throw new IOException("invalid data for compression codec " + codec, e);
        }
        return ByteBuffer.wrap(output, 0, outputBytes);
    }

    /** What the last call has decompressed, even if it failed. */
    public int getOutputBytes() {
        return outputBytes;
    }

    private void readStream(InputStream stream) throws IOException {
        try (stream) {
            int byteCount;
            do {
                reserveBytes(READ_BYTES);
                byteCount = stream.readNBytes(output, outputBytes, READ_BYTES);
                outputBytes += byteCount;
            } while (byteCount == READ_BYTES);
        }
    }

    /** A producer's frame does not declare its size, so the capacity doubles until it suffices. */
    private void readZstd(ByteBuffer input) throws IOException {
        if ((input.get(4) & ZSTD_SINGLE_SEGMENT_FLAG) == 0
                && Byte.toUnsignedInt(input.get(5)) > ZSTD_MAX_WINDOW_DESCRIPTOR) {
            throw new IOException("the window is too large");
        }
        for (int capacity = Math.max(READ_BYTES, output.length); ; capacity *= 2) {
            reserveBytes(capacity);
            try {
                outputBytes =
                        ZSTD_CONTEXT.get().decompressByteArray(output, 0, capacity, input.array(), 0, input.limit());
                return;
            } catch (ZstdException e) {
                if (e.getErrorCode() != Zstd.errDstSizeTooSmall()) {
                    throw e;
                }
                checkSize(capacity + 1L);
            }
        }
    }

    /** The Java producer writes the xerial framing; librdkafka writes one raw block. */
    private void readSnappy(ByteBuffer input) throws IOException {
        if (input.remaining() < SnappyCodec.headerSize()
                || !input.slice(0, SNAPPY_MAGIC.limit()).equals(SNAPPY_MAGIC)) {
            readSnappyBlock(input, input.remaining());
            return;
        }
        if (input.getInt(SNAPPY_MAGIC.limit()) < SnappyCodec.MINIMUM_COMPATIBLE_VERSION) {
            throw new IOException("the stream's version is unknown");
        }
        input.position(SnappyCodec.headerSize());
        while (input.hasRemaining()) {
            readSnappyBlock(input, input.getInt());
        }
    }

    private void readSnappyBlock(ByteBuffer input, int blockBytes) throws IOException {
        int blockStart = skipBytes(input, blockBytes);
        long byteCount = readUnsignedVarint(input.slice(blockStart, blockBytes));
        checkSize(byteCount);
        reserveBytes((int) byteCount);
        outputBytes += Snappy.uncompress(input.array(), blockStart, blockBytes, output, outputBytes);
    }

    private static long readUnsignedVarint(ByteBuffer input) {
        long value = 0;
        int next = 0x80;
        for (int shift = 0; shift < Integer.SIZE && (next & 0x80) != 0; shift += 7) {
            next = input.get();
            value |= (next & 0x7FL) << shift;
        }
        return value;
    }

    private void readLz4Frame(ByteBuffer input, boolean checksHeader) throws IOException {
        int magic = input.getInt();
        int flags = input.get();
        int blockDescriptor = input.get();
        skipBytes(input, (flags & LZ4_CONTENT_SIZE_FLAG) == 0 ? 0 : Long.BYTES);
        if (magic != LZ4_MAGIC
                || (flags & LZ4_FIXED_FLAGS_MASK) != LZ4_FIXED_FLAGS
                || (blockDescriptor & 0xCF) != 0x40
                || ((byte) (computeXxHash(input, Integer.BYTES) >> 8) != input.get() && checksHeader)) {
            throw new IOException("expected an LZ4 frame with independent blocks");
        }
        int maxBlockBytes = 1 << (8 + 2 * (blockDescriptor >> 4));
        for (int header = input.getInt(); header != 0; header = input.getInt()) {
            int blockBytes = header & Integer.MAX_VALUE;
            int blockStart = skipBytes(input, blockBytes);
            if (blockBytes > maxBlockBytes
                    || ((flags & LZ4_BLOCK_CHECKSUM_FLAG) != 0 && computeXxHash(input, blockStart) != input.getInt())) {
                throw new IOException("a block is too large, or has a wrong checksum");
            }
            reserveBytes(maxBlockBytes);
            if (header < 0) {
                System.arraycopy(input.array(), blockStart, output, outputBytes, blockBytes);
                outputBytes += blockBytes;
            } else {
                outputBytes += LZ4Factory.fastestInstance()
                        .safeDecompressor()
                        .decompress(input.array(), blockStart, blockBytes, output, outputBytes, maxBlockBytes);
            }
        }
        skipBytes(input, (flags & LZ4_CONTENT_CHECKSUM_FLAG) == 0 ? 0 : Integer.BYTES);
    }

    /** Of the bytes from {@code start} to the position. */
    private static int computeXxHash(ByteBuffer input, int start) {
        return XXHashFactory.fastestInstance().hash32().hash(input.array(), start, input.position() - start, 0);
    }

    /** Returns the position before the bytes. */
    private static int skipBytes(ByteBuffer input, int byteCount) {
        int start = Objects.checkFromIndexSize(input.position(), byteCount, input.limit());
        input.position(start + byteCount);
        return start;
    }

    private void reserveBytes(int byteCount) throws SizeLimitException {
        checkSize(0);
        if (outputBytes + byteCount > output.length) {
            output = Arrays.copyOf(
                    output, Math.max(outputBytes + byteCount, Math.min(2 * output.length, MAX_DECOMPRESSED_BYTES)));
        }
    }

    private void checkSize(long additionalBytes) throws SizeLimitException {
        if (outputBytes + additionalBytes > MAX_DECOMPRESSED_BYTES) {
            throw new SizeLimitException();
        }
    }
}
