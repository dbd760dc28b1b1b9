package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.wire.Since;
import dev.gangway.protocol.wire.VersionRange;

/**
 * A worker that has registered at some time. Whether it is alive is not replicated.
 *
 * @param incarnation of its last known process, or {@link #UNKNOWN_INCARNATION}
 */
public record WorkerRecord(
        String id,
        String host,
        int slotCount,
        NodeMode mode,
        @Since(VersionRange.VERSION_8) long incarnation) {
    public static final long UNKNOWN_INCARNATION = 0;

    public WorkerRecord withMode(NodeMode newMode) {
        return new WorkerRecord(id, host, slotCount, newMode, incarnation);
    }

    /** Returns this record unchanged if {@code clusterVersion} cannot store an incarnation. */
    public WorkerRecord withIncarnation(long newIncarnation, int clusterVersion) {
        return clusterVersion >= VersionRange.VERSION_8
                ? new WorkerRecord(id, host, slotCount, mode, newIncarnation)
                : this;
    }
}
