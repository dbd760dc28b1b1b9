package dev.gangway.runtime.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.jspecify.annotations.Nullable;

/**
 * One buffer for the reads of all connections of an event loop. Most listeners keep no frame, so a read needs neither an
 * allocation nor a guess of its size. If a listener does retain a frame, the buffer is replaced, and that connection
 * uses buffers of its own for its next reads.
 *
 * <p>Thread ownership: the event loop.
 */
final class SharedReceiveBuffer {
    static final int CAPACITY_BYTES = 64 << 10;

    /** So retained frames keep at most 256 unused bytes per read alive. */
    static final int EXCLUDED_READ_COUNT = 256;

    private @Nullable ByteBuf buffer;
    private @Nullable Reader lastReader;

    /** One connection's access to the buffer. */
    final class Reader {
        private int remainingExcludedCount;

        /** Returns the empty buffer, which the caller releases, or null if this connection must allocate one. */
        @Nullable
        ByteBuf retainBuffer(ByteBufAllocator allocator) {
            if (buffer != null && buffer.refCnt() > 1 && lastReader != null) {
                lastReader.remainingExcludedCount = EXCLUDED_READ_COUNT;
                releaseBuffer();
            }
            if (remainingExcludedCount > 0) {
                remainingExcludedCount--;
                return null;
            } else if (buffer == null) {
                buffer = allocator.ioBuffer(CAPACITY_BYTES);
            }
            lastReader = this;
            return buffer.clear().retain();
        }
    }

    Reader createReader() {
        return new Reader();
    }

    void releaseBuffer() {
        if (buffer != null) {
            buffer.release();
            buffer = null;
        }
    }
}
