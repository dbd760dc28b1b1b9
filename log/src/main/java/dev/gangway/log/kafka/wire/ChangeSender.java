package dev.gangway.log.kafka.wire;

import dev.gangway.log.service.PartitionService;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.control.CoordinatorMessage.Reply;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.control.NodeMessage.Origin;
import dev.gangway.runtime.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Forwards the changes of one client connection. Each is conditional on the state at a time that precedes its sending.
 *
 * <p>A proxy may delay any part of a connection, even its start. But a client that sends ApiVersions waits for the
 * response, so its requests are newer than that. Such a connection is closed after a refusal, since more delayed
 * requests may follow. kafka-python and kafkajs open most connections without that handshake, and do not always recover
 * from a close. Their requests count as newer than the last response behind which no request has waited.
 */
public final class ChangeSender {
    /** Further requests that were delayed with a refused one arrive meanwhile, and so do not pass for its retry. */
    private static final long REFUSAL_DELAY_NS = 100_000_000;

    private final long connectionId;
    private final PartitionService service;
    private final EventLoop loop;
    private final long acceptedNs;
    private final Set<Integer> createdTopicIds = new HashSet<>();
    /** The time that precedes the requests, and the topology and the coordinator's version by then. */
    private long referenceNs;

    private long topologyVersion = -1;
    private int maxTopicId = -1;
    private long version;
    private boolean hasHandshake;
    private boolean refused;
    private boolean closed;

    ChangeSender(long connectionId, PartitionService service, EventLoop loop) {
        this.connectionId = connectionId;
        this.service = service;
        this.loop = loop;
        acceptedNs = loop.getNanoTime();
        referenceNs = acceptedNs - Long.MAX_VALUE / 2;
    }

    /** For a response behind which no request has waited. */
    void recordResponse(boolean isHandshake) {
        LogTopology topology = service.getTopology();
        if (hasHandshake || topology == null) {
            return;
        }
        hasHandshake = isHandshake;
        referenceNs = loop.getNanoTime();
        if (topology.version() != topologyVersion) {
            topologyVersion = topology.version();
            maxTopicId =
                    topology.topics().stream().mapToInt(TopicInfo::id).max().orElse(-1);
        }
    }

    void recordClose() {
        closed = true;
    }

    boolean mustClose() {
        return refused && hasHandshake;
    }

    public boolean hasHandshake() {
        return hasHandshake;
    }

    /** For a request that may be the first on its connection, and that its client would not retry. */
    public void trustAcceptTime() {
        referenceNs += Math.max(0, acceptedNs - referenceNs);
    }

    public void recordCreation(int topicId, Predicate<Integer> exists) {
        createdTopicIds.removeIf(exists.negate());
        createdTopicIds.add(topicId);
    }

    /** Whether the topic was created before the running request was sent. */
    public boolean isOlderThanRequest(TopicInfo topic) {
        return topic.id() <= maxTopicId || createdTopicIds.contains(topic.id());
    }

    /**
     * Yields {@code SUPERSEDED} if a conflicting change may be newer than the request, or if the client has left.
     *
     * @param messageFactory receives the request id
     */
    public void sendChange(BiFunction<Long, Origin, NodeMessage> messageFactory, Consumer<Reply> callback) {
        if (closed) {
            callback.accept(new Reply(0, Reply.Status.SUPERSEDED, "", List.of()));
            return;
        }
        service.requestCoordinator(
                requestId -> messageFactory.apply(requestId, new Origin(connectionId, version)), reply -> {
                    boolean conflicts = reply.status() == Reply.Status.SUPERSEDED;
                    if (conflicts && reply.ageNs() > loop.getNanoTime() - referenceNs) {
                        version = reply.version();
                        sendChange(messageFactory, callback);
                    } else if (conflicts) {
                        refused = true;
                        loop.scheduleTask(REFUSAL_DELAY_NS, () -> callback.accept(reply));
                    } else {
                        callback.accept(reply);
                    }
                });
    }
}
