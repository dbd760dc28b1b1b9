package dev.gangway.coordinator.shard;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.Exclusions;
import dev.gangway.coordinator.membership.LogSession;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.TailDelays;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.LogNodeRecord;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.NodeMode;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.ShardReport;
import dev.gangway.protocol.cluster.ShardReport.State;
import dev.gangway.protocol.log.LogPosition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appoints shard leaders. Any appointment for a {@linkplain dev.gangway.coordinator.membership.MetadataConfirmation confirmed} shard is safe, because a new
 * leader fences a majority and adopts the most complete log; the rules here only decide availability and balance.
 *
 * <p>A shard gets a new leader when its leader is lost, has restarted, has a failed disk, is recovering while another
 * replica is healthy, reaches no majority, is far behind, lacks older segments, stalls, is slow, is drained, is excluded or leaves the shard. It returns to its preferred leader once it has been
 * fully replicated for a while, and that node answers as quickly as its peers. While the load is balanced enough, that
 * takes minutes. {@link FastLeaderPlanner} chooses among leaders that all work.
 */
public final class ShardLeaderSupervisor {
    private static final Logger LOG = LoggerFactory.getLogger(ShardLeaderSupervisor.class);
    private static final long CHECK_INTERVAL_MS = 100;
    static final long STALLED_OPERATION_MS = 500;
    private static final long STALL_TIMEOUT_MS = 1_000;
    private static final long ELECTION_TIMEOUT_MS = 3_000;
    private static final long MAX_ELECTION_TIMEOUT_MS = 10_000;
    private static final int MAX_TIMEOUT_DOUBLINGS = 4;
    private static final long CATCH_UP_PERIOD_MS = 5_000;
    private static final long STABLE_PERIOD_MS = 15_000;
    private static final long BALANCED_STABLE_PERIOD_MS = 600_000;
    /** The load is balanced enough while at most this share of each kind of shard is not at its preferred leader. */
    private static final double MAX_DISPLACED_SHARE = 0.125;
    /** More than the heartbeats of replicas that are in sync differ by, and quick for a new leader to copy. */
    private static final long MAX_SUCCESSOR_LAG_BYTES = 32 << 20;
    /** A leader change delays the watermark, so shards that return to their preferred leader do it together. */
    private static final long REBALANCE_INTERVAL_MS = 10_000;

    private static final class ShardTimes {
        long lastWorkingMs;
        long stableSinceMs;
        int stallCount;
        long lastCommitMs;

        @Nullable
        LogPosition committed;

        ShardTimes(long nowMs) {
            lastWorkingMs = nowMs;
            stableSinceMs = nowMs;
        }
    }

    private final LeaderClock clock;
    private final MetadataStore store;
    private final Membership membership;
    private final ShardHealth health;
    private final MoveCosts moveCosts;
    private final FastLeaderPlanner fastLeaders;
    private final Map<Integer, ShardTimes> shardTimes = new HashMap<>();
    private final Map<String, Long> lastDownMsByNode = new HashMap<>();

    public ShardLeaderSupervisor(LeaderClock clock, MetadataStore store, Membership membership) {
        this.clock = clock;
        this.store = store;
        this.membership = membership;
        health = new ShardHealth(membership);
        moveCosts = new MoveCosts(health);
        fastLeaders = new FastLeaderPlanner(clock, membership, moveCosts, this::listReadySuccessors);
        clock.schedulePeriodicTask(TailDelays.INTERVAL_MS, this::appointFasterLeaders);
        clock.schedulePeriodicTask(CHECK_INTERVAL_MS, this::superviseLeaders);
        clock.schedulePeriodicTask(REBALANCE_INTERVAL_MS, this::rebalanceLeaders);
    }

    /** Proposes, as one command, the changes of log node liveness and the appointments that are due. */
    public void superviseLeaders() {
        Metadata metadata = store.getProposed();
        List<Change> changes = new ArrayList<>();
        for (LogNodeRecord node : metadata.getLogNodes()) {
            boolean alive = membership.findLiveLogNode(node.id()) != null;
            if (!alive && !membership.isAwaited(node.id())) {
                lastDownMsByNode.put(node.id(), clock.getTimeMs());
            }
            if (alive != node.info().alive() && !membership.isAwaited(node.id())) {
                changes.add(new Change.PutLogNode(node.withAlive(alive)));
            }
        }
        lastDownMsByNode.values().removeIf(downMs -> clock.getTimeMs() - downMs >= CATCH_UP_PERIOD_MS);
        shardTimes.keySet().removeIf(shardId -> metadata.findShard(shardId) == null);
        LeaderCounts counts = null;
        for (ShardInfo shard : metadata.getShards()) {
            List<LogSession> candidates = listSuccessors(shard);
            if (!candidates.isEmpty()) {
                counts = counts == null ? new LeaderCounts(metadata.getShards()) : counts;
                ShardInfo next = appointLeader(shard, Collections.min(candidates, rankCandidates(shard, counts)));
                counts.replaceShard(shard, next);
                changes.add(new Change.PutShard(next));
            }
        }
        store.proposeChanges(changes);
    }

