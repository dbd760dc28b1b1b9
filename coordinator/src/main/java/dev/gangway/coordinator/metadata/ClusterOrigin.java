package dev.gangway.coordinator.metadata;

import dev.gangway.coordinator.consensus.MetadataLog;
import dev.gangway.protocol.wire.VersionRange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a cluster from the histories that have forked from it. It takes a new cluster id when it is restored, when it starts on
 * other addresses, and when the operator keeps one of several histories.
 *
 * @param groupIdentity the {@link MetadataLog#getIdentity} of the coordinators. Null in the data of a release before 0.3.0,
 *     which may be a copy
 */
public record ClusterOrigin(@Nullable String groupIdentity, List<String> formerClusterIds) {
    static final ClusterOrigin UNKNOWN = new ClusterOrigin(null, List.of());

    /** The changes that a term of the group with {@code identity} commits before it gives any node a topology. */
    public static List<Change> planChanges(Metadata metadata, String identity) {
        if (identity.equals(metadata.getLossRecords().getOrigin().groupIdentity)) {
            return List.of();
        }
        List<Change> changes = new ArrayList<>(planClusterId(metadata, identity, identity));
        metadata.getLogNodes().forEach(node -> changes.add(new Change.PutLogNode(node.withoutRegistration())));
        return changes;
    }

    public static List<Change> planClusterId(Metadata metadata, String clusterId, @Nullable String groupIdentity) {
        List<String> formerIds = Stream.concat(
                        metadata.getLossRecords().getOrigin().formerClusterIds.stream(),
                        Stream.ofNullable(metadata.getClusterId()))
                .filter(id -> !id.equals(clusterId))
                .toList();
        return List.of(
                // A new cluster has no earlier release to go back to.
                new Change.RaiseClusterVersion(metadata.getClusterId() == null ? VersionRange.SUPPORTED.max() : 0),
                new Change.InitializeCluster(clusterId),
                new Change.PutOrigin(new ClusterOrigin(groupIdentity, formerIds)));
    }
}
