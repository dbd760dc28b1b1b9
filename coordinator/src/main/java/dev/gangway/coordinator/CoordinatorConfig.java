package dev.gangway.coordinator;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.topic.TopicLimit;
import dev.gangway.runtime.Address;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The settings of one coordinator.
 *
 * @param addresses the address on which each coordinator, this one included, accepts workers and log nodes; by node id
 * @param epochIntervalMs {@link #AUTOMATIC_EPOCH_INTERVAL}, or a fixed interval for benchmarks
 * @param replicaRebuildDelayMs how long a log replica may be down or failed before it is rebuilt on another node
 */
public record CoordinatorConfig(
        String nodeId,
        Map<String, Address> addresses,
        long epochIntervalMs,
        long replicaRebuildDelayMs,
        TopicLimit topicLimit) {
    /** The engine chooses the interval from the size of the task group. */
    public static final long AUTOMATIC_EPOCH_INTERVAL = 0;

    public static final long DEFAULT_REPLICA_REBUILD_DELAY_MS = 30_000;

    public CoordinatorConfig {
        if (!addresses.containsKey(nodeId)) {
            throw new IllegalArgumentException("nodeId=" + nodeId + " is not in addresses=" + addresses.keySet());
        }
        if (epochIntervalMs < 0) {
            throw new IllegalArgumentException("epochIntervalMs=" + epochIntervalMs + " must not be negative");
        }
        addresses = Collections.unmodifiableMap(new TreeMap<>(addresses));
    }

    public CoordinatorConfig(
            String nodeId, Map<String, Address> addresses, long epochIntervalMs, long replicaRebuildDelayMs) {
        this(nodeId, addresses, epochIntervalMs, replicaRebuildDelayMs, TopicLimit.DEFAULT);
    }

    public CoordinatorConfig(String nodeId, Map<String, Address> addresses) {
        this(nodeId, addresses, AUTOMATIC_EPOCH_INTERVAL, DEFAULT_REPLICA_REBUILD_DELAY_MS);
    }

    public Address getListenAddress() {
        return requireNonNull(addresses.get(nodeId));
    }
}
