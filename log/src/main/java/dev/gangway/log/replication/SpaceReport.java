package dev.gangway.log.replication;

import java.util.List;

/**
 * What a node's disk allows.
 *
 * @param refusedTopicIds the input topics for which the node has no more space
 * @param topicSizes from the shards that the node leads, for the topics with a limit for the whole topic
 */
public record SpaceReport(List<Integer> refusedTopicIds, List<TopicSize> topicSizes) {
    /** The bytes of one topic in one shard. */
    public record TopicSize(int topicId, int shardId, long sizeBytes) {}
}
