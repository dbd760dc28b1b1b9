package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.LogNodeRecord;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.NodeMode;
import dev.gangway.coordinator.metadata.RemovedProcess;
import dev.gangway.coordinator.metadata.WorkerRecord;
import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.wire.VersionRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Keeps the replicated list of nodes in line with the sessions. */
public final class NodeRegistry {
    private static final long SWEEP_INTERVAL_MS = 1_000;
    private static final long DEAD_WORKER_RETENTION_MS = TimeUnit.HOURS.toMillis(24);

    /** The longest request timeout of stock clients, for which they may wait on a log node's previous address. */
    private static final long RELOCATION_MEMORY_MS = 60_000;

    private final LeaderClock clock;
    private final MetadataStore store;
    private final Membership membership;
    private final Map<String, Long> deadSinceMs = new HashMap<>();
    private final Map<String, Long> incarnationsByWorkerId = new HashMap<>();
    private final List<Relocation> relocations = new ArrayList<>();

    private record Relocation(LogNodeInfo previous, long timeMs) {}

    public NodeRegistry(LeaderClock clock, MetadataStore store, Membership membership) {
        this.clock = clock;
        this.store = store;
        this.membership = membership;
        clock.schedulePeriodicTask(SWEEP_INTERVAL_MS, this::removeDeadNodes);
    }

    public void recordRegistration(Session session) {
        Metadata metadata = store.getProposed();
        String nodeId = session.getNodeId();
        if (session instanceof WorkerSession worker) {
            long incarnation = worker.getRegistration().incarnation();
            incarnationsByWorkerId.put(nodeId, incarnation);
            WorkerRecord previous = metadata.findWorker(nodeId);
            WorkerRecord current = new WorkerRecord(
                            nodeId,
                            worker.getHost(),
                            worker.getRegistration().slotCount(),
                            previous == null ? findInitialMode(metadata, nodeId, incarnation) : previous.mode(),
                            WorkerRecord.UNKNOWN_INCARNATION)
                    .withIncarnation(incarnation, metadata.getClusterVersion());
            if (!current.equals(previous)) {
                store.proposeChanges(List.of(new Change.PutWorker(current)));
            }
        } else if (session instanceof LogSession logSession) {
            NodeMessage.RegisterLogNode node = logSession.getRegistration();
            LogNodeRecord previous = metadata.findLogNode(nodeId);
            if (previous != null && previous.incarnation() != node.incarnation()) {
                reportRelocations(logSession, previous.info());
            }
            int brokerId = previous == null || hasDuplicateBrokerId(metadata, previous)
                    ? metadata.getNextBrokerId()
                    : previous.info().brokerId();
            LogNodeRecord current = new LogNodeRecord(
                    new LogNodeInfo(nodeId, brokerId, node.address(), node.kafkaAddress(), true),
                    node.host(),
                    node.zone(),
                    node.incarnation(),
                    previous == null ? findInitialMode(metadata, nodeId, node.incarnation()) : previous.mode());
            if (!current.equals(previous)) {
                store.proposeChanges(List.of(new Change.PutLogNode(current)));
            }
        }
    }

    private static NodeMode findInitialMode(Metadata metadata, String nodeId, long incarnation) {
        return metadata.isRemoved(new RemovedProcess(nodeId, incarnation)) ? NodeMode.REMOVED : NodeMode.ACTIVE;
    }

    /** A node without a session may only be paused or cut off. */
    private static void addRemovedProcess(Metadata metadata, RemovedProcess process, List<Change> changes) {
        if (metadata.getClusterVersion() >= VersionRange.VERSION_8 && !metadata.isRemoved(process)) {
            changes.add(new Change.PutRemovedProcess(process));
        }
    }

    /** A restore can unite the nodes of two histories, which have assigned broker ids independently. */
    private static boolean hasDuplicateBrokerId(Metadata metadata, LogNodeRecord node) {
        return metadata.getLogNodes().stream()
                .anyMatch(other -> !other.id().equals(node.id())
                        && other.info().brokerId() == node.info().brokerId());
    }

    /** Tells each new process of a node its recent addresses, since the previous process may have ended before the wait. */
    private void reportRelocations(LogSession session, LogNodeInfo previous) {
        long nowMs = clock.getTimeMs();
        relocations.removeIf(relocation -> nowMs - relocation.timeMs() > RELOCATION_MEMORY_MS);
        if (!previous.address().equals(session.getRegistration().address())) {
            relocations.add(new Relocation(previous, nowMs));
        }
        relocations.stream()
                .map(Relocation::previous)
                .filter(info -> info.id().equals(session.getNodeId()))
                .forEach(info -> session.sendMessage(new CoordinatorMessage.Relocated(info)));
    }

    /**
     * Deletes the records of removed nodes that have stopped and hold nothing, and workers that have been dead for a
     * day.
     */
    private void removeDeadNodes() {
        if (membership.isIncomplete()) {
            return;
        }
        Metadata metadata = store.getProposed();
        long nowMs = clock.getTimeMs();
        List<Change> changes = new ArrayList<>();
        Set<String> connectedIds = new HashSet<>();
        membership.getWorkers().forEach(session -> connectedIds.add(session.getNodeId()));
        membership.getLogNodes().forEach(session -> connectedIds.add(session.getNodeId()));
        deadSinceMs.keySet().removeIf(id -> connectedIds.contains(id) || metadata.findWorker(id) == null);
        incarnationsByWorkerId.keySet().removeIf(id -> metadata.findWorker(id) == null);
        for (WorkerRecord worker : metadata.getWorkers()) {
            long incarnation = incarnationsByWorkerId.getOrDefault(worker.id(), worker.incarnation());
            // The record of a process that has registered before the finalization lacks its incarnation.
            WorkerRecord current = worker.withIncarnation(incarnation, metadata.getClusterVersion());
            if (!current.equals(worker)) {
                changes.add(new Change.PutWorker(current));
            }
            if (worker.mode() == NodeMode.REMOVED && incarnation != WorkerRecord.UNKNOWN_INCARNATION) {
                addRemovedProcess(metadata, new RemovedProcess(worker.id(), incarnation), changes);
            }
            if (!connectedIds.contains(worker.id())) {
                long deadMs = nowMs - deadSinceMs.computeIfAbsent(worker.id(), id -> nowMs);
                if (worker.mode() == NodeMode.REMOVED || deadMs > DEAD_WORKER_RETENTION_MS) {
                    changes.add(new Change.DeleteNode(worker.id()));
                }
            }
        }
        for (LogNodeRecord node : metadata.getLogNodes()) {
            if (node.mode() == NodeMode.REMOVED
                    && !connectedIds.contains(node.id())
                    && metadata.getShards().stream().noneMatch(shard -> shard.hasCopy(node.id()))) {
                addRemovedProcess(metadata, new RemovedProcess(node.id(), node.incarnation()), changes);
                changes.add(new Change.DeleteNode(node.id()));
            }
        }
        store.proposeChanges(changes);
    }
}
