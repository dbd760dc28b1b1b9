package dev.gangway.coordinator.shard;

import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicKind;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts the shards that each log node is appointed to lead. */
final class LeaderCounts {
    private record Key(String nodeId, long jobId, TopicKind kind, List<String> targetReplicas) {}

    private record KindKey(String nodeId, TopicKind kind) {}

    private final Map<KindKey, Integer> countsByKind = new HashMap<>();
    private final Map<Key, Integer> countsByKey = new HashMap<>();

    LeaderCounts(Collection<ShardInfo> shards) {
        shards.forEach(shard -> addCounts(shard, 1));
    }

    void replaceShard(ShardInfo previous, ShardInfo next) {
        addCounts(previous, -1);
        addCounts(next, 1);
    }

    private void addCounts(ShardInfo shard, int increment) {
        countsByKind.merge(new KindKey(shard.leader(), shard.kind()), increment, Integer::sum);
        countsByKey.merge(
                new Key(shard.leader(), shard.jobId(), shard.kind(), shard.targetReplicas()), increment, Integer::sum);
    }

    int countShards(String nodeId) {
        return Arrays.stream(TopicKind.values())
                .mapToInt(kind -> countShards(nodeId, kind))
                .sum();
    }

    int countShards(String nodeId, TopicKind kind) {
        return countsByKind.getOrDefault(new KindKey(nodeId, kind), 0);
    }

    /** Whether the node leads a shard of another kind with the job and the target replicas of {@code shard}. */
    boolean leadsPairedShard(String nodeId, ShardInfo shard) {
        return Arrays.stream(TopicKind.values())
                .anyMatch(kind -> kind != shard.kind()
                        && countsByKey.getOrDefault(new Key(nodeId, shard.jobId(), kind, shard.targetReplicas()), 0)
                                > 0);
    }
}
