package dev.gangway.coordinator.status;

import dev.gangway.coordinator.execution.Execution;
import dev.gangway.coordinator.execution.JobExecutor;
import dev.gangway.coordinator.membership.Exclusions;
import dev.gangway.coordinator.membership.LogSession;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.MetadataRollbackDetector;
import dev.gangway.coordinator.membership.Session;
import dev.gangway.coordinator.membership.WorkerSession;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.LogNodeRecord;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.NodeMode;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.metadata.WorkerRecord;
import dev.gangway.coordinator.placement.WorkerSlots;
import dev.gangway.coordinator.scheduling.WorkerPool;
import dev.gangway.coordinator.shard.ReplicaSpace;
import dev.gangway.coordinator.shard.ShardHealth;
import dev.gangway.coordinator.shard.ShardWaits;
import dev.gangway.coordinator.shard.ZoneWarnings;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.ClusterStatus;
import dev.gangway.protocol.admin.Incident;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.admin.NodeStatus.NodeRole;
import dev.gangway.protocol.admin.NodeStatus.State;
import dev.gangway.protocol.admin.ShardStatus;
import dev.gangway.protocol.admin.TopicStatus;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.wire.VersionRange;
import dev.gangway.runtime.Address;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Describes the cluster, its nodes and its topics, from the committed metadata and the nodes' heartbeats. */
public final class ClusterStatusReader {
    private final MetadataStore store;
    private final Membership membership;
    private final JobExecutor executor;
    private final CoordinatorGroup coordinators;
    private final JobStatusReader jobReader;
    private final ShardHealth health;
    private final ShardWaits waits;
    private final WorkerPool pool;

    public ClusterStatusReader(
            MetadataStore store,
            Membership membership,
            JobExecutor executor,
            CoordinatorGroup coordinators,
            JobStatusReader jobReader) {
        this.jobReader = jobReader;
        this.store = store;
        this.membership = membership;
        this.executor = executor;
        this.coordinators = coordinators;
        health = new ShardHealth(membership);
        waits = new ShardWaits(membership);
        pool = new WorkerPool(membership);
    }

    public ClusterStatus describeCluster() {
        Metadata metadata = store.getCommitted();
        List<ShardStatus> shards =
                metadata.getShards().stream().map(this::describeShard).toList();
        List<NodeStatus> nodes = describeNodes();
        return new ClusterStatus(
                Objects.toString(metadata.getClusterId(), ""),
                metadata.getClusterVersion(),
                coordinators.localId(),
                metadata.getLogNodes().stream()
                        .filter(LogNodeRecord::hasRegistered)
                        .map(node -> node.info().kafkaAddress().toString())
                        .collect(Collectors.joining(",")),
                membership.getWorkers().stream()
                        .filter(WorkerSession::isAlive)
                        .map(worker -> worker.getRegistration().lookupAddress())
                        .filter(Objects::nonNull)
                        .map(Address::toString)
                        .collect(Collectors.joining(",")),
                WorkerSlots.countSlots(pool.listPreferredWorkers(metadata)),
                pool.countFreeSlots(metadata),
                (int) shards.stream()
                        .filter(shard -> shard.healthyReplicas().size()
                                < shard.replicas().size())
                        .count(),
                (int) shards.stream().filter(shard -> !shard.available()).count(),
                nodes,
                shards,
                metadata.getLossRecords().getRollback() == null
                        ? null
                        : membership.getRollbackDetector().describeWait(),
                listWarnings(metadata),
                Overlaps.describeLastLoss(metadata),
                metadata.getIncidents().incidents().stream()
                        .filter(incident -> incident.kind() != Incident.Kind.DELAYED_RESULTS)
                        .toList(),
                Degradations.listDegradations(
                        nodes.stream()
                                .filter(node -> !membership.isAwaited(node.id()))
                                .toList(),
                        shards,
                        jobReader.describeActiveJobs().values()));
    }

