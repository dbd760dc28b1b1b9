package dev.gangway.protocol.admin;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.gangway.runtime.ProcessUsage;
import org.jspecify.annotations.Nullable;

/**
 * One node. A measurement that does not apply to its role is 0.
 *
 * @param alive connected to the active coordinator and not silent; for a coordinator, reachable and caught up
 * @param leader whether this is the active coordinator
 * @param safeToStop whether stopping the node now restarts no job and keeps every quorum
 * @param detail why the node is excluded or not safe to stop, or what it waits for
 * @param clockOffsetMs the node's wall clock minus the active coordinator's
 * @param diskRemainingMs at the recent growth, the time until a log node has no space for some topic; null without growth
 * @param logClockErrorMs a log node's wall clock minus the log's clock; 0 if they agree
 * @param certificateExpiryMs of the certificate with which a worker or log node is connected; null without one
 * @param usage null for a standby coordinator, and until a node's first report
 * @param lookups null until a worker has had a lookup client
 */
public record NodeStatus(
        String id,
        NodeRole role,
        String host,
        State state,
        boolean alive,
        boolean leader,
        boolean safeToStop,
        @Nullable String detail,
        int slotCount,
        int usedSlotCount,
        long stateBytes,
        long memoryLimitBytes,
        int replicaCount,
        int ledShardCount,
        long freeDiskBytes,
        long totalDiskBytes,
        long clockOffsetMs,
        @Nullable Long diskRemainingMs,
        long logClockErrorMs,
        @Nullable Long certificateExpiryMs,
        @Nullable ProcessUsage usage,
        @Nullable LookupCounts lookups) {
    public enum NodeRole {
        @JsonProperty("coordinator")
        COORDINATOR,
        @JsonProperty("log")
        LOG,
        @JsonProperty("worker")
        WORKER
    }

    public enum State {
        UP,
        DOWN,
        /** A log node with a replica that has not caught up. */
        RECOVERING,
        /** A worker that gets no tasks for a while, because it failed, hung or was slow. */
        EXCLUDED,
        /** Drained by the operator, or being drained. */
        DRAINED,
        /** Removed by the operator, or being removed. */
        REMOVED
    }
}
