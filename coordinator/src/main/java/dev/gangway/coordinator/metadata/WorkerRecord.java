package dev.gangway.coordinator.metadata;

/** A worker that has registered at some time. Whether it is alive is not replicated. */
public record WorkerRecord(String id, String host, int slotCount, NodeMode mode) {
    public WorkerRecord withMode(NodeMode newMode) {
        return new WorkerRecord(id, host, slotCount, newMode);
    }
}
