package dev.gangway.operators.correction;

import dev.gangway.operators.state.StateEntry;
import org.jspecify.annotations.Nullable;

/** Window entries in the order of their effective times. */
interface EntrySource {
    /** Returns the next entry without removing it, or null if it has not arrived, {@code work} is used up or the source is finished. */
    @Nullable
    StateEntry peekEntry(WorkBudget work);

    /** The array that holds the entry which {@link #peekEntry} has returned. */
    byte[] getArray();

    void removeEntry();

    /** Valid after {@link #peekEntry} has returned null. */
    boolean isFinished();
}
