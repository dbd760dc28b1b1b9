package dev.gangway.coordinator.consensus;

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
}
