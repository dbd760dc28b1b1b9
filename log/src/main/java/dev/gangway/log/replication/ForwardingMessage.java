package dev.gangway.log.replication;

import dev.gangway.protocol.wire.Since;
import dev.gangway.protocol.wire.VersionRange;
import java.util.List;

/**
 * Messages between the previous leader of an input shard and the leader of {@code leaderEpoch}, on the connection of the
 * previous leader's pings. They rely on its order.
 */
public sealed interface ForwardingMessage extends PeerMessage {
    int shardId();

    long leaderEpoch();

    /** The previous leader has committed its last entry, which has {@code clockMs}. The payload is its {@code ProducerMonitor}. */
    @Since(VersionRange.VERSION_8)
    record StartForwarding(int shardId, long leaderEpoch, long clockMs, long readClockMs)
            implements ForwardingMessage {}

    /** The payload has one batch for each of {@code partitions}. Always answered by {@link ForwardedResults}. */
    @Since(VersionRange.VERSION_8)
    record ForwardBatches(int shardId, long leaderEpoch, long requestId, long connectionId, List<Integer> partitions)
            implements ForwardingMessage {}

    @Since(VersionRange.VERSION_8)
    record ForwardedResults(int shardId, long leaderEpoch, long requestId, List<BatchResult> results)
            implements ForwardingMessage {}

    /** {@code status} is the name of a {@code PartitionService.Status}. */
    record BatchResult(String status, long baseOffset, long appendTimeMs) {}

    /** Batches of an idempotent producer were refused. The payload has one batch header for each of {@code partitions}. */
    @Since(VersionRange.VERSION_8)
    record AwaitRetries(int shardId, long leaderEpoch, List<Integer> partitions) implements ForwardingMessage {}

    /** A client has closed its connection to the previous leader with no request unanswered. */
    @Since(VersionRange.VERSION_8)
    record CloseProducer(int shardId, long leaderEpoch, long connectionId) implements ForwardingMessage {}

    /** Answered by a {@link ReadPass}. The first one shows that the leader serves. */
    @Since(VersionRange.VERSION_8)
    record RequestReadPass(int shardId, long leaderEpoch, long sentNs) implements ForwardingMessage {}

    /**
     * The previous leader has handled every request that reached its sockets before the {@link RequestReadPass} of {@code sentNs}.
     *
     * @param lagMs by how much its own read clock would trail that time
     * @param blockedMs see {@code ClientQueueMonitor.findBlockedMs}
     * @param predictedWaitMs see {@code ClientQueueMonitor.predictWaitMs}
     */
    @Since(VersionRange.VERSION_8)
    record ReadPass(int shardId, long leaderEpoch, long sentNs, long lagMs, long blockedMs, long predictedWaitMs)
            implements ForwardingMessage {}

    /** From either side. Later batches are refused. */
    @Since(VersionRange.VERSION_8)
    record EndForwarding(int shardId, long leaderEpoch) implements ForwardingMessage {}

    /** From the leader to every log node. Without {@code forwarded}, the topic needs the hold of a leader change. */
    @Since(VersionRange.VERSION_8)
    record HandoverResult(int shardId, long leaderEpoch, boolean forwarded) implements ForwardingMessage {}
}
