package dev.gangway.coordinator.execution;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.RestartPhases;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Measures the phases of the restart that began an attempt. Times are wall clock times, like those in the metadata. */
final class RestartTimer {
    /** A window key group that lags for longer is overloaded rather than restoring. */
    private static final long MAX_WINDOW_RESTORE_MS = 10_000;

    private final LeaderClock clock;
    private final long lastCommitMs;
    private final long plannedMs;
    private JobStatus.@Nullable Restart restart;
    private long preparedMs;
    private long restoredMs;
    private long fencedMs;
    private long firstCommitMs;

    RestartTimer(LeaderClock clock, Job job) {
        this.clock = clock;
        lastCommitMs = job.progress().commitTimeMs();
        plannedMs = clock.getWallClockMs();
        List<JobStatus.Restart> restarts = job.history().recentRestarts();
        if (!restarts.isEmpty() && restarts.get(restarts.size() - 1).stallMs() == null) {
            restart = restarts.get(restarts.size() - 1);
        }
    }

    void recordPrepared() {
        preparedMs = clock.getWallClockMs();
        restoredMs = preparedMs;
    }

    void recordRestored() {
        restoredMs = clock.getWallClockMs();
    }

    void recordFenced() {
        fencedMs = clock.getWallClockMs();
    }

    /** Returns the phases once, at the commit that completes the restart. */
    @Nullable
    RestartPhases recordCommit(Job job) {
        if (restart == null) {
            return null;
        }
        long commitMs = job.progress().commitTimeMs();
        firstCommitMs = firstCommitMs == 0 ? commitMs : firstCommitMs;
        if (job.findRowWatermark() < job.findCommittedEpoch().watermark()
                && commitMs - firstCommitMs < MAX_WINDOW_RESTORE_MS) {
            return null;
        }
        long decidedMs = restart.timeMs();
        restart = null;
        return computePhases(
                lastCommitMs, decidedMs, plannedMs, preparedMs, restoredMs, firstCommitMs, fencedMs, commitMs);
    }

    /**
     * The times need not ascend. The old attempt may commit once more while a planned move is proposed, a member may report
     * its restore after the first commit, and the wall clock may step. A phase ends at the first commit at the latest.
     */
    static RestartPhases computePhases(
            long lastCommitMs,
            long decidedMs,
            long plannedMs,
            long preparedMs,
            long restoredMs,
            long firstCommitMs,
            long fencedMs,
            long commitMs) {
        long[] timesMs = {lastCommitMs, decidedMs, plannedMs, preparedMs, restoredMs, firstCommitMs};
        for (int index = 1; index < timesMs.length; index++) {
            timesMs[index] = Math.max(timesMs[index - 1], Math.min(timesMs[index], firstCommitMs));
        }
        return new RestartPhases(
                timesMs[1] - timesMs[0],
                timesMs[2] - timesMs[1],
                timesMs[3] - timesMs[2],
                timesMs[4] - timesMs[3],
                timesMs[5] - timesMs[4],
                Math.max(0, fencedMs - plannedMs),
                Math.max(0, commitMs - firstCommitMs));
    }
}
