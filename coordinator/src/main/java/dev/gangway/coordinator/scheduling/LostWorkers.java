package dev.gangway.coordinator.scheduling;

import dev.gangway.coordinator.execution.AttemptFailure;
import dev.gangway.coordinator.execution.Execution;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.NodeMode;
import dev.gangway.coordinator.metadata.TaskGroup;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** That a copy ran out of memory is not final if workers have been missing since its placement. */
final class LostWorkers {
    /** Numbers of usable workers: the fewest since the copy was placed, and the most since it needs slots. */
    private record PoolSizes(int minimum, int maximum) {}

    private final Map<Long, PoolSizes> sizesByCopyId = new HashMap<>();

    /** A new leader does not know on how many workers the copies have run, so it assumes all that are not drained. */
    LostWorkers(Metadata metadata) {
        int workerCount = (int) metadata.getWorkers().stream()
                .filter(worker -> worker.mode() == NodeMode.ACTIVE)
                .count();
        metadata.getCopies().forEach(copy -> sizesByCopyId.put(copy.id(), new PoolSizes(workerCount, workerCount)));
    }

    /** Call it in each pass of the scheduler. A worker that the operator has removed is not missing. */
    void recordPoolSize(Metadata metadata, int usableWorkerCount) {
        int remainingCount = (int) metadata.getWorkers().stream()
                .filter(worker -> worker.mode() != NodeMode.REMOVED)
                .count();
        Set<Long> activeIds = metadata.getCopies().stream()
                .filter(Job::needsSlots)
                .map(Job::id)
                .collect(Collectors.toSet());
        sizesByCopyId.keySet().retainAll(activeIds);
        for (long copyId : activeIds) {
            sizesByCopyId.merge(
                    copyId,
                    new PoolSizes(usableWorkerCount, usableWorkerCount),
                    (old, latest) -> new PoolSizes(
                            Math.min(old.minimum(), usableWorkerCount),
                            Math.max(Math.min(old.maximum(), remainingCount), usableWorkerCount)));
        }
    }

    void recordPlacement(long copyId, int usableWorkerCount) {
        sizesByCopyId.computeIfPresent(copyId, (id, old) -> new PoolSizes(usableWorkerCount, old.maximum()));
    }

    /**
     * Whether {@code execution} may have run out of memory for lack of the lost workers. A commit does not show that the
     * state has fitted, since windows are restored behind the commits.
     */
    boolean explainsFailure(Job copy, @Nullable Execution execution) {
        PoolSizes sizes = sizesByCopyId.get(copy.id());
        return isOutOfMemory(execution) && sizes != null && sizes.minimum() < sizes.maximum();
    }

    /** Whether {@code copy} was placed while workers were missing or left out, and could use more of them now. */
    boolean canSpread(Job copy, int usableWorkerCount) {
        PoolSizes sizes = sizesByCopyId.get(copy.id());
        TaskGroup group = copy.findActiveGroup();
        return sizes != null
                && group != null
                && sizes.minimum() < usableWorkerCount
                && group.countTasksByWorker().size() < Math.min(usableWorkerCount, group.parallelism());
    }

    static boolean isOutOfMemory(@Nullable Execution execution) {
        AttemptFailure failure = execution == null ? null : execution.getFailure();
        return failure != null && failure.outOfMemory();
    }
}