    private List<String> listWarnings(Metadata metadata) {
        List<String> warnings = new ArrayList<>(membership.listRefusals());
        if (metadata.getClusterVersion() < VersionRange.SUPPORTED.max()) {
            warnings.add("the upgrade from cluster version " + metadata.getClusterVersion() + " to "
                    + VersionRange.SUPPORTED.max()
                    + " is not final; run `cluster finalize-upgrade` once all nodes have it");
        }
        List<Integer> waitingIds = metadata.getShards().stream()
                .filter(shard -> health.getRecoveryReport(shard).waitsFor().needsApproval())
                .map(ShardInfo::id)
                .toList();
        if (!waitingIds.isEmpty()) {
            warnings.add(
                    "shards " + waitingIds + " wait for lost data. Start their log nodes on complete data directories,"
                            + " or run `cluster force-recovery --accept-data-loss`");
        }
        for (LogSession node : membership.getLogNodes()) {
            LogNodeWarnings.listWarnings(metadata, node.getHeartbeat())
                    .forEach(warning -> warnings.add("log node " + node.getNodeId() + ": " + warning));
            List<Integer> unknownIds = node.getRegistration().storedShardIds().stream()
                    .filter(shardId -> metadata.findShard(shardId) == null
                            && !metadata.getLossRecords().getDeletions().includesCopy(shardId, node.getNodeId()))
                    .toList();
            if (!unknownIds.isEmpty()) {
                warnings.add("log node " + node.getNodeId() + " keeps the files of shards " + unknownIds
                        + ", which the metadata does not mention");
            }
        }
        warnings.addAll(new ReplicaSpace(metadata, membership).listWarnings());
        warnings.addAll(ZoneWarnings.listWarnings(metadata, membership));
        return warnings;
    }

    public NodeStatus describeNode(String nodeId) {
        return describeNodes().stream()
                .filter(node -> node.id().equals(nodeId))
                .findFirst()
                .orElseThrow(() -> new AdminException(AdminError.Kind.NOT_FOUND, "node " + nodeId + " does not exist"));
    }

    public TopicStatus describeTopic(Topic topic) {
        Metadata metadata = store.getCommitted();
        TopicInfo info = topic.info();
        Job writer = metadata.findJob(topic.jobId());
        return new TopicStatus(
                info.name(),
                info.kind(),
                info.partitionCount(),
                info.retentionMs(),
                info.retentionBytes(),
                info.partitionRetentionBytes(),
                writer == null ? null : writer.spec().name(),
                metadata.getJobs().stream()
                        .filter(job ->
                                !job.state().hasEnded() && job.definition().inputTopicId() == info.id())
                        .map(job -> job.spec().name())
                        .toList(),
                info.shardIds().stream()
                        .map(metadata::getShard)
                        .map(this::describeShard)
                        .toList());
    }

    private ShardStatus describeShard(ShardInfo shard) {
        return new ShardStatus(
                shard.id(),
                shard.kind(),
                shard.leader(),
                shard.leaderEpoch(),
                health.isAvailable(shard),
                shard.replicas(),
                health.listCaughtUpReplicas(shard),
                health.getSizeBytes(shard),
                health.getRecoveryReport(shard).waitsFor(),
                membership.getRollbackDetector().findRollback() == null
                        ? waits.describeShard(shard)
                        : "unknown while the coordinators wait");
    }

    private List<NodeStatus> describeNodes() {
        Metadata metadata = store.getCommitted();
        List<NodeStatus> nodes = new ArrayList<>();
        List<String> healthyIds = coordinators.log().getHealthyReplicas();
        coordinators.addresses().forEach((id, address) -> nodes.add(describeCoordinator(id, address, healthyIds)));
        metadata.getLogNodes().forEach(node -> nodes.add(describeLogNode(node)));
        Map<String, Long> stateBytes = new HashMap<>();
        for (Job job : metadata.getCopies()) {
            Execution execution = executor.findExecution(job);
            if (execution != null) {
                execution.getDriver().getMetrics().addStateBytes(stateBytes);
            }
        }
        Map<String, Integer> usedSlots = metadata.countUsedSlots();
        metadata.getWorkers().stream()
                .sorted(Comparator.comparingInt(worker -> worker.id().length()))
                .forEach(worker -> nodes.add(describeWorker(
                        worker, usedSlots.getOrDefault(worker.id(), 0), stateBytes.getOrDefault(worker.id(), 0L))));
        return nodes;
    }

