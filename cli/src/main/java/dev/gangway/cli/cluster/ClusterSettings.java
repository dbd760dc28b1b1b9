package dev.gangway.cli.cluster;

import dev.gangway.cli.node.NodeConfig;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.protocol.job.ByteSize;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the user chose for a local cluster. A null value is derived from the host.
 *
 * @param zoneCount node i of each role is in zone i modulo this count; null for no zones
 * @param jvmOptions appended to the options of every node
 */
public record ClusterSettings(
        int workerCount,
        int slotsPerWorker,
        int logNodeCount,
        int coordinatorCount,
        int basePort,
        @Nullable Integer zoneCount,
        @Nullable ByteSize workerHeap,
        @Nullable ByteSize logHeap,
        @Nullable Integer dataLoopCount,
        @Nullable ByteSize logDiskLimit,
        @Nullable Integer epochIntervalMs,
        List<String> jvmOptions) {
    public static final ClusterSettings DEFAULTS = createUntuned(4, 150, 3, 3, 17000);

    private static final int MAX_SLOTS_PER_WORKER = 100_000;
    private static final int MAX_EPOCH_INTERVAL_MS = 10_000;

    public static ClusterSettings createUntuned(
            int workerCount,
            int slotsPerWorker,
            int logNodeCount,
            int coordinatorCount,
            int basePort,
            String... jvmOptions) {
        return new ClusterSettings(
                workerCount,
                slotsPerWorker,
                logNodeCount,
                coordinatorCount,
                basePort,
                null,
                null,
                null,
                null,
                null,
                null,
                List.of(jvmOptions));
    }

    /** Fails with a usage error that names the option. */
    public void requireValidRanges() {
        requireRange("--workers", workerCount, ClusterLayout.MAX_WORKERS);
        requireRange("--slots", slotsPerWorker, MAX_SLOTS_PER_WORKER);
        requireRange("--log-nodes", logNodeCount, ClusterLayout.MAX_LOG_NODES);
        requireRange("--coordinators", coordinatorCount, ClusterLayout.MAX_COORDINATORS);
        requireRange("--base-port", basePort, NodeConfig.MAX_PORT + 1 - ClusterLayout.PORT_COUNT);
        requireRange("--zones", zoneCount, ClusterLayout.MAX_LOG_NODES);
        requireRange("--data-loops", dataLoopCount, ClusterLayout.countPortsPerWorker(this));
        requireRange("--epoch-interval-ms", epochIntervalMs, MAX_EPOCH_INTERVAL_MS);
    }

    private static void requireRange(String option, @Nullable Integer value, int maximum) {
        if (value != null && (value < 1 || value > maximum)) {
            throw CommandException.createUsageError(option + "=" + value + " must be from 1 to " + maximum);
        }
    }

    /** Log nodes that share a file system must not each count on all of its free space. */
    ClusterSettings withDefaultDiskLimit(long freeDiskBytes) {
        if (logDiskLimit != null) {
            return this;
        }
        ByteSize limit = new ByteSize(Math.max(1, freeDiskBytes / logNodeCount / ByteSize.MIB) * ByteSize.MIB);
        return new ClusterSettings(
                workerCount,
                slotsPerWorker,
                logNodeCount,
                coordinatorCount,
                basePort,
                zoneCount,
                workerHeap,
                logHeap,
                dataLoopCount,
                limit,
                epochIntervalMs,
                jvmOptions);
    }
}
