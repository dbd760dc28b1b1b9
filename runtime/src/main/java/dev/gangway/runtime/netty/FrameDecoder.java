package dev.gangway.runtime.netty;

import dev.gangway.runtime.MalformedFrameException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream into contiguous frames.
 *
 * <p>A frame that lies within one read is a slice of that read. Any other frame has a buffer of its own, into which the
 * socket reads directly; Netty's decoders would copy all of it at least once. The length prefix is not trusted: that
 * buffer has at most {@link #MIN_CAPACITY_BYTES}, or {@link #GROWTH_FACTOR} times the bytes received.
 *
 * <p>Thread ownership: the channel's I/O thread.
 */
final class FrameDecoder {
    static final int MIN_CAPACITY_BYTES = 32 << 10;
    static final int GROWTH_FACTOR = 16;

    /** A shorter remainder is cheaper to copy than to read with a system call of its own. */
    private static final int MIN_DIRECT_READ_BYTES = 16 << 10;

    private final ByteBufAllocator allocator;
    private final int maxFrameBytes;
    private final LongConsumer capacityListener;
    private int prefixByteCount;
    private int frameLength;
    private @Nullable ByteBuf partialFrame;

    /** {@code capacityListener} receives the capacity of an incomplete frame that is above the minimum, or else 0. */
    FrameDecoder(ByteBufAllocator allocator, int maxFrameBytes, LongConsumer capacityListener) {
        this.allocator = allocator;
        this.maxFrameBytes = maxFrameBytes;
        this.capacityListener = capacityListener;
    }

    /**
     * A retained buffer for the next socket read, to be passed to {@link #decodeFrames}; null if any buffer will do.
     */
    @Nullable
    ByteBuf retainReadTarget() {
        ByteBuf frame = partialFrame;
        if (frame == null || frameLength - frame.writerIndex() < MIN_DIRECT_READ_BYTES) {
            return null;
        }
        if (!frame.isWritable()) {
            frame.capacity(reserveCapacity(frame.writerIndex()));
        }
        return frame.retain();
    }

    /** Takes ownership of {@code input}; {@code consumer} owns each frame. */
    @SuppressWarnings("ReferenceEquality") // ByteBuf.equals compares content.
    void decodeFrames(ByteBuf input, Consumer<ByteBuf> consumer) {
        try {
            if (input == partialFrame) {
                emitIfComplete(input, consumer);
                return;
            }
            while (input.isReadable() && readPrefix(input)) {
                readBody(input, consumer);
            }
        } finally {
            input.release();
        }
    }

    void releaseBuffers() {
        if (partialFrame != null) {
            partialFrame.release();
            partialFrame = null;
            capacityListener.accept(0);
        }
    }

    private boolean readPrefix(ByteBuf input) {
        if (prefixByteCount == 0 && input.readableBytes() >= Integer.BYTES) {
            prefixByteCount = Integer.BYTES;
            frameLength = input.readInt();
        }
        for (; prefixByteCount < Integer.BYTES; prefixByteCount++) {
            if (!input.isReadable()) {
                return false;
            }
            frameLength = frameLength << Byte.SIZE | input.readUnsignedByte();
        }
        if (frameLength < 0 || frameLength > maxFrameBytes) {
            throw new MalformedFrameException("frameLength=" + frameLength + " is not between 0 and " + maxFrameBytes);
        }
        return true;
    }

    private void readBody(ByteBuf input, Consumer<ByteBuf> consumer) {
        if (partialFrame == null) {
            if (input.readableBytes() >= frameLength) {
                emitFrame(input.readRetainedSlice(frameLength), consumer);
                return;
            }
            partialFrame = allocator.directBuffer(reserveCapacity(input.readableBytes()));
        }
        int byteCount = Math.min(input.readableBytes(), frameLength - partialFrame.writerIndex());
        if (partialFrame.writableBytes() < byteCount) {
            partialFrame.capacity(reserveCapacity(partialFrame.writerIndex() + byteCount));
        }
        emitIfComplete(partialFrame.writeBytes(input, byteCount), consumer);
    }

    private void emitIfComplete(ByteBuf frame, Consumer<ByteBuf> consumer) {
        if (frame.writerIndex() == frameLength) {
            partialFrame = null;
            capacityListener.accept(0);
            emitFrame(frame, consumer);
        }
    }

    private void emitFrame(ByteBuf frame, Consumer<ByteBuf> consumer) {
        prefixByteCount = 0;
        frameLength = 0;
        consumer.accept(frame);
    }

    private int reserveCapacity(int receivedBytes) {
        int capacity = (int) Math.min(frameLength, Math.max(MIN_CAPACITY_BYTES, (long) receivedBytes * GROWTH_FACTOR));
        capacityListener.accept(capacity > MIN_CAPACITY_BYTES ? capacity : 0);
        return capacity;
    }
}
