package dev.gangway.worker;

import dev.gangway.runtime.Address;
import dev.gangway.worker.task.Experiments;
import java.util.List;

/**
 * The settings of one worker process.
 *
 * @param loopAddresses the shuffle address of each data loop
 * @param memoryLimitBytes for the state of all jobs, divided equally among the data loops
 */
public record WorkerConfig(
        String nodeId,
        String host,
        int slotCount,
        List<Address> loopAddresses,
        List<Address> coordinators,
        long memoryLimitBytes,
        Experiments experiments) {
    public WorkerConfig(
            String nodeId,
            String host,
            int slotCount,
            List<Address> loopAddresses,
            List<Address> coordinators,
            long memoryLimitBytes) {
        this(
                nodeId,
                host,
                slotCount,
                loopAddresses,
                coordinators,
                memoryLimitBytes,
                Experiments.parse(System.getProperties()));
    }
}