    /** Returns the replicas that should replace the shard's leader; none if it stays. */
    private List<LogSession> listSuccessors(ShardInfo shard) {
        ShardTimes times = trackShard(shard);
        if (!membership.getConfirmation().isShardConfirmed(shard.id()) || membership.isAwaited(shard.leader())) {
            return List.of();
        }
        LogSession leader = membership.findLiveLogNode(shard.leader());
        if (leader == null
                || leader.getIncarnation() != shard.leaderIncarnation()
                || hasState(shard, leader, State.FAILED)) {
            return listLiveReplicas(shard, replica -> !hasState(shard, replica, State.FAILED));
        }
        Predicate<LogSession> quickSuccessor = replica ->
                !isFarBehind(shard, replica) && (reachesMajority(shard, replica) || !reachesMajority(shard, leader));
        Predicate<LogSession> healthyFollower = quickSuccessor.and(
                replica -> !replica.getNodeId().equals(shard.leader()) && health.isHealthy(shard, replica.getNodeId()));
        long idleMs = clock.getTimeMs() - times.lastWorkingMs;
        if (idleMs >= ELECTION_TIMEOUT_MS && !reachesMajority(shard, leader)) {
            List<LogSession> connected = listLiveReplicas(
                    shard, replica -> reachesMajority(shard, replica) && !hasState(shard, replica, State.FAILED));
            if (!connected.isEmpty()) {
                return connected;
            }
        }
        boolean serving = health.isServing(shard);
        if (!serving && idleMs >= STALLED_OPERATION_MS && isFarBehind(shard, leader)) {
            return listLiveReplicas(shard, quickSuccessor.and(replica -> !hasState(shard, replica, State.FAILED)));
        } else if (hasState(shard, leader, State.RECOVERING)) {
            return idleMs >= STALLED_OPERATION_MS ? listLiveReplicas(shard, healthyFollower) : List.of();
        }
        if (health.listHealthyReplicas(shard).size() < shard.countMajority()
                || (serving && idleMs > 0 && isSaturated(leader, times))) {
            times.lastWorkingMs = clock.getTimeMs();
        } else if (idleMs >= (serving ? STALL_TIMEOUT_MS : ELECTION_TIMEOUT_MS) << times.stallCount) {
            // Only an outlier is replaced: its successor has not been slow during the stall.
            boolean electionHangs = !serving && idleMs >= MAX_ELECTION_TIMEOUT_MS;
            long healthySinceMs = clock.getTimeMs() - STALLED_OPERATION_MS - (STALL_TIMEOUT_MS << times.stallCount);
            List<LogSession> successors = listLiveReplicas(
                    shard, healthyFollower.and(replica -> electionHangs || replica.getLastSlowMs() <= healthySinceMs));
            if (!successors.isEmpty()) {
                recordStall(shard, times);
            }
            return successors;
        }
        return listPlannedSuccessors(shard);
    }

    /** An election needs a majority of healthy replicas. The candidate itself may be recovering. */
    private boolean reachesMajority(ShardInfo shard, LogSession node) {
        return health.listHealthyReplicas(shard).stream()
                        .filter(nodeId ->
                                !node.getHeartbeat().unreachablePeers().contains(nodeId))
                        .count()
                >= shard.countMajority();
    }

    /** Whether the shard still commits, and its entries only queue. A change of the leader would add to the load. */
    private boolean isSaturated(LogSession leader, ShardTimes times) {
        return clock.getTimeMs() - times.lastCommitMs < STALLED_OPERATION_MS
                && membership.getSlowNodes().isSaturatedSince(leader, clock.getTimeMs() - STALL_TIMEOUT_MS);
    }

