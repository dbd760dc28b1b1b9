package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.RestartPhases;
import java.util.ArrayList;
import java.util.List;

/**
 * The attempts and restarts of one copy of a job.
 *
 * @param groupCount the attempts that had tasks
 * @param watermarks only the first copy has samples
 */
public record AttemptHistory(
        long groupCount, long restartCount, List<JobStatus.Restart> recentRestarts, WatermarkHistory watermarks) {
    static final AttemptHistory EMPTY = new AttemptHistory(0, 0, List.of(), WatermarkHistory.EMPTY);

    /** For failures and for planned restarts each, so that those displace no failure. */
    private static final int MAX_RECENT_RESTARTS = 10;

    AttemptHistory addAttempt(Change.BeginAttempt change) {
        List<JobStatus.Restart> restarts = new ArrayList<>(recentRestarts);
        if (change.restart() != null) {
            restarts.add(change.restart());
            boolean planned = change.restart().planned();
            List<JobStatus.Restart> sameKind = restarts.stream()
                    .filter(restart -> restart.planned() == planned)
                    .toList();
            if (sameKind.size() > MAX_RECENT_RESTARTS) {
                restarts.remove(sameKind.get(0));
            }
        }
        return new AttemptHistory(
                groupCount + (change.group() == null ? 0 : 1),
                restartCount + (change.restart() == null ? 0 : 1),
                List.copyOf(restarts),
                watermarks);
    }

    /** Gives {@code stallMs} to the restarts that have had no commit yet. */
    AttemptHistory recordStall(long stallMs) {
        return replaceRestarts(recentRestarts.stream()
                .map(restart -> restart.stallMs() != null ? restart : restart.withTimings(stallMs, null))
                .toList());
    }

    /** Adds the timings to the last restart. */
    AttemptHistory recordPhases(RestartPhases phases) {
        List<JobStatus.Restart> restarts = new ArrayList<>(recentRestarts);
        JobStatus.Restart last = restarts.remove(restarts.size() - 1);
        restarts.add(last.withTimings(last.stallMs(), phases));
        return replaceRestarts(List.copyOf(restarts));
    }

    AttemptHistory addRestartCount(long count) {
        return new AttemptHistory(groupCount, restartCount + count, recentRestarts, watermarks);
    }

    AttemptHistory replaceWatermarks(WatermarkHistory newWatermarks) {
        return new AttemptHistory(groupCount, restartCount, recentRestarts, newWatermarks);
    }

    private AttemptHistory replaceRestarts(List<JobStatus.Restart> restarts) {
        return new AttemptHistory(groupCount, restartCount, restarts, watermarks);
    }
}
