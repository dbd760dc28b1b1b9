package dev.gangway.log.kafka.topology;

import dev.gangway.log.node.PartitionService;
import dev.gangway.protocol.cluster.LogTopology;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link ClusterView} of the service's current topology. */
public final class ClusterViewCache {
    private final String nodeId;
    private final PartitionService service;
    private @Nullable LogTopology topology;
    private @Nullable ClusterView view;

    public ClusterViewCache(String nodeId, PartitionService service) {
        this.nodeId = nodeId;
        this.service = service;
    }

    /** Whether nodes, topics and shards are the same as when {@code earlierView} was returned. */
    public boolean isCurrent(ClusterView earlierView) {
        return earlierView == getView();
    }

    /** The topology exists, because no client is accepted before it does. */
    @SuppressWarnings("ReferenceEquality") // Skips the deep comparison on the data path.
    public ClusterView getView() {
        LogTopology current = Objects.requireNonNull(service.getTopology());
        if (view == null || topology == null || (current != topology && !hasSamePlacement(current, topology))) {
            view = new ClusterView(nodeId, current);
        }
        topology = current;
        return view;
    }

    private static boolean hasSamePlacement(LogTopology first, LogTopology second) {
        return first.nodes().equals(second.nodes())
                && first.topics().equals(second.topics())
                && first.shards().equals(second.shards());
    }
}
