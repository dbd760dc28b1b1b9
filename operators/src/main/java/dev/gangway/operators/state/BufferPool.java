package dev.gangway.operators.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Recycles byte arrays among all key groups of a data loop, so that state of constant size produces no garbage. Lengths
 * are about powers of two, and the free arrays of each length take at most 1/256 of the loop's memory limit.
 */
final class BufferPool {
    private static final int MIN_LARGE_LOG_LENGTH = 17;
    private static final int MAX_ARRAY_HEADER_BYTES = 32;
    static final int MAX_BUFFER_BYTES = computeLength(30);

    private static final long MAX_BYTES_PER_LENGTH = 8 << 20;

    /** Indexed by the binary logarithm of the length, rounded up. */
    private final List<ArrayDeque<byte[]>> freeBuffers = new ArrayList<>();

    private final long maxBytesPerLength;
    private final LongConsumer sizeListener;

    /** {@code sizeListener} receives each change of the total length of the free arrays. */
    BufferPool(long memoryLimitBytes, LongConsumer sizeListener) {
        this.sizeListener = sizeListener;
        maxBytesPerLength = Math.min(MAX_BYTES_PER_LENGTH, memoryLimitBytes / 256);
        for (int logLength = 0; logLength < Integer.SIZE; logLength++) {
            freeBuffers.add(new ArrayDeque<>());
        }
    }

    byte[] acquireBuffer(int minBytes) {
        if (minBytes <= 0 || minBytes > MAX_BUFFER_BYTES) {
            throw new IllegalStateException("minBytes=" + minBytes + " is not in 1.." + MAX_BUFFER_BYTES);
        }
        int logLength = computeLogLength(minBytes);
        if (computeLength(logLength) < minBytes) {
            logLength++;
        }
        byte[] buffer = freeBuffers.get(logLength).pollLast();
        if (buffer == null) {
            return new byte[computeLength(logLength)];
        }
        sizeListener.accept(-buffer.length);
        return buffer;
    }

    void recycleBuffer(byte[] buffer) {
        ArrayDeque<byte[]> free = freeBuffers.get(computeLogLength(buffer.length));
        if ((free.size() + 1L) * buffer.length <= maxBytesPerLength) {
            free.addLast(buffer);
            sizeListener.accept(buffer.length);
        }
    }

    private static int computeLogLength(int byteCount) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(byteCount - 1);
    }

    /**
     * G1's regions are powers of two. A large array of such a length would, with its header, take up to twice as much.
     */
    private static int computeLength(int logLength) {
        return (1 << logLength) - (logLength < MIN_LARGE_LOG_LENGTH ? 0 : MAX_ARRAY_HEADER_BYTES);
    }
}
