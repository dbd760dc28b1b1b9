package dev.gangway.protocol.cluster;

import dev.gangway.protocol.wire.Since;
import dev.gangway.protocol.wire.VersionRange;
import java.util.List;

/**
 * Where every partition lives.
 *
 * @param version increases with each change of the metadata, across coordinator failovers; ignore an older version
 * @param deletions a copy that is neither listed in {@code shards} nor here is unknown, and is kept
 * @param clusterVersion 0 for {@link VersionRange#FIRST_VERSION}, whose nodes cannot read the field
 */
public record LogTopology(
        String clusterId,
        long version,
        List<LogNodeInfo> nodes,
        List<TopicInfo> topics,
        List<ShardInfo> shards,
        ShardDeletions deletions,
        @Since(VersionRange.VERSION_8) int clusterVersion) {
    public LogTopology(
            String clusterId,
            long version,
            List<LogNodeInfo> nodes,
            List<TopicInfo> topics,
            List<ShardInfo> shards,
            ShardDeletions deletions) {
        this(clusterId, version, nodes, topics, shards, deletions, 0);
    }

    public LogTopology(
            String clusterId, long version, List<LogNodeInfo> nodes, List<TopicInfo> topics, List<ShardInfo> shards) {
        this(clusterId, version, nodes, topics, shards, ShardDeletions.NONE);
    }

    /** Whether every node reads the messages and files of {@code requiredVersion}, and none can go back to a release that does not. */
    public boolean supportsVersion(int requiredVersion) {
        return requiredVersion <= Math.max(clusterVersion, VersionRange.FIRST_VERSION);
    }
}
