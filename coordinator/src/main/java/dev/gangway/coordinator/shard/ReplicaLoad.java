package dev.gangway.coordinator.shard;

import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts each log node's target replicas and preferred leaderships. Kinds differ in size, so each is counted apart. */
final class ReplicaLoad {
    private record Key(String nodeId, TopicKind kind) {}

    private final Map<Key, Integer> replicaCounts = new HashMap<>();
    private final Map<Key, Integer> leaderCounts = new HashMap<>();

    ReplicaLoad(Metadata metadata) {
        metadata.getShards().forEach(shard -> addCounts(shard, 1));
    }

    void replaceShard(ShardInfo previous, ShardInfo next) {
        addCounts(previous, -1);
        addCounts(next, 1);
    }

    private void addCounts(ShardInfo shard, int increment) {
        List<String> nodeIds = shard.targetReplicas();
        nodeIds.forEach(nodeId -> replicaCounts.merge(new Key(nodeId, shard.kind()), increment, Integer::sum));
        leaderCounts.merge(new Key(nodeIds.get(0), shard.kind()), increment, Integer::sum);
    }

    int countReplicas(String nodeId, TopicKind kind) {
        return replicaCounts.getOrDefault(new Key(nodeId, kind), 0);
    }

    int countReplicas(String nodeId) {
        return sumCounts(replicaCounts, nodeId);
    }

    int countLeaders(String nodeId, TopicKind kind) {
        return leaderCounts.getOrDefault(new Key(nodeId, kind), 0);
    }

    int countLeaders(String nodeId) {
        return sumCounts(leaderCounts, nodeId);
    }

    private static int sumCounts(Map<Key, Integer> counts, String nodeId) {
        int sum = 0;
        for (TopicKind kind : TopicKind.values()) {
            sum += counts.getOrDefault(new Key(nodeId, kind), 0);
        }
        return sum;
    }
}
