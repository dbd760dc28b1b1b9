package dev.gangway.log.memory;

import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the sum of several {@link ByteBudget}s, whose limits add up to more than there is. Each has a <em>guaranteed</em> part of its
 * limit, so none waits for another without end. The bytes above that come from this budget.
 */
public final class SharedBudget {
    private static final int GUARANTEE_DIVISOR = 16;

    private final List<Runnable> releaseListeners = new ArrayList<>();
    private long freeBytes;

    /** {@code limitSumBytes} is the sum of the members' limits. They use at most {@code totalBytes} together. */
    public SharedBudget(long totalBytes, long limitSumBytes) {
        freeBytes = totalBytes - computeGuaranteedBytes(limitSumBytes);
    }

    /** For a budget that shares nothing. */
    public static SharedBudget createUnlimited() {
        return new SharedBudget(Long.MAX_VALUE / 2, 0);
    }

    static long computeGuaranteedBytes(long limitBytes) {
        return limitBytes / GUARANTEE_DIVISOR;
    }

    void addReleaseListener(Runnable listener) {
        releaseListeners.add(listener);
    }

    long getFreeBytes() {
        return Math.max(0, freeBytes);
    }

    void addBytes(long byteCount) {
        freeBytes -= byteCount;
        if (byteCount < 0) {
            releaseListeners.forEach(Runnable::run);
        }
    }
}