    /** The leader works, so it stays unless the change is certain to be quick. */
    private List<LogSession> listPlannedSuccessors(ShardInfo shard) {
        String leaderId = shard.leader();
        Predicate<LogSession> isReady =
                replica -> !replica.getNodeId().equals(leaderId) && health.isCaughtUp(shard, replica.getNodeId());
        boolean isLeaving = !shard.targetReplicas().contains(leaderId) && shard.hasExcessVoter();
        // Two voters have no majority without the leader, which votes for its successor before it leaves.
        boolean canElect = health.hasMajorityWithout(shard, leaderId, health::isInSync)
                || (isLeaving && health.isFullyReplicated(shard));
        if (health.getMissingBytes(shard, leaderId) > 0) {
            return listLiveReplicas(shard, isReady);
        } else if (!canElect) {
            return List.of();
        } else if (isLeaving) {
            return listLiveReplicas(
                    shard, isReady.and(replica -> shard.targetReplicas().contains(replica.getNodeId())));
        } else if (isAcceptableLeader(leaderId)) {
            return List.of();
        }
        boolean drained = store.getProposed().getLogNode(leaderId).mode() != NodeMode.ACTIVE;
        return listLiveReplicas(
                shard,
                isReady.and(replica -> isAcceptableLeader(replica.getNodeId()))
                        .and(replica -> drained || !wasRecentlyDown(replica)));
    }

    private ShardTimes trackShard(ShardInfo shard) {
        long nowMs = clock.getTimeMs();
        ShardTimes times = shardTimes.computeIfAbsent(shard.id(), shardId -> new ShardTimes(nowMs));
        ShardReport report = health.findReport(shard, shard.leader());
        if (report != null && !report.recovery().committed().equals(times.committed)) {
            times.committed = report.recovery().committed();
            times.lastCommitMs = nowMs;
        }
        if (membership.isAwaited(shard.leader()) || (health.isServing(shard) && !isStalled(shard, shard.leader()))) {
            times.lastWorkingMs = nowMs;
        }
        if (!health.isFullyReplicated(shard) || shard.replicas().stream().anyMatch(id -> isStalled(shard, id))) {
            times.stableSinceMs = nowMs;
        } else if (nowMs - times.stableSinceMs >= STABLE_PERIOD_MS) {
            times.stallCount = 0;
        }
        return times;
    }

    private void recordStall(ShardInfo shard, ShardTimes times) {
        times.stallCount = Math.min(MAX_TIMEOUT_DOUBLINGS, times.stallCount + 1);
        if (!membership.getExclusions().isExcluded(shard.leader())) {
            membership
                    .getExclusions()
                    .recordFault(
                            shard.leader(), Exclusions.Fault.BLOCKING, "stalled as the leader of shard " + shard.id());
        }
    }

    /** The followers to which a working leader can hand the shard over at once. */
    private List<LogSession> listReadySuccessors(ShardInfo shard) {
        if (!membership.getConfirmation().isShardConfirmed(shard.id())
                || !health.hasMajorityWithout(shard, shard.leader(), health::isInSync)) {
            return List.of();
        }
        return listLiveReplicas(
                shard,
                replica -> !replica.getNodeId().equals(shard.leader())
                        && shard.targetReplicas().contains(replica.getNodeId())
                        && health.isCaughtUp(shard, replica.getNodeId())
                        && isAcceptableLeader(replica.getNodeId())
                        && !wasRecentlyDown(replica)
                        && !isStalled(shard, replica.getNodeId())
                        && reachesAllReplicas(shard, replica));
    }

    private static boolean reachesAllReplicas(ShardInfo shard, LogSession node) {
        return node.getHeartbeat().unreachablePeers().stream().noneMatch(shard.replicas()::contains);
    }

    /** A restore or a drain needs the leaders as they are, and distorts their delays. */
    private boolean isRecovering() {
        return store.getProposed().getJobs().stream().anyMatch(job -> job.state() == JobState.RECOVERING)
                || membership.getSlowNodes().hasDrainedSince(clock.getTimeMs() - STABLE_PERIOD_MS);
    }

    private void appointFasterLeaders() {
        if (!isRecovering() && !membership.getSlowNodes().isLogOverloaded()) {
            store.proposeChanges(fastLeaders.planRound(store.getProposed()).stream()
                    .<Change>map(move -> new Change.PutShard(appointLeader(move.shard(), move.successor())))
                    .toList());
        }
    }

