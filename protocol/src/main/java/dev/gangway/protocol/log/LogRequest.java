package dev.gangway.protocol.log;

import dev.gangway.protocol.wire.MessageCodec;
import java.util.List;
import java.util.Objects;

/** Requests from a worker to a shard's leader. Responses may arrive in any order. */
public sealed interface LogRequest {

    MessageCodec<LogRequest> CODEC = new MessageCodec<>(
            LogFormats.VERSION,
            List.of(LogFormats.APPEND, LogFormats.FETCH_INPUT, LogFormats.FETCH_CHANGELOG),
            List.of(ResolveOffsets.class, Hello.class));

    long requestId();

    /**
     * The first message of a worker or log node on a connection. It has no response. An address can pass to another node,
     * also one of another cluster, which then closes the connection.
     */
    record Hello(String clusterId, String recipientId) implements LogRequest {
        @Override
        public long requestId() {
            return -1;
        }
    }

    /**
     * Appends a job's batches as one atomic entry; answered when a majority has synced it. The payload holds one record
     * batch for each element of {@code topicIds} and {@code partitions}, in order; a partition may repeat. The log
     * assigns offsets and keeps the batches' timestamps. A leader that has not yet fenced {@code attempt} waits for it.
     * Gets {@code OUT_OF_RANGE} if the shard has lost committed data.
     *
     * <p>Within an attempt, a partition's batches must come from one member, in epoch order, and a retry must repeat
     * the payload. Every leader then assigns the same offsets, so a deposed one shows no row that another contradicts.
     *
     * @param sequence counts from 0 for each (shard, attempt, memberIndex). A repeated sequence is acknowledged, once
     *     durable, without a second append; one after a gap gets {@code RETRY}
     */
    record Append(
            long requestId,
            int shardId,
            long attempt,
            long epoch,
            int memberIndex,
            long sequence,
            int[] topicIds,
            int[] partitions)
            implements LogRequest {
        public Append {
            if (topicIds.length != partitions.length) {
                throw new IllegalArgumentException(
                        "topicIds.length=" + topicIds.length + " must equal partitions.length=" + partitions.length);
            }
        }
    }

    /**
     * Reads partitions of one input shard. It never waits for data, but if the shard's replicated clock is more than a
     * few milliseconds old, the leader advances it first.
     *
     * @param topologyVersion a node with an older topology answers {@code RETRY}
     */
    record FetchInput(long requestId, int shardId, int topicId, long topologyVersion, List<InputPosition> positions)
            implements LogRequest {
        public FetchInput {
            positions = List.copyOf(positions);
        }
    }

    /**
     * A reader's position.
     *
     * @param offset the response starts with the batch that contains it
     * @param clockMs the reader has seen the log events up to this time
     * @param maxBytes exceeded only by a single batch
     */
    record InputPosition(int partition, long offset, long clockMs, int maxBytes) {}

    /**
     * Reads the committed batches of one changelog partition whose timestamp is above {@code afterTimestampMs}.
     * Timestamps increase strictly within a partition. Waits until the shard has fenced {@code attempt} or a later one,
     * and {@code epoch} is visible. Gets {@code OUT_OF_RANGE} if retention has deleted such a batch.
     */
    record FetchChangelog(
            long requestId,
            int shardId,
            int topicId,
            int partition,
            long attempt,
            long epoch,
            long afterTimestampMs,
            int maxBytes)
            implements LogRequest {}

    /** Finds the first offset with an append time of at least {@code timestampMs}, or else the end offset. */
    record ResolveOffsets(
            long requestId, int shardId, int topicId, long topologyVersion, int[] partitions, long timestampMs)
            implements LogRequest {
        public ResolveOffsets {
            Objects.requireNonNull(partitions, "partitions");
        }
    }
}
