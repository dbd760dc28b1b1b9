package dev.gangway.log.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.jspecify.annotations.Nullable;

/**
 * The header of a file that stores other bytes, its content, in LZ4 blocks.
 *
 * <p>Layout: {@link #MAGIC}, the three components, CRC-32C of these (4 bytes); the file offset of each block and of
 * the file's end (4 bytes each); the blocks. Each block but the last holds {@link #BLOCK_BYTES} of content. A damaged
 * block reads as zeros or other wrong bytes, which the checksums within the content detect.
 *
 * @param label a number that the writer chooses
 */
record PackedFile(long contentBytes, long storedBytes, long label) {
    static final int HEADER_BYTES = 4 * Long.BYTES + Integer.BYTES;
    static final int BLOCK_BYTES = 8 << 10;

    /** Negative, unlike the size with which an entry begins. The last byte is the version of the layout. */
    private static final long MAGIC = 0x89_47_57_4C_5A_34_00_01L;

    // Pure Java: a short block gains little from a native call, and no library has to be loaded.
    private static final LZ4Compressor COMPRESSOR = LZ4Factory.safeInstance().fastCompressor();
    private static final LZ4SafeDecompressor DECOMPRESSOR =
            LZ4Factory.safeInstance().safeDecompressor();
    private static final int MAX_STORED_BLOCK_BYTES = COMPRESSOR.maxCompressedLength(BLOCK_BYTES);

    /** Releases {@code header}, and returns null unless it is that of a packed file. */
    static @Nullable PackedFile decodeHeader(ByteBuf header) {
        int start = header.readerIndex();
        boolean valid = header.readableBytes() >= HEADER_BYTES
                && header.readLong() == MAGIC
                && header.getInt(start + 4 * Long.BYTES) == Envelope.computeCrc(header, start, 4 * Long.BYTES);
        PackedFile file = valid ? new PackedFile(header.readLong(), header.readLong(), header.readLong()) : null;
        header.release();
        return file;
    }

    ByteBuf encodeHeader() {
        ByteBuf header = Unpooled.buffer()
                .writeLong(MAGIC)
                .writeLong(contentBytes)
                .writeLong(storedBytes)
                .writeLong(label);
        return header.writeInt(Envelope.computeCrc(header, 0, header.writerIndex()));
    }

    /** The file offset of the table entry of a block. */
    static long getTableOffset(long blockIndex) {
        return HEADER_BYTES + blockIndex * Integer.BYTES;
    }

    static long getFirstBlockOffset(long contentBytes) {
        return getTableOffset((contentBytes + BLOCK_BYTES - 1) / BLOCK_BYTES + 1);
    }

    /** The stored length of the block between two table entries; 0 if they are damaged. */
    int getBlockLength(int startOffset, int endOffset) {
        long length = (long) endOffset - startOffset;
        return startOffset > 0 && endOffset <= storedBytes && length > 0 && length <= MAX_STORED_BLOCK_BYTES
                ? (int) length
                : 0;
    }

    /** Consumes one block of {@code content}. */
    static byte[] compressBlock(ByteBuf content) {
        return COMPRESSOR.compress(
                ByteBufUtil.getBytes(content.readSlice(Math.min(BLOCK_BYTES, content.readableBytes()))));
    }

    static byte[] decompressBlock(ByteBuf stored) {
        byte[] block = new byte[BLOCK_BYTES];
        try {
            DECOMPRESSOR.decompress(ByteBufUtil.getBytes(stored), block);
            return block;
        } catch (LZ4Exception | IndexOutOfBoundsException e) {
            return new byte[BLOCK_BYTES];
        }
    }
}
