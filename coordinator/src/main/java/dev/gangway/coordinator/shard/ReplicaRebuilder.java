package dev.gangway.coordinator.shard;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.LogNodeRecord;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.NodeMode;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.ShardReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds lost, failed and removed replicas on other nodes, and adds replicas to shards that were created with too
 * few.
 *
 * <p>A shard changes one replica at a time, and only while it serves and all replicas that stay are healthy in the
 * current leader epoch. So the previous change is complete, and the majorities before and after intersect.
 */
public final class ReplicaRebuilder {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaRebuilder.class);
    private static final long CHECK_INTERVAL_MS = 500;

    private record Replica(int shardId, String nodeId) {}

    private final LeaderClock clock;
    private final MetadataStore store;
    private final Membership membership;
    private final ShardHealth health;
    private final long rebuildDelayMs;
    private Map<Replica, Long> downSinceMs = new HashMap<>();

    public ReplicaRebuilder(LeaderClock clock, MetadataStore store, Membership membership, long rebuildDelayMs) {
        this.clock = clock;
        this.store = store;
        this.membership = membership;
        this.rebuildDelayMs = rebuildDelayMs;
        health = new ShardHealth(membership);
    }

    public void start() {
        clock.schedulePeriodicTask(CHECK_INTERVAL_MS, this::superviseReplicas);
    }

    private void superviseReplicas() {
        trackDownReplicas();
        for (ShardInfo shard : List.copyOf(store.getProposed().getShards())) {
            ShardInfo next = health.isServing(shard) ? findNextChange(shard) : null;
            if (next != null) {
                LOG.info("Shard {} changes its replicas from {} to {}", shard.id(), shard.replicas(), next.replicas());
                store.proposeChanges(List.of(new Change.PutShard(next)));
            }
        }
    }

    private void trackDownReplicas() {
        Map<Replica, Long> stillDown = new HashMap<>();
        for (ShardInfo shard : store.getProposed().getShards()) {
            for (String nodeId : shard.replicas()) {
                ShardReport report = health.findReport(shard, nodeId);
                if (report == null || report.state() == ShardReport.State.FAILED) {
                    Replica replica = new Replica(shard.id(), nodeId);
                    stillDown.put(replica, downSinceMs.getOrDefault(replica, clock.getTimeMs()));
                }
            }
        }
        downSinceMs = stillDown;
    }

    private @Nullable ShardInfo findNextChange(ShardInfo shard) {
        List<String> stillAbandoned = shard.abandonedReplicas().stream()
                .filter(nodeId -> !health.isCurrent(shard, nodeId))
                .toList();
        if (stillAbandoned.size() < shard.abandonedReplicas().size()) {
            return ShardChanges.setAbandonedReplicas(shard, stillAbandoned);
        }
        if (shard.replicas().size() < ShardPlacer.REPLICA_COUNT && health.isFullyReplicated(shard)) {
            String target = chooseTarget(shard, shard.replicas());
            if (target != null) {
                return ShardChanges.addReplica(shard, target);
            }
        }
        for (String nodeId : shard.replicas()) {
            if (nodeId.equals(shard.leader()) || !needsReplacement(shard, nodeId)) {
                continue;
            }
            List<String> retainedIds =
                    shard.replicas().stream().filter(id -> !id.equals(nodeId)).toList();
            String target = chooseTarget(shard, retainedIds);
            if (target != null && retainedIds.stream().allMatch(id -> health.isCurrent(shard, id))) {
                return ShardChanges.replaceReplica(shard, nodeId, target);
            }
        }
        return null;
    }

    private boolean needsReplacement(ShardInfo shard, String nodeId) {
        Long sinceMs = downSinceMs.get(new Replica(shard.id(), nodeId));
        return store.getProposed().getLogNode(nodeId).mode() == NodeMode.REMOVED
                || (sinceMs != null
                        && (clock.getTimeMs() - sinceMs >= rebuildDelayMs
                                || shard.abandonedReplicas().contains(nodeId)));
    }

    private @Nullable String chooseTarget(ShardInfo shard, List<String> retainedIds) {
        LogNodeRecord target = ShardPlacer.chooseAdditionalReplica(
                store.getProposed(),
                retainedIds,
                node -> !shard.replicas().contains(node.id())
                        && node.mode() == NodeMode.ACTIVE
                        && membership.findLiveLogNode(node.id()) != null);
        return target == null ? null : target.id();
    }
}
