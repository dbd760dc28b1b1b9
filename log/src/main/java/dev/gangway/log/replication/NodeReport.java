package dev.gangway.log.replication;

import java.util.List;

/**
 * What a log node tells its peers about the input topics.
 *
 * @param runningTimeMs the time since the start of this incarnation, without its pauses
 * @param availableShardIds the input shards that it leads and that accept producers' batches
 * @param relayedShardIds the input shards that other nodes have just reported to it as available, so that one broken
 *     link is not taken for a fault
 */
public record NodeReport(
        long incarnation,
        long runningTimeMs,
        List<Integer> availableShardIds,
        List<Integer> relayedShardIds,
        List<WrittenTopic> writtenTopics) {

    /**
     * A topic that has had a record.
     *
     * @param irregularForMs for how much longer the topic counts as having an irregular producer
     * @param silenceMs the shortest silence of a node that the sender has observed, or {@link Long#MAX_VALUE}
     * @param formerSilenceMs the same for former processes and addresses alone, which the receiver may be unable to observe
     */
    public record WrittenTopic(int topicId, long irregularForMs, long silenceMs, long formerSilenceMs) {}

    /**
     * A node has refused a batch, because it lacks space or else because it is not the serving leader.
     *
     * @param ageMs for how long the batch has existed, by its producer's timestamp
     */
    public record Refusal(int topicId, boolean noSpace, long ageMs) {}
}
