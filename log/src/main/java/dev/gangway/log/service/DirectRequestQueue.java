package dev.gangway.log.service;

import dev.gangway.log.memory.ByteBudget;
import dev.gangway.log.node.PartitionService.ProducedBatch;
import dev.gangway.log.replication.LocalNode;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the order of a client that changes to a new leader with requests in flight to the previous one. A connection's first batch
 * for a partition waits for a read pass of the previous leader that began after its arrival, and its later requests wait behind it.
 */
final class DirectRequestQueue {
    /** Above the limit of a node's connections. A forgotten one only waits again. */
    private static final int MAX_CLIENT_COUNT = 8_192;

    private final LocalNode node;
    private final ByteBudget.Account account;
    private final Map<Long, Client> clientsByConnectionId = new HashMap<>();
    private final Deque<Request> requests = new ArrayDeque<>();

    /** Its batches must store a read clock from before their arrival. */
    private @Nullable Request appendingRequest;

    private static final class Client {
        final BitSet partitions = new BitSet();
        int queuedCount;
    }

    private record Request(
            Client client,
            List<ProducedBatch> batches,
            Runnable append,
            ByteBudget.Reservation reservation,
            long arrivalNs,
            long readThroughNs) {}

    DirectRequestQueue(LocalNode node) {
        this.node = node;
        account = node.getBudgets().getRequests().openAccount();
    }

    /**
     * Runs {@code append} now or later. Returns false without running it if the request exceeds the budget.
     *
     * @param readThroughNs a time before the request reached its socket
     */
    boolean submitRequest(long connectionId, List<ProducedBatch> batches, long readThroughNs, Runnable append) {
        if (clientsByConnectionId.size() >= MAX_CLIENT_COUNT) {
            clientsByConnectionId.values().removeIf(client -> client.queuedCount == 0);
        }
        Client client = clientsByConnectionId.computeIfAbsent(connectionId, unused -> new Client());
        if (client.queuedCount == 0 && batches.stream().allMatch(batch -> client.partitions.get(batch.partition()))) {
            append.run();
            return true;
        }
        ByteBudget.Reservation reservation = account.tryReserveBytes(QueuedProduce.computeMemoryBytes(batches));
        if (reservation == null) {
            return false;
        }
        for (ProducedBatch batch : batches) {
            client.partitions.set(batch.partition());
            batch.data().retain();
        }
        client.queuedCount++;
        requests.add(new Request(client, batches, append, reservation, node.getNanoTime(), readThroughNs));
        return true;
    }

    /** Appends the requests that had arrived at {@code passStartNs}. */
    void releaseRequests(long passStartNs) {
        while (!requests.isEmpty() && passStartNs - requests.getFirst().arrivalNs >= 0) {
            releaseOldestRequest();
        }
    }

    /** Also forgets the connections. */
    void releaseAllRequests() {
        while (!requests.isEmpty()) {
            releaseOldestRequest();
        }
        clientsByConnectionId.clear();
    }

    /** A refusal may start the connection's next request within the append, so the request leaves the queue first. */
    private void releaseOldestRequest() {
        Request request = requests.removeFirst();
        request.client.queuedCount--;
        appendingRequest = request;
        request.append.run();
        appendingRequest = null;
        request.reservation.release();
        request.batches.forEach(batch -> batch.data().release());
    }

    boolean isEmpty() {
        return requests.isEmpty();
    }

    /** The longest time since a queued request may have reached its socket, or 0. */
    long findWaitMs() {
        Request oldest = appendingRequest != null ? appendingRequest : requests.peekFirst();
        return oldest == null ? 0 : node.getElapsedMs(oldest.readThroughNs);
    }
}
