package dev.gangway.coordinator.consensus;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides in which Raft group an incarnation takes part. It has no I/O.
 *
 * <p>Each incarnation has a new peer id and an empty Raft log, and takes part in at most one group, so no voter ever
 * loses a vote or an entry. An incarnation without a group is <em>unused</em>.
 *
 * <ol>
 *   <li>If a group has a leader, an unused incarnation joins it. The leader copies the log and then replaces the node's
 *       previous peer id by a configuration change.
 *   <li>If all replicas were unused at one instant, no earlier group can commit again. The replica with the most
 *       complete stored log then founds a group of those incarnations. Its initial snapshot is the {@link LogUnion} of
 *       the logs that {@link LogSelection} admits.
 *   <li>If all replicas are reachable but there is no leader, each retires its incarnation, which leads to step 2.
 *       Retiring is always safe: it equals a crash and a restart.
 * </ol>
 *
 * <p>A founder may act late on an old instant. Its group then has a live majority only among incarnations that were
 * still unused at the later instant, and those are founders of the later group too. So the two majorities intersect,
 * and at most one of the groups elects a leader. A group that never had a leader has no entry, so step 2 ignores its
 * logs.
 */
final class RecoveryPolicy {
    /** A replica counts as reachable for this long, which covers the time in which it changes its incarnation. */
    static final long REACHABILITY_NS = TimeUnit.SECONDS.toNanos(2);

    /** Applies when too many voters have restarted for an election to succeed. */
    static final long LOST_MAJORITY_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Applies in every other case, such as an interrupted configuration change. */
    static final long LEADERLESS_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    /** Ratis does not restart the appender of a joining peer that fails, and then adds that peer without one. */
    static final long STALLED_JOIN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    static final String DATA_LOSS_ADVICE =
            "restore the data directories or a backup, or run `cluster force-recovery --accept-data-loss`";

    sealed interface Decision {
        record Wait(String reason) implements Decision {}

        record Join(GroupIdentity group) implements Decision {}

        record Found(long generation, List<String> founders, LogSelection selection, boolean acceptsDataLoss)
                implements Decision {}

        /** Fetch the initial snapshot from {@code sourceNodeId} and start as one of the group's founders. */
        record AcceptBootstrap(GroupIdentity group, String sourceNodeId) implements Decision {}

        record Retire(String reason) implements Decision {}
    }

    private final ConsensusConfig config;
    private @Nullable Long leaderlessSinceNs;
    private @Nullable RaftPosition lastJoinPosition;
    private long lastJoinProgressNs;

    /** Creates the policy of one incarnation. */
    RecoveryPolicy(ConsensusConfig config) {
        this.config = config;
    }

    /**
     * Returns the next step.
     *
     * @param voters the peer ids in this replica's Raft configuration
     * @param observations only those made during this incarnation
     */
    Decision decideRecovery(
            ReplicaStatus self, List<String> voters, Collection<PeerObservation> observations, long nowNs) {
        List<PeerObservation> peers = selectReachable(observations, nowNs);
        List<ReplicaStatus> replicas = Stream.concat(
                        Stream.of(self), peers.stream().map(PeerObservation::status))
                .toList();
        GroupIdentity ledGroup = findLedGroup(self, peers);
        if (self.group() == null) {
            for (PeerObservation peer : peers) {
                GroupIdentity group = peer.status().group();
                if (group != null
                        && canServeInitialSnapshot(peer, group)
                        && group.founders().contains(self.peerId())
                        && (ledGroup == null || ledGroup.equals(group))) {
                    return new Decision.AcceptBootstrap(group, peer.status().findNodeId());
                }
            }
            return ledGroup == null ? decideBootstrap(self, replicas, peers) : new Decision.Join(ledGroup);
        }
        if (ledGroup == null) {
            lastJoinPosition = null;
            return decideWithoutLeader(replicas, voters, nowNs);
        }
        leaderlessSinceNs = null;
        boolean superseded = !ledGroup.equals(self.group())
                && (self.role() == ReplicaStatus.Role.RECOVERING
                        || ledGroup.generation() > self.group().generation());
        return superseded
                ? new Decision.Retire("the group of generation=" + ledGroup.generation() + " has a leader")
                : decideWithLeader(self, nowNs);
    }

    private Decision decideWithLeader(ReplicaStatus self, long nowNs) {
        if (!self.position().equals(lastJoinPosition)) {
            lastJoinPosition = self.position();
            lastJoinProgressNs = nowNs;
        }
        return self.role() == ReplicaStatus.Role.RECOVERING && nowNs - lastJoinProgressNs >= STALLED_JOIN_TIMEOUT_NS
                ? new Decision.Retire("the leader has stopped sending its log")
                : new Decision.Wait("copying the log from the leader");
    }

