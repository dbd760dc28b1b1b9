package dev.gangway.coordinator.consensus;

/** What the operator has allowed the coordinators to do in their next recovery. */
public enum DataLossApproval {
    /** Continue without unreachable, empty or damaged replicas. Commits that only those held are lost. */
    DATA_LOSS,
    /** Continue as the same cluster, although the configured coordinators differ from the stored ones. */
    COORDINATOR_CHANGE
}
