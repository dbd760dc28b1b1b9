package dev.gangway.log.warmup;

import dev.gangway.log.LogNode;
import dev.gangway.log.kafka.KafkaEndpoint;
import dev.gangway.log.node.LogNodeConfig;
import dev.gangway.protocol.cluster.JobFence;
import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.RetentionPin;
import dev.gangway.protocol.cluster.ShardDeletions;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.ShardReport;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.wire.VersionRange;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** A leader and a follower of one input and one output topic, and the part of a coordinator that they need. */
final class ScratchCluster {
    static final int PARTITION_COUNT = 32;
    static final long FENCE = 1;
    static final TopicInfo INPUT_TOPIC = createTopic(1, TopicKind.INPUT);
    static final TopicInfo OUTPUT_TOPIC = createTopic(2, TopicKind.OUTPUT);
    static final LogNodeInfo LEADER = createNodeInfo("leader", 0);

    static final List<LogNodeInfo> NODES = List.of(LEADER, createNodeInfo("follower", 1));
    private static final List<TopicInfo> TOPICS = List.of(INPUT_TOPIC, OUTPUT_TOPIC);
    static final String CLUSTER_ID = "warm-up";

    private static final Address COORDINATOR_ADDRESS = new Address("coordinator", 1);
    private static final long JOB_ID = 1;
    private static final long SEGMENT_BYTES = 2 << 20;
    private static final long CACHE_BYTES = 4 << 20;

    private final Environment environment;
    private final Runnable readyListener;
    private final Map<String, Session> sessionsByNodeId = new TreeMap<>();
    private final Map<Integer, Long> fencesByLedShardId = new TreeMap<>();
    private LogNodeInfo leader = LEADER;
    private long leaderEpoch = 1;
    private boolean ready;

    private record Session(Connection connection, long incarnation) {}

    /** {@code readyListener} runs once, when the leader serves both topics. */
    ScratchCluster(Environment environment, Runnable readyListener) {
        this.environment = environment;
        this.readyListener = readyListener;
    }

    /** The topic has one shard, with the same id. */
    private static TopicInfo createTopic(int id, TopicKind kind) {
        return new TopicInfo(
                id, "topic-" + id, kind, PARTITION_COUNT, List.of(id), TimeUnit.DAYS.toMillis(1), TopicInfo.UNLIMITED);
    }

    private static LogNodeInfo createNodeInfo(String id, int brokerId) {
        return new LogNodeInfo(id, brokerId, new Address(id, 1), new Address(id, 2), true);
    }

    void start() {
        environment.network().listen(COORDINATOR_ADDRESS, connection -> new Connection.Listener() {
            @Override
            public void onFrame(ByteBuf frame) {
                handleMessage(connection, NodeMessage.CODEC.decodeMessage(frame));
            }

            @Override
            public void onClose() {}
        });
        for (LogNodeInfo info : NODES) {
            LogNodeConfig config = new LogNodeConfig(
                            info.id(), info.id(), info.address(), info.kafkaAddress(), List.of(COORDINATOR_ADDRESS))
                    .withSegmentBytes(SEGMENT_BYTES)
                    .withCacheBytes(CACHE_BYTES);
            LogNode node = new LogNode(config, environment, new DiscardingDisk(environment.loop()));
            node.start();
            new KafkaEndpoint(info.id(), info.kafkaAddress(), environment, node.getPartitionService()).start();
        }
    }

    private void handleMessage(Connection connection, NodeMessage message) {
        sendMessage(
                connection, new CoordinatorMessage.Heartbeat(environment.loop().getCurrentTimeMs(), false));
        if (message instanceof NodeMessage.RegisterLogNode registration) {
            sessionsByNodeId.put(registration.nodeId(), new Session(connection, registration.incarnation()));
            if (sessionsByNodeId.size() == NODES.size()) {
                publishAssignment();
            }
        } else if (message instanceof NodeMessage.LogHeartbeat heartbeat && !ready) {
            heartbeat.shards().stream()
                    .filter(report -> report.state() == ShardReport.State.LEADING)
                    .forEach(report -> fencesByLedShardId.put(report.shardId(), report.fence()));
            ready = fencesByLedShardId.size() == TOPICS.size() && fencesByLedShardId.containsValue(FENCE);
            if (ready) {
                readyListener.run();
            }
        }
    }

    /** Moves both shards. */
    void appointLeader(LogNodeInfo node) {
        leader = node;
        leaderEpoch++;
        publishAssignment();
    }

    private void publishAssignment() {
        List<ShardInfo> shards = TOPICS.stream().map(this::createShardInfo).toList();
        broadcastMessage(new CoordinatorMessage.LogAssignment(
                new LogTopology(
                        CLUSTER_ID, leaderEpoch, NODES, TOPICS, shards, ShardDeletions.NONE, VersionRange.VERSION_8),
                List.of(new JobFence(JOB_ID, FENCE, 0, false)),
                // Only a topic that a job reads is forwarded. This pin retains nothing.
                List.of(new RetentionPin("job", INPUT_TOPIC.id(), new long[0], Long.MAX_VALUE)),
                List.of()));
    }

    private ShardInfo createShardInfo(TopicInfo topic) {
        return new ShardInfo(
                topic.id(),
                topic.kind(),
                topic.kind() == TopicKind.INPUT ? 0 : JOB_ID,
                NODES.stream().map(LogNodeInfo::id).toList(),
                leader.id(),
                Objects.requireNonNull(sessionsByNodeId.get(leader.id())).incarnation,
                leaderEpoch,
                sessionsByNodeId.values().stream().map(Session::incarnation).toList(),
                List.of());
    }

    private void broadcastMessage(CoordinatorMessage message) {
        sessionsByNodeId.values().forEach(session -> sendMessage(session.connection, message));
    }

    private void sendMessage(Connection connection, CoordinatorMessage message) {
        connection.sendFrame(
                CoordinatorMessage.CODEC.encodeMessage(environment.network().getAllocator(), message));
    }
}
