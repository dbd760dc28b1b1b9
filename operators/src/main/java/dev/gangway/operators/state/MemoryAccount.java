package dev.gangway.operators.state;

import org.jspecify.annotations.Nullable;

/**
 * Counts heap memory where it is allocated. Accounts form a tree: the root stands for a data loop, and includes its
 * children and the free buffers of the pool that they share. So every total is one field, and is always current.
 *
 * <p>Thread ownership: the data loop only.
 */
public final class MemoryAccount {
    private final BufferPool pool;
    private final long limitBytes;
    private @Nullable MemoryAccount parent;
    private long usedBytes;
    private long thresholdBytes = Long.MAX_VALUE;
    private Runnable thresholdListener = () -> {};

    private MemoryAccount(long limitBytes, @Nullable MemoryAccount parent) {
        this.limitBytes = limitBytes;
        this.parent = parent;
        pool = parent == null ? new BufferPool(limitBytes, this::addBytes) : parent.pool;
    }

    /** {@code limitBytes} sizes the pool. The account refuses no allocation; see {@link #setThresholdListener}. */
    public static MemoryAccount createRoot(long limitBytes) {
        return new MemoryAccount(limitBytes, null);
    }

    /** A root that only the heap limits. */
    public static MemoryAccount createUnlimited() {
        return createRoot(Long.MAX_VALUE);
    }

    public MemoryAccount createChild() {
        return new MemoryAccount(limitBytes, this);
    }

    /** The limit of the root. */
    public long getLimitBytes() {
        return limitBytes;
    }

    /** What remains of the root's limit. */
    public long countFreeBytes() {
        return parent == null ? limitBytes - usedBytes : parent.countFreeBytes();
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    /**
     * {@code listener} runs within each allocation that leaves more than {@code thresholdBytes}, so it must free
     * nothing.
     */
    public void setThresholdListener(long thresholdBytes, Runnable listener) {
        this.thresholdBytes = thresholdBytes;
        thresholdListener = listener;
    }

    /** {@code byteCount} is negative for freed memory. */
    public void addBytes(long byteCount) {
        for (MemoryAccount account = this; account != null; account = account.parent) {
            account.usedBytes += byteCount;
            if (account.usedBytes > account.thresholdBytes && byteCount > 0) {
                account.thresholdListener.run();
            }
        }
    }

    /**
     * Returns an array of undefined content whose length is {@code minBytes} rounded up to a power of two; from 128 KiB
     * on, to slightly less.
     */
    public byte[] acquireBuffer(int minBytes) {
        byte[] buffer = pool.acquireBuffer(minBytes);
        addBytes(buffer.length);
        return buffer;
    }

    /** {@code buffer} came from {@link #acquireBuffer} and is not used again. */
    public void recycleBuffer(byte[] buffer) {
        addBytes(-buffer.length);
        pool.recycleBuffer(buffer);
    }

    /** Moves this account and its children to {@code newParent}, which has the same root. */
    public void setParent(MemoryAccount newParent) {
        close();
        parent = newParent;
        newParent.addBytes(usedBytes);
    }

    /** Removes this account and its children from the parent, as their memory becomes garbage. Idempotent. */
    public void close() {
        if (parent != null) {
            parent.addBytes(-usedBytes);
            parent = null;
        }
    }
}
