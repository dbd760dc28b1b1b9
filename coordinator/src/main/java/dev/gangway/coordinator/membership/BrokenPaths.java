package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.protocol.control.NodeMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The broken paths between live nodes, and the exclusions that they cause. The evidence belongs to the cluster, so it
 * outlives the attempt that has found it. See journal/decisions/broken-paths.md.
 *
 * <ol>
 *   <li>A report starts a <b>diagnosis</b>: workers check each end against other nodes ({@link PathSelector}).
 *   <li>When all diagnoses have ended, {@link PathCover} chooses the nodes to exclude. An earlier choice whose paths
 *       the new one explains is withdrawn.
 *   <li>The paths are checked periodically, and an exclusion lasts while one of its paths fails.
 * </ol>
 */
public final class BrokenPaths {
    /** Members check their paths at different instants of a heartbeat interval. */
    private static final long REPORT_SPREAD_MS = 150;

    private static final long RECHECK_INTERVAL_MS = 2_000;

    /** A failed check is current for this long. A path with packet loss passes some checks. */
    private static final long FAILURE_PERIOD_MS = 10_000;

    /** How long a path that no check refutes is kept, after its last report and its exclusion. */
    private static final long RETENTION_MS = 60_000;

    /** The leaders of an excluded log node move within this time, if they can. */
    private static final long LEADER_MOVE_MS = 3_000;

    /**
     * The reason for which a node is excluded.
     *
     * @param lastAttempt the last attempt that was placed before the exclusion
     * @param paths those that the exclusion of this node, and of others on its host, avoids
     */
    public record Blame(String nodeId, String cause, long timeMs, long lastAttempt, List<NetworkPath> paths) {}

    private static final class Evidence {
        final long firstMs;
        final Set<String> requiredIds = new TreeSet<>();
        long lastMs;
        long failedHandshakeMs = Long.MIN_VALUE;

        /** False after a single stall or broken connection, which a restart may cure. */
        boolean confirmed;

        Evidence(long firstMs) {
            this.firstMs = firstMs;
        }

        boolean failsHandshakes() {
            return failedHandshakeMs != Long.MIN_VALUE;
        }
    }

    /** The diagnoses that have begun within {@link #REPORT_SPREAD_MS}, and share one decision. */
    private static final class Round {
        final long startMs;
        final List<Runnable> decisionListeners = new ArrayList<>();
        int pendingWaitCount;

        Round(long startMs) {
            this.startMs = startMs;
        }
    }

    private final LeaderClock clock;
    private final MetadataStore store;
    private final Exclusions exclusions;
    private final Map<String, Session> sessions;
    private final PathChecks checks;
    private final PathSelector selector;
    private final Map<NetworkPath, Evidence> evidenceByPath = new LinkedHashMap<>();
    private final Set<NetworkPath> workingPaths = new HashSet<>();
    private final Map<String, Blame> blamesByNodeId = new TreeMap<>();

    /** The paths with evidence that no decision has used yet. */
    private final Set<NetworkPath> undecidedPaths = new LinkedHashSet<>();

    private Round round = new Round(0);

    /** {@code sessions} is a live view. */
    BrokenPaths(LeaderClock clock, MetadataStore store, Exclusions exclusions, Map<String, Session> sessions) {
        this.clock = clock;
        this.store = store;
        this.exclusions = exclusions;
        this.sessions = sessions;
        checks = new PathChecks(clock, store, this::findLiveNode, this::handleCheck);
        selector = new PathSelector(sessions, exclusions);
        clock.schedulePeriodicTask(RECHECK_INTERVAL_MS, this::recheckPaths);
    }

    /** Stalled members cannot open a connection on {@code paths}. */
    public void recordUnreachable(Collection<NetworkPath> paths) {
        List<NetworkPath> unexplained = paths.stream()
                .filter(path -> markRequiredLogNode(path) || !(hasBlamedEnd(path) || undecidedPaths.contains(path)))
                .toList();
        paths.forEach(path -> addEvidence(path, true).failedHandshakeMs = clock.getTimeMs());
        if (!unexplained.isEmpty()) {
            undecidedPaths.addAll(unexplained);
            clock.scheduleMs(REPORT_SPREAD_MS, beginWait());
            diagnosePaths(unexplained, beginWait());
            // The result arrives within the spread only if the path works.
            checks.checkPaths(unexplained, () -> {});
            if (hasOneUnreachableLogNode()) {
                decideExclusions();
            }
        }
    }

