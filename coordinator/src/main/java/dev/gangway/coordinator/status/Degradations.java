package dev.gangway.coordinator.status;

import dev.gangway.protocol.admin.ClusterStatus.Degradation;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.admin.ShardStatus;
import dev.gangway.protocol.admin.Timeliness;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Summarizes the nodes and jobs that are not healthy. */
final class Degradations {
    private static final int MAX_LISTED_NODE_COUNT = 5;

    private Degradations() {}

    static List<Degradation> listDegradations(
            List<NodeStatus> nodes, List<ShardStatus> shards, Collection<JobStatus> jobs) {
        List<Degradation> degradations = new ArrayList<>();
        addNodes(degradations, nodes, node -> node.state() == NodeStatus.State.DOWN, "down");
        addNodes(degradations, nodes, Degradations::isDrainedCoordinatorDown, "drained and down");
        addNodes(degradations, nodes, node -> node.state() == NodeStatus.State.RECOVERING, "catching up");
        addNodes(degradations, nodes, node -> node.state() == NodeStatus.State.EXCLUDED, "excluded");
        long shardCount = shards.stream()
                .filter(shard ->
                        shard.healthyReplicas().size() < shard.replicas().size())
                .count();
        if (shardCount > 0) {
            degradations.add(new Degradation(
                    null, shardCount + (shardCount == 1 ? " shard is" : " shards are") + " under-replicated"));
        }
        for (JobStatus job : jobs) {
            Timeliness timeliness = job.timeliness();
            if (timeliness.state() == Timeliness.State.DELAYED) {
                degradations.add(new Degradation(
                        job.name(), "results are " + timeliness.formatSummary() + ": " + timeliness.cause()));
            }
            job.warnings().forEach(warning -> degradations.add(new Degradation(job.name(), warning)));
        }
        return degradations;
    }

    /** A drained coordinator remains a voter, so its absence reduces the fault tolerance. */
    private static boolean isDrainedCoordinatorDown(NodeStatus node) {
        return node.role() == NodeStatus.NodeRole.COORDINATOR
                && node.state() == NodeStatus.State.DRAINED
                && !node.alive();
    }

    private static void addNodes(
            List<Degradation> degradations, List<NodeStatus> nodes, Predicate<NodeStatus> filter, String predicate) {
        List<String> ids = nodes.stream().filter(filter).map(NodeStatus::id).toList();
        if (!ids.isEmpty()) {
            degradations.add(new Degradation(
                    null,
                    ids.stream().limit(MAX_LISTED_NODE_COUNT).collect(Collectors.joining(", "))
                            + (ids.size() > MAX_LISTED_NODE_COUNT
                                    ? " and " + (ids.size() - MAX_LISTED_NODE_COUNT) + " more"
                                    : "")
                            + (ids.size() == 1 ? " is " : " are ")
                            + predicate));
        }
    }
}
