package dev.gangway.protocol.admin;

import org.jspecify.annotations.Nullable;

/**
 * One entry of the cluster's history. The component names are part of the coordinators' stored format.
 *
 * @param subject the name of the job or the id of the node; empty for a log outage
 * @param endMs null while the incident lasts; {@code startMs} for a coordinator failover, whose duration is not measured
 */
public record Incident(
        Kind kind, String subject, long startMs, @Nullable Long endMs, String detail) {
    public enum Kind {
        /** A job's results were not on time. */
        DELAYED_RESULTS,
        /** Some shard had no serving leader. */
        LOG_OUTAGE,
        LOG_NODE_DOWN,
        COORDINATOR_FAILOVER
    }

    public Incident withEnd(long timeMs) {
        return new Incident(kind, subject, startMs, Math.max(startMs, timeMs), detail);
    }

    public Incident withDetail(String newDetail) {
        return new Incident(kind, subject, startMs, endMs, newDetail);
    }
}
