package dev.gangway.operators.watermark;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.WatermarkHold;
import org.jspecify.annotations.Nullable;

/**
 * The watermark of one input partition. It never decreases, and its value at a record depends only on the job file and
 * on the batches and log events before that record: additional {@link #advanceClock} calls change nothing.
 *
 * <p>For each batch, call {@link #advanceClock} with its append time, then {@link #startBatch}, and after its records {@link #observeBatch}.
 */
public interface PartitionWatermark {
    /** The version of a state without reset points. A change of the rules needs a new one, like a change of the layout. */
    int STATE_VERSION = 7;

    /** The newest version. Only a job with the rules of cluster version 8 writes it, so release 0.6.0 never reads it. */
    int RESETS_STATE_VERSION = 8;

    long getWatermark();

    /** What keeps the watermark furthest behind the log's clock, if anything does. */
    default @Nullable WatermarkHold describeHold() {
        return null;
    }

    /** Requires that every log event up to {@code clockMs}, and every batch before it, has been observed. */
    default void advanceClock(long clockMs) {}

    /** Like {@link #advanceClock}, if requests that reached the log after {@code readClockMs} may not be appended yet. */
    default void advanceClocks(long clockMs, long readClockMs) {
        advanceClock(clockMs);
    }

    /** The largest read clock so far, or {@link Long#MAX_VALUE} if the watermark does not depend on it. */
    default long getReadClockMs() {
        return Long.MAX_VALUE;
    }

    /** Declares that the reader lacks batches before {@code readFromMs} and log events before {@code eventsFromMs}, on which the watermark may depend. */
    default void beginCheck(long readFromMs, long eventsFromMs) {}

    /**
     * The end of the watermark's history after {@link #beginCheck}, while later values may differ from those of a reader that has
     * read all batches; otherwise {@link Long#MAX_VALUE}.
     */
    default long getUncheckedFromMs() {
        return Long.MAX_VALUE;
    }

    /** Precedes the records of {@code batch}, which are classified by a watermark of at least {@code minWatermark}. */
    default void startBatch(BatchSummary batch, long minWatermark) {}

    /** Replaces {@link #startBatch} for a batch that a continued backfill had read. None of its records is classified as late. */
    default void startBackfilledBatch(BatchSummary batch) {}

    default void observeBatch(BatchSummary batch) {}

    default void observeLogEvent(LogEvent event) {}

    /** The version that {@link #writeState} writes. */
    default int getStateVersion() {
        return STATE_VERSION;
    }

    void writeState(ByteWriter output);

    /** Restores a new instance from the output of {@link #writeState}. */
    void readState(ByteReader input, int stateVersion);
}
