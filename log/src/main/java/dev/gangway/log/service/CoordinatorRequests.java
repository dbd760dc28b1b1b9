package dev.gangway.log.service;

import dev.gangway.log.replication.LocalNode;
import dev.gangway.protocol.control.ConsumerOffset;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.CoordinatorSession;
import dev.gangway.protocol.control.GroupMembership;
import dev.gangway.protocol.control.NodeMessage;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The Kafka endpoint's requests that the coordinator has not answered yet. */
final class CoordinatorRequests {
    private static final long TIMEOUT_MS = 5_000;

    /** An expedited request fails once the coordinator has answered nothing for this long. */
    private static final long SILENCE_TIMEOUT_MS = 1_000;

    private static final long MAX_PENDING_BYTES = 32 << 20;

    /** Includes the client's request that the callback holds. It limits the requests to about 10,000. */
    private static final int REQUEST_BYTES = 3 << 10;

    /** For each offset, member and protocol. */
    private static final int ELEMENT_BYTES = 128;

    private final LocalNode node;
    private final CoordinatorSession session;
    private final NavigableMap<Long, PendingRequest> requestsById = new TreeMap<>();
    private long nextRequestId;
    private long pendingBytes;
    private final NavigableSet<Long> expeditedIds = new TreeSet<>();

    /** Since when requests have had no reply, or null. A timeout does not reset it. */
    private @Nullable Long silenceStartNs;

    private record PendingRequest(long sentNs, NodeMessage message, Consumer<CoordinatorMessage.Reply> callback) {}

    CoordinatorRequests(LocalNode node, CoordinatorSession session) {
        this.node = node;
        this.session = session;
        nextRequestId = node.getLoop().getRandom().nextLong(1, Long.MAX_VALUE / 2);
    }

    /** Returns the request id. */
    long sendRequest(LongFunction<NodeMessage> requestFactory, Consumer<CoordinatorMessage.Reply> callback) {
        long requestId = nextRequestId++;
        NodeMessage message = requestFactory.apply(requestId);
        requestsById.put(requestId, new PendingRequest(node.getNanoTime(), message, callback));
        pendingBytes += estimateBytes(message);
        silenceStartNs = silenceStartNs == null ? node.getNanoTime() : silenceStartNs;
        session.sendMessage(message);
        while (pendingBytes > MAX_PENDING_BYTES && requestsById.size() > 1) {
            failRequest(requestsById.firstKey(), "too many requests wait for the coordinator");
        }
        return requestId;
    }

    /** Ignores a request that has completed. */
    void expediteRequest(long requestId) {
        if (requestsById.containsKey(requestId)) {
            expeditedIds.add(requestId);
            expireExpeditedRequests();
        }
    }

    private void expireExpeditedRequests() {
        while (!expeditedIds.isEmpty()
                && silenceStartNs != null
                && node.getElapsedMs(silenceStartNs) >= SILENCE_TIMEOUT_MS) {
            failRequest(expeditedIds.first(), "the coordinator has answered nothing for " + SILENCE_TIMEOUT_MS + " ms");
        }
    }

    private static long estimateBytes(NodeMessage message) {
        long byteCount = REQUEST_BYTES;
        if (message instanceof NodeMessage.CommitOffsets commit) {
            for (ConsumerOffset offset : commit.offsets()) {
                byteCount += ELEMENT_BYTES + offset.metadata().length();
            }
        } else if (message instanceof NodeMessage.StoreMembership store) {
            for (GroupMembership.Member member : store.membership().members()) {
                byteCount += ELEMENT_BYTES + member.assignment().length;
                for (GroupMembership.Protocol protocol : member.protocols()) {
                    byteCount += ELEMENT_BYTES + protocol.subscription().length;
                }
            }
        }
        return byteCount;
    }

    void completeRequest(CoordinatorMessage.Reply reply) {
        boolean hasOtherRequests = requestsById.size() > (requestsById.containsKey(reply.requestId()) ? 1 : 0);
        silenceStartNs = hasOtherRequests ? node.getNanoTime() : null;
        deliverReply(reply);
    }

    private void deliverReply(CoordinatorMessage.Reply reply) {
        expeditedIds.remove(reply.requestId());
        PendingRequest request = requestsById.remove(reply.requestId());
        if (request != null) {
            pendingBytes -= estimateBytes(request.message);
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
        expireExpeditedRequests();
        while (!requestsById.isEmpty()
                && node.getElapsedMs(requestsById.firstEntry().getValue().sentNs) >= TIMEOUT_MS) {
            failRequest(requestsById.firstKey(), "the coordinator has not answered within " + TIMEOUT_MS + " ms");
        }
    }

    private void failRequest(long requestId, String detail) {
        deliverReply(new CoordinatorMessage.Reply(
                requestId, CoordinatorMessage.Reply.Status.UNAVAILABLE, detail, List.of()));
    }
}
