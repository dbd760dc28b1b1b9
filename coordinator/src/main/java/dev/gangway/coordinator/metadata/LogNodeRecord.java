package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.cluster.LogNodeInfo;

/**
 * A log node.
 *
 * @param incarnation of its most recent registration
 */
public record LogNodeRecord(LogNodeInfo info, String host, long incarnation, NodeMode mode) {
    public String id() {
        return info.id();
    }

    public LogNodeRecord withMode(NodeMode newMode) {
        return new LogNodeRecord(info, host, incarnation, newMode);
    }

    public LogNodeRecord withAlive(boolean alive) {
        return new LogNodeRecord(
                new LogNodeInfo(info.id(), info.brokerId(), info.address(), info.kafkaAddress(), alive),
                host,
                incarnation,
                mode);
    }
}
