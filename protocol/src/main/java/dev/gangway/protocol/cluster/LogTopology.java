package dev.gangway.protocol.cluster;

import java.util.List;

/**
 * Where every partition lives.
 *
 * @param version increases with each change of the metadata, across coordinator failovers; ignore an older version
 */
public record LogTopology(
        String clusterId, long version, List<LogNodeInfo> nodes, List<TopicInfo> topics, List<ShardInfo> shards) {}
