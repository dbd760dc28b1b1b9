package dev.gangway.log.replication;

import java.util.List;

/**
 * What a node's disk allows.
 *
 * @param refusedTopicIds the input topics for which the node has no more space
 * @param refusedShardIds the shards of jobs for whose rows or state it has none
 * @param topicSizes from the shards that the node leads, for the topics with a limit for the whole topic
 * @param availableBytes the free space above the reserve
 * @param refusedAppends of each job, the last one that the node's leaders have lately refused for its size
 */
public record SpaceReport(
        List<Integer> refusedTopicIds,
        List<Integer> refusedShardIds,
        List<TopicSize> topicSizes,
        long availableBytes,
        List<RefusedAppend> refusedAppends) {
    public boolean hasRefusal() {
        return !refusedTopicIds.isEmpty() || !refusedShardIds.isEmpty() || !refusedAppends.isEmpty();
    }

    /** An append that waits until most replicas of its shard have {@code requiredBytes} available. */
    public record RefusedAppend(long jobId, long requiredBytes) {}

    /** The bytes of one topic in one shard. */
    public record TopicSize(int topicId, int shardId, List<Step> steps) {
        /** At least {@code sizeBytes} were appended at or after {@code sinceMs}. */
        public record Step(long sinceMs, long sizeBytes) {}

        /** A lower bound of the bytes that were appended at or after {@code sinceMs}. */
        public long countBytes(long sinceMs) {
            return steps.stream()
                    .filter(step -> step.sinceMs >= sinceMs)
                    .mapToLong(Step::sizeBytes)
                    .max()
                    .orElse(0);
        }
    }
}
