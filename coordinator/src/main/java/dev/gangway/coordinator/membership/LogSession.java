package dev.gangway.coordinator.membership;

import dev.gangway.protocol.cluster.ShardReport;
import dev.gangway.protocol.control.NodeMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A log node's session, with its last heartbeat. */
public final class LogSession extends Session {
    private final NodeMessage.RegisterLogNode registration;
    private final Map<Integer, ShardReport> reports = new HashMap<>();
    private NodeMessage.LogHeartbeat heartbeat = new NodeMessage.LogHeartbeat(0, 0, 0, List.of(), List.of());

    LogSession(NodeConnection connection, NodeMessage.RegisterLogNode registration, long nowMs) {
        super(connection, registration.nodeId(), registration.incarnation(), registration.host(), nowMs);
        this.registration = registration;
    }

    public NodeMessage.RegisterLogNode getRegistration() {
        return registration;
    }

    public NodeMessage.LogHeartbeat getHeartbeat() {
        return heartbeat;
    }

    public @Nullable ShardReport findReport(int shardId) {
        return reports.get(shardId);
    }

    void recordHeartbeat(NodeMessage.LogHeartbeat newHeartbeat) {
        heartbeat = newHeartbeat;
        reports.clear();
        newHeartbeat.shards().forEach(report -> reports.put(report.shardId(), report));
    }

    @Override
    boolean isBusy() {
        return true;
    }
}
