package dev.gangway.operators.stage;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.PendingRecords;
import dev.gangway.operators.state.StageInput;
import dev.gangway.protocol.job.CanonicalPosition;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The logic and the buffers of a stage, which the key groups of one member and attempt share. */
public interface StageOperator {
    /**
     * Processes every record that {@code input} releases. An operator with a {@link DeferredState} only writes the
     * changelog. Any other updates {@code state}, which is restored, and writes the rows too.
     *
     * @param state from {@link Stage#createState} of the same stage
     */
    void processRecords(
            int keyGroup, StageInput input, @Nullable KeyGroupState state, BatchSink changelog, BatchSink rows);

    /** Whether its records continue with their {@link CanonicalPosition#sequence}, and are released in that order. */
    default boolean readsSequences() {
        return false;
    }

    /** Returns the buffer for the records of all of this operator's key groups. */
    default PendingRecords createInput(MemoryAccount attemptMemory) {
        return new PendingRecords(attemptMemory, readsSequences());
    }

    /** Routes the records that its edges have buffered. Called after all key groups have reached a barrier. */
    default void flushRecords() {}

    /** The number of rows that {@link #processRecords} has produced. */
    default long getRowCount() {
        return 0;
    }

    /** By key group, the events that a window stage has received. */
    default Map<Integer, Long> copyEventCounts() {
        return Map.of();
    }

    /** The largest distance of a late event that it has reported behind the event's watermark, or 0. */
    default long getMaxLatenessMs() {
        return 0;
    }
}
