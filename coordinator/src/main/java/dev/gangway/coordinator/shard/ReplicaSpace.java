package dev.gangway.coordinator.shard;

import dev.gangway.coordinator.membership.LogSession;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.metadata.LogNodeRecord;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.NodeMode;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.ShardReport;
import dev.gangway.protocol.control.NodeMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The disk space that each log node has for more replicas, once it has copied those that it is assigned. */
public final class ReplicaSpace {
    private final Metadata metadata;
    private final ShardHealth health;

    /** Of the live nodes. */
    private final Map<String, Long> spareBytesByNodeId = new HashMap<>();

    public ReplicaSpace(Metadata metadata, Membership membership) {
        this.metadata = metadata;
        health = new ShardHealth(membership);
        for (LogNodeRecord node : metadata.getLogNodes()) {
            LogSession session = membership.findLiveLogNode(node.id());
            if (session != null) {
                NodeMessage.LogHeartbeat heartbeat = session.getHeartbeat();
                spareBytesByNodeId.put(
                        node.id(),
                        Math.min(heartbeat.freeDiskBytes(), heartbeat.disk().spareBytes()));
            }
        }
        for (ShardInfo shard : metadata.getShards()) {
            shard.listReplicaNodes().forEach(nodeId -> reserveSpace(nodeId, shard));
        }
    }

    /** A node that is down has no known limit. */
    boolean hasSpace(String nodeId, List<ShardInfo> group) {
        long requiredBytes = group.stream()
                .filter(shard -> !shard.hasCopy(nodeId))
                .mapToLong(health::getSizeBytes)
                .sum();
        return requiredBytes == 0 || requiredBytes <= getSpareBytes(nodeId);
    }

    /** Counts the copies that a change of {@code shard} to the replicas {@code nodeIds} begins. */
    void addReplicas(ShardInfo shard, List<String> nodeIds) {
        nodeIds.stream().filter(nodeId -> !shard.hasCopy(nodeId)).forEach(nodeId -> reserveSpace(nodeId, shard));
    }

    private void reserveSpace(String nodeId, ShardInfo shard) {
        ShardReport report = health.findReport(shard, nodeId);
        long uncopiedBytes = Math.max(0, health.getSizeBytes(shard) - (report == null ? 0 : report.sizeBytes()));
        if (!health.isCaughtUp(shard, nodeId)) {
            spareBytesByNodeId.computeIfPresent(nodeId, (id, spareBytes) -> spareBytes - uncopiedBytes);
        }
    }

    private long getSpareBytes(String nodeId) {
        return spareBytesByNodeId.getOrDefault(nodeId, Long.MAX_VALUE);
    }

    /** Reserves space on other nodes for the replicas of {@code nodeId}, and returns the ids of the shards that find none. */
    public List<Integer> reserveReplacements(String nodeId) {
        List<Integer> unplacedIds = new ArrayList<>();
        for (List<ShardInfo> group : ReplicaPlanner.groupShards(metadata)) {
            List<String> target = group.get(0).targetReplicas();
            List<String> candidateIds = metadata.getLogNodes().stream()
                    .filter(node -> node.mode() != NodeMode.REMOVED && !target.contains(node.id()))
                    .map(LogNodeRecord::id)
                    .toList();
            if (target.contains(nodeId) && !candidateIds.isEmpty()) {
                candidateIds.stream()
                        .filter(candidateId -> hasSpace(candidateId, group))
                        .max(Comparator.comparingLong(this::getSpareBytes))
                        .ifPresentOrElse(
                                chosenId -> group.forEach(shard -> addReplicas(shard, List.of(chosenId))),
                                () -> group.forEach(shard -> unplacedIds.add(shard.id())));
            }
        }
        return unplacedIds;
    }

    /** For the nodes that are down or removed. */
    public List<String> listWarnings() {
        List<String> warnings = new ArrayList<>();
        for (LogNodeRecord node : metadata.getLogNodes()) {
            boolean needsReplacement = node.mode() == NodeMode.REMOVED
                    || (node.mode() == NodeMode.ACTIVE && !spareBytesByNodeId.containsKey(node.id()));
            List<Integer> unplacedIds = needsReplacement ? reserveReplacements(node.id()) : List.of();
            if (!unplacedIds.isEmpty()) {
                warnings.add(describeShortage(node.id(), unplacedIds));
            }
        }
        return warnings;
    }

    public static String describeShortage(String nodeId, List<Integer> shardIds) {
        return "no other log node has the disk space for the replicas of shards " + shardIds + " on " + nodeId
                + "; start a new log node, or lower a retention";
    }
}
