package dev.gangway.log.kafka.topology;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** An immutable index of the topology as Kafka clients see it: without changelog topics. */
public final class ClusterView {
    private final String localNodeId;
    private final String clusterId;
    private final long clusterHash;
    private final int leaderEpoch;
    private final Map<String, TopicInfo> topicsByName = new LinkedHashMap<>();
    private final Map<Integer, TopicInfo> topicsById = new HashMap<>();
    private final Map<Integer, ShardInfo> shards = new HashMap<>();
    private final Map<String, LogNodeInfo> nodes = new HashMap<>();
    private final List<LogNodeInfo> liveNodes;

    ClusterView(String localNodeId, LogTopology topology) {
        this.localNodeId = localNodeId;
        clusterId = topology.clusterId();
        clusterHash = createTopicUuid(clusterId, 0).getMostSignificantBits();
        leaderEpoch = (int) Math.min(topology.version(), Integer.MAX_VALUE);
        for (TopicInfo topic : topology.topics()) {
            if (topic.kind() != TopicKind.CHANGELOG) {
                topicsByName.put(topic.name(), topic);
                topicsById.put(topic.id(), topic);
            }
        }
        topology.shards().forEach(shard -> shards.put(shard.id(), shard));
        topology.nodes().forEach(node -> nodes.put(node.id(), node));
        liveNodes = topology.nodes().stream().filter(this::isLive).toList();
    }

    public String getClusterId() {
        return clusterId;
    }

    public Collection<TopicInfo> getTopics() {
        return topicsByName.values();
    }

    public @Nullable TopicInfo findTopic(String name) {
        return topicsByName.get(name);
    }

    public @Nullable TopicInfo findTopic(int id) {
        return topicsById.get(id);
    }

    /** Newer requests identify a topic by {@code uuid}. In older ones it is zero. */
    public @Nullable TopicInfo findTopic(@Nullable String name, Uuid uuid) {
        if (uuid.equals(Uuid.ZERO_UUID)) {
            return topicsByName.get(name);
        }
        TopicInfo topic = findTopic((int) uuid.getLeastSignificantBits());
        return topic != null && getUuid(topic).equals(uuid) ? topic : null;
    }

    /** Null unless the topic exists and has {@code partition}. */
    public @Nullable TopicInfo findTopicOfPartition(String name, Uuid uuid, int partition) {
        TopicInfo topic = findTopic(name, uuid);
        return topic != null && topic.hasPartition(partition) ? topic : null;
    }

    /** The error for a topic or partition that was not found. */
    public Errors explainMissingTopic(Uuid uuid) {
        return uuid.equals(Uuid.ZERO_UUID) || findTopic(null, uuid) != null
                ? Errors.UNKNOWN_TOPIC_OR_PARTITION
                : Errors.UNKNOWN_TOPIC_ID;
    }

    public Uuid getUuid(TopicInfo topic) {
        return new Uuid(clusterHash, topic.id());
    }

    /**
     * Kafka's topic id. It is unique because a cluster never reuses a {@code topicId}. Its first bit is 0, so that its
     * text does not begin with a dash.
     */
    public static Uuid createTopicUuid(String clusterId, int topicId) {
        return new Uuid(UUID.nameUUIDFromBytes(clusterId.getBytes(UTF_8)).getMostSignificantBits() >>> 1, topicId);
    }

    public @Nullable ShardInfo findShard(int shardId) {
        return shards.get(shardId);
    }

    /** Whether this node is the appointed leader, which it is before it has finished taking over. */
    public boolean isAppointedLeader(int shardId) {
        ShardInfo shard = shards.get(shardId);
        return shard != null && shard.leader().equals(localNodeId);
    }

    /**
     * Kafka's leader epoch of every partition. Clients only compare it with the last one that they saw for the topic's
     * name. It is the topology's version, which unlike a shard's epoch also grows when a topic is deleted and created.
     */
    public int getLeaderEpoch() {
        return leaderEpoch;
    }

    /** Null unless the shard's leader is alive. */
    @Nullable
    LogNodeInfo findLiveLeader(int shardId) {
        ShardInfo shard = shards.get(shardId);
        LogNodeInfo leader = shard == null ? null : nodes.get(shard.leader());
        return leader != null && isLive(leader) ? leader : null;
    }

    String getLocalNodeId() {
        return localNodeId;
    }

    Collection<LogNodeInfo> getNodes() {
        return nodes.values();
    }

    public @Nullable LogNodeInfo findNode(String nodeId) {
        return nodes.get(nodeId);
    }

    public List<LogNodeInfo> getLiveNodes() {
        return liveNodes;
    }

    public boolean isLive(LogNodeInfo node) {
        return node.alive() || isLocal(node);
    }

    public boolean isLocal(LogNodeInfo node) {
        return node.id().equals(localNodeId);
    }
}
