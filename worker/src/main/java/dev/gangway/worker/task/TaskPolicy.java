package dev.gangway.worker.task;

import dev.gangway.runtime.Address;
import dev.gangway.runtime.EventLoop;
import dev.gangway.shuffle.Cells;
import dev.gangway.worker.log.PartitionWriter;
import dev.gangway.worker.state.SpillPolicy;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Choices that change no row, and are equal on all workers. Nodes always use {@link #DEFAULT}. The simulation overrides
 * them, so that its small groups reach the code for large and overloaded ones.
 */
public interface TaskPolicy {
    TaskPolicy DEFAULT = new TaskPolicy() {};

    default Cells chooseCells(List<Address> addresses) {
        return Cells.chooseCells(addresses);
    }

    default boolean shouldCombineCounts() {
        return true;
    }

    default int getMaxRangeBytes() {
        return PartitionWriter.MAX_RANGE_BYTES;
    }

    default SpillPolicy getSpillPolicy() {
        return SpillPolicy.DEFAULT;
    }

    /** The returned function maps the work that a deferred key group requests to the work that it may do now. After it has returned 0, it runs {@code retryTask} later. */
    default IntUnaryOperator createWorkLimiter(EventLoop loop, int stageId, int keyGroup, Runnable retryTask) {
        return IntUnaryOperator.identity();
    }

    /** Called before an exception in a job's task ends the attempt. The simulation throws it, since a retry would hide it. */
    default void observeException(Throwable error) {}
}
