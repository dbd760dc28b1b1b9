package dev.gangway.log.service;

import dev.gangway.log.memory.ByteBudget;
import dev.gangway.log.replication.LocalNode;
import java.util.ArrayDeque;
import java.util.Deque;

/** Workers' requests that wait for one shard's election, fence or clock. They are tried again in arrival order. */
final class WaitingRequests {
    /** The heap of a waiting request without its positions and payload. */
    static final int REQUEST_BYTES = 512;

    private static final long TIMEOUT_MS = 900;

    private final LocalNode node;
    private final ByteBudget.Account account;
    private Deque<Waiter> waiters = new ArrayDeque<>();

    /** Exactly one call ends a request: a successful {@code tryComplete}, or {@code reject}. */
    interface Request {
        /** Returns false if the request must wait. */
        boolean tryComplete();

        void rejectRequest();

        int getMemoryBytes();
    }

    private record Waiter(Request request, ByteBudget.Reservation reservation, long sinceNs) {}

    WaitingRequests(LocalNode node) {
        this.node = node;
        account = node.getBudgets().getRequests().openAccount();
    }

    void submitRequest(Request request) {
        if (request.tryComplete()) {
            return;
        }
        ByteBudget.Reservation reservation = account.tryReserveBytes(request.getMemoryBytes());
        if (reservation == null) {
            request.rejectRequest();
        } else {
            waiters.add(new Waiter(request, reservation, node.getNanoTime()));
        }
    }

    void retryRequests() {
        if (waiters.isEmpty()) {
            return;
        }
        Deque<Waiter> candidates = waiters;
        waiters = new ArrayDeque<>();
        for (Waiter waiter : candidates) {
            if (waiter.request.tryComplete()) {
                waiter.reservation.release();
            } else {
                waiters.add(waiter);
            }
        }
    }

    void expireRequests() {
        while (!waiters.isEmpty() && node.getElapsedMs(waiters.getFirst().sinceNs) >= TIMEOUT_MS) {
            rejectOldest();
        }
    }

    boolean isEmpty() {
        return waiters.isEmpty();
    }

    void rejectRequests() {
        while (!waiters.isEmpty()) {
            rejectOldest();
        }
    }

    private void rejectOldest() {
        Waiter waiter = waiters.removeFirst();
        waiter.reservation.release();
        waiter.request.rejectRequest();
    }
}
