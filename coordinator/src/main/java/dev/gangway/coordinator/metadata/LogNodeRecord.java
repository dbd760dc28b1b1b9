package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.cluster.LogNodeInfo;
import org.jspecify.annotations.Nullable;

/**
 * A log node.
 *
 * @param zone null if its node file sets none
 * @param incarnation of its most recent registration
 */
public record LogNodeRecord(
        LogNodeInfo info, String host, @Nullable String zone, long incarnation, NodeMode mode) {
    public String id() {
        return info.id();
    }

    /** False for a record from copied or lost metadata, whose addresses may be those of another cluster's node. */
    public boolean hasRegistered() {
        return incarnation != 0;
    }

    public LogNodeRecord withoutRegistration() {
        return new LogNodeRecord(info, host, zone, 0, mode).withAlive(false);
    }

    public LogNodeRecord withMode(NodeMode newMode) {
        return new LogNodeRecord(info, host, zone, incarnation, newMode);
    }

    public LogNodeRecord withAlive(boolean alive) {
        return new LogNodeRecord(
                new LogNodeInfo(info.id(), info.brokerId(), info.address(), info.kafkaAddress(), alive),
                host,
                zone,
                incarnation,
                mode);
    }
}