    /** Members have had no answer on {@code paths} to the log, although its shards work. */
    public void recordLogTimeouts(Collection<NetworkPath> paths) {
        for (NetworkPath path : paths) {
            markRequiredLogNode(path);
            addEvidence(path, true);
        }
        undecidedPaths.addAll(paths);
        checkSuspectPaths(paths, () -> {});
    }

    /**
     * An attempt that began at {@code startMs} ends because connections on {@code paths} have stalled or closed. That
     * excludes a node only if a check fails, or if an earlier attempt had such a path on the same host.
     */
    public void recordFailedConnections(Collection<NetworkPath> paths, long startMs, Runnable onDecision) {
        for (NetworkPath path : paths) {
            Evidence evidence = addEvidence(path, false);
            evidenceByPath.forEach((other, earlier) -> {
                if (earlier.firstMs <= startMs && !earlier.failsHandshakes() && selector.shareEnd(path, other)) {
                    earlier.confirmed = true;
                    evidence.confirmed = true;
                }
            });
        }
        undecidedPaths.addAll(paths);
        checkSuspectPaths(paths, onDecision);
    }

    /** A job needs the slots of the worker of {@code blame}, so the log nodes that it cannot reach are excluded instead, if others remain. */
    public void recordRequiredWorker(Blame blame) {
        for (NetworkPath path : blame.paths()) {
            Evidence evidence = evidenceByPath.get(path);
            if (evidence != null
                    && sessions.get(path.targetId()) instanceof LogSession
                    && evidence.requiredIds.add(path.workerId())) {
                undecidedPaths.add(path);
                clock.scheduleNs(0, beginWait());
            }
        }
    }

    /** Diagnoses {@code paths} without counting them as evidence. */
    public void checkSuspectPaths(Collection<NetworkPath> paths, Runnable onDecision) {
        Runnable endWait = beginWait(onDecision);
        checks.checkPaths(paths, beginWait());
        diagnosePaths(paths, endWait);
    }

    /** Checks the paths that {@code addedIds} would use in a group of {@code workerIds}, and excludes the nodes at fault. */
    public void checkPlacement(Collection<String> addedIds, Collection<String> workerIds, Runnable onDecision) {
        checks.checkPaths(
                selector.listPlacementPaths(addedIds, workerIds),
                () -> beginWait(onDecision).run());
    }

    /** The blame of the one of {@code nodeIds} that was excluded last. */
    public @Nullable Blame findBlame(Collection<String> nodeIds) {
        return blamesByNodeId.values().stream()
                .filter(blame -> nodeIds.contains(blame.nodeId()) && exclusions.isExcluded(blame.nodeId()))
                .reduce((first, second) -> second.lastAttempt() > first.lastAttempt() ? second : first)
                .orElse(null);
    }

    /** Whether a path for which {@code nodeId} is excluded has recently failed a handshake. */
    public boolean isStillUnreachable(String nodeId) {
        Blame blame = blamesByNodeId.get(nodeId);
        return blame != null
                && blame.paths().stream()
                        .map(evidenceByPath::get)
                        .anyMatch(evidence -> evidence != null && hasRecentFailure(evidence));
    }

    void handleResult(Session worker, NodeMessage.PathChecked result) {
        checks.handleResult(worker, result);
    }

