package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.ReachabilityCheck;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The nodes that probably work but have no session: the metadata says that they were in use when this term began, or
 * they closed their connection because this process was paused or slow. Their common grace period starts again whenever
 * one of them registers.
 */
final class AwaitedNodes {
    static final long GRACE_MS = 2_500;

    private static final long MAX_INITIAL_GRACE_MS = 30_000;
    private static final double SLOW_DELAY_MS = 40;

    /** After most failovers all nodes have registered by then, and none is checked. */
    private static final long CHECK_DELAY_MS = 100;

    private final LeaderClock clock;

    private final Map<String, String> hostsByNodeId = new TreeMap<>();
    private final boolean hasInheritedNodes;
    private long graceStartMs;
    private int resumedWorkerCount;
    private final Set<String> unreachableIds = new TreeSet<>();
    private int reachableCount;

    AwaitedNodes(LeaderClock clock, Environment environment, Metadata metadata) {
        this.clock = clock;

        Set<String> usedWorkerIds = metadata.countUsedSlots().keySet();
        metadata.getWorkers().stream()
                .filter(worker -> usedWorkerIds.contains(worker.id()))
                .forEach(worker -> hostsByNodeId.put(worker.id(), worker.host()));
        metadata.getLogNodes().stream()
                .filter(node -> node.info().alive())
                .forEach(node -> hostsByNodeId.put(node.id(), node.host()));
        hasInheritedNodes = !hostsByNodeId.isEmpty();
        Map<String, Address> addressesByNodeId = new TreeMap<>();
        metadata.getLogNodes()
                .forEach(node -> addressesByNodeId.put(node.id(), node.info().address()));
        metadata.getCopies().stream()
                .map(Job::findActiveGroup)
                .filter(Objects::nonNull)
                .forEach(group ->
                        group.members().forEach(member -> addressesByNodeId.put(member.workerId(), member.address())));
        addressesByNodeId.keySet().retainAll(hostsByNodeId.keySet());
        clock.scheduleMs(CHECK_DELAY_MS, () -> checkAddresses(environment, addressesByNodeId));
    }

    /** A node that has registered meanwhile is checked too, since a firewall may block all connections of coordinators. */
    private void checkAddresses(Environment environment, Map<String, Address> addressesByNodeId) {
        if (!hostsByNodeId.isEmpty()) {
            addressesByNodeId.forEach((nodeId, address) ->
                    ReachabilityCheck.checkAddress(environment, address, reachable -> {
                        if (reachable) {
                            reachableCount++;
                        } else {
                            unreachableIds.add(nodeId);
                        }
                    }));
        }
    }

    /** Whether this term began with nodes in use, less than one grace period ago. */
    boolean isFailoverRecent() {
        return hasInheritedNodes && clock.getTimeMs() < GRACE_MS;
    }

    Set<String> getNodeIds() {
        return Collections.unmodifiableSet(hostsByNodeId.keySet());
    }

    void awaitReconnection(Session session) {
        unreachableIds.remove(session.getNodeId());
        hostsByNodeId.put(session.getNodeId(), session.getHost());
        graceStartMs = clock.getTimeMs();
        resumedWorkerCount = 0;
    }

    void recordRegistration(Session session) {
        if (removeNode(session.getNodeId()) && clock.getTimeMs() < MAX_INITIAL_GRACE_MS) {
            graceStartMs = clock.getTimeMs();
            if (session.isBusy()) {
                session.getLiveness().markResumed();
                resumedWorkerCount += session instanceof WorkerSession ? 1 : 0;
            }
        }
    }

    /** Returns whether the node was awaited. */
    boolean removeNode(String nodeId) {
        return hostsByNodeId.remove(nodeId) != null;
    }

    /**
     * Returns all awaited nodes once the grace period has ended, so that they cause one restart. The grace period is
     * for nodes that are busy or starting. So a minority that accepts no connection is overdue as soon as workers have
     * registered with their tasks, as after the loss of a zone with the former leader.
     */
    List<String> findOverdueNodes(Collection<Session> sessions) {
        if (hostsByNodeId.isEmpty() || clock.getTimeMs() - graceStartMs >= computeGraceMs(sessions)) {
            return List.copyOf(hostsByNodeId.keySet());
        }
        return resumedWorkerCount > 0 && reachableCount > unreachableIds.size()
                ? unreachableIds.stream().filter(hostsByNodeId::containsKey).toList()
                : List.of();
    }

    /**
     * Once workers have registered with their tasks, the cluster is not starting. A live node then needs at most one
     * more second, which it spends on the former leader, unless its host is overloaded. So if no registered node shares a
     * host with an awaited one or answers slowly, the timeout is that of nodes that have just registered.
     */
    private long computeGraceMs(Collection<Session> sessions) {
        boolean mayBeDelayed = resumedWorkerCount < hostsByNodeId.size()
                || sessions.stream()
                        .anyMatch(session -> hostsByNodeId.containsValue(session.getHost()) || answersSlowly(session));
        return mayBeDelayed
                ? GRACE_MS
                : Math.min(GRACE_MS, FailureDetector.computeWarmUpTimeoutMs(hostsByNodeId.size()));
    }

    private boolean answersSlowly(Session session) {
        return session.getDelays().computeMeanMs(graceStartMs) >= SLOW_DELAY_MS;
    }
}