    private NodeStatus describeCoordinator(String id, Address address, List<String> healthyIds) {
        boolean alive = healthyIds.contains(id);
        boolean leader = id.equals(coordinators.localId());
        Metadata metadata = store.getCommitted();
        List<String> otherIds =
                healthyIds.stream().filter(otherId -> !otherId.equals(id)).toList();
        List<String> drainedIds =
                otherIds.stream().filter(metadata::isCoordinatorDrained).toList();
        boolean hasMajority = 2 * (otherIds.size() - drainedIds.size())
                > coordinators.addresses().size();
        String unsafeReason = "not safe to stop: the other coordinators would be no healthy majority"
                + (drainedIds.isEmpty() ? "" : " without the drained " + String.join(", ", drainedIds));
        return new NodeStatus(
                id,
                NodeRole.COORDINATOR,
                address.host(),
                metadata.isCoordinatorDrained(id) ? State.DRAINED : alive ? State.UP : State.DOWN,
                alive,
                leader,
                hasMajority && !leader,
                hasMajority ? null : unsafeReason,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                null,
                0,
                null,
                leader ? coordinators.localUsage().get() : null,
                null);
    }

    private NodeStatus describeWorker(WorkerRecord worker, int usedSlots, long stateBytes) {
        WorkerSession session = membership.findLiveWorker(worker.id());
        String detail = describeExclusion(worker.id());
        if (worker.mode() != NodeMode.ACTIVE && usedSlots > 0) {
            detail = usedSlots + " tasks have not moved; they stay if their job would fall below its min_parallelism";
        }
        return new NodeStatus(
                worker.id(),
                NodeRole.WORKER,
                worker.host(),
                findState(worker.id(), worker.mode(), session, false),
                session != null,
                false,
                usedSlots == 0,
                detail,
                worker.slotCount(),
                usedSlots,
                stateBytes,
                session == null ? 0 : session.getRegistration().memoryLimitBytes(),
                0,
                0,
                0,
                0,
                session == null ? 0 : session.getClockOffsetMs(),
                null,
                0,
                session == null ? null : session.getCertificateExpiryMs(),
                session == null ? null : session.getUsage(),
                session == null ? null : session.getLookupCounts());
    }

    private NodeStatus describeLogNode(LogNodeRecord node) {
        LogSession session = membership.findLiveLogNode(node.id());
        List<ShardInfo> shards = store.getCommitted().getShards().stream()
                .filter(shard -> shard.hasCopy(node.id()))
                .toList();
        String unsafeReason = waits.explainWhyUnsafeToStop(store.getCommitted(), node, shards);
        boolean recovering = shards.stream()
                .anyMatch(shard -> shard.replicas().contains(node.id())
                        && !health.listCaughtUpReplicas(shard).contains(node.id()));
        return new NodeStatus(
                node.id(),
                NodeRole.LOG,
                node.host(),
                findState(node.id(), node.mode(), session, recovering),
                session != null,
                false,
                unsafeReason == null,
                node.mode() == NodeMode.ACTIVE ? describeExclusion(node.id()) : unsafeReason,
                0,
                0,
                0,
                0,
                shards.size(),
                (int) shards.stream()
                        .filter(shard -> shard.leader().equals(node.id()))
                        .count(),
                session == null ? 0 : session.getHeartbeat().freeDiskBytes(),
                session == null ? 0 : session.getHeartbeat().totalDiskBytes(),
                session == null ? 0 : session.getClockOffsetMs(),
                session == null ? null : session.getHeartbeat().disk().remainingMs(),
                session == null ? 0 : session.getHeartbeat().findKnownClockErrorMs(),
                session == null ? null : session.getCertificateExpiryMs(),
                session == null ? null : session.getUsage(),
                null);
    }

    private State findState(String nodeId, NodeMode mode, @Nullable Session session, boolean recovering) {
        if (mode != NodeMode.ACTIVE) {
            return mode == NodeMode.DRAINED ? State.DRAINED : State.REMOVED;
        } else if (session == null) {
            // Coordinators that wait after a rollback accept no node, but the approval depends on which log nodes run.
            MetadataRollbackDetector rollbackDetector = membership.getRollbackDetector();
            return rollbackDetector.findRollback() != null && rollbackDetector.hasRegistered(nodeId)
                    ? State.RECOVERING
                    : State.DOWN;
        } else if (recovering) {
            return State.RECOVERING;
        }
        return membership.getExclusions().isExcluded(nodeId) ? State.EXCLUDED : State.UP;
    }

    private @Nullable String describeExclusion(String nodeId) {
        Exclusions.Exclusion exclusion = membership.getExclusions().findExclusion(nodeId);
        return exclusion == null ? null : exclusion.cause();
    }
}
