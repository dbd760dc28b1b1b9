package dev.gangway.log.memory;

import org.jspecify.annotations.Nullable;

/**
 * The heap of one index that a repair builds. None of it is freed before the repair ends, so waiting for free memory could
 * deadlock. Instead, the repairs that find their pool full finish one at a time.
 */
public final class RebuildMemory {
    private final MemoryPool.Account account;

    /** Of a budget of one byte. */
    private final ByteBudget.Account exclusivePermits;

    private ByteBudget.@Nullable Reservation permit;
    private boolean waiting;
    private boolean closed;

    RebuildMemory(MemoryPool.Account account, ByteBudget.Account exclusivePermits) {
        this.account = account;
        this.exclusivePermits = exclusivePermits;
    }

    /** Records the index's size, and runs {@code next} once it may grow, possibly inside the call. Never after {@link #close}. */
    public void awaitGrowth(long sizeBytes, Runnable next) {
        if (closed) {
            return;
        }
        account.setBytes(sizeBytes);
        if (permit != null || !account.isFull()) {
            next.run();
            return;
        }
        waiting = true;
        exclusivePermits.reserveBytes(1, 1, acquired -> {
            waiting = false;
            permit = acquired;
            if (closed) {
                acquired.release();
            } else {
                next.run();
            }
        });
    }

    public boolean isWaiting() {
        return waiting;
    }

    public void close() {
        closed = true;
        account.setBytes(0);
        if (permit != null) {
            permit.release();
        }
    }
}
