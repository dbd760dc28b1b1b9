package dev.gangway.coordinator.membership;

/** The connections that the worker {@code workerId} opens to the worker or log node {@code targetId}. */
public record NetworkPath(String workerId, String targetId) {
    boolean hasEnd(String nodeId) {
        return workerId.equals(nodeId) || targetId.equals(nodeId);
    }
}