    private void rebalanceLeaders() {
        Metadata metadata = store.getProposed();
        if (isRecovering()) {
            return;
        }
        boolean balanced = metadata.getShards().stream()
                .collect(Collectors.groupingBy(
                        ShardInfo::kind,
                        Collectors.averagingInt(shard ->
                                shard.leader().equals(shard.targetReplicas().get(0))
                                                || fastLeaders.isDisplacedForSpeed(shard)
                                        ? 0
                                        : 1)))
                .values()
                .stream()
                .allMatch(share -> share <= MAX_DISPLACED_SHARE);
        List<Change> changes = new ArrayList<>();
        for (ShardInfo shard : metadata.getShards()) {
            LogSession preferred =
                    membership.findLiveLogNode(shard.targetReplicas().get(0));
            if (preferred != null
                    && shard.replicas().contains(preferred.getNodeId())
                    && !preferred.getNodeId().equals(shard.leader())
                    && isAcceptableLeader(preferred.getNodeId())
                    && !membership.getSlowNodes().isLagging(preferred)
                    && !fastLeaders.isSlowerSuccessor(shard, preferred)
                    && !moveCosts.hasUnfinishedHandover(shard)
                    && reachesAllReplicas(shard, preferred)
                    && clock.getTimeMs() - trackShard(shard).stableSinceMs
                            >= (balanced || fastLeaders.isDisplacedForSpeed(shard)
                                    ? BALANCED_STABLE_PERIOD_MS
                                    : STABLE_PERIOD_MS)) {
                changes.add(new Change.PutShard(appointLeader(shard, preferred)));
            }
        }
        store.proposeChanges(changes);
    }

    private ShardInfo appointLeader(ShardInfo shard, LogSession leader) {
        LOG.info("Shard {} moves from leader {} to {}", shard.id(), shard.leader(), leader.getNodeId());
        ShardTimes times = trackShard(shard);
        times.lastWorkingMs = clock.getTimeMs();
        times.stableSinceMs = clock.getTimeMs();
        return ShardChanges.appointLeader(shard, leader);
    }

    /** Best first. A job's output and changelog shards with equal replicas stay together, to share a worker's write. */
    private Comparator<LogSession> rankCandidates(ShardInfo shard, LeaderCounts counts) {
        return Comparator.comparing((LogSession node) -> isFarBehind(shard, node))
                .thenComparing(node -> !health.isHealthy(shard, node.getNodeId()))
                .thenComparing(node -> health.getMissingBytes(shard, node.getNodeId()) > 0)
                .thenComparing(node -> !isAcceptableLeader(node.getNodeId()))
                .thenComparingLong(node -> node.getHeartbeat().unreachablePeers().stream()
                        .filter(peer -> shard.replicas().contains(peer) && !peer.equals(shard.leader()))
                        .count())
                .thenComparing(node -> !counts.leadsPairedShard(node.getNodeId(), shard))
                .thenComparing(membership.getSlowNodes()::isLagging)
                .thenComparingLong(fastLeaders::computeDelayRank)
                .thenComparingLong(node -> counts.countShards(node.getNodeId()));
    }

    private List<LogSession> listLiveReplicas(ShardInfo shard, Predicate<LogSession> condition) {
        List<LogSession> replicas = new ArrayList<>();
        for (String nodeId : shard.replicas()) {
            LogSession session = membership.findLiveLogNode(nodeId);
            if (session != null && condition.test(session)) {
                replicas.add(session);
            }
        }
        return replicas;
    }

    private boolean isAcceptableLeader(String nodeId) {
        return store.getProposed().getLogNode(nodeId).mode() == NodeMode.ACTIVE
                && !membership.getExclusions().isExcluded(nodeId);
    }

    /** A shard is unavailable while its new leader copies the entries that it lacks. */
    private boolean isFarBehind(ShardInfo shard, LogSession node) {
        return health.getLagBytes(shard, node.getNodeId()) > MAX_SUCCESSOR_LAG_BYTES;
    }

    /** Such a node may fail again. */
    private boolean wasRecentlyDown(LogSession node) {
        return lastDownMsByNode.containsKey(node.getNodeId());
    }

    private boolean isStalled(ShardInfo shard, String nodeId) {
        ShardReport report = health.findReport(shard, nodeId);
        return report != null && report.stalledMs() >= STALLED_OPERATION_MS;
    }

    private static boolean hasState(ShardInfo shard, LogSession node, State state) {
        ShardReport report = node.findReport(shard.id());
        return report != null && report.state() == state;
    }
}
