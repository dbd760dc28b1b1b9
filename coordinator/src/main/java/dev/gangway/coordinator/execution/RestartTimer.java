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
        // The old attempt may have committed once more while a planned move was proposed.
        long decidedMs = Math.max(lastCommitMs, restart.timeMs());
        restart = null;
        return new RestartPhases(
                decidedMs - lastCommitMs,
                plannedMs - decidedMs,
                preparedMs - plannedMs,
                restoredMs - preparedMs,
                firstCommitMs - restoredMs,
                fencedMs - plannedMs,
                commitMs - firstCommitMs);
    }
}
