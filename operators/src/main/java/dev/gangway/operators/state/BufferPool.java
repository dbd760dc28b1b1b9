package dev.gangway.operators.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Recycles byte arrays among all key groups of a thread, so that state of constant size produces no garbage. Lengths
 * are powers of two, and the pool keeps at most {@link #MAX_BYTES_PER_LENGTH} of each.
 */
public final class BufferPool {
    private static final int MAX_BYTES_PER_LENGTH = 1 << 21;
    static final int MAX_BUFFER_BYTES = 1 << 30;
    private static final ThreadLocal<BufferPool> CURRENT = ThreadLocal.withInitial(BufferPool::new);

    /** Indexed by the binary logarithm of the length. */
    private final List<ArrayDeque<byte[]>> freeBuffers = new ArrayList<>();

    private BufferPool() {
        for (int logLength = 0; logLength < Integer.SIZE; logLength++) {
            freeBuffers.add(new ArrayDeque<>());
        }
    }

    /** Returns an array of undefined content whose length is {@code minBytes} rounded up to a power of two. */
    public static byte[] acquireBuffer(int minBytes) {
        if (minBytes <= 0 || minBytes > MAX_BUFFER_BYTES) {
            throw new IllegalStateException("minBytes=" + minBytes + " is not in 1.." + MAX_BUFFER_BYTES);
        }
        int logLength = Integer.SIZE - Integer.numberOfLeadingZeros(minBytes - 1);
        byte[] buffer = CURRENT.get().freeBuffers.get(logLength).pollLast();
        return buffer == null ? new byte[1 << logLength] : buffer;
    }

    /** {@code buffer} came from {@link #acquireBuffer} and is not used again. */
    public static void recycleBuffer(byte[] buffer) {
        ArrayDeque<byte[]> free = CURRENT.get().freeBuffers.get(Integer.numberOfTrailingZeros(buffer.length));
        if ((free.size() + 1L) * buffer.length <= MAX_BYTES_PER_LENGTH) {
            free.addLast(buffer);
        }
    }
}
