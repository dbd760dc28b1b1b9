package dev.gangway.worker.log;

import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One data loop's requests to the log. It follows shard leaders and repeats a request until it has a final answer, so a
 * log failover is only a delay to its callers. The requests of one shard are sent, and repeated, in submission order.
 * Changelog reads have connections of their own, so that no input or acknowledgement waits behind their large responses.
 */
public final class LogClient {
    private static final long MIN_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long MAX_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A connection with requests in flight that is silent for this long is replaced. */
    private static final long SILENCE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

    private final Environment environment;
    private final Map<Integer, ShardQueue> queuesByShardId = new TreeMap<>();
    private final Map<Route, NodeConnection> connectionsByRoute = new LinkedHashMap<>();
    private final Map<Integer, TopicInfo> topicsById = new HashMap<>();
    private final Map<Integer, LogNodeInfo> leadersByShardId = new HashMap<>();
    private Map<String, Long> incarnationsByNodeId = Map.of();
    private String clusterId = "";
    private long topologyVersion = -1;
    private long nextRequestId;

    /** Receives any response but a {@code RETRY} failure. The payload is valid only during the call. */
    public interface Callback {
        void onResponse(LogResponse response, ByteBuf payload);
    }

    private record Route(Address address, boolean readsChangelogs) {}

    public LogClient(Environment environment) {
        this.environment = environment;
    }

    /** Connects to any incarnation of a log node. */
    public void updateTopology(LogTopology topology) {
        updateTopology(topology, Map.of());
    }

    public void updateTopology(LogTopology topology, Map<String, Long> newIncarnationsByNodeId) {
        if (topology.version() <= topologyVersion) {
            return;
        }
        topologyVersion = topology.version();
        clusterId = topology.clusterId();
        incarnationsByNodeId = newIncarnationsByNodeId;
        topicsById.clear();
        topology.topics().forEach(topic -> topicsById.put(topic.id(), topic));
        leadersByShardId.clear();
        for (ShardInfo shard : topology.shards()) {
            topology.nodes().stream()
                    .filter(node -> node.id().equals(shard.leader()))
                    .forEach(node -> leadersByShardId.put(shard.id(), node));
        }
        queuesByShardId.values().removeIf(queue -> queue.requests.isEmpty());
        queuesByShardId.values().forEach(ShardQueue::followLeader);
    }

    /** The next topology replaces the current one, whatever its version. */
    public void resetTopologyVersion() {
        topologyVersion = -1;
    }

    public long getTopologyVersion() {
        return topologyVersion;
    }

    public boolean hasTopic(int topicId) {
        return topicsById.containsKey(topicId);
    }

    public TopicInfo getTopic(int topicId) {
        return Objects.requireNonNull(
                topicsById.get(topicId), () -> "topicId=" + topicId + " is not in topologyVersion=" + topologyVersion);
    }

    public ByteBufAllocator getAllocator() {
        return environment.network().getAllocator();
    }

    /**
     * Takes ownership of {@code payload}.
     *
     * @param owner identifies the request in {@link #cancelRequests} and {@link #listAwaitedNodes}
     * @param factory builds the request for a given request id
     */
    public void submitRequest(
            Object owner, int shardId, LongFunction<LogRequest> factory, ByteBuf payload, Callback callback) {
        ShardQueue queue = queuesByShardId.get(shardId);
        if (queue == null) {
            queue = new ShardQueue(shardId);
            queuesByShardId.put(shardId, queue);
        }
        Request request = new Request(owner, queue, factory, payload, callback);
        queue.requests.add(request);
        if (queue.retryTimer == null) {
            queue.sendRequest(request);
        }
    }

    /**
     * Stops reading the connections on which only {@code owner} awaits answers, so that these do not wake the loop. Another
     * owner's request on such a connection resumes it.
     */
    void pauseAnswers(Object owner) {
        for (NodeConnection node : connectionsByRoute.values()) {
            if (node.pausingOwner == null && node.hasOnlyRequestsOf(owner)) {
                node.setPausingOwner(owner);
            }
        }
    }

    void resumeAnswers(Object owner) {
        for (NodeConnection node : connectionsByRoute.values()) {
            if (owner.equals(node.pausingOwner)) {
                node.setPausingOwner(null);
            }
        }
    }

    /** Their callbacks will not run. A request that was already sent may still take effect. */
    public void cancelRequests(Object owner) {
        resumeAnswers(owner);
        for (ShardQueue queue : queuesByShardId.values()) {
            List.copyOf(queue.requests).stream()
                    .filter(request -> request.owner.equals(owner))
                    .forEach(Request::finishRequest);
        }
    }

    /** The leaders that have not answered a request of {@code owner}. */
    public List<String> listAwaitedNodes(Object owner) {
        return queuesByShardId.values().stream()
                .filter(queue -> queue.requests.stream().anyMatch(request -> request.owner.equals(owner)))
                .map(queue -> leadersByShardId.get(queue.shardId))
                .filter(Objects::nonNull)
                .map(LogNodeInfo::id)
                .distinct()
                .toList();
    }

    /** Called periodically. */
    public void replaceSilentConnections() {
        long nowNs = environment.loop().getNanoTime();
        for (NodeConnection node : new ArrayList<>(connectionsByRoute.values())) {
            if (nowNs - node.lastActivityNs > SILENCE_TIMEOUT_NS && !node.requestsById.isEmpty()) {
                node.connection.close();
                node.onClose();
            }
        }
    }

