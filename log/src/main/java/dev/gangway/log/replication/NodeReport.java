package dev.gangway.log.replication;

import dev.gangway.protocol.wire.Since;
import dev.gangway.protocol.wire.VersionRange;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a log node tells its peers about the input topics.
 *
 * @param runningTimeMs the time since the start of this incarnation, without its pauses
 * @param ageMs the same with them
 * @param hostUptimeMs {@link Long#MAX_VALUE} if it is unknown
 * @param networkNamespaceId 0 if it is unknown
 * @param formerIsolationMs the host's uptime when an earlier process last began to run without any peer, or {@link Long#MIN_VALUE}
 * @param availableShardIds the input shards that it leads and that accept producers' batches
 * @param relayedShardIds the input shards that other nodes have just reported to it as available, so that one broken
 *     link is not taken for a fault
 * @param producers null unless the ping has requested them
 */
public record NodeReport(
        long incarnation,
        long runningTimeMs,
        long ageMs,
        long hostUptimeMs,
        long networkNamespaceId,
        long formerIsolationMs,
        List<Integer> availableShardIds,
        List<Integer> relayedShardIds,
        List<PeerState> peers,
        List<WrittenTopic> writtenTopics,
        @Nullable List<TopicProducers> producers) {

    /**
     * The latest contact that any node is known to have had with {@code nodeId}.
     *
     * @param incarnation from its last answer, like {@code runningTimeMs}, or 0
     * @param ended whether the contact was a close or refusal by its host
     * @param closed whether a node saw the ended process's connections close, as its clients then did
     * @param contactAgeMs {@link Long#MAX_VALUE} without a contact
     * @param silenceMs for how long it has been silent, or {@link Long#MAX_VALUE}
     * @param closedIncarnation its last process whose connections the sender saw close before any silence, or 0
     */
    public record PeerState(
            String nodeId,
            long incarnation,
            long runningTimeMs,
            boolean ended,
            boolean closed,
            long contactAgeMs,
            long silenceMs,
            long closedIncarnation) {}

    /**
     * A topic that has had a record.
     *
     * @param irregularForMs for how much longer the topic counts as having an irregular producer
     * @param formerSilenceMs the shortest silence of a former process or address, which the receiver may be unable to
     *     observe, or {@link Long#MAX_VALUE}
     */
    public record WrittenTopic(int topicId, long irregularForMs, long formerSilenceMs) {}

    /**
     * Producers of one topic.
     *
     * @param waitsByProducerIdMs for how long after the start of a silence each may wait for the silent node
     * @param anonymousCount the connections of redirected producers that have no id, and that are not idle
     * @param totalAnonymousCount the same with the idle ones
     * @param idleTimesByProducerIdMs the time since the last batch of each idempotent Java producer
     */
    public record Roster(
            Map<Long, Long> waitsByProducerIdMs,
            long anonymousCount,
            long totalAnonymousCount,
            @Since(VersionRange.VERSION_8) @Nullable Map<Long, Long> idleTimesByProducerIdMs) {
        public Roster(Map<Long, Long> waitsByProducerIdMs, long anonymousCount, long totalAnonymousCount) {
            this(waitsByProducerIdMs, anonymousCount, totalAnonymousCount, null);
        }
    }

    /**
     * What a node knows about the producers of one topic.
     *
     * @param roster the producers that are connected to the node
     * @param evidence before cluster version 8, those that have left the nodes of a silence, which began {@code silenceMs} ago
     * @param evidenceByNode replaces {@code evidence}
     * @param restartWaitMs for how long they may wait for a process that has lost its TCP state; 0 without a producer
     */
    public record TopicProducers(
            int topicId,
            Roster roster,
            @Nullable Roster evidence,
            long silenceMs,
            @Since(VersionRange.VERSION_8) @Nullable List<NodeEvidence> evidenceByNode,
            @Since(VersionRange.VERSION_8) long restartWaitMs) {}

    /** The producers that have left {@code nodeId}, whose silence began {@code silenceMs} ago. */
    @Since(VersionRange.VERSION_8)
    public record NodeEvidence(String nodeId, long silenceMs, Roster evidence) {}

    /**
     * A node has refused a batch, because it lacks space or else because it is not the serving leader.
     *
     * @param ageMs for how long the log may have kept the batch waiting
     */
    public record Refusal(int topicId, boolean noSpace, long ageMs) {}
}
