package dev.gangway.protocol.log;

import dev.gangway.protocol.wire.MessageCodec;
import dev.gangway.protocol.wire.Since;
import dev.gangway.protocol.wire.VersionRange;
import java.util.List;

/** Responses to {@link LogRequest}. A leader answers {@code RETRY} rather than hold a read for more than a second. */
public sealed interface LogResponse {
    MessageCodec<LogResponse> CODEC = new MessageCodec<>(
            LogFormats.VERSION,
            List.of(LogFormats.APPENDED, LogFormats.INPUT, LogFormats.CHANGELOG),
            List.of(Failure.class, Offsets.class));

    long requestId();

    /** A prefix of the shard's log that is committed, and contains the entries that the response depends on. */
    default LogPosition committed() {
        return LogPosition.NONE;
    }

    record Failure(long requestId, Code code, String detail) implements LogResponse {}

    enum Code {
        /** Not the serving leader, or temporarily unable. */
        RETRY,
        /** The job has a later fence than the writer. */
        FENCED,
        /** The requested data no longer exists. */
        OUT_OF_RANGE
    }

    /** Every range of the request is durable, unless it is among {@code refusals}. */
    record Appended(long requestId, List<Refusal> refusals, LogPosition committed) implements LogResponse {
        public Appended(long requestId, List<Refusal> refusals) {
            this(requestId, refusals, LogPosition.NONE);
        }
    }

    /** The request's range at {@code rangeIndex} does not continue at its partition's durable {@code position}. */
    record Refusal(int rangeIndex, OutputPosition position) {}

    /**
     * The payload holds the record batches of each element of {@code partitions}, in the order of the request.
     *
     * @param starts the positions that were read, which in a {@linkplain FetchStreams stream} may follow the requested ones
     */
    record Input(
            long requestId,
            List<LogRequest.InputPosition> starts,
            List<InputPartition> partitions,
            LogPosition committed)
            implements LogResponse {}

    /**
     * One partition's part of {@link Input}.
     *
     * @param clockMs every later batch has at least this append time, and every later log event a larger time. It is at
     *     least the append time of the last returned batch
     * @param readClockMs every later batch stores at least this read clock. It is at most {@code clockMs}
     * @param events the log events after the request's clock and up to {@code clockMs}, in order
     */
    record InputPartition(
            int partition, int byteCount, long clockMs, long readClockMs, long endOffset, List<LogEvent> events) {
        /** For a partition whose batches wait in no socket, such as one of an output topic. */
        public InputPartition(int partition, int byteCount, long clockMs, long endOffset, List<LogEvent> events) {
            this(partition, byteCount, clockMs, clockMs, endOffset, events);
        }
    }

    /**
     * The payload holds whole record batches.
     *
     * @param complete whether no visible batch follows them
     */
    record Changelog(long requestId, boolean complete) implements LogResponse {}

    /**
     * In the order of the request's partitions.
     *
     * @param deletedThroughMs the largest append time that retention has deleted from them; the smallest long if none
     * @param eventsDeletedThroughMs retention has deleted no log event after this time; 0 if none that the reader needs
     */
    record Offsets(
            long requestId,
            long[] offsets,
            long[] endOffsets,
            long deletedThroughMs,
            @Since(VersionRange.VERSION_8) long eventsDeletedThroughMs)
            implements LogResponse {
        public Offsets(long requestId, long[] offsets, long[] endOffsets, long deletedThroughMs) {
            this(requestId, offsets, endOffsets, deletedThroughMs, 0);
        }
    }
}
