package dev.gangway.protocol.cluster;

import java.util.List;
import java.util.stream.Stream;

/**
 * The recorded decisions that entitle a log node to delete the files of a shard. Nothing else does.
 *
 * @param shardIds the shards whose topics were all deleted
 * @param retiredReplicas the copies of existing shards that were replaced
 */
public record ShardDeletions(IdRanges shardIds, List<RetiredReplica> retiredReplicas) {
    public static final ShardDeletions NONE = new ShardDeletions(IdRanges.EMPTY, List.of());

    public record RetiredReplica(int shardId, String nodeId) {}

    public boolean includesCopy(int shardId, String nodeId) {
        return shardIds.containsId(shardId) || retiredReplicas.contains(new RetiredReplica(shardId, nodeId));
    }

    public ShardDeletions addShard(int shardId) {
        return new ShardDeletions(
                shardIds.addId(shardId),
                retiredReplicas.stream()
                        .filter(replica -> replica.shardId != shardId)
                        .toList());
    }

    /** Retires the replicaNodes that {@code next} drops, and reinstates those that it adds. */
    public ShardDeletions applyPlacement(ShardInfo previous, ShardInfo next) {
        List<String> replicaNodes = next.listReplicaNodes();
        Stream<RetiredReplica> candidates = Stream.concat(
                retiredReplicas.stream(),
                previous.listReplicaNodes().stream().map(nodeId -> new RetiredReplica(next.id(), nodeId)));
        return new ShardDeletions(
                shardIds,
                candidates
                        .filter(replica -> replica.shardId != next.id() || !replicaNodes.contains(replica.nodeId))
                        .toList());
    }
}
