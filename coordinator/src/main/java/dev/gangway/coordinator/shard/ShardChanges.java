package dev.gangway.coordinator.shard;

import dev.gangway.coordinator.membership.Session;
import dev.gangway.protocol.cluster.ShardInfo;
import java.util.List;
import java.util.stream.Stream;

/** Derives the next {@link ShardInfo} of a shard. */
public final class ShardChanges {
    private ShardChanges() {}

    public static ShardInfo setAbandonedReplicas(ShardInfo shard, List<String> abandonedReplicas) {
        return beginEpoch(shard, shard.leader(), shard.leaderIncarnation(), abandonedReplicas);
    }

    static ShardInfo appointLeader(ShardInfo shard, Session leader) {
        return beginEpoch(shard, leader.getNodeId(), leader.getIncarnation(), shard.abandonedReplicas());
    }

    /** Makes the leader repeat its election. */
    static ShardInfo beginEpoch(ShardInfo shard) {
        return beginEpoch(shard, shard.leader(), shard.leaderIncarnation(), shard.abandonedReplicas());
    }

    /** Each node of {@code targetReplicas} that has no copy becomes a learner. */
    static ShardInfo setTargetReplicas(ShardInfo shard, List<String> targetReplicas) {
        List<String> learners = Stream.concat(
                        shard.learners().stream(), targetReplicas.stream().filter(nodeId -> !shard.hasCopy(nodeId)))
                .toList();
        return changeReplicaNodes(shard, shard.replicas(), learners, targetReplicas, shard.foundingIncarnations());
    }

    /** The learner becomes the last voter. */
    static ShardInfo promoteLearner(ShardInfo shard, String nodeId) {
        return changeReplicaNodes(
                shard,
                appendNode(shard.replicas(), nodeId),
                removeNode(shard.learners(), nodeId),
                shard.targetReplicas(),
                shard.foundingIncarnations());
    }

    static ShardInfo demoteVoter(ShardInfo shard, String nodeId) {
        return changeReplicaNodes(
                shard,
                removeNode(shard.replicas(), nodeId),
                appendNode(shard.learners(), nodeId),
                shard.targetReplicas(),
                shard.foundingIncarnations());
    }

    /** The learners delete their copies, so no incarnation may count as founding if it later gets a new one. */
    static ShardInfo retireLearners(ShardInfo shard) {
        return changeReplicaNodes(shard, shard.replicas(), List.of(), shard.targetReplicas(), List.of());
    }

    private static ShardInfo beginEpoch(
            ShardInfo shard, String leader, long leaderIncarnation, List<String> abandonedReplicas) {
        return new ShardInfo(
                shard.id(),
                shard.kind(),
                shard.jobId(),
                shard.replicas(),
                leader,
                leaderIncarnation,
                shard.leaderEpoch() + 1,
                shard.foundingIncarnations(),
                List.copyOf(abandonedReplicas),
                shard.targetReplicas(),
                shard.learners(),
                shard.replicaSetVersion());
    }

    private static ShardInfo changeReplicaNodes(
            ShardInfo shard,
            List<String> voters,
            List<String> learners,
            List<String> targetReplicas,
            List<Long> founders) {
        return new ShardInfo(
                shard.id(),
                shard.kind(),
                shard.jobId(),
                voters,
                shard.leader(),
                shard.leaderIncarnation(),
                shard.leaderEpoch(),
                founders,
                shard.abandonedReplicas().stream().filter(voters::contains).toList(),
                List.copyOf(targetReplicas),
                learners,
                shard.replicaSetVersion() + (voters.equals(shard.replicas()) ? 0 : 1));
    }

    static List<String> appendNode(List<String> nodeIds, String nodeId) {
        return Stream.concat(nodeIds.stream(), Stream.of(nodeId)).toList();
    }

    static List<String> removeNode(List<String> nodeIds, String nodeId) {
        return nodeIds.stream().filter(other -> !other.equals(nodeId)).toList();
    }
}
