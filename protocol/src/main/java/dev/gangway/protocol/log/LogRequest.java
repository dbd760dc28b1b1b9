package dev.gangway.protocol.log;

import dev.gangway.protocol.wire.MessageCodec;
import dev.gangway.protocol.wire.Since;
import dev.gangway.protocol.wire.VersionRange;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Requests from a worker to a shard's leader. Responses may arrive in any order. */
public sealed interface LogRequest {

    MessageCodec<LogRequest> CODEC = new MessageCodec<>(
            LogFormats.VERSION,
            List.of(LogFormats.APPEND, LogFormats.FETCH_INPUT, LogFormats.FETCH_CHANGELOG),
            List.of(ResolveOffsets.class, Hello.class, Relay.class, LinkedAppend.class));

    long requestId();

    /**
     * The first message of a worker or log node on a connection. It has no response. An address can pass to another node,
     * also one of another cluster, which then closes the connection.
     *
     * @param recipientIncarnation of the process that a worker's topology names. A later one may have a restored directory
     */
    record Hello(
            String clusterId, String recipientId, @Nullable Long recipientIncarnation) implements LogRequest {
        public Hello(String clusterId, String recipientId) {
            this(clusterId, recipientId, null);
        }

        @Override
        public long requestId() {
            return -1;
        }
    }

    /**
     * Makes the recipient forward all later frames of the connection to the log node {@code targetId}, and that node's frames
     * back. It has no response. The connection closes if that node is unknown, or closes its own.
     */
    record Relay(String targetId) implements LogRequest {
        @Override
        public long requestId() {
            return -1;
        }
    }

    /**
     * Appends ranges of a job's partitions; answered when a majority has synced those that the leader accepts. The
     * payload holds the record batches of each range, in order. The log assigns offsets and keeps the timestamps.
     * Gets {@code FENCED} after a later fence, and {@code OUT_OF_RANGE} if the shard has lost committed data.
     *
     * <p>Rows are a function of the input, so it does not matter which attempt appends a range, or how often it tries.
     *
     * @param fence see {@link dev.gangway.protocol.cluster.JobFence}
     */
    record Append(long requestId, int shardId, long fence, List<Range> ranges) implements LogRequest {}

    /** An {@link Append} with parts of changelog steps, which need not wait for the answers to the parts before them. */
    @Since(VersionRange.VERSION_8)
    record LinkedAppend(Append append, List<PartLink> links) implements LogRequest {
        @Override
        public long requestId() {
            return append.requestId();
        }
    }

    /**
     * Identifies the part of a changelog step at {@code rangeIndex}. Two writers' parts have equal positions and different entries, so
     * a position does not show whose part it follows.
     *
     * @param partId positive, and unique among the parts on its connection
     * @param previousPartId unless it is {@link #NO_PART}, the leader refuses the part if it has not accepted that one from this connection
     */
    record PartLink(int rangeIndex, long partId, long previousPartId) {
        public static final long NO_PART = 0;
    }

    /**
     * The rows of one partition from {@code start} up to {@code end}; at least one, except in a query. The writer knows that the log lacks
     * no row between {@code previousEnd} and {@code start}, so an idle partition needs no append to advance.
     *
     * @param stream each stream of a partition has its own position, so that several stages can write it independently
     */
    record Range(
            int topicId,
            int partition,
            int stream,
            OutputPosition previousEnd,
            OutputPosition start,
            OutputPosition end,
            int byteCount) {
        /** The stream of a partition that only one stage writes. */
        public static final int MAIN_STREAM = 0;

        /** A range of the {@link #MAIN_STREAM}. */
        public Range(
                int topicId,
                int partition,
                OutputPosition previousEnd,
                OutputPosition start,
                OutputPosition end,
                int byteCount) {
            this(topicId, partition, MAIN_STREAM, previousEnd, start, end, byteCount);
        }

        /** A range without rows. It is always refused, so its answer names the partition's position. */
        public static Range createQuery(int topicId, int partition, int stream) {
            return new Range(topicId, partition, stream, OutputPosition.MIN, OutputPosition.MIN, OutputPosition.MIN, 0);
        }

        /** An earlier position would leave a gap, and a later one would repeat rows. */
        public boolean continuesAt(OutputPosition position) {
            return byteCount > 0 && !position.isBefore(previousEnd) && !start.isBefore(position);
        }
    }

    /**
     * Reads partitions of one input shard. The leader answers once its committed clock has reached {@code minClockMs},
     * and writes a clock entry if no batch advances it. So a reader asks in advance, and gets the input as it commits.
     * An output shard answers at once; there {@code minClockMs} is a visible watermark of the job that writes it.
     *
     * @param topologyVersion a node with an older topology answers {@code RETRY}
     * @param minReadClockMs the read clock, which waits for producers, must reach this too. At most {@code minClockMs}
     * @param streamId {@link FetchStreams#NO_STREAM}, or the stream whose last response this one continues
     * @param untilFirstRecord whether the leader also answers as soon as one of the partitions has an unread record
     */
    record FetchInput(
            long requestId,
            int shardId,
            int topicId,
            long topologyVersion,
            long minClockMs,
            long minReadClockMs,
            long streamId,
            boolean untilFirstRecord,
            List<InputPosition> positions)
            implements LogRequest {
        public FetchInput {
            positions = List.copyOf(positions);
        }

        /** The read clock may trail {@code clockMs} by as much as in this fetch. */
        public FetchInput createCopy(
                long newRequestId, long newStreamId, long clockMs, List<InputPosition> newPositions) {
            return new FetchInput(
                    newRequestId,
                    shardId,
                    topicId,
                    topologyVersion,
                    clockMs,
                    minReadClockMs + (clockMs - minClockMs),
                    newStreamId,
                    untilFirstRecord,
                    newPositions);
        }
    }

    /**
     * A reader's position.
     *
     * @param offset the response starts with the batch that contains it
     * @param clockMs the reader has seen the log events up to this time
     * @param maxBytes exceeded only by a single batch
     */
    record InputPosition(int partition, long offset, long clockMs, int maxBytes) {
        /** Whether a response that starts here has everything that follows {@code other}, up to its end. */
        public boolean isAtOrBefore(InputPosition other) {
            return partition == other.partition && offset <= other.offset && clockMs <= other.clockMs;
        }
    }

    /**
     * Reads the batches of one changelog partition whose timestamp is above {@code afterTimestampMs}. Timestamps
     * increase within a partition, except among the parts of one step, which a read from {@code offset} on tells apart. Gets {@code OUT_OF_RANGE} if retention has deleted such a batch.
     *
     * @param topologyVersion a node with an older topology answers {@code RETRY}. So the answer has every batch of the
     *     epochs that were committed before the reader received its next topology
     */
    record FetchChangelog(
            long requestId,
            int shardId,
            int topicId,
            int partition,
            long topologyVersion,
            long afterTimestampMs,
            long offset,
            int maxBytes)
            implements LogRequest {}

    /** Finds the last retained offset with an append time below {@code timestampMs}, or else the start offset. That record has the progress of a bridge, which may have written nothing since. */
    record ResolveOffsets(
            long requestId, int shardId, int topicId, long topologyVersion, int[] partitions, long timestampMs)
            implements LogRequest {
        public ResolveOffsets {
            Objects.requireNonNull(partitions, "partitions");
        }
    }
}
