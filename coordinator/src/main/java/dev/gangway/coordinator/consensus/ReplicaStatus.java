package dev.gangway.coordinator.consensus;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one replica tells the others about itself.
 *
 * @param group the only group in which {@code peerId} will ever take part; null while it has not chosen one
 * @param position of the running log; empty until there is one
 * @param highestGeneration of any group that this data directory has been used for
 * @param storedLogs those of earlier incarnations
 * @param approvals that the operator has given to this replica; they apply to all
 * @param waitReason why this replica could not found a group from the stored logs, or cannot store the entries of its group
 */
record ReplicaStatus(
        String peerId,
        @Nullable GroupIdentity group,
        Role role,
        RaftPosition position,
        long highestGeneration,
        List<StoredLog.Summary> storedLogs,
        @JsonProperty("consents") Set<DataLossApproval> approvals,
        @Nullable String waitReason) {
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
