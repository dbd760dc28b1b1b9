package dev.gangway.log.kafka.topology;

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
import org.jspecify.annotations.Nullable;

/** An immutable index of the topology as Kafka clients see it: without changelog topics. */
public final class ClusterView {
    private final String localNodeId;
    private final String clusterId;
    private final Map<String, TopicInfo> topicsByName = new LinkedHashMap<>();
    private final Map<Integer, TopicInfo> topicsById = new HashMap<>();
    private final Map<Integer, ShardInfo> shards = new HashMap<>();
    private final Map<String, LogNodeInfo> nodes = new HashMap<>();
    private final List<LogNodeInfo> liveNodes;

    ClusterView(String localNodeId, LogTopology topology) {
        this.localNodeId = localNodeId;
        clusterId = topology.clusterId();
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

    /** Null unless the topic exists and has {@code partition}. */
    public @Nullable TopicInfo findTopicOfPartition(String name, int partition) {
        TopicInfo topic = findTopic(name);
        return topic != null && topic.hasPartition(partition) ? topic : null;
    }

    public @Nullable ShardInfo findShard(int shardId) {
        return shards.get(shardId);
    }

    /** Whether this node is the appointed leader, which it is before it has finished taking over. */
    public boolean isAppointedLeader(int shardId) {
        ShardInfo shard = shards.get(shardId);
        return shard != null && shard.leader().equals(localNodeId);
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
