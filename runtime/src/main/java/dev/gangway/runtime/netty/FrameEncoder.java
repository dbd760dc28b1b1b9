package dev.gangway.runtime.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects frames for one gathering write. Length prefixes and small frames are copied into shared buffers; large
 * frames are not copied.
 */
final class FrameEncoder {
    private static final int MAX_COPIED_FRAME_BYTES = 1 << 10;
    private static final int SHARED_BUFFER_BYTES = 4 << 10;

    private final ByteBufAllocator allocator;
    private List<ByteBuf> buffers = new ArrayList<>();
    private @Nullable ByteBuf sharedBuffer;

    FrameEncoder(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    /** Takes ownership of {@code frame}, and leaves its indexes unchanged. */
    void addFrame(ByteBuf frame) {
        int length = frame.readableBytes();
        if (length <= MAX_COPIED_FRAME_BYTES) {
            reserveBuffer(Integer.BYTES + length).writeInt(length).writeBytes(frame, frame.readerIndex(), length);
            frame.release();
            return;
        }
        boolean followsSmallFrame = sharedBuffer != null && sharedBuffer.isWritable(Integer.BYTES);
        (followsSmallFrame ? reserveBuffer(Integer.BYTES) : addBuffer(Integer.BYTES)).writeInt(length);
        buffers.add(frame.slice());
        sharedBuffer = null;
    }

    /** Adds one frame of both buffers, and takes ownership of them. */
    void addFrame(ByteBuf header, ByteBuf payload) {
        if (payload.isReadable()) {
            addFrame(allocator.compositeBuffer(2).addComponents(true, header, payload));
        } else {
            payload.release();
            addFrame(header);
        }
    }

    boolean isEmpty() {
        return buffers.isEmpty();
    }

    /** Passes ownership of everything added so far to the caller. */
    List<ByteBuf> drainBuffers() {
        List<ByteBuf> drained = buffers;
        buffers = new ArrayList<>();
        sharedBuffer = null;
        return drained;
    }

    private ByteBuf reserveBuffer(int byteCount) {
        if (sharedBuffer == null) {
            // A lone frame gets a buffer of its own size, so a slow peer's queue holds little more than pendingBytes.
            sharedBuffer = addBuffer(byteCount);
        } else if (!sharedBuffer.isWritable(byteCount)) {
            sharedBuffer = addBuffer(SHARED_BUFFER_BYTES);
        }
        return sharedBuffer;
    }

    private ByteBuf addBuffer(int capacity) {
        ByteBuf buffer = allocator.directBuffer(capacity);
        buffers.add(buffer);
        return buffer;
    }
}
