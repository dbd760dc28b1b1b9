package dev.gangway.coordinator.admin;

import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.LogNodeRecord;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.NodeMode;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.coordinator.metadata.WorkerRecord;
import dev.gangway.coordinator.shard.ReplicaSpace;
import dev.gangway.coordinator.shard.ShardChanges;
import dev.gangway.coordinator.status.CoordinatorGroup;
import dev.gangway.protocol.admin.AdminError.Kind;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.wire.VersionRange;
import java.util.ArrayList;
import java.util.List;

/**
 * Validates the commands that change a node, and adds them to a transaction. A refusal is an {@link AdminException}.
 */
final class NodeOperations {
    private final Membership membership;
    private final CoordinatorGroup coordinators;

    NodeOperations(Membership membership, CoordinatorGroup coordinators) {
        this.membership = membership;
        this.coordinators = coordinators;
    }

    void changeMode(Transaction transaction, String nodeId, NodeMode mode) {
        Metadata metadata = transaction.getMetadata();
        WorkerRecord worker = metadata.findWorker(nodeId);
        LogNodeRecord logNode = metadata.findLogNode(nodeId);
        if (worker != null) {
            transaction.addChange(new Change.PutWorker(worker.withMode(mode)));
        } else if (logNode != null) {
            if (mode == NodeMode.REMOVED) {
                requireSpareNodes(metadata, nodeId);
            }
            transaction.addChange(new Change.PutLogNode(logNode.withMode(mode)));
        } else if (!coordinators.addresses().containsKey(nodeId)) {
            throw new AdminException(Kind.NOT_FOUND, "node " + nodeId + " does not exist");
        } else if (mode == NodeMode.REMOVED) {
            throw new AdminException(
                    Kind.INVALID, "coordinator " + nodeId + " cannot be removed; replace it under the same id");
        } else if (metadata.getClusterVersion() >= VersionRange.VERSION_8) {
            transaction.addChange(new Change.SetCoordinatorDrained(nodeId, mode == NodeMode.DRAINED));
        }
        if (mode == NodeMode.ACTIVE) {
            membership.getExclusions().clearFaults(transaction, nodeId);
        }
    }

    /** Returns the shards that change if {@code nodeId} is abandoned, as they are afterwards. */
    List<ShardInfo> planAbandonment(Metadata metadata, String nodeId) {
        if (metadata.findLogNode(nodeId) == null) {
            throw new AdminException(Kind.NOT_FOUND, "log node " + nodeId + " does not exist");
        }
        if (membership.findLiveLogNode(nodeId) != null) {
            throw new AdminException(Kind.CONFLICT, "log node " + nodeId + " is alive");
        }
        if (membership.isAwaited(nodeId)) {
            throw new AdminException(Kind.UNAVAILABLE, "log node " + nodeId + " may still register");
        }
        List<ShardInfo> changedShards = new ArrayList<>();
        for (ShardInfo shard : metadata.getShards()) {
            if (!shard.replicas().contains(nodeId) || shard.abandonedReplicas().contains(nodeId)) {
                continue;
            }
            List<String> abandoned = new ArrayList<>(shard.abandonedReplicas());
            abandoned.add(nodeId);
            if (abandoned.containsAll(shard.replicas())) {
                throw new AdminException(
                        Kind.CONFLICT, "log node " + nodeId + " has the last replica of shard " + shard.id());
            }
            changedShards.add(ShardChanges.setAbandonedReplicas(shard, abandoned));
        }
        return changedShards;
    }

    private void requireSpareNodes(Metadata metadata, String nodeId) {
        List<String> remainingIds = metadata.getLogNodes().stream()
                .filter(node -> node.mode() != NodeMode.REMOVED && !node.id().equals(nodeId))
                .map(LogNodeRecord::id)
                .toList();
        boolean hasLiveNode = remainingIds.stream().anyMatch(id -> membership.findLiveLogNode(id) != null);
        for (ShardInfo shard : metadata.getShards()) {
            // The replacement of the only log node becomes a second replica as soon as it starts.
            boolean mayShrink = shard.targetReplicas().size() == 2 && hasLiveNode;
            if (remainingIds.size() < shard.targetReplicas().size() && !mayShrink) {
                throw new AdminException(
                        Kind.CONFLICT,
                        "no other log node can take the replica of shard " + shard.id()
                                + "; start a new log node first");
            }
        }
        List<Integer> unplacedIds = new ReplicaSpace(metadata, membership).reserveReplacements(nodeId);
        if (!unplacedIds.isEmpty()) {
            throw new AdminException(Kind.CONFLICT, ReplicaSpace.describeShortage(nodeId, unplacedIds));
        }
    }
}
