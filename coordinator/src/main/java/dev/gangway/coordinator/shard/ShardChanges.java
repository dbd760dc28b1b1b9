package dev.gangway.coordinator.shard;

import dev.gangway.coordinator.membership.Session;
import dev.gangway.protocol.cluster.ShardInfo;
import java.util.ArrayList;
import java.util.List;

/** Derives the next {@link ShardInfo} of a shard. Each change begins a new leader epoch. */
public final class ShardChanges {
    private static final long NO_INCARNATION = 0;

    private ShardChanges() {}

    public static ShardInfo setAbandonedReplicas(ShardInfo shard, List<String> abandonedReplicas) {
        return changeReplicas(shard, shard.replicas(), shard.foundingIncarnations(), abandonedReplicas);
    }

    static ShardInfo appointLeader(ShardInfo shard, Session leader) {
        return new ShardInfo(
                shard.id(),
                shard.kind(),
                shard.jobId(),
                shard.replicas(),
                leader.getNodeId(),
                leader.getIncarnation(),
                shard.leaderEpoch() + 1,
                shard.foundingIncarnations(),
                shard.abandonedReplicas());
    }

    static ShardInfo addReplica(ShardInfo shard, String nodeId) {
        List<String> replicas = new ArrayList<>(shard.replicas());
        replicas.add(nodeId);
        return changeReplicas(shard, replicas, shard.foundingIncarnations(), shard.abandonedReplicas());
    }

    /** The replaced node deletes its copy, so its incarnation must not count as founding if it ever gets a new one. */
    static ShardInfo replaceReplica(ShardInfo shard, String oldNodeId, String newNodeId) {
        int index = shard.replicas().indexOf(oldNodeId);
        List<String> replicas = new ArrayList<>(shard.replicas());
        replicas.set(index, newNodeId);
        List<Long> founders = new ArrayList<>(shard.foundingIncarnations());
        if (index < founders.size()) {
            founders.set(index, NO_INCARNATION);
        }
        List<String> abandoned =
                shard.abandonedReplicas().stream().filter(replicas::contains).toList();
        return changeReplicas(shard, replicas, founders, abandoned);
    }

    private static ShardInfo changeReplicas(
            ShardInfo shard, List<String> replicas, List<Long> founders, List<String> abandoned) {
        return new ShardInfo(
                shard.id(),
                shard.kind(),
                shard.jobId(),
                List.copyOf(replicas),
                shard.leader(),
                shard.leaderIncarnation(),
                shard.leaderEpoch() + 1,
                List.copyOf(founders),
                List.copyOf(abandoned));
    }
}
