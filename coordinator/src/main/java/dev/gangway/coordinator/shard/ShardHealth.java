package dev.gangway.coordinator.shard;

import dev.gangway.coordinator.membership.LogSession;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.protocol.cluster.DiskForecast;
import dev.gangway.protocol.cluster.RecoveryReport;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.ShardReport;
import dev.gangway.protocol.cluster.ShardReport.State;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.Watermarks;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

    /**
     * About the largest timestamp of the records of {@code topic} that retention has deleted, or {@link Watermarks#MIN}. If a shard
     * does not report that, the topic's limits decide.
     */
    public long estimateDeletedThroughMs(Metadata metadata, TopicInfo topic) {
        boolean hasSizeLimit =
                topic.retentionBytes() != TopicInfo.UNLIMITED || topic.partitionRetentionBytes() != TopicInfo.UNLIMITED;
        long maxDeletedMs = hasSizeLimit
                ? membership.estimateLogTimeOrWallClockMs()
                : topic.retentionMs() == TopicInfo.UNLIMITED
                        ? Watermarks.MIN
                        : membership.estimateLogTimeOrWallClockMs() - topic.retentionMs();
        return topic.shardIds().stream()
                .flatMap(shardId -> Stream.ofNullable(metadata.findShard(shardId)))
                .mapToLong(shard -> shard.replicas().stream()
                        .flatMap(nodeId -> Stream.ofNullable(findReport(shard, nodeId)))
                        .filter(report -> report.deletedThroughMs() != 0)
                        .mapToLong(report -> readDeletedThroughMs(report, topic, maxDeletedMs))
                        .max()
                        .orElse(maxDeletedMs))
                .reduce(Watermarks.MIN, Math::max);
    }

    /** A lower bound of {@link #estimateDeletedThroughMs}: the deletions in {@code topic} that its serving leaders have reported. */
    public long findReportedDeletionMs(Metadata metadata, TopicInfo topic) {
        return topic.shardIds().stream()
                .flatMap(shardId -> Stream.ofNullable(metadata.findShard(shardId)))
                .flatMap(shard -> Stream.ofNullable(findServingReport(shard)))
                .filter(report -> report.deletedThroughMs() != 0)
                .mapToLong(report -> readDeletedThroughMs(report, topic, Watermarks.MIN))
                .reduce(Watermarks.MIN, Math::max);
    }

    /** Before cluster version 8, the report of an output shard may be of another topic, and {@code maxDeletedMs} bounds it. */
    private static long readDeletedThroughMs(ShardReport report, TopicInfo topic, long maxDeletedMs) {
        Map<Integer, Long> timesMs = report.deletedThroughMsByTopicId();
        if (timesMs != null) {
            return timesMs.getOrDefault(topic.id(), Watermarks.MIN);
        }
        return topic.kind() == TopicKind.INPUT
                ? report.deletedThroughMs()
                : Math.min(report.deletedThroughMs(), maxDeletedMs);
    }

    /** What the appointed leader has found out about missing replicas and lost data. An unconfirmed shard gets no leader, and waits for replicas. */
    public RecoveryReport getRecoveryReport(ShardInfo shard) {
        ShardReport report = findReport(shard, shard.leader());
        RecoveryReport recovery = report == null ? RecoveryReport.NONE : report.recovery();
        boolean awaitsConfirmation = recovery.waitsFor() == RecoveryReport.Wait.NONE
                && (report == null || report.state() != State.LEADING)
                && !membership.getConfirmation().isShardConfirmed(shard.id())
                && membership.getRollbackDetector().findRollback() == null
                && shard.replicas().stream().noneMatch(membership::isAwaited);
        return awaitsConfirmation
                ? new RecoveryReport(recovery.committed(), RecoveryReport.Wait.REPLICAS, 0)
                : recovery;
    }

    public boolean isServing(ShardInfo shard) {
        return findServingReport(shard) != null;
    }

    /** Whether the shard commits. A leader that has lost its majority still reports that it leads. */
    public boolean isAvailable(ShardInfo shard) {
        ShardReport report = findServingReport(shard);
        return report != null
                && (report.stalledMs() < ShardLeaderSupervisor.STALLED_OPERATION_MS
                        || countInSyncVoters(shard) >= shard.countCommitQuorum());
    }

    /** Whether the leader of a job's shard refuses appends, because no majority of the replicas has disk space. */
    public boolean lacksSpace(ShardInfo shard) {
        return lacksSpace(shard, disk -> disk.refusedJobIds().contains(shard.jobId()));
    }

    /** Whether some replica's disk {@code refuses}, and no majority of the replicas accepts. */
    public boolean lacksSpace(ShardInfo shard, Predicate<DiskForecast> refuses) {
        Map<Boolean, Long> countsByRefusal = shard.replicas().stream()
                .map(membership::findLiveLogNode)
                .filter(Objects::nonNull)
                .collect(Collectors.partitioningBy(
                        session -> refuses.test(session.getHeartbeat().disk()), Collectors.counting()));
        return countsByRefusal.getOrDefault(true, 0L) > 0
                && countsByRefusal.getOrDefault(false, 0L) < shard.countMajority();
    }

    /** Whether the replica is alive and has lost nothing that it acknowledged. It may be far behind. */
    public boolean isHealthy(ShardInfo shard, String nodeId) {
        LogSession session = membership.findLiveLogNode(nodeId);
        return session != null && session.hasHealthyReplica(shard.id());
    }

    public List<String> listHealthyReplicas(ShardInfo shard) {
        return shard.replicas().stream()
                .filter(nodeId -> isHealthy(shard, nodeId))
                .toList();
    }

    /** Whether the replica is healthy, and the serving leader confirms that it syncs what is committed. */
    public boolean isInSync(ShardInfo shard, String nodeId) {
        ShardReport report = findServingReport(shard);
        return report != null && report.progress().inSyncReplicas().contains(nodeId) && isHealthy(shard, nodeId);
    }

    long countInSyncVoters(ShardInfo shard) {
        return shard.replicas().stream()
                .filter(nodeId -> isInSync(shard, nodeId))
                .count();
    }

    /** Whether the replica is in sync, and has all older segments too. */
    public boolean isCaughtUp(ShardInfo shard, String nodeId) {
        return isInSync(shard, nodeId) && getMissingBytes(shard, nodeId) == 0;
    }

    /** The voters that are caught up or, while no leader can tell, that have lost no data. */
    public List<String> listCaughtUpReplicas(ShardInfo shard) {
        return listHealthyReplicas(shard).stream()
                .filter(nodeId -> getMissingBytes(shard, nodeId) == 0 && (!isServing(shard) || isInSync(shard, nodeId)))
                .toList();
    }

    /** The size of the older segments that the replica has yet to copy; 0 if it does not report. */
    long getMissingBytes(ShardInfo shard, String nodeId) {
        ShardReport report = findReport(shard, nodeId);
        return report == null ? 0 : report.progress().missingBytes();
    }

    /** How far the replica's log ends before the longest one of a live voter. */
    long getLagBytes(ShardInfo shard, String nodeId) {
        long maxPosition = shard.replicas().stream()
                .mapToLong(voterId -> getSyncedPosition(shard, voterId))
                .max()
                .orElse(0);
        return Math.max(0, maxPosition - getSyncedPosition(shard, nodeId));
    }

    private long getSyncedPosition(ShardInfo shard, String nodeId) {
        ShardReport report = findReport(shard, nodeId);
        return report == null ? 0 : report.progress().syncedPosition();
    }

    /** The size of the largest live voter. */
    public long getSizeBytes(ShardInfo shard) {
        return shard.replicas().stream()
                .map(nodeId -> findReport(shard, nodeId))
                .filter(Objects::nonNull)
                .mapToLong(ShardReport::sizeBytes)
                .max()
                .orElse(0);
    }

    /** Whether the leader has committed an entry with the shard's current voters. */
    boolean hasCommittedReplicaSet(ShardInfo shard) {
        ShardReport report = findServingReport(shard);
        return report != null && report.progress().committedReplicaSetVersion() == shard.replicaSetVersion();
    }

    /** Whether the voters other than {@code nodeId} that meet {@code condition} are a majority. */
    boolean hasMajorityWithout(ShardInfo shard, String nodeId, BiPredicate<ShardInfo, String> condition) {
        return shard.replicas().stream()
                        .filter(voterId -> !voterId.equals(nodeId) && condition.test(shard, voterId))
                        .count()
                >= shard.countMajority();
    }

    boolean isFullyReplicated(ShardInfo shard) {
        return shard.replicas().stream().allMatch(nodeId -> isCaughtUp(shard, nodeId));
    }
}
