package dev.gangway.runtime.file;

import static dev.gangway.runtime.Disk.PAGE_BYTES;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * Writes one file with direct I/O, which takes only whole pages. It keeps the last pages that it wrote, since the next
 * append begins in them. Only mutations, which are ordered, use it. See journal/decisions/direct-writes.md.
 */
final class DirectAppender implements AutoCloseable {
    /** Below the chunk size of the buffer pool. */
    private static final int MAX_WRITE_BYTES = 2 << 20;

    private final FileChannel channel;
    /** Two, since an append may end with a page of padding. */
    private final ByteBuffer lastPages = ByteBuffer.allocate(2 * PAGE_BYTES).limit(0);

    private long lastPagesPosition;

    DirectAppender(Path file) throws IOException {
        channel = FileChannel.open(file, WRITE, ExtendedOpenOption.DIRECT);
    }

    /** Some file systems refuse direct I/O, or have larger blocks. {@code unusedPath} names no file afterwards. */
    static boolean isSupported(Path unusedPath) {
        try (FileChannel probe =
                PrivateFiles.openFile(unusedPath, WRITE, CREATE_NEW, DELETE_ON_CLOSE, ExtendedOpenOption.DIRECT)) {
            return probe.isOpen() && PAGE_BYTES % Files.getFileStore(unusedPath.resolveSibling(".")).getBlockSize() == 0;
        } catch (IOException | UnsupportedOperationException e) {
            LoggerFactory.getLogger(DirectAppender.class).info("Writing only through the page cache: {}", e.toString());
            return false;
        }
    }

    /** {@code data} ends at a page boundary. {@code reader} is another channel of the same file. */
    void writeData(FileChannel reader, long position, ByteBuf data, ByteBufAllocator allocator) throws IOException {
        long pagePosition = position & -PAGE_BYTES;
        int prefixBytes = (int) (position - pagePosition);
        ByteBuf memory = allocator.directBuffer(Math.min(MAX_WRITE_BYTES, prefixBytes + data.readableBytes()) + PAGE_BYTES);
        try {
            ByteBuffer pages = memory.nioBuffer(0, memory.capacity()).alignedSlice(PAGE_BYTES);
            readPrefix(reader, pagePosition, pages.limit(prefixBytes));
            lastPages.limit(0);
            while (data.isReadable()) {
                data.readBytes(pages.limit(Math.min(pages.capacity(), pages.position() + data.readableBytes())));
                for (pages.flip(); pages.hasRemaining(); ) {
                    pagePosition += channel.write(pages, pagePosition);
                }
                if (!data.isReadable()) {
                    int byteCount = Math.min(lastPages.capacity(), pages.limit());
                    lastPages.limit(byteCount).put(0, pages, pages.limit() - byteCount, byteCount);
                    lastPagesPosition = pagePosition - byteCount;
                }
                pages.clear();
            }
        } finally {
            memory.release();
        }
    }

    private void readPrefix(FileChannel reader, long pagePosition, ByteBuffer prefix) throws IOException {
        long index = pagePosition - lastPagesPosition;
        if (index >= 0 && index < lastPages.limit()) {
            prefix.put(lastPages.slice((int) index, prefix.remaining()));
        }
        while (prefix.hasRemaining()) {
            if (reader.read(prefix, pagePosition + prefix.position()) < 0) {
                throw new EOFException("the file ends before position=" + (pagePosition + prefix.limit()));
            }
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
