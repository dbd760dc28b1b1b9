package dev.gangway.coordinator.shard;

import dev.gangway.coordinator.membership.LogSession;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.ShardReport;
import dev.gangway.protocol.cluster.ShardReport.State;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers questions about shards from the last heartbeats of the live log nodes. */
public final class ShardHealth {
    private final Membership membership;

    public ShardHealth(Membership membership) {
        this.membership = membership;
    }

    /** Null if the node is not alive or has not reported the shard. */
    public @Nullable ShardReport findReport(ShardInfo shard, String nodeId) {
        LogSession session = membership.findLiveLogNode(nodeId);
        return session == null ? null : session.findReport(shard.id());
    }

    /** The leader's report, if it serves in the shard's current leader epoch. */
    public @Nullable ShardReport findServingReport(ShardInfo shard) {
        ShardReport report = findReport(shard, shard.leader());
        return report != null && report.state() == State.LEADING && report.leaderEpoch() == shard.leaderEpoch()
                ? report
                : null;
    }

    public boolean isServing(ShardInfo shard) {
        return findServingReport(shard) != null;
    }

    /** Whether the shard commits. A leader that has lost its majority still reports that it leads. */
    public boolean isAvailable(ShardInfo shard) {
        ShardReport report = findServingReport(shard);
        return report != null
                && (report.stalledMs() < ShardLeaderSupervisor.STALLED_OPERATION_MS
                        || listHealthyReplicas(shard).size() >= shard.countMajority());
    }

    /** Whether the replica is alive and has lost no data. */
    public boolean isHealthy(ShardInfo shard, String nodeId) {
        ShardReport report = findReport(shard, nodeId);
        return report != null && (report.state() == State.FOLLOWING || report.state() == State.LEADING);
    }

    public List<String> listHealthyReplicas(ShardInfo shard) {
        return shard.replicas().stream()
                .filter(nodeId -> isHealthy(shard, nodeId))
                .toList();
    }

    /** Whether the replica is healthy and has accepted the current leader epoch. */
    public boolean isCurrent(ShardInfo shard, String nodeId) {
        ShardReport report = findReport(shard, nodeId);
        return report != null && report.leaderEpoch() == shard.leaderEpoch() && isHealthy(shard, nodeId);
    }

    /** Whether the shard serves, and keeps a current majority without {@code nodeId}. */
    public boolean hasMajorityWithout(ShardInfo shard, String nodeId) {
        long currentCount = shard.replicas().stream()
                .filter(replica -> !replica.equals(nodeId) && isCurrent(shard, replica))
                .count();
        return isServing(shard) && currentCount >= shard.countMajority();
    }

    public boolean isFullyReplicated(ShardInfo shard) {
        return isServing(shard) && shard.replicas().stream().allMatch(nodeId -> isCurrent(shard, nodeId));
    }
}
