package dev.gangway.coordinator.scheduling;

import dev.gangway.coordinator.execution.AttemptFailure;
import dev.gangway.coordinator.execution.Execution;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.protocol.admin.JobState;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Remembers how many workers each copy had before a failure. That its state does not fit on fewer is not final. */
final class LostWorkers {
    private final Map<Long, Integer> formerCountsByCopyId = new HashMap<>();

    /** Call it for each copy in each pass of the scheduler. */
    void recordExecution(Job copy, @Nullable Execution execution) {
        if (!copy.state().occupiesSlots() && copy.state() != JobState.WAITING_FOR_SLOTS) {
            formerCountsByCopyId.remove(copy.id());
        } else if (execution != null) {
            int workerCount = execution.getDriver().getWorkerIds().size();
            AttemptFailure failure = execution.getFailure();
            if (failure != null && !failure.fatal()) {
                formerCountsByCopyId.merge(copy.id(), workerCount, Math::max);
            } else if (failure == null && workerCount >= formerCountsByCopyId.getOrDefault(copy.id(), 0)) {
                formerCountsByCopyId.remove(copy.id());
            }
        }
    }

    /**
     * Whether {@code execution} ran out of memory for lack of the lost workers. If it has committed, its state fitted at
     * first, so then only workers that have already returned count.
     */
    boolean explainsFailure(Job copy, @Nullable Execution execution, int usableWorkerCount) {
        AttemptFailure failure = execution == null ? null : execution.getFailure();
        if (execution == null || failure == null || !failure.outOfMemory()) {
            return false;
        }
        int workerCount = execution.getDriver().getWorkerIds().size();
        return workerCount
                        < Math.min(
                                formerCountsByCopyId.getOrDefault(copy.id(), 0),
                                copy.spec().parallelism())
                && (!execution.getDriver().hasCommitted() || workerCount < usableWorkerCount);
    }
}
