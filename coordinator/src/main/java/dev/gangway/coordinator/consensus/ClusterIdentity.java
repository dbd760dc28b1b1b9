package dev.gangway.coordinator.consensus;

import dev.gangway.runtime.Address;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The cluster that a Raft group belongs to.
 *
 * @param id random; a restore, and a copy of the cluster on other addresses, has another one
 * @param coordinators the consensus addresses by node id, with which the group was founded. A restore may
 *     start on any addresses: that of a backup has no entry, and that of a cold copy only the ids
 */
record ClusterIdentity(String id, Map<String, Address> coordinators) {
    private static final Address NO_ADDRESS = new Address("", 0);

    /** The identity of a restored copy of the logs of {@code original}. */
    static ClusterIdentity createRestoredIdentity(String clusterId, @Nullable ClusterIdentity original) {
        Map<String, Address> coordinators = new TreeMap<>(original == null ? Map.of() : original.coordinators());
        coordinators.replaceAll((nodeId, address) -> NO_ADDRESS);
        return new ClusterIdentity(clusterId, coordinators);
    }

    boolean hasAddresses() {
        return !coordinators.isEmpty() && !coordinators.containsValue(NO_ADDRESS);
    }
}
