package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.cluster.MetadataPosition;

/**
 * Evidence that the coordinators have lost committed metadata.
 *
 * @param nodeId the log node that has recorded {@code recordedPosition} and {@code recordedTopologyVersion}
 * @param metadataPosition the position of the coordinators when the node registered
 */
public record Rollback(
        String nodeId,
        MetadataPosition recordedPosition,
        long recordedTopologyVersion,
        MetadataPosition metadataPosition) {
    public String describeWait() {
        return "the coordinators' metadata is older than the log: log node " + nodeId + " has recorded "
                + recordedPosition + ", which is not in the metadata (" + metadataPosition
                + "). Start the coordinators on their newest data directories, or run"
                + " `cluster force-recovery --accept-data-loss`";
    }
}