    /** A founder reports a position in the new generation once it has the snapshot itself. */
    private static boolean canServeInitialSnapshot(PeerObservation peer, GroupIdentity group) {
        return peer.link() == PeerObservation.Link.RESPONDING
                && group.founders().contains(peer.status().peerId())
                && peer.status().position().generation() == group.generation();
    }

    static List<PeerObservation> selectReachable(Collection<PeerObservation> observations, long nowNs) {
        return observations.stream()
                .filter(peer -> nowNs - peer.lastRequestNs() < REACHABILITY_NS)
                .toList();
    }

    /** Returns the newest group whose leader responds. */
    static @Nullable GroupIdentity findLedGroup(ReplicaStatus self, List<PeerObservation> peers) {
        Stream<ReplicaStatus> responding = peers.stream()
                .filter(peer -> peer.link() == PeerObservation.Link.RESPONDING)
                .map(PeerObservation::status);
        return Stream.concat(Stream.of(self), responding)
                .filter(status -> status.role() == ReplicaStatus.Role.LEADER)
                .map(ReplicaStatus::group)
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(GroupIdentity::generation))
                .orElse(null);
    }

    private Decision decideBootstrap(ReplicaStatus self, List<ReplicaStatus> replicas, List<PeerObservation> peers) {
        if (!hasRequiredReplicas(replicas)) {
            return describeMissingReplicas(replicas);
        }
        if (replicas.stream().anyMatch(status -> status.group() != null) || !haveCommonInstant(peers)) {
            return new Decision.Wait("waiting for a leader, or for every coordinator to report its stored log");
        }
        LogSelection selection = LogSelection.selectLogs(config, replicas);
        String waitReason = selection.findWaitReason(collectApprovals(replicas));
        if (waitReason != null) {
            return new Decision.Wait(waitReason);
        }
        ReplicaStatus founder = Collections.max(
                replicas,
                Comparator.comparing((ReplicaStatus status) -> selection.findLastPosition(status.findNodeId()))
                        .thenComparing(ReplicaStatus::peerId));
        if (!founder.equals(self)) {
            return new Decision.Wait(Objects.requireNonNullElse(
                    founder.waitReason(), "waiting for " + founder.findNodeId() + ", which has the most complete log"));
        }
        long highestGeneration = replicas.stream()
                .mapToLong(ReplicaStatus::highestGeneration)
                .max()
                .orElseThrow();
        List<String> founders =
                new ArrayList<>(replicas.stream().map(ReplicaStatus::peerId).toList());
        findMissingNodeIds(replicas).forEach(nodeId -> founders.add(PeerIds.createPeerId(nodeId, "absent")));
        return new Decision.Found(highestGeneration + 1, founders, selection, isForced(replicas));
    }

    /** An incarnation that was unused at its first and its latest report was unused in between. */
    private static boolean haveCommonInstant(List<PeerObservation> peers) {
        return peers.stream()
                .allMatch(first -> peers.stream().allMatch(last -> last.lastRequestNs() - first.firstResponseNs() > 0));
    }

    private Decision decideWithoutLeader(List<ReplicaStatus> replicas, List<String> voters, long nowNs) {
        if (!hasRequiredReplicas(replicas)) {
            leaderlessSinceNs = null;
            return describeMissingReplicas(replicas);
        }
        if (leaderlessSinceNs == null) {
            leaderlessSinceNs = nowNs;
        }
        long liveVoterCount = replicas.stream()
                .filter(status -> voters.contains(status.peerId()))
                .count();
        long timeoutNs = liveVoterCount < config.countMajority() ? LOST_MAJORITY_TIMEOUT_NS : LEADERLESS_TIMEOUT_NS;
        return nowNs - leaderlessSinceNs >= timeoutNs
                ? new Decision.Retire("there is no leader, and liveVoterCount=" + liveVoterCount)
                : new Decision.Wait("waiting for an election");
    }

    private boolean hasRequiredReplicas(List<ReplicaStatus> replicas) {
        return replicas.size()
                >= (isForced(replicas)
                        ? config.countMajority()
                        : config.replicas().size());
    }

    private static boolean isForced(List<ReplicaStatus> replicas) {
        return collectApprovals(replicas).contains(DataLossApproval.DATA_LOSS);
    }

    private static Set<DataLossApproval> collectApprovals(List<ReplicaStatus> replicas) {
        return replicas.stream().flatMap(status -> status.approvals().stream()).collect(Collectors.toSet());
    }

    private Decision describeMissingReplicas(List<ReplicaStatus> replicas) {
        return new Decision.Wait("waiting for " + String.join(", ", findMissingNodeIds(replicas))
                + ": without a leader, recovery needs every coordinator; if one is lost for good, start it with an empty"
                + " data directory or force recovery");
    }

    private List<String> findMissingNodeIds(List<ReplicaStatus> replicas) {
        List<String> nodeIds = new ArrayList<>(config.replicas().keySet());
        replicas.forEach(status -> nodeIds.remove(status.findNodeId()));
        return nodeIds;
    }
}
