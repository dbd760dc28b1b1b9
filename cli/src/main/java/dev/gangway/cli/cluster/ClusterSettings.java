package dev.gangway.cli.cluster;

import dev.gangway.cli.command.ByteSize;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the user chose for a local cluster. A null value is derived from the host.
 *
 * @param jvmOptions appended to the options of every node
 */
public record ClusterSettings(
        int workerCount,
        int slotsPerWorker,
        int logNodeCount,
        int coordinatorCount,
        int basePort,
        @Nullable ByteSize workerHeap,
        @Nullable ByteSize logHeap,
        @Nullable Integer dataLoopCount,
        @Nullable ByteSize logDiskLimit,
        @Nullable Integer epochIntervalMs,
        List<String> jvmOptions) {
    public static final ClusterSettings DEFAULTS = createUntuned(4, 150, 3, 3, 17000);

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
                List.of(jvmOptions));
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
                workerHeap,
                logHeap,
                dataLoopCount,
                limit,
                epochIntervalMs,
                jvmOptions);
    }
}
