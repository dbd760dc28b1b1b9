package dev.gangway.coordinator.metadata;

import dev.gangway.coordinator.consensus.MetadataLog;
import dev.gangway.protocol.cluster.MetadataPosition;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a cluster from its copies. A copy that starts on other addresses takes a new cluster id and admits the data
 * directories that it was copied with. The original does not know the new id, so it refuses the copy's nodes.
 *
 * @param groupIdentity the {@link MetadataLog#getIdentity} of the coordinators that chose the cluster id. Null in the
 *     data of a release before 0.3.0, which may be a copy
 * @param admittedDirectories by node id, the directory with another cluster id with which a log node has registered
 */
public record ClusterOrigin(
        @Nullable String groupIdentity, List<String> formerClusterIds, Map<String, Directory> admittedDirectories) {
    static final ClusterOrigin UNKNOWN = new ClusterOrigin(null, List.of(), Map.of());

    /** What a log node's data directory had recorded. */
    public record Directory(String clusterId, MetadataPosition position) {}

    public ClusterOrigin addDirectory(String nodeId, Directory directory) {
        Map<String, Directory> directories = new TreeMap<>(admittedDirectories);
        directories.put(nodeId, directory);
        return new ClusterOrigin(groupIdentity, formerClusterIds, directories);
    }

    /** The changes that a term of the group with {@code identity} commits before it gives any node a topology. */
    public static List<Change> planChanges(Metadata metadata, String identity, RandomGenerator random) {
        ClusterOrigin origin = metadata.getLossRecords().getOrigin();
        String formerId = metadata.getClusterId();
        if (formerId == null) {
            return List.of(
                    new Change.InitializeCluster(new UUID(random.nextLong(), random.nextLong()).toString()),
                    new Change.PutOrigin(new ClusterOrigin(identity, List.of(), Map.of())));
        }
        if (identity.equals(origin.groupIdentity)) {
            return List.of();
        }
        UUID clusterId = UUID.nameUUIDFromBytes((formerId + identity).getBytes(StandardCharsets.UTF_8));
        List<String> formerIds = Stream.concat(origin.formerClusterIds.stream(), Stream.of(formerId))
                .toList();
        return Stream.<Change>concat(
                        Stream.of(
                                new Change.InitializeCluster(clusterId.toString()),
                                new Change.PutOrigin(new ClusterOrigin(identity, formerIds, Map.of()))),
                        metadata.getLogNodes().stream().map(node -> new Change.PutLogNode(node.withoutRegistration())))
                .toList();
    }
}
