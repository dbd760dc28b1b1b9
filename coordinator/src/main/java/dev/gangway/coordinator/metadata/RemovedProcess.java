package dev.gangway.coordinator.metadata;

/** The process of a removed node. It may reconnect after the node's record is deleted, and then stays removed. */
public record RemovedProcess(String nodeId, long incarnation) {}
