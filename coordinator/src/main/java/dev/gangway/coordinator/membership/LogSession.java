package dev.gangway.coordinator.membership;

import dev.gangway.protocol.cluster.DiskForecast;
import dev.gangway.protocol.cluster.InputEnd;
import dev.gangway.protocol.cluster.ShardReport;
import dev.gangway.protocol.control.CoordinatorSession;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.control.Traffic;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A log node's session, with its last heartbeat. */
public final class LogSession extends Session {
    private static final long SLOW_OPERATION_MS = 250;

    private final NodeMessage.RegisterLogNode registration;
    private final Map<Integer, ShardReport> reports = new HashMap<>();
    private Map<Integer, InputEnd> endsByShardId = Map.of();
    private NodeMessage.LogHeartbeat heartbeat = new NodeMessage.LogHeartbeat(
            0, 0, 0, List.of(), List.of(), List.of(), DiskForecast.NONE, 0, Traffic.NONE, false);
    private long lastHeartbeatMs;
    private long lastSlowMs;
    private final ThroughputHistory storedBytes = new ThroughputHistory();
    private final ThroughputHistory readBytes = new ThroughputHistory();
    private final TailDelay tailDelay = new TailDelay();

    LogSession(NodeConnection connection, NodeMessage.RegisterLogNode registration, long nowMs) {
        super(connection, registration.nodeId(), registration.incarnation(), registration.host(), nowMs);
        this.registration = registration.createSummary();
        lastHeartbeatMs = nowMs;
    }

    /** Has only the summary of the node's metadata. */
    public NodeMessage.RegisterLogNode getRegistration() {
        return registration;
    }

    public NodeMessage.LogHeartbeat getHeartbeat() {
        return heartbeat;
    }

    /** {@code nowMs} is a time of the leader's clock. */
    long estimateLogTimeMs(long nowMs) {
        return heartbeat.wallClockMs() - heartbeat.clockErrorMs() + nowMs - lastHeartbeatMs;
    }

    public @Nullable ShardReport findReport(int shardId) {
        return reports.get(shardId);
    }

    /** The end in the last heartbeat, with the offsets of an earlier one if it has not moved since. */
    public @Nullable InputEnd findInputEnd(int shardId) {
        return endsByShardId.get(shardId);
    }

    private void recordInputEnds(List<InputEnd> ends) {
        Map<Integer, InputEnd> previousEnds = endsByShardId;
        endsByShardId = new HashMap<>();
        for (InputEnd end : ends) {
            InputEnd previous = previousEnds.get(end.shardId());
            endsByShardId.put(
                    end.shardId(), end.omitsOffsets() && previous != null && previous.matchesEnd(end) ? previous : end);
        }
    }

    public boolean hasHealthyReplica(int shardId) {
        ShardReport report = findReport(shardId);
        return report != null
                && (report.state() == ShardReport.State.FOLLOWING || report.state() == ShardReport.State.LEADING);
    }

    /** When a healthy replica's operation, or a heartbeat, was last slow; a time of the leader's clock. */
    public long getLastSlowMs() {
        return lastSlowMs;
    }

    void recordHeartbeat(NodeMessage.LogHeartbeat newHeartbeat, long nowMs) {
        if (nowMs - lastHeartbeatMs >= CoordinatorSession.HEARTBEAT_INTERVAL_MS + SLOW_OPERATION_MS
                || findWriteDelayMs(newHeartbeat) >= SLOW_OPERATION_MS) {
            lastSlowMs = nowMs;
        }
        lastHeartbeatMs = nowMs;
        heartbeat = newHeartbeat.addUnchangedShards(heartbeat.shards());
        recordInputEnds(newHeartbeat.inputEnds());
        storedBytes.addSample(nowMs, newHeartbeat.traffic().stored());
        readBytes.addSample(nowMs, newHeartbeat.traffic().read());
        if (!newHeartbeat.omitsUnchangedShards()) {
            reports.clear();
        }
        newHeartbeat.shards().forEach(report -> reports.put(report.shardId(), report));
    }

    /** Whether the node has stored more than usual since {@code startMs}, or with {@code countsReads} served more. */
    boolean isAboveUsualRate(long startMs, boolean countsReads) {
        return storedBytes.isAboveUsualRate(startMs) || (countsReads && readBytes.isAboveUsualRate(startMs));
    }

    TailDelay getTailDelay() {
        return tailDelay;
    }

    boolean isLeader() {
        return heartbeat.shards().stream().anyMatch(report -> report.state() == ShardReport.State.LEADING);
    }

    /** The age of the oldest unfinished write. A wait for a quorum counts only if no other node's disk explains it. */
    long computeWriteDelayMs(Collection<LogSession> logNodes) {
        long diskDelayMs = findDelayMs(heartbeat, ShardReport.State.FOLLOWING);
        long commitDelayMs = findDelayMs(heartbeat, ShardReport.State.LEADING);
        boolean explained = commitDelayMs <= diskDelayMs
                || logNodes.stream()
                        .filter(node -> !node.equals(this) && node.isAlive())
                        .mapToLong(node -> findDelayMs(node.heartbeat, ShardReport.State.FOLLOWING))
                        .anyMatch(delayMs -> SlowNodeDetector.OUTLIER_FACTOR * delayMs > commitDelayMs);
        return explained ? diskDelayMs : commitDelayMs;
    }

    /** The age of the oldest unfinished operation of a healthy replica. */
    private static long findWriteDelayMs(NodeMessage.LogHeartbeat heartbeat) {
        return Math.max(
                findDelayMs(heartbeat, ShardReport.State.FOLLOWING), findDelayMs(heartbeat, ShardReport.State.LEADING));
    }

    private static long findDelayMs(NodeMessage.LogHeartbeat heartbeat, ShardReport.State state) {
        return heartbeat.shards().stream()
                .filter(report -> report.state() == state)
                .mapToLong(ShardReport::stalledMs)
                .max()
                .orElse(0);
    }

    @Override
    boolean isIdle() {
        return false;
    }

    @Override
    boolean isBusy() {
        return true;
    }
}
