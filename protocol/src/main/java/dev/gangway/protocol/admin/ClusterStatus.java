package dev.gangway.protocol.admin;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as the active coordinator sees it.
 *
 * @param clusterVersion of the messages and stored records; only {@code cluster finalize-upgrade} raises it
 * @param bootstrapServers the Kafka addresses of the log nodes, separated by commas
 * @param lookupServers likewise the lookup addresses of the workers that are alive
 * @param totalSlots of the workers that are alive and neither drained nor excluded
 * @param freeSlots what a new job can get
 * @param nodes coordinators, then log nodes, then workers
 * @param waitingFor why the coordinators wait for missing metadata; null if they do not
 * @param warnings conditions that an operator should end, such as a refused node
 * @param lastDataLoss the report of the last {@code --accept-data-loss}
 * @param incidents the recent ones, without the jobs' delays
 * @param degradations the nodes that are down, behind or excluded, and the jobs' delays and warnings
 */
public record ClusterStatus(
        String clusterId,
        int clusterVersion,
        String leaderId,
        String bootstrapServers,
        String lookupServers,
        int totalSlots,
        int freeSlots,
        int underReplicatedShardCount,
        int unavailableShardCount,
        List<NodeStatus> nodes,
        List<ShardStatus> shards,
        @Nullable String waitingFor,
        List<String> warnings,
        @Nullable DataLossReport lastDataLoss,
        List<Incident> incidents,
        List<Degradation> degradations) {
    /** A coordinator of release 0.6.0 omits {@code degradations}. */
    public ClusterStatus {
        degradations = Objects.requireNonNullElse(degradations, List.of());
    }

    /** {@code job} is null if {@code detail} describes nodes. */
    public record Degradation(@Nullable String job, String detail) {
        public String formatDetail() {
            return job == null ? detail : "job " + job + ": " + detail;
        }
    }
}
