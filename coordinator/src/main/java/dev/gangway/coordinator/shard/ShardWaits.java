package dev.gangway.coordinator.shard;

import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.metadata.LogNodeRecord;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.NodeMode;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.ShardReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Explains to the operator what a shard, a drain or a removal waits for. */
public final class ShardWaits {
    private final Membership membership;
    private final ShardHealth health;

    public ShardWaits(Membership membership) {
        this.membership = membership;
        health = new ShardHealth(membership);
    }

    /** Null if every copy is caught up and none moves. Shards in the same condition get the same text. */
    public @Nullable String describeShard(ShardInfo shard) {
        List<String> details = new ArrayList<>();
        for (String nodeId : new TreeSet<>(shard.listReplicaNodes())) {
            String detail = describeCopy(shard, nodeId);
            if (detail != null) {
                details.add(detail);
            }
        }
        if (!shard.replicas().containsAll(shard.targetReplicas())) {
            details.add("moving to " + String.join(", ", shard.targetReplicas()));
        } else if (ReplicaMover.hasAbandonedMajority(shard)) {
            details.add("waiting for a new log node to replace an abandoned one");
        }
        return details.isEmpty() ? null : String.join("; ", details);
    }

    private @Nullable String describeCopy(ShardInfo shard, String nodeId) {
        ShardReport report = health.findReport(shard, nodeId);
        if (membership.findLiveLogNode(nodeId) == null) {
            return nodeId + (shard.abandonedReplicas().contains(nodeId) ? " is abandoned" : " is down");
        } else if (report == null) {
            return null;
        } else if (report.detail() != null) {
            return nodeId + ": " + report.detail();
        } else if (health.isServing(shard) && !health.isInSync(shard, nodeId)) {
            return nodeId + " is not in sync with the leader, " + health.getLagBytes(shard, nodeId) + " bytes behind";
        }
        long missingBytes = report.progress().missingBytes();
        return missingBytes > 0 ? nodeId + " has " + missingBytes + " bytes of older segments to copy" : null;
    }

    /** Null if stopping {@code node} keeps every shard available and, if it is removed, loses no copy. Any other drained node may stop too. */
    public @Nullable String explainWhyUnsafeToStop(
            Metadata metadata, LogNodeRecord node, Collection<ShardInfo> shards) {
        for (ShardInfo shard : shards) {
            List<String> drainedIds = shard.replicas().stream()
                    .filter(nodeId -> !nodeId.equals(node.id())
                            && metadata.getLogNode(nodeId).mode() == NodeMode.DRAINED)
                    .toList();
            String reason = null;
            if (shard.replicas().contains(node.id())
                    && !health.hasMajorityWithout(shard, node.id(), health::isCaughtUp)) {
                reason = "shard " + shard.id() + " has no healthy majority without it";
            } else if (shard.replicas().contains(node.id())
                    && !health.hasMajorityWithout(
                            shard,
                            node.id(),
                            (info, nodeId) -> health.isCaughtUp(info, nodeId) && !drainedIds.contains(nodeId))) {
                reason = "shard " + shard.id() + " has no healthy majority without it and "
                        + String.join(", ", drainedIds) + ", which is drained too";
            } else if (shard.leader().equals(node.id())) {
                reason = "it leads shard " + shard.id();
            } else if (node.mode() == NodeMode.REMOVED && shard.hasCopy(node.id())) {
                reason = shard.targetReplicas().contains(node.id())
                        ? "its replica of shard " + shard.id() + " waits for a live, undrained log node to take it"
                        : "its replica of shard " + shard.id() + " has not been replaced";
            }
            if (reason != null) {
                String detail = describeShard(shard);
                return detail == null ? reason : reason + " (" + detail + ")";
            }
        }
        return null;
    }
}
