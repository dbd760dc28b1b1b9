package dev.gangway.log.service;

import dev.gangway.log.replication.LocalNode;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.CoordinatorSession;
import dev.gangway.protocol.control.NodeMessage;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** The Kafka endpoint's requests that the coordinator has not answered yet. */
final class CoordinatorRequests {
    private static final long TIMEOUT_MS = 5_000;
    private static final int MAX_REQUEST_COUNT = 10_000;

    private final LocalNode node;
    private final CoordinatorSession session;
    private final NavigableMap<Long, PendingRequest> requestsById = new TreeMap<>();
    private long nextRequestId;

    private record PendingRequest(long sentNs, NodeMessage message, Consumer<CoordinatorMessage.Reply> callback) {}

    CoordinatorRequests(LocalNode node, CoordinatorSession session) {
        this.node = node;
        this.session = session;
        nextRequestId = node.getLoop().getRandom().nextLong(1, Long.MAX_VALUE / 2);
    }

    void sendRequest(LongFunction<NodeMessage> requestFactory, Consumer<CoordinatorMessage.Reply> callback) {
        if (requestsById.size() == MAX_REQUEST_COUNT) {
            failRequest(requestsById.firstKey(), "too many requests wait for the coordinator");
        }
        long requestId = nextRequestId++;
        NodeMessage message = requestFactory.apply(requestId);
        requestsById.put(requestId, new PendingRequest(node.getNanoTime(), message, callback));
        session.sendMessage(message);
    }

    void completeRequest(CoordinatorMessage.Reply reply) {
        PendingRequest request = requestsById.remove(reply.requestId());
        if (request != null) {
            request.callback.accept(reply);
        }
    }

    /**
     * The requests of an earlier connection get no reply, and librdkafka's admin client retries no error. A membership
     * fails instead, since it may lack members that only could not reach this node.
     */
    void repeatRequests() {
        new TreeMap<>(requestsById).forEach((requestId, request) -> {
            if (request.message instanceof NodeMessage.StoreMembership) {
                failRequest(requestId, "the connection to the coordinator has closed");
            } else {
                session.sendMessage(request.message);
            }
        });
    }

    void expireRequests() {
        while (!requestsById.isEmpty()
                && node.getElapsedMs(requestsById.firstEntry().getValue().sentNs) >= TIMEOUT_MS) {
            failRequest(requestsById.firstKey(), "the coordinator has not answered within " + TIMEOUT_MS + " ms");
        }
    }

    private void failRequest(long requestId, String detail) {
        completeRequest(new CoordinatorMessage.Reply(
                requestId, CoordinatorMessage.Reply.Status.UNAVAILABLE, detail, List.of()));
    }
}
