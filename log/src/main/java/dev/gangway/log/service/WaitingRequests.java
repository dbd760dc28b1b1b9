package dev.gangway.log.service;

import dev.gangway.log.replication.LocalNode;
import java.util.ArrayDeque;
import java.util.Deque;

/** Workers' requests that wait for one shard's election, fence or clock. They are tried again in arrival order. */
final class WaitingRequests {
    private static final long TIMEOUT_MS = 900;
    private static final int MAX_REQUEST_COUNT = 20_000;
    private static final long MAX_PAYLOAD_BYTES = 64 << 20;

    private final LocalNode node;
    private Deque<Waiter> waiters = new ArrayDeque<>();
    private long payloadBytes;

    /** Exactly one call ends a request: a successful {@code tryComplete}, or {@code reject}. */
    interface Request {
        /** Returns false if the request must wait. */
        boolean tryComplete();

        void rejectRequest();

        int getPayloadBytes();
    }

    private record Waiter(Request request, int payloadBytes, long sinceNs) {}

    WaitingRequests(LocalNode node) {
        this.node = node;
    }

    void submitRequest(Request request) {
        if (request.tryComplete()) {
            return;
        }
        if (waiters.size() >= MAX_REQUEST_COUNT || payloadBytes >= MAX_PAYLOAD_BYTES) {
            request.rejectRequest();
        } else {
            waiters.add(new Waiter(request, request.getPayloadBytes(), node.getNanoTime()));
            payloadBytes += request.getPayloadBytes();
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
                payloadBytes -= waiter.payloadBytes;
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
        payloadBytes -= waiter.payloadBytes;
        waiter.request.rejectRequest();
    }
}
