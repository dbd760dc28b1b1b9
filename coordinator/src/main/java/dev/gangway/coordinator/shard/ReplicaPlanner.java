package dev.gangway.coordinator.shard;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.LogSession;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.LogNodeRecord;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.NodeMode;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.ShardReport;
import dev.gangway.protocol.cluster.TopicKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides where the replicas of each shard belong, by setting {@link ShardInfo#targetReplicas}. Any target is safe,
 * because {@link ReplicaMover} decides when each step happens. The first rule that applies changes one node:
 *
 * <ol>
 *   <li>Add a replica to a shard that has too few.
 *   <li>Replace a replica that is removed, abandoned, or has been down or hung for the rebuild delay without being drained.
 *   <li>Take back a replaced replica that has returned, if it has less to copy than its replacement.
 *   <li>Drop a removed replica of two, if only one log node remains.
 *   <li>Move a follower to get more zones or hosts, or from a node that has two replicas more than another.
 *   <li>Prefer another leader, if its node is preferred for two shards fewer.
 * </ol>
 *
 * <p>A replica goes only to a node that has {@linkplain ReplicaSpace space} for it.
 */
public final class ReplicaPlanner {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaPlanner.class);
    private static final long CHECK_INTERVAL_MS = 500;

    private record Replica(int shardId, String nodeId) {}

    /** A job's output and changelog shards with equal targets move together. {@code shardId} is 0 for those. */
    private record GroupKey(long jobId, int shardId, List<String> targetReplicas) {}

    private record Move(List<String> targetReplicas, ReplicaSpread spread, int loadDifference) {}

    private final LeaderClock clock;
    private final MetadataStore store;
    private final Membership membership;
    private final ShardHealth health;
    private final long rebuildDelayMs;
    private final Map<String, Long> usableSinceMs = new HashMap<>();
    private Map<Replica, Long> downSinceMs = new HashMap<>();

    public ReplicaPlanner(LeaderClock clock, MetadataStore store, Membership membership, long rebuildDelayMs) {
        this.clock = clock;
        this.store = store;
        this.membership = membership;
        this.rebuildDelayMs = rebuildDelayMs;
        health = new ShardHealth(membership);
    }

    public void start() {
        clock.schedulePeriodicTask(CHECK_INTERVAL_MS, this::planTargets);
    }

    private void planTargets() {
        Metadata metadata = store.getProposed();
        trackNodes(metadata);
        ReplicaLoad load = new ReplicaLoad(metadata);
        ReplicaSpace space = new ReplicaSpace(metadata, membership);
        Set<String> copyingIds = findCopyingNodes(metadata);
        List<Change> changes = new ArrayList<>();
        for (List<ShardInfo> group : groupShards(metadata)) {
            List<String> target = findRequiredTarget(group, load, space);
            if (target == null && group.stream().allMatch(this::isSettled)) {
                target = findBetterTarget(group, load, space, copyingIds);
            }
            if (target == null) {
                continue;
            }
            for (ShardInfo shard : group) {
                LOG.info("Shard {} moves from replicas {} to {}", shard.id(), shard.targetReplicas(), target);
                ShardInfo next = ShardChanges.setTargetReplicas(shard, target);
                load.replaceShard(shard, next);
                space.addReplicas(shard, target);
                copyingIds.addAll(next.learners());
                changes.add(new Change.PutShard(next));
            }
        }
        store.proposeChanges(changes);
    }

    private void trackNodes(Metadata metadata) {
        List<String> usableIds = metadata.getLogNodes().stream()
                .filter(this::isUsable)
                .map(LogNodeRecord::id)
                .toList();
        usableSinceMs.keySet().retainAll(usableIds);
        usableIds.forEach(nodeId -> usableSinceMs.putIfAbsent(nodeId, clock.getTimeMs()));
        Map<Replica, Long> stillDown = new HashMap<>();
        for (ShardInfo shard : metadata.getShards()) {
            for (String nodeId : shard.targetReplicas()) {
                Replica replica = new Replica(shard.id(), nodeId);
                // A replica on a full disk alternates between FAILED and RECOVERING.
                if (isDown(shard, nodeId) || (downSinceMs.containsKey(replica) && !health.isHealthy(shard, nodeId))) {
                    stillDown.put(replica, downSinceMs.getOrDefault(replica, clock.getTimeMs()));
                }
            }
        }
        downSinceMs = stillDown;
    }

    private boolean isDown(ShardInfo shard, String nodeId) {
        ShardReport report = health.findReport(shard, nodeId);
        return report == null || report.state() == ShardReport.State.FAILED;
    }

    /** A leader's delay may be that of its followers. One with a hung disk soon becomes a follower. */
    private boolean isHung(ShardInfo shard, String nodeId) {
        ShardReport report = health.findReport(shard, nodeId);
        return report != null && !nodeId.equals(shard.leader()) && report.stalledMs() >= rebuildDelayMs;
    }

    private boolean isUsable(LogNodeRecord node) {
        LogSession session = membership.findLiveLogNode(node.id());
        return node.mode() == NodeMode.ACTIVE
                && session != null
                && session.getHeartbeat().shards().stream()
                        .noneMatch(report -> report.state() == ShardReport.State.FAILED);
    }

    private Set<String> findCopyingNodes(Metadata metadata) {
        Set<String> nodeIds = new HashSet<>();
        for (ShardInfo shard : metadata.getShards()) {
            shard.targetReplicas().stream()
                    .filter(nodeId -> shard.learners().contains(nodeId)
                            || (health.isServing(shard) && !health.isCaughtUp(shard, nodeId)))
                    .forEach(nodeIds::add);
        }
        return nodeIds;
    }

    static Collection<List<ShardInfo>> groupShards(Metadata metadata) {
        Map<GroupKey, List<ShardInfo>> groups = new LinkedHashMap<>();
        for (ShardInfo shard : metadata.getShards()) {
            int shardId = shard.kind() == TopicKind.INPUT ? shard.id() : 0;
            groups.computeIfAbsent(
                            new GroupKey(shard.jobId(), shardId, shard.targetReplicas()), key -> new ArrayList<>())
                    .add(shard);
        }
        return groups.values();
    }

    private @Nullable List<String> findRequiredTarget(List<ShardInfo> group, ReplicaLoad load, ReplicaSpace space) {
        ShardInfo shard = group.get(0);
        List<String> target = shard.targetReplicas();
        // A removed node has the first claim to a spare one.
        boolean mayGrow =
                target.size() < ShardPlacer.REPLICA_COUNT && target.stream().noneMatch(this::isRemoved);
        String addedId = mayGrow ? chooseNode(group, target, load, space) : null;
        if (addedId != null) {
            return ShardChanges.appendNode(target, addedId);
        }
        for (String nodeId : target) {
            String replacementId = group.stream().anyMatch(member -> needsReplacement(member, nodeId))
                    ? chooseNode(group, ShardChanges.removeNode(target, nodeId), load, space)
                    : findReturnedNode(group, nodeId);
            if (replacementId != null) {
                return replaceNode(target, nodeId, replacementId);
            }
        }
        return findSingleNodeTarget(group);
    }

    /** Returns null unless the removals leave one log node, and its replicas of {@code group} are complete voters. */
    private @Nullable List<String> findSingleNodeTarget(List<ShardInfo> group) {
        List<String> remainingIds = store.getProposed().getLogNodes().stream()
                .map(LogNodeRecord::id)
                .filter(nodeId -> !isRemoved(nodeId))
                .toList();
        boolean mayShrink = remainingIds.size() == 1
                && group.stream()
                        .allMatch(shard -> shard.targetReplicas().size() == 2
                                && shard.targetReplicas().containsAll(shard.replicas())
                                && shard.replicas().containsAll(remainingIds)
                                && health.isCaughtUp(shard, remainingIds.get(0)));
        return mayShrink ? remainingIds : null;
    }

    private boolean isRemoved(String nodeId) {
        return store.getProposed().getLogNode(nodeId).mode() == NodeMode.REMOVED;
    }

    private boolean needsReplacement(ShardInfo shard, String nodeId) {
        NodeMode mode = store.getProposed().getLogNode(nodeId).mode();
        Long sinceMs = downSinceMs.get(new Replica(shard.id(), nodeId));
        boolean down = sinceMs != null && isDown(shard, nodeId);
        boolean timedOut =
                isHung(shard, nodeId) || (sinceMs != null && down && clock.getTimeMs() - sinceMs >= rebuildDelayMs);
        return mode == NodeMode.REMOVED
                || (down && shard.abandonedReplicas().contains(nodeId))
                || (timedOut
                        && (shard.learners().contains(nodeId) || (mode == NodeMode.ACTIVE && health.isServing(shard))));
    }

    private @Nullable String chooseNode(
            List<ShardInfo> group, List<String> retainedIds, ReplicaLoad load, ReplicaSpace space) {
        ShardInfo shard = group.get(0);
        Metadata metadata = store.getProposed();
        return metadata.getLogNodes().stream()
                .filter(node -> isUsable(node)
                        && !shard.targetReplicas().contains(node.id())
                        && space.hasSpace(node.id(), group))
                .min(Comparator.comparing((LogNodeRecord node) -> !shard.hasCopy(node.id()))
                        .thenComparing(ShardPlacer.rankAdditionalReplicas(metadata, load, shard.kind(), retainedIds)))
                .map(LogNodeRecord::id)
                .orElse(null);
    }

    /** Both nodes keep copying, so the factor of 2 prevents them from taking turns. */
    private @Nullable String findReturnedNode(List<ShardInfo> group, String nodeId) {
        ShardInfo shard = group.get(0);
        for (String learnerId : shard.learners()) {
            if (!shard.targetReplicas().contains(learnerId)
                    && !isRemoved(learnerId)
                    && group.stream().allMatch(member -> health.isInSync(member, learnerId))
                    && 2 * sumMissingBytes(group, learnerId) < sumMissingBytes(group, nodeId)) {
                return learnerId;
            }
        }
        return null;
    }

    private long sumMissingBytes(List<ShardInfo> group, String nodeId) {
        return group.stream()
                .mapToLong(shard -> health.getMissingBytes(shard, nodeId))
                .sum();
    }

    private boolean isSettled(ShardInfo shard) {
        return shard.learners().isEmpty()
                && shard.replicas().size() == shard.targetReplicas().size()
                && health.isFullyReplicated(shard);
    }

    /** A leader never moves, so producers notice nothing. A node receives one such move at a time. */
    private @Nullable List<String> findBetterTarget(
            List<ShardInfo> group, ReplicaLoad load, ReplicaSpace space, Set<String> copyingIds) {
        Metadata metadata = store.getProposed();
        ShardInfo shard = group.get(0);
        List<String> target = shard.targetReplicas();
        ReplicaSpread spread = ReplicaSpread.measureSpread(metadata, target);
        List<Move> moves = new ArrayList<>();
        for (LogNodeRecord node : metadata.getLogNodes()) {
            if (target.contains(node.id())
                    || copyingIds.contains(node.id())
                    || !canReceive(node.id())
                    || !space.hasSpace(node.id(), group)) {
                continue;
            }
            for (String sourceId : target) {
                List<String> next = replaceNode(target, sourceId, node.id());
                Move move = new Move(
                        next,
                        ReplicaSpread.measureSpread(metadata, next),
                        load.countReplicas(sourceId, shard.kind()) - load.countReplicas(node.id(), shard.kind()));
                int gain = move.spread().compareTo(spread);
                // A move changes both counts, so a smaller difference would only be reversed.
                long movedCount = group.stream()
                        .filter(member -> member.kind() == shard.kind())
                        .count();
                if ((gain > 0 || (gain == 0 && move.loadDifference() > movedCount))
                        && group.stream().noneMatch(member -> member.leader().equals(sourceId))) {
                    moves.add(move);
                }
            }
        }
        return moves.stream()
                .max(Comparator.comparing(Move::spread).thenComparingInt(Move::loadDifference))
                .map(Move::targetReplicas)
                .orElseGet(() -> findBetterLeader(group, load));
    }

    private boolean canReceive(String nodeId) {
        return hasBeenUsable(nodeId) && !membership.getExclusions().isExcluded(nodeId);
    }

    private boolean hasBeenUsable(String nodeId) {
        Long sinceMs = usableSinceMs.get(nodeId);
        return sinceMs != null && clock.getTimeMs() - sinceMs >= rebuildDelayMs;
    }

    private @Nullable List<String> findBetterLeader(List<ShardInfo> group, ReplicaLoad load) {
        TopicKind kind = group.get(0).kind();
        List<String> target = new ArrayList<>(group.get(0).targetReplicas());
        String bestId = Collections.min(target, Comparator.comparingInt(nodeId -> load.countLeaders(nodeId, kind)));
        long movedCount = group.stream().filter(member -> member.kind() == kind).count();
        if (load.countLeaders(target.get(0), kind) - load.countLeaders(bestId, kind) <= movedCount) {
            return null;
        }
        Collections.swap(target, 0, target.indexOf(bestId));
        return target;
    }

    private static List<String> replaceNode(List<String> nodeIds, String oldId, String newId) {
        return nodeIds.stream()
                .map(nodeId -> nodeId.equals(oldId) ? newId : nodeId)
                .toList();
    }
}
