package dev.gangway.worker.state;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Grants reservations of bytes in the order of their requests. One that exceeds the capacity is granted alone.
 *
 * <p>A canceled request has no callback that could release its permit. So an instance serves one attempt, and is discarded with it.
 */
final class ByteSemaphore {
    private record Request(long byteCount, Consumer<Runnable> callback) {}

    private final LongSupplier capacityBytes;
    private final BooleanSupplier isPaused;
    private final ArrayDeque<Request> requests = new ArrayDeque<>();
    private long reservedBytes;
    private boolean isGranting;

    /** Call {@link #grantPermits} when {@code isPaused} may have become false. */
    ByteSemaphore(LongSupplier capacityBytes, BooleanSupplier isPaused) {
        this.capacityBytes = capacityBytes;
        this.isPaused = isPaused;
    }

    /** {@code callback} may run inside this call. It receives the task that releases the permit, which must run once. */
    void acquirePermit(long byteCount, Consumer<Runnable> callback) {
        requests.add(new Request(byteCount, callback));
        grantPermits();
    }

    /** A replica may keep a permit beyond the attempt, and would then retain the replicas that wait. */
    void cancelRequests() {
        requests.clear();
    }

    long getCapacityBytes() {
        return capacityBytes.getAsLong();
    }

    void grantPermits() {
        if (isGranting) {
            return;
        }
        isGranting = true;
        while (!requests.isEmpty() && canGrant(requests.element())) {
            Request request = requests.remove();
            reservedBytes += request.byteCount;
            request.callback.accept(() -> {
                reservedBytes -= request.byteCount;
                grantPermits();
            });
        }
        isGranting = false;
    }

    private boolean canGrant(Request request) {
        return (reservedBytes == 0 || reservedBytes + request.byteCount <= getCapacityBytes())
                && !isPaused.getAsBoolean();
    }
}
