package dev.gangway.runtime.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the buffer of each socket read: the unfinished frame if it is large, otherwise the loop's shared buffer, or else a new one whose size
 * follows the recent reads, so that a retained small frame does not keep a large buffer alive.
 */
final class ReceiveBufferAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
    private static final int MAX_READS_PER_POLL = 8;
    private static final int MIN_BUFFER_BYTES = 2 << 10;
    private static final int MAX_BUFFER_BYTES = 64 << 10;

    private final @Nullable FrameDecoder decoder;
    private final SharedReceiveBuffer.@Nullable Reader sharedReader;

    /** {@code decoder} is null if the socket's bytes are not the frames' bytes, as with TLS. */
    ReceiveBufferAllocator(@Nullable FrameDecoder decoder, SharedReceiveBuffer.@Nullable Reader sharedReader) {
        super(MAX_READS_PER_POLL);
        this.decoder = decoder;
        this.sharedReader = sharedReader;
    }

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            private int bufferBytes = MIN_BUFFER_BYTES;

            @Override
            public ByteBuf allocate(ByteBufAllocator allocator) {
                ByteBuf target = decoder == null ? null : decoder.retainReadTarget();
                if (target == null && sharedReader != null) {
                    target = sharedReader.retainBuffer(allocator);
                }
                return target == null ? allocator.ioBuffer(bufferBytes) : target;
            }

            @Override
            public int guess() {
                return bufferBytes;
            }

            @Override
            public void readComplete() {
                if (totalBytesRead() >= bufferBytes) {
                    bufferBytes = Math.min(MAX_BUFFER_BYTES, bufferBytes * 4);
                } else if (totalBytesRead() < bufferBytes / 8) {
                    bufferBytes = Math.max(MIN_BUFFER_BYTES, bufferBytes / 2);
                }
            }
        };
    }
}
