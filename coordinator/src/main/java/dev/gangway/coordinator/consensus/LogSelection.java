package dev.gangway.coordinator.consensus;

import dev.gangway.runtime.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The stored logs of one cluster, from which a new group can continue. It has no I/O.
 *
 * <ol>
 *   <li>If some cluster's logs were written at the configured addresses, those of other clusters are ignored.
 *   <li>A majority of the cluster's stored coordinators must hold a log of it. An empty directory, or another
 *       cluster's, is no evidence that nothing more was committed.
 *   <li>If no configured address is a stored one, this is a copy, and gets a new cluster id. If only some are, the
 *       operator must confirm the change.
 * </ol>
 *
 * @param stored the cluster's identity in its newest log; null if none of its logs names one
 * @param logsByNodeId empty at the first start
 */
record LogSelection(
        ConsensusConfig config, @Nullable ClusterIdentity stored, Map<String, List<StoredLog.Summary>> logsByNodeId) {

    static LogSelection selectLogs(ConsensusConfig config, List<ReplicaStatus> replicas) {
        List<LogSelection> clusters = listClusters(config, replicas);
        boolean anyAtConfiguredAddresses = clusters.stream().anyMatch(LogSelection::hasConfiguredAddresses);
        return clusters.stream()
                .filter(cluster -> cluster.hasConfiguredAddresses() || !anyAtConfiguredAddresses)
                .max(Comparator.comparing(LogSelection::hasCommitCoverageMajority)
                        .thenComparingInt(cluster -> cluster.hasCommitCoverageMajority()
                                ? 0
                                : cluster.logsByNodeId().size())
                        .thenComparing(LogSelection::findNewestPosition))
                .orElse(new LogSelection(config, null, Map.of()));
    }

    /** A log without an identity belongs to the cluster of another log of its group, or else to one of that group alone. */
    private static List<LogSelection> listClusters(ConsensusConfig config, List<ReplicaStatus> replicas) {
        Map<UUID, ClusterIdentity> identitiesByGroup = new HashMap<>();
        replicas.stream()
                .flatMap(replica -> replica.storedLogs().stream())
                .forEach(log -> identitiesByGroup.computeIfAbsent(log.groupId(), groupId -> log.cluster()));
        Map<String, Map<String, List<StoredLog.Summary>>> logsByClusterId = new TreeMap<>();
        for (ReplicaStatus replica : replicas) {
            for (StoredLog.Summary log : replica.storedLogs()) {
                ClusterIdentity identity = findIdentity(log, identitiesByGroup);
                logsByClusterId
                        .computeIfAbsent(
                                identity == null ? log.groupId().toString() : identity.id(), id -> new TreeMap<>())
                        .computeIfAbsent(replica.findNodeId(), nodeId -> new ArrayList<>())
                        .add(log);
            }
        }
        List<LogSelection> clusters = new ArrayList<>();
        for (Map<String, List<StoredLog.Summary>> logs : logsByClusterId.values()) {
            StoredLog.Summary newest = logs.values().stream()
                    .flatMap(List::stream)
                    .max(Comparator.comparing(LogSelection::findNewestPosition))
                    .orElseThrow();
            if (!findNewestPosition(newest).equals(RaftPosition.EMPTY)) {
                clusters.add(new LogSelection(config, findIdentity(newest, identitiesByGroup), logs));
            }
        }
        return clusters;
    }

    /** A restore changes the identity of only some logs of a group. */
    private static @Nullable ClusterIdentity findIdentity(
            StoredLog.Summary log, Map<UUID, ClusterIdentity> identitiesByGroup) {
        return log.cluster() != null ? log.cluster() : identitiesByGroup.get(log.groupId());
    }

    /** Returns why the logs must not be continued with only {@code approvals}, or null. */
    @Nullable
    String findWaitReason(Set<DataLossApproval> approvals) {
        if (logsByNodeId.isEmpty()) {
            return null;
        }
        if (!hasCommitCoverageMajority() && !approvals.contains(DataLossApproval.DATA_LOSS)) {
            return "the data directory is empty, damaged or another cluster's on "
                    + String.join(", ", listNodesWithoutCommitCoverage(listStoredNodeIds()))
                    + ", so the others may lack commits; "
                    + RecoveryPolicy.DATA_LOSS_ADVICE;
        }
        if (!hasConfiguredAddresses()
                && findRetainedClusterId() != null
                && !approvals.contains(DataLossApproval.COORDINATOR_CHANGE)) {
            return "the node files list other coordinators than the data directories do; correct the files, or run"
                    + " `cluster accept-coordinators` if coordinators were moved or added";
        }
        return null;
    }

    /** Returns null if the new group needs a new cluster id. */
    @Nullable
    String findRetainedClusterId() {
        return stored == null
                        || Collections.disjoint(
                                getStoredAddresses().values(), config.replicas().values())
                ? null
                : stored.id();
    }

    Set<UUID> listGroupIds() {
        return logsByNodeId.values().stream()
                .flatMap(List::stream)
                .map(StoredLog.Summary::groupId)
                .collect(Collectors.toSet());
    }

    RaftPosition findLastPosition(String nodeId) {
        return findMaximum(logsByNodeId.getOrDefault(nodeId, List.of()), StoredLog.Summary::lastPosition);
    }

    RaftPosition findRequiredPosition() {
        return findMaximum(listLogs(), StoredLog.Summary::requiredPosition);
    }

    RaftPosition findNewestPosition() {
        return findMaximum(listLogs(), LogSelection::findNewestPosition);
    }

    private static RaftPosition findNewestPosition(StoredLog.Summary log) {
        return Collections.max(List.of(log.lastPosition(), log.requiredPosition()));
    }

    private static RaftPosition findMaximum(
            List<StoredLog.Summary> logs, Function<StoredLog.Summary, RaftPosition> position) {
        return logs.stream().map(position).max(Comparator.naturalOrder()).orElse(RaftPosition.EMPTY);
    }

    private List<StoredLog.Summary> listLogs() {
        return logsByNodeId.values().stream().flatMap(List::stream).toList();
    }

    private boolean hasConfiguredAddresses() {
        return stored != null && getStoredAddresses().equals(config.replicas());
    }

    /** A restored cold copy may start with more coordinators than wrote it, or under other ids. */
    private boolean hasCommitCoverageMajority() {
        return isCoveredByMajority(listStoredNodeIds())
                || (stored != null && isCoveredByMajority(stored.coordinators().keySet()));
    }

    private boolean isCoveredByMajority(Set<String> voterIds) {
        return 2 * listNodesWithoutCommitCoverage(voterIds).size() < voterIds.size();
    }

    private Set<String> listNodesWithoutCommitCoverage(Set<String> voterIds) {
        Set<String> nodeIds = new TreeSet<>(voterIds);
        nodeIds.removeIf(nodeId ->
                logsByNodeId.getOrDefault(nodeId, List.of()).stream().anyMatch(StoredLog.Summary::coversCommits));
        return nodeIds;
    }

    private Set<String> listStoredNodeIds() {
        return getStoredAddresses().keySet();
    }

    private Map<String, Address> getStoredAddresses() {
        return stored == null || !stored.hasAddresses() ? config.replicas() : stored.coordinators();
    }
}
