package dev.gangway.worker;

import dev.gangway.runtime.Address;
import dev.gangway.worker.task.TaskPolicy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one worker process.
 *
 * @param zone names the hosts that may fail together, so that standby copies go to others
 * @param loopAddresses the shuffle address of each data loop
 * @param lookupAddress at which clients reach the lookup server; null if the worker has none
 * @param memoryLimitBytes for the state of all jobs, divided equally among the data loops
 * @param standbyCopies false, from the system property {@code gangway.standbyCopies}, saves the CPU and memory of
 *     standby copies, and makes a restart read lost state from the changelog (journal/decisions/recovery.md)
 */
public record WorkerConfig(
        String nodeId,
        String host,
        @Nullable String zone,
        int slotCount,
        List<Address> loopAddresses,
        @Nullable Address lookupAddress,
        List<Address> coordinators,
        long memoryLimitBytes,
        boolean standbyCopies,
        TaskPolicy policy) {}
