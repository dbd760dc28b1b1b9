package dev.gangway.protocol.admin;

import dev.gangway.protocol.job.Durations;
import org.jspecify.annotations.Nullable;

/**
 * Whether a job's results are on time.
 *
 * @param lagMs the log's clock minus the watermark up to which the rows are committed; null for a backfill, a job that has
 *     ended, and before the first commit
 * @param allowedLagMs the largest {@code lagMs} that is on time
 * @param delayedForMs the time since the results were last on time; null unless they are {@code DELAYED}
 * @param cause why the results are not {@code ON_TIME}; empty if they are
 */
public record Timeliness(
        State state,
        @Nullable Long lagMs,
        long allowedLagMs,
        @Nullable Long delayedForMs,
        String cause) {
    public enum State {
        ON_TIME,
        DELAYED,
        /** The job or the active coordinator has only just started. */
        UNKNOWN,
        /** A backfill that nothing blocks, a job before its {@code start_from}, or one that has ended. */
        NO_DEADLINE
    }

    /** Without the cause. */
    public String formatSummary() {
        if (delayedForMs != null) {
            return "DELAYED for " + Durations.formatApproximately(delayedForMs);
        }
        return state.name().replace('_', ' ');
    }
}