    private void handleCheck(NetworkPath path, boolean usable) {
        Evidence evidence = evidenceByPath.get(path);
        if (usable) {
            boolean isNew = !evidenceByPath.isEmpty() && workingPaths.add(path);
            if (evidence != null
                    && evidence.failsHandshakes()
                    && (!hasBlamedEnd(path) || !hasRecentFailure(evidence))) {
                evidenceByPath.remove(path);
            } else if (isNew && hasBlamedEnd(path)) {
                clock.scheduleNs(0, beginWait());
            }
            return;
        }
        boolean isKnown = evidence != null && evidence.failsHandshakes();
        addEvidence(path, true).failedHandshakeMs = clock.getTimeMs();
        if ((!isKnown || !hasBlamedEnd(path)) && undecidedPaths.add(path)) {
            diagnosePaths(List.of(path), beginWait());
        }
    }

    private Evidence addEvidence(NetworkPath path, boolean confirmed) {
        Evidence evidence = evidenceByPath.computeIfAbsent(path, unused -> new Evidence(clock.getTimeMs()));
        evidence.lastMs = clock.getTimeMs();
        evidence.confirmed |= confirmed;
        workingPaths.remove(path);
        return evidence;
    }

    /** Returns whether it has newly found that the leaders of an excluded log node, which only one host cannot reach, have not moved. */
    private boolean markRequiredLogNode(NetworkPath path) {
        Blame blame = findBlame(List.of(path.targetId()));
        return blame != null
                && sessions.get(path.targetId()) instanceof LogSession
                && clock.getTimeMs() - blame.timeMs() >= LEADER_MOVE_MS
                && selector.countWorkerHosts(blame.paths()) == 1
                && addEvidence(path, true).requiredIds.add(path.targetId());
    }

    /** A stalled member also lists the nodes whose answers are merely due. */
    private boolean isExplainedByAnotherPath(NetworkPath path, Evidence evidence) {
        return !evidence.failsHandshakes()
                && workingPaths.contains(path)
                && evidenceByPath.entrySet().stream()
                        .anyMatch(
                                other -> other.getKey().hasEnd(path.workerId()) && hasRecentFailure(other.getValue()));
    }

    private void diagnosePaths(Collection<NetworkPath> paths, Runnable onCompletion) {
        checks.checkPaths(
                selector.listDiagnosticPaths(paths).stream()
                        .filter(path -> !isKnownToFail(path))
                        .toList(),
                onCompletion);
    }

    private boolean isKnownToFail(NetworkPath path) {
        Evidence evidence = evidenceByPath.get(path);
        return evidence != null && hasRecentFailure(evidence);
    }

    private boolean hasRecentFailure(Evidence evidence) {
        return evidence.failedHandshakeMs > clock.getTimeMs() - FAILURE_PERIOD_MS;
    }

    private boolean hasBlamedEnd(NetworkPath path) {
        return findBlame(List.of(path.workerId(), path.targetId())) != null;
    }

    /** Several hosts agree, and moving leaders restarts nothing, so that decision waits for no diagnosis. */
    private boolean hasOneUnreachableLogNode() {
        List<String> targetIds =
                undecidedPaths.stream().map(NetworkPath::targetId).distinct().toList();
        return targetIds.size() == 1
                && sessions.get(targetIds.get(0)) instanceof LogSession
                && selector.countWorkerHosts(undecidedPaths) > 1;
    }

    private Runnable beginWait() {
        return beginWait(() -> {});
    }

    /** The round's decision, and then {@code onDecision}, follow when the result has run. */
    private Runnable beginWait(Runnable onDecision) {
        if (round.pendingWaitCount == 0 || clock.getTimeMs() - round.startMs >= REPORT_SPREAD_MS) {
            round = new Round(clock.getTimeMs());
        }
        Round joined = round;
        joined.pendingWaitCount++;
        joined.decisionListeners.add(onDecision);
        return () -> {
            if (--joined.pendingWaitCount == 0) {
                decideExclusions();
                joined.decisionListeners.forEach(Runnable::run);
            }
        };
    }

