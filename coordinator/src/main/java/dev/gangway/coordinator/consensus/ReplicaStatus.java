package dev.gangway.coordinator.consensus;

import org.jspecify.annotations.Nullable;

/**
 * What one replica tells the others about itself.
 *
 * @param group the only group in which {@code peerId} will ever take part; null while it has not chosen one
 * @param position of the stored log while {@code group} is null, and then of the running one
 * @param highestGeneration of any group that this data directory has been used for
 * @param damaged whether a checksum failed, so that {@code position} may be less than what was acknowledged
 * @param forced whether the operator has allowed recovery without the unreachable replicas
 */
record ReplicaStatus(
        String peerId,
        @Nullable GroupIdentity group,
        Role role,
        LogPosition position,
        long highestGeneration,
        boolean damaged,
        boolean forced) {
    enum Role {
        /** Has not applied a configuration that names it. */
        RECOVERING,
        VOTER,
        /** Has committed an entry of its own term. */
        LEADER
    }

    String findNodeId() {
        return PeerIds.getNodeId(peerId);
    }
}
