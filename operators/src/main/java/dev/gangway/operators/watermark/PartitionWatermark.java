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
 * <p>For each batch, call {@link #advanceClock} with its append time, and after its records {@link #observeBatch}.
 */
public interface PartitionWatermark {
    /**
     * The version that {@link #writeState} writes. A change of the rules needs a new one, like a change of the layout.
     */
    int STATE_VERSION = 7;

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

    default void observeBatch(BatchSummary batch) {}

    default void observeLogEvent(LogEvent event) {}

    void writeState(ByteWriter output);

    /** Restores a new instance from the output of {@link #writeState}. */
    void readState(ByteReader input, int stateVersion);
}