    private static final class Request {
        final Object owner;
        final ShardQueue queue;
        final LongFunction<LogRequest> factory;
        final ByteBuf payload;
        final Callback callback;

        @Nullable
        NodeConnection node;

        long requestId;

        Request(Object owner, ShardQueue queue, LongFunction<LogRequest> factory, ByteBuf payload, Callback callback) {
            this.owner = owner;
            this.queue = queue;
            this.factory = factory;
            this.payload = payload;
            this.callback = callback;
        }

        /** Ignores any answer to the copy that is in flight. */
        void detachFromNode() {
            if (node != null) {
                node.requestsById.remove(requestId);
                node = null;
            }
        }

        void finishRequest() {
            detachFromNode();
            queue.requests.remove(this);
            payload.release();
        }
    }

    private final class ShardQueue {
        final int shardId;
        final ArrayDeque<Request> requests = new ArrayDeque<>();
        EventLoop.@Nullable Timer retryTimer;
        long backoffNs = MIN_BACKOFF_NS;

        /** The connection of the last request, which saves the lookup of its route. */
        @Nullable
        NodeConnection lastNode;

        ShardQueue(int shardId) {
            this.shardId = shardId;
        }

        void sendRequest(Request request) {
            LogNodeInfo leader = leadersByShardId.get(shardId);
            if (leader == null) {
                scheduleRetry();
            } else {
                request.requestId = nextRequestId++;
                LogRequest message = request.factory.apply(request.requestId);
                getOrConnect(leader, message instanceof LogRequest.FetchChangelog)
                        .sendRequest(request, message);
            }
        }

        private NodeConnection getOrConnect(LogNodeInfo leader, boolean readsChangelogs) {
            NodeConnection node = lastNode;
            if (node == null || node.closed || node.route.readsChangelogs != readsChangelogs) {
                node = connectionsByRoute.computeIfAbsent(
                        new Route(leader.address(), readsChangelogs), route -> new NodeConnection(route, leader.id()));
                lastNode = node;
            }
            return node;
        }

        void scheduleRetry() {
            if (retryTimer == null) {
                retryTimer = environment.loop().scheduleTask(backoffNs, this::sendDetachedRequests);
                backoffNs = Math.min(2 * backoffNs, MAX_BACKOFF_NS);
            }
        }

        void followLeader() {
            lastNode = null;
            LogNodeInfo leader = leadersByShardId.get(shardId);
            for (Request request : requests) {
                if (request.node != null && (leader == null || !request.node.route.address.equals(leader.address()))) {
                    request.detachFromNode();
                }
            }
            backoffNs = MIN_BACKOFF_NS;
            sendDetachedRequests();
        }

        private void sendDetachedRequests() {
            if (retryTimer != null) {
                retryTimer.cancel();
                retryTimer = null;
            }
            for (Request request : requests) {
                if (request.node == null) {
                    sendRequest(request);
                }
            }
        }
    }

    private final class NodeConnection implements Connection.Listener {
        final Route route;
        final Map<Long, Request> requestsById = new LinkedHashMap<>();
        final Connection connection;
        long lastActivityNs;
        boolean closed;

        /** Null while the connection is read. */
        @Nullable
        Object pausingOwner;

        NodeConnection(Route route, String nodeId) {
            this.route = route;
            connection = environment.network().connect(route.address, this);
            connection.sendFrame(LogRequest.CODEC.encodeMessage(
                    getAllocator(), new LogRequest.Hello(clusterId, nodeId, incarnationsByNodeId.get(nodeId))));
        }

        boolean hasOnlyRequestsOf(Object owner) {
            for (Request request : requestsById.values()) {
                if (!request.owner.equals(owner)) {
                    return false;
                }
            }
            return !requestsById.isEmpty();
        }

        void setPausingOwner(@Nullable Object owner) {
            pausingOwner = owner;
            connection.setReadEnabled(owner == null);
        }

        void sendRequest(Request request, LogRequest message) {
            if (pausingOwner != null && !pausingOwner.equals(request.owner)) {
                setPausingOwner(null);
            }
            if (requestsById.isEmpty()) {
                lastActivityNs = environment.loop().getNanoTime();
            }
            request.node = this;
            requestsById.put(request.requestId, request);
            ByteBuf header = LogRequest.CODEC.encodeMessage(getAllocator(), message);
            connection.sendFrame(header, request.payload.retainedDuplicate());
        }

        @Override
        public void onFrame(ByteBuf frame) {
            lastActivityNs = environment.loop().getNanoTime();
            LogResponse response = LogResponse.CODEC.decodeMessage(frame);
            Request request = requestsById.get(response.requestId());
            if (request == null) {
                return;
            }
            if (response instanceof LogResponse.Failure failure && failure.code() == LogResponse.Code.RETRY) {
                request.detachFromNode();
                request.queue.scheduleRetry();
                return;
            }
            request.queue.backoffNs = MIN_BACKOFF_NS;
            request.finishRequest();
            request.callback.onResponse(response, frame);
        }

        @Override
        public void onClose() {
            closed = true;
            connectionsByRoute.remove(route);
            for (Request request : List.copyOf(requestsById.values())) {
                request.detachFromNode();
                request.queue.scheduleRetry();
            }
        }
    }
}
