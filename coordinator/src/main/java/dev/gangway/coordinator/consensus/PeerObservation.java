package dev.gangway.coordinator.consensus;

import org.jspecify.annotations.Nullable;

/**
 * The latest status of another replica.
 *
 * @param firstResponseNs when its current peer id was first reported
 * @param lastRequestNs when the request that returned {@code status} was sent
 * @param link the result of the latest request
 */
record PeerObservation(ReplicaStatus status, long firstResponseNs, long lastRequestNs, Link link) {
    enum Link {
        RESPONDING,
        /** The connection was closed or refused. */
        CLOSED,
        TIMED_OUT
    }

    static PeerObservation recordResponse(
            @Nullable PeerObservation previous, ReplicaStatus status, long requestNs, long responseNs) {
        long firstResponseNs = previous != null && previous.status().peerId().equals(status.peerId())
                ? previous.firstResponseNs()
                : responseNs;
        return new PeerObservation(status, firstResponseNs, requestNs, Link.RESPONDING);
    }
}
