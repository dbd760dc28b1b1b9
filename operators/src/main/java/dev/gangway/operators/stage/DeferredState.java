package dev.gangway.operators.stage;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.encoder.RowResults;
import dev.gangway.operators.format.value.Key;

/**
 * A state whose only input is its changelog, live and in a restore alike, and which writes the stage's rows itself. A
 * commit needs only the changelog, so the rows of a slow or restoring key group may lag without delaying a barrier.
 */
public interface DeferredState extends KeyGroupState {
    long NO_WINDOW_END = Long.MIN_VALUE;

    /**
     * Writes rows in time order. All changelog batches up to {@code watermark} must have been applied.
     *
     * @param maxWork the number of entries and rows after which the call stops, between two row times. It also stops there once {@code rows} is full
     * @return true if all rows below {@code watermark} are written
     */
    boolean emitRows(long watermark, int maxWork, BatchSink rows);

    /** Whether {@link #emitRows} must not be called until the {@link #createColdTier cold tier} reports progress. */
    default boolean isWaiting() {
        return false;
    }

    /** The work that this object has done, in the unit of {@code maxWork}. */
    long countWork();

    /** Every row below the returned time is written. */
    long getEmittedThrough();

    /** The window end at which all counts in memory are exact, or {@link #NO_WINDOW_END}, as during a restore. An undo may lower it. */
    long getExactWindowEnd();

    /** Whether the counts in memory are those at {@code windowEnd}. They are exact if the stage has received all events of that window. */
    boolean isAtWindowEnd(long windowEnd);

    /** Reads the counts and aggregates of {@code key} at the state's window end. Returns false if the key has no events. */
    boolean readResults(Key key, RowResults results);

    /** The size of the applied entries for which {@link #emitRows} has work. */
    long getPendingBytes();

    /** The number of rows that this object has written, undone ones included. */
    long getRowCount();
}
