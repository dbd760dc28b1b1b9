package dev.gangway.coordinator.metadata;

/** What the operator has asked of a node. */
public enum NodeMode {
    ACTIVE,
    /** Gets no tasks and leads no shards. */
    DRAINED,
    /** Drained, holds no replicas, and is deleted from the metadata once it has stopped. */
    REMOVED
}