    private void decideExclusions() {
        evidenceByPath.entrySet().removeIf(entry -> isExplainedByAnotherPath(entry.getKey(), entry.getValue()));
        List<PathCover.Edge> edges = evidenceByPath.entrySet().stream()
                .filter(entry -> entry.getValue().confirmed)
                .map(entry -> findEdge(entry.getKey(), entry.getValue()))
                .filter(Objects::nonNull)
                .toList();
        List<Session> liveNodes =
                sessions.values().stream().filter(Session::isAlive).toList();
        Set<String> chosenIds = new HashSet<>();
        for (PathCover.Choice choice :
                new PathCover(liveNodes, workingPaths, exclusions::isExcluded).chooseNodes(edges)) {
            for (Session node : choice.nodes()) {
                chosenIds.add(node.getNodeId());
                blameNode(node, choice);
            }
        }
        // A node whose paths have healed, or lost their other end, serves its time: they may fail again.
        Set<NetworkPath> explainedPaths =
                Set.copyOf(edges.stream().map(PathCover.Edge::toPath).toList());
        for (Blame blame : List.copyOf(blamesByNodeId.values())) {
            if (!chosenIds.contains(blame.nodeId()) && !Collections.disjoint(blame.paths(), explainedPaths)) {
                blamesByNodeId.remove(blame.nodeId());
                exclusions.withdrawExclusion(blame.nodeId(), blame.cause());
            }
        }
        undecidedPaths.clear();
    }

    private void blameNode(Session node, PathCover.Choice choice) {
        String nodeId = node.getNodeId();
        List<NetworkPath> paths =
                choice.edges().stream().map(PathCover.Edge::toPath).toList();
        Blame blame = findBlame(List.of(nodeId));
        if (blame != null) {
            blamesByNodeId.put(nodeId, new Blame(nodeId, blame.cause(), blame.timeMs(), blame.lastAttempt(), paths));
        } else if (!Collections.disjoint(paths, undecidedPaths)) {
            String cause = describeCause(node, choice);
            exclusions.recordFault(nodeId, Exclusions.Fault.BLOCKING, cause);
            blamesByNodeId.put(
                    nodeId,
                    new Blame(
                            nodeId,
                            cause,
                            clock.getTimeMs(),
                            store.getProposed().getLastAttempt(),
                            paths));
        }
    }

    private static String describeCause(Session node, PathCover.Choice choice) {
        List<Session> counterparts = choice.edges().stream()
                .flatMap(edge -> Stream.of(edge.worker(), edge.target()))
                .filter(end -> !choice.nodes().contains(end))
                .distinct()
                .toList();
        Session first = counterparts.get(0);
        boolean hasOwnPath =
                choice.edges().stream().anyMatch(edge -> edge.toPath().hasEnd(node.getNodeId()));
        return (hasOwnPath ? "" : "is on a host that ")
                + (node instanceof LogSession
                        ? "does not answer worker "
                        : first instanceof LogSession
                                ? "cannot reach log node "
                                : "cannot exchange frames with worker ")
                + first.getNodeId()
                + (counterparts.size() > 1 ? " and " + (counterparts.size() - 1) + " more" : "");
    }

    private PathCover.@Nullable Edge findEdge(NetworkPath path, Evidence evidence) {
        Session worker = findLiveNode(path.workerId());
        Session target = findLiveNode(path.targetId());
        return worker == null || target == null
                ? null
                : new PathCover.Edge(worker, target, evidence.failsHandshakes(), evidence.requiredIds);
    }

    private void recheckPaths() {
        long nowMs = clock.getTimeMs();
        blamesByNodeId.keySet().removeIf(nodeId -> !exclusions.isExcluded(nodeId));
        evidenceByPath.forEach((path, evidence) -> evidence.lastMs = hasBlamedEnd(path) ? nowMs : evidence.lastMs);
        evidenceByPath.values().removeIf(evidence -> nowMs - evidence.lastMs > RETENTION_MS);
        if (evidenceByPath.isEmpty()) {
            workingPaths.clear();
        }
        checks.checkPaths(
                evidenceByPath.entrySet().stream()
                        .filter(entry -> entry.getValue().failsHandshakes())
                        .map(Map.Entry::getKey)
                        .toList(),
                () -> {});
    }

    private @Nullable Session findLiveNode(String nodeId) {
        Session session = sessions.get(nodeId);
        return session != null && session.isAlive() ? session : null;
    }
}
