package dev.gangway.protocol.cluster;

import java.util.List;

/**
 * Where every partition lives.
 *
 * @param version increases with each change of the metadata, across coordinator failovers; ignore an older version
 * @param deletions a copy that is neither listed in {@code shards} nor here is unknown, and is kept
 */
public record LogTopology(
        String clusterId,
        long version,
        List<LogNodeInfo> nodes,
        List<TopicInfo> topics,
        List<ShardInfo> shards,
        ShardDeletions deletions) {
    public LogTopology(
            String clusterId, long version, List<LogNodeInfo> nodes, List<TopicInfo> topics, List<ShardInfo> shards) {
        this(clusterId, version, nodes, topics, shards, ShardDeletions.NONE);
    }
}
