package dev.gangway.operators.state;

import org.jspecify.annotations.Nullable;

/** The batches of one key group's changelog that have the entries of a time range. A read never blocks. */
public interface ChangelogRange {
    /** One key group's changelog. */
    interface Source {
        /**
         * Starts to read the entries from {@code fromTime} up to {@code toTime}, which is durable. The first batch may also
         * have earlier entries. A range may be dropped at any point.
         */
        ChangelogRange openRange(long fromTime, long toTime);
    }

    /** Returns the next batch, or null if it has not arrived or the range is finished. */
    byte @Nullable [] pollBatch();

    /** Whether {@link #pollBatch} has returned every batch. */
    boolean isFinished();
}
