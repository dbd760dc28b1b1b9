package dev.gangway.coordinator.membership;

import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Selects the paths to check. Their number does not grow with the square of the cluster's size. */
final class PathSelector {
    /** One decides a tie, and the second covers a failure of the first. */
    private static final int WITNESS_COUNT = 2;

    /** Of the paths between workers in the check of one placement. */
    private static final int MAX_PEER_PATH_COUNT = 512;

    private final Map<String, Session> sessionsById;
    private final Collection<Session> sessions;
    private final Exclusions exclusions;

    /** {@code sessionsById} is a live view. */
    PathSelector(Map<String, Session> sessionsById, Exclusions exclusions) {
        this.sessionsById = sessionsById;
        sessions = sessionsById.values();
        this.exclusions = exclusions;
    }

    /**
     * The paths that tell which end of each of {@code paths} is at fault, and which other workers of its host. A
     * <b>witness</b> is a worker at neither end, on another host if there is one.
     */
    Set<NetworkPath> listDiagnosticPaths(Collection<NetworkPath> paths) {
        Set<NetworkPath> selected = new LinkedHashSet<>();
        Set<List<String>> diagnosedPairs = new HashSet<>();
        for (NetworkPath path : paths) {
            String workerId = path.workerId();
            String targetId = path.targetId();
            List<String> neighborIds = listHostWorkers(workerId);
            List<String> targetNeighborIds = listHostWorkers(targetId);
            boolean isLocal = countWorkerHosts() == 1 || getHost(workerId).equals(getHost(targetId));
            boolean isToLog = targetNeighborIds.isEmpty();
            if (!isLocal && !diagnosedPairs.add(List.of(getHost(workerId), isToLog ? targetId : getHost(targetId)))) {
                continue;
            }
            List<String> witnessIds = listWitnesses(path);
            witnessIds.forEach(id -> selected.add(new NetworkPath(id, targetId)));
            (isToLog ? listNodes(LogSession.class::isInstance) : witnessIds)
                    .forEach(id -> selected.add(new NetworkPath(workerId, id)));
            if (!isLocal) {
                neighborIds.forEach(id -> selected.add(new NetworkPath(id, targetId)));
                targetNeighborIds.forEach(id -> selected.add(new NetworkPath(workerId, id)));
            }
        }
        return selected;
    }

    /** From each of {@code addedIds} to the log's leaders, and to one of {@code workerIds} on each of some hosts. */
    Set<NetworkPath> listPlacementPaths(Collection<String> addedIds, Collection<String> workerIds) {
        Set<NetworkPath> selected = new LinkedHashSet<>();
        List<String> leaderIds = listNodes(node -> node instanceof LogSession logNode && logNode.isLeader());
        for (String addedId : addedIds) {
            Set<String> hosts = new HashSet<>();
            List<String> peerIds = listNodes(node -> workerIds.contains(node.getNodeId())
                    && !node.getNodeId().equals(addedId)
                    && hosts.add(node.getHost()));
            Stream.concat(
                            leaderIds.stream(),
                            peerIds.stream().limit(Math.max(WITNESS_COUNT, MAX_PEER_PATH_COUNT / addedIds.size())))
                    .forEach(targetId -> selected.add(new NetworkPath(addedId, targetId)));
        }
        return selected;
    }

    /** Whether the paths have a node in common, or a host that both leave. */
    boolean shareEnd(NetworkPath first, NetworkPath second) {
        List<String> firstHosts = List.of(getHost(first.workerId()), getHost(first.targetId()));
        List<String> secondHosts = List.of(getHost(second.workerId()), getHost(second.targetId()));
        return (firstHosts.get(0).equals(firstHosts.get(1))
                        || secondHosts.get(0).equals(secondHosts.get(1)))
                ? first.hasEnd(second.workerId()) || first.hasEnd(second.targetId())
                : !Collections.disjoint(firstHosts, secondHosts);
    }

    /** The number of hosts from which {@code paths} start. */
    long countWorkerHosts(Collection<NetworkPath> paths) {
        return paths.stream().map(path -> getHost(path.workerId())).distinct().count();
    }

    private long countWorkerHosts() {
        return sessions.stream()
                .filter(node -> node instanceof WorkerSession && node.isAlive())
                .map(Session::getHost)
                .distinct()
                .count();
    }

    private List<String> listWitnesses(NetworkPath path) {
        Predicate<Session> isEligible = node -> node instanceof WorkerSession
                && !path.hasEnd(node.getNodeId())
                && !exclusions.isExcluded(node.getNodeId());
        Set<String> hosts = new HashSet<>(List.of(getHost(path.workerId()), getHost(path.targetId())));
        List<String> remoteIds = listNodes(isEligible.and(node -> hosts.add(node.getHost())));
        return (remoteIds.isEmpty() ? listNodes(isEligible) : remoteIds)
                .stream().limit(WITNESS_COUNT).toList();
    }

    /** Includes {@code nodeId}. Empty unless that is a live worker. */
    private List<String> listHostWorkers(String nodeId) {
        String host = getHost(nodeId);
        List<String> workerIds = listNodes(
                node -> node instanceof WorkerSession && node.getHost().equals(host));
        return workerIds.contains(nodeId) ? workerIds : List.of();
    }

    private List<String> listNodes(Predicate<Session> selection) {
        return sessions.stream()
                .filter(node -> node.isAlive() && selection.test(node))
                .map(Session::getNodeId)
                .toList();
    }

    /** {@code nodeId} itself if the node has no session. */
    private String getHost(String nodeId) {
        Session session = sessionsById.get(nodeId);
        return session == null ? nodeId : session.getHost();
    }
}
