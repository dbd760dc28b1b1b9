package dev.gangway.log.kafka.wire;

import dev.gangway.log.node.PartitionService;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.control.CoordinatorMessage.Reply;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.control.NodeMessage.Origin;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * Forwards the changes of one client connection. Each is conditional on the state at the reference time, at which the
 * client had not yet abandoned the request.
 *
 * <p>A client waits for the ApiVersions response, so that is the first reference time. After a conflict, the client's
 * host must acknowledge the first byte of the response, which a closed socket does not. The time of that probe is the
 * new reference time. A proxy acknowledges too, so a client that retries gets a refusal and a new connection instead.
 */
public final class ChangeSender {
    /** Before a probe, so that a close has several round trips to pass a proxy. */
    private static final long CLOSE_TIMEOUT_NS = 750_000_000;

    private final long connectionId;
    private final Connection connection;
    private final PartitionService service;
    private final EventLoop loop;
    private final Set<Integer> createdTopicIds = new HashSet<>();
    private final List<Runnable> retriesAwaitingProbe = new ArrayList<>();
    /** The reference time, and the last topic and a version of the coordinator's history that precede it. */
    private long referenceNs;

    private int maxTopicId = -1;
    private long version;
    private boolean hasHandshake;
    private boolean clientRetries;
    private boolean probed;
    private boolean isDeletingGroups;
    private boolean refused;
    private boolean closed;
    private long lastRequestId;

    ChangeSender(long connectionId, Connection connection, PartitionService service, EventLoop loop) {
        this.connectionId = connectionId;
        this.connection = connection;
        this.service = service;
        this.loop = loop;
        // The accept is no reference time: the network may have delayed the whole connection.
        referenceNs = loop.getNanoTime() - Long.MAX_VALUE / 2;
    }

    void recordResponse(ApiMessage requestBody, boolean hasPendingRequests) {
        probed = false;
        isDeletingGroups = false;
        if (requestBody instanceof ApiVersionsRequestData handshake && !hasHandshake && !hasPendingRequests) {
            hasHandshake = true;
            clientRetries = handshake.clientSoftwareName().equals("apache-kafka-java");
            referenceNs = loop.getNanoTime();
            maxTopicId = findMaxTopicId();
        }
    }

    /** Every consumer retries a refused commit, but only a handshake gives its next connection a reference time. */
    public void recordMemberCommit() {
        clientRetries = hasHandshake;
    }

    /** For a client that retries, every later commit then remains a conflict after the probe, also one of an older connection. */
    public void recordGroupDeletion() {
        isDeletingGroups = true;
    }

    void recordClose() {
        closed = true;
        runRetries();
    }

    boolean mustClose() {
        return refused && clientRetries;
    }

    public void recordCreation(int topicId, Predicate<Integer> exists) {
        createdTopicIds.removeIf(exists.negate());
        createdTopicIds.add(topicId);
    }

    /** Whether the topic was created before the reference time, or through this connection. */
    public boolean isKnownTopic(TopicInfo topic) {
        return topic.id() <= maxTopicId || createdTopicIds.contains(topic.id());
    }

    /**
     * Calls exactly one of {@code retry} and {@code callback}. The reply is {@code SUPERSEDED} if a conflict remains after
     * the probe, or if the client has left.
     *
     * @param messageFactory receives the request id
     */
    public void sendChange(
            BiFunction<Long, Origin, NodeMessage> messageFactory, Runnable retry, Consumer<Reply> callback) {
        if (closed) {
            callback.accept(new Reply(0, Reply.Status.SUPERSEDED, "", List.of()));
            return;
        }
        boolean wasProbed = probed;
        Origin origin = new Origin(connectionId, version, probed && !(isDeletingGroups && clientRetries));
        long sentNs = loop.getNanoTime();
        lastRequestId = service.requestCoordinator(requestId -> messageFactory.apply(requestId, origin), reply -> {
            if (reply.status() != Reply.Status.SUPERSEDED || closed) {
                callback.accept(reply);
            } else if (reply.ageNs() > loop.getNanoTime() - referenceNs) {
                version = reply.version();
                retry.run();
            } else if (wasProbed && loop.getNanoTime() - sentNs < CLOSE_TIMEOUT_NS) {
                // A slower reply is requested again, since its delay makes a change before the probe seem newer.
                refused = true;
                callback.accept(reply);
            } else if (probed) {
                retry.run();
            } else {
                retriesAwaitingProbe.add(retry);
                if (retriesAwaitingProbe.size() == 1) {
                    loop.scheduleTask(CLOSE_TIMEOUT_NS, this::probeClient);
                }
            }
        });
    }

    /** Lets the last change fail as soon as the coordinator is silent. */
    public void expediteChange() {
        service.expediteRequest(lastRequestId);
    }

    private void probeClient() {
        long probeNs = loop.getNanoTime();
        int probeTopicId = findMaxTopicId();
        connection.probePeer(() -> {
            probed = true;
            if (!clientRetries) {
                referenceNs = probeNs;
                maxTopicId = probeTopicId;
            }
            runRetries();
        });
    }

    private void runRetries() {
        List<Runnable> retries = List.copyOf(retriesAwaitingProbe);
        retriesAwaitingProbe.clear();
        retries.forEach(Runnable::run);
    }

    private int findMaxTopicId() {
        LogTopology topology = service.getTopology();
        return topology == null
                ? -1
                : topology.topics().stream().mapToInt(TopicInfo::id).max().orElse(-1);
    }
}
