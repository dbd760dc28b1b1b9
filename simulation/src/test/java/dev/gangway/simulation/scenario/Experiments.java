package dev.gangway.simulation.scenario;

import dev.gangway.runtime.Address;
import dev.gangway.runtime.EventLoop;
import dev.gangway.shuffle.Cells;
import dev.gangway.worker.state.SpillPolicy;
import dev.gangway.worker.task.TaskPolicy;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Makes the few rows and members of a simulation take the paths of large and overloaded groups.
 *
 * @param maxCellSize 0 lets the engine choose, and 1 is a mesh
 */
public record Experiments(
        boolean combineCounts,
        int maxCellSize,
        @Nullable SlowKeyGroup slowKeyGroup,
        int maxRangeBytes,
        SpillPolicy spillPolicy)
        implements TaskPolicy {
    public static final Experiments NONE =
            new Experiments(true, 0, null, DEFAULT.getMaxRangeBytes(), SpillPolicy.DEFAULT);

    /** Limits one window key group to {@code workPerSecond} entries or rows. */
    public record SlowKeyGroup(int stageId, int keyGroup, long workPerSecond) {}

    public Experiments replaceMaxRangeBytes(int newMaxRangeBytes) {
        return new Experiments(combineCounts, maxCellSize, slowKeyGroup, newMaxRangeBytes, spillPolicy);
    }

    /** All state beyond {@code maxHotBytes} on a loop leaves memory, however short its history is. */
    public Experiments spillBeyond(long maxHotBytes) {
        return new Experiments(
                combineCounts, maxCellSize, slowKeyGroup, maxRangeBytes, new SpillPolicy(0, 0, maxHotBytes));
    }

    @Override
    public SpillPolicy getSpillPolicy() {
        return spillPolicy;
    }

    @Override
    public Cells chooseCells(List<Address> addresses) {
        return maxCellSize == 0 ? DEFAULT.chooseCells(addresses) : Cells.divideIntoCells(addresses, maxCellSize);
    }

    @Override
    public boolean shouldCombineCounts() {
        return combineCounts;
    }

    @Override
    public int getMaxRangeBytes() {
        return maxRangeBytes;
    }

    @Override
    public IntUnaryOperator createWorkLimiter(EventLoop loop, int stageId, int keyGroup, Runnable retryTask) {
        return slowKeyGroup != null && slowKeyGroup.stageId() == stageId && slowKeyGroup.keyGroup() == keyGroup
                ? new WorkThrottle(loop, slowKeyGroup.workPerSecond(), retryTask)::acquireWork
                : DEFAULT.createWorkLimiter(loop, stageId, keyGroup, retryTask);
    }

    @Override
    public void observeException(Throwable error) {
        throw new AssertionError("a job's task has thrown an exception", error);
    }
}
