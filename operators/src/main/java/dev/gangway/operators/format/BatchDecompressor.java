package dev.gangway.operators.format;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyCodec;

/**
 * Decompresses the records of a Kafka batch into a reused buffer of bounded size. The Snappy and LZ4 framing is read
 * here, because those libraries' streams allocate whatever size the input declares, for every batch.
 */
public final class BatchDecompressor {
    public static final int MAX_DECOMPRESSED_BYTES = 64 << 20;

    private static final int GZIP = 1;
    private static final int SNAPPY = 2;
    private static final int LZ4 = 3;
    private static final int ZSTD = 4;
    private static final int READ_BYTES = 64 << 10;
    private static final int MAX_RETAINED_BYTES = 8 << 20;
    private static final byte[] SNAPPY_MAGIC = SnappyCodec.getMagicHeader();
    private static final int LZ4_MAGIC = 0x184D2204;
    private static final int LZ4_INDEPENDENT_BLOCKS_FLAG = 0x20;
    private static final int LZ4_BLOCK_CHECKSUM_FLAG = 0x10;
    private static final int LZ4_CONTENT_SIZE_FLAG = 0x08;

    /** Creating a context costs several times as much as decompressing a small batch. */
    private static final ThreadLocal<ZstdDecompressCtx> ZSTD_CONTEXT = ThreadLocal.withInitial(ZstdDecompressCtx::new);

    private final ByteReader input = new ByteReader();
    private ByteWriter output = new ByteWriter(0);

    /**
     * Returns the records in a buffer that the next call overwrites.
     *
     * @param codec the compression bits of the batch attributes, not 0
     * @throws MalformedDataException if the data is invalid or exceeds {@link #MAX_DECOMPRESSED_BYTES}
     */
    public ByteWriter decompressRecords(int codec, byte[] array, int offset, int length) {
        if (output.getArray().length > MAX_RETAINED_BYTES) {
            output = new ByteWriter(0);
        }
        output.clear();
        input.wrapArray(array, offset, length);
        try {
            switch (codec) {
                case GZIP -> readStream(new GZIPInputStream(new ByteArrayInputStream(array, offset, length), 4096));
                case SNAPPY -> readSnappy();
                case LZ4 -> readLz4Frame();
                case ZSTD -> readZstd(array, offset, length);
                default -> throw new MalformedDataException("unknown compression codec " + codec);
            }
        } catch (IOException | LZ4Exception | ZstdException e) {
            throw new MalformedDataException("invalid data for compression codec " + codec);
        }
        checkSize(0);
        return output;
    }

    private void readStream(InputStream stream) throws IOException {
        try (stream) {
            int byteCount;
            do {
                checkSize(0);
                int start = output.reserveBytes(READ_BYTES);
                byteCount = stream.readNBytes(output.getArray(), start, READ_BYTES);
                output.truncate(start + byteCount);
            } while (byteCount == READ_BYTES);
        }
    }

    /** A producer's frame does not declare its size, so the capacity doubles until it suffices. */
    private void readZstd(byte[] array, int offset, int length) {
        for (int capacity = Math.max(READ_BYTES, output.getArray().length); ; capacity *= 2) {
            output.clear();
            output.reserveBytes(capacity);
            try {
                output.truncate(
                        ZSTD_CONTEXT.get().decompressByteArray(output.getArray(), 0, capacity, array, offset, length));
                return;
            } catch (ZstdException e) {
                if (e.getErrorCode() != Zstd.errDstSizeTooSmall()) {
                    throw e;
                }
                checkSize(1);
            }
        }
    }

    /** The Java producer writes the xerial framing; librdkafka writes one raw block. */
    private void readSnappy() throws IOException {
        byte[] array = input.getArray();
        int start = input.getPosition();
        if (input.getRemaining() < SnappyCodec.headerSize()
                || !Arrays.equals(array, start, start + SNAPPY_MAGIC.length, SNAPPY_MAGIC, 0, SNAPPY_MAGIC.length)) {
            readSnappyBlock(input.getRemaining());
            return;
        }
        input.skipBytes(SnappyCodec.headerSize());
        while (input.getRemaining() > 0) {
            readSnappyBlock(Integer.reverseBytes(readInt()));
        }
    }

    private void readSnappyBlock(int blockBytes) throws IOException {
        int blockStart = input.skipBytes(blockBytes);
        int byteCount = Snappy.uncompressedLength(input.getArray(), blockStart, blockBytes);
        checkSize(Integer.toUnsignedLong(byteCount));
        int start = output.reserveBytes(byteCount);
        Snappy.uncompress(input.getArray(), blockStart, blockBytes, output.getArray(), start);
    }

    /** The frame's checksums are not verified: the log has verified the batch's CRC. */
    private void readLz4Frame() {
        int magic = readInt();
        int flags = input.readByte();
        int blockSizeId = (input.readByte() >>> 4) & 7;
        if (magic != LZ4_MAGIC || (flags & LZ4_INDEPENDENT_BLOCKS_FLAG) == 0) {
            throw new MalformedDataException("expected an LZ4 frame with independent blocks");
        }
        int maxBlockBytes = 1 << (8 + 2 * blockSizeId);
        input.skipBytes((flags & LZ4_CONTENT_SIZE_FLAG) == 0 ? 1 : 1 + Long.BYTES);
        for (int header = readInt(); header != 0; header = readInt()) {
            checkSize(0);
            int blockBytes = header & Integer.MAX_VALUE;
            int blockStart = input.skipBytes(blockBytes);
            if (header < 0) {
                output.writeBytes(input.getArray(), blockStart, blockBytes);
            } else {
                int start = output.reserveBytes(maxBlockBytes);
                int byteCount = LZ4Factory.fastestInstance()
                        .safeDecompressor()
                        .decompress(input.getArray(), blockStart, blockBytes, output.getArray(), start, maxBlockBytes);
                output.truncate(start + byteCount);
            }
            input.skipBytes((flags & LZ4_BLOCK_CHECKSUM_FLAG) == 0 ? 0 : Integer.BYTES);
        }
    }

    private int readInt() {
        return Bytes.getInt(input.getArray(), input.skipBytes(Integer.BYTES));
    }

    private void checkSize(long additionalBytes) {
        if (output.getLength() + additionalBytes > MAX_DECOMPRESSED_BYTES) {
            throw new MalformedDataException("decompressed size exceeds " + MAX_DECOMPRESSED_BYTES + " bytes");
        }
    }
}
