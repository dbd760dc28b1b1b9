package dev.gangway.protocol.admin;

/**
 * The durations of the phases of one restart. The first five are consecutive, and add up to the stall.
 *
 * @param detectionMs from the last commit to the decision to restart
 * @param planningMs until the new placement is committed
 * @param prepareMs until every worker has undone its uncommitted state
 * @param restoreMs until every member has the retained ids of its key groups
 * @param firstCommitMs until the attempt's first commit is proposed
 * @param fenceMs from the end of planning until every shard has fenced the old attempt; overlaps the later phases
 * @param windowRestoreMs from the first commit until no window key group lags
 */
public record RestartPhases(
        long detectionMs,
        long planningMs,
        long prepareMs,
        long restoreMs,
        long firstCommitMs,
        long fenceMs,
        long windowRestoreMs) {
    public String formatDurations() {
        return "detection " + detectionMs + ", planning " + planningMs + ", prepare " + prepareMs + ", restore "
                + restoreMs + ", first commit " + firstCommitMs + "; fence " + fenceMs + ", windows +"
                + windowRestoreMs;
    }
}
