package dev.gangway.operators.cold;

import java.util.function.LongConsumer;

/** The part of a key group's state that can leave memory. Like the state, it outlives attempts. It changes no row. */
public interface ColdTier {
    /** Abandons the reads and appends of the previous store, whose callbacks do not run any more. */
    void attachStore(ColdStore store);

    /**
     * Loads into an empty state what the store has for a restore to {@code position}, which is committed. Yields the time
     * from which the state needs the changelog. After {@link #attachStore}, an unfinished call may be repeated.
     */
    void loadState(long position, LongConsumer callback);

    /** In place of {@link #loadState}, for a state that has had only the changelog since its restore to {@code position}. */
    void skipLoad(long position);

    /**
     * Starts the work that is due. Called after {@link #loadState}, after each commit, and when the loop's memory has become scarce.
     *
     * @param maxHotBytes the ids or entries beyond this size leave memory; {@link Long#MAX_VALUE} while all state fits
     */
    void maintainTier(long maxHotBytes);

    /** Whether a part of the state is only in the log. */
    boolean hasColdState();

    /** Whether work is under way that frees memory. {@link ColdStore#reportProgress} follows its end. */
    boolean isSpilling();
}
