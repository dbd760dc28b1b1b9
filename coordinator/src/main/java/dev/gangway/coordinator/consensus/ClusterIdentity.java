package dev.gangway.coordinator.consensus;

import dev.gangway.runtime.Address;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The cluster that a Raft group belongs to.
 *
 * @param id random; a restore, and a copy of the cluster on other addresses, has another one
 * @param coordinators the consensus addresses by node id, with which the group was founded. A restore may
 *     start on any addresses: it has no entry, or only the ids if a cold copy starts with other ids
 */
record ClusterIdentity(String id, Map<String, Address> coordinators) {
    private static final Address NO_ADDRESS = new Address("", 0);

    /** The identity of a restored cold copy that {@code nodeIds} wrote. Never stored: release 0.6.0 takes it for a copy on other addresses. */
    static ClusterIdentity createRestoredIdentity(String clusterId, Set<String> nodeIds) {
        Map<String, Address> coordinators = new TreeMap<>();
        nodeIds.forEach(nodeId -> coordinators.put(nodeId, NO_ADDRESS));
        return new ClusterIdentity(clusterId, coordinators);
    }

    boolean hasAddresses() {
        return !coordinators.isEmpty() && !coordinators.containsValue(NO_ADDRESS);
    }
}
