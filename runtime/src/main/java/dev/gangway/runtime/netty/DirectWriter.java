package dev.gangway.runtime.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.unix.Socket;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the frames of one task to a socket with one system call, from a buffer that the thread's connections share.
 * Netty's pipeline needs a buffer, a promise and a queue entry for each part of a frame, which costs more than the copy
 * when the CPU caches are cold. See journal/decisions/message-cost.md.
 *
 * <p>Thread ownership: the channel's thread, which is also the event loop.
 */
final class DirectWriter {
    static final int CAPACITY_BYTES = 64 << 10;

    private static final FastThreadLocal<ByteBuffer> SEND_BUFFER = new FastThreadLocal<>() {
        @Override
        protected ByteBuffer initialValue() {
            return ByteBuffer.allocateDirect(CAPACITY_BYTES);
        }
    };

    private final Socket socket;
    private final ByteBuffer sendBuffer = SEND_BUFFER.get();
    private final ByteBuf sendView = Unpooled.wrappedBuffer(sendBuffer);

    /** The header and the payload of each frame. */
    private final List<ByteBuf> parts = new ArrayList<>();

    private int byteCount;

    DirectWriter(Socket socket) {
        this.socket = socket;
    }

    int getByteCount() {
        return byteCount;
    }

    boolean isEmpty() {
        return byteCount == 0;
    }

    /** Takes ownership of both buffers, unless the frame does not fit. */
    boolean tryAddFrame(ByteBuf header, ByteBuf payload, int frameBytes) {
        if (frameBytes > CAPACITY_BYTES - Integer.BYTES - byteCount) {
            return false;
        }
        parts.add(header);
        parts.add(payload);
        byteCount += Integer.BYTES + frameBytes;
        return true;
    }

    /** Moves the frames to {@code encoder}. */
    void drainFrames(FrameEncoder encoder) {
        for (int index = 0; index < parts.size(); index += 2) {
            encoder.addFrame(parts.get(index), parts.get(index + 1));
        }
        parts.clear();
        byteCount = 0;
    }

    /** Returns the bytes that the socket did not accept, which are valid until the thread's next write, or null. */
    @Nullable
    ByteBuf writeFrames() throws IOException {
        int size = 0;
        for (int index = 0; index < parts.size(); index += 2) {
            int end = copyPart(parts.get(index + 1), copyPart(parts.get(index), size + Integer.BYTES));
            sendView.setInt(size, end - size - Integer.BYTES);
            size = end;
        }
        parts.clear();
        byteCount = 0;
        int writtenCount = socket.send(sendBuffer, 0, size);
        return writtenCount == size ? null : sendView.slice(writtenCount, size - writtenCount);
    }

    /** Releases {@code part}, and returns the offset after its copy. */
    private int copyPart(ByteBuf part, int offset) {
        int length = part.readableBytes();
        if (length > 0) {
            sendView.setBytes(offset, part, part.readerIndex(), length);
        }
        part.release();
        return offset + length;
    }
}
