package dev.gangway.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import dev.gangway.commandsupport.CommandException;
import dev.gangway.protocol.job.ByteSize;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code cluster start}. An omitted option keeps its stored value. */
final class ClusterSettingsOptions {
    private static final long MIN_HEAP_BYTES = 96 * ByteSize.MIB;

    @Option(names = "--workers", paramLabel = "N", description = "Worker processes (default: 4).")
    private @Nullable Integer workerCount;

    @Option(names = "--slots", paramLabel = "S", description = "Slots per worker (default: 150).")
    private @Nullable Integer slotsPerWorker;

    @Option(names = "--log-nodes", paramLabel = "L", description = "Log node processes (default: 3).")
    private @Nullable Integer logNodeCount;

    @Option(names = "--coordinators", paramLabel = "C", description = "Coordinator processes (default: 3).")
    private @Nullable Integer coordinatorCount;

    @Option(names = "--base-port", paramLabel = "P", description = "Use ports from P to P + 999 (default: 17000).")
    private @Nullable Integer basePort;

    @Option(names = "--zones", paramLabel = "Z", description = "Divide the nodes of each role among Z zones.")
    private @Nullable Integer zoneCount;

    @Option(names = "--worker-heap", paramLabel = "SIZE", description = "Heap per worker (default: from the memory).")
    private @Nullable ByteSize workerHeap;

    @Option(names = "--log-heap", paramLabel = "SIZE", description = "Heap per log node (default: from the memory).")
    private @Nullable ByteSize logHeap;

    @Option(names = "--data-loops", paramLabel = "N", description = "Data loops per worker (default: from the cores).")
    private @Nullable Integer dataLoopCount;

    @Option(names = "--log-disk-limit", paramLabel = "SIZE", description = "Disk space per log node.")
    private @Nullable ByteSize logDiskLimit;

    @Option(names = "--epoch-interval-ms", paramLabel = "MS", description = "Epoch length (default: chosen per job).")
    private @Nullable Integer epochIntervalMs;

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "A JVM option for every node; repeatable.")
    private @Nullable List<String> jvmOptions;

    /** Returns validated settings. {@code stored} is null for a new cluster. */
    ClusterSettings applyTo(@Nullable ClusterSettings stored) {
        if (stored != null) {
            requireUnchanged("--log-nodes", logNodeCount, stored.logNodeCount());
            if (coordinatorCount != null && coordinatorCount < stored.coordinatorCount()) {
                requireUnchanged("--coordinators", coordinatorCount, stored.coordinatorCount());
            }
        }
        ClusterSettings base = requireNonNullElse(stored, ClusterSettings.DEFAULTS);
        ClusterSettings settings = new ClusterSettings(
                requireNonNullElse(workerCount, base.workerCount()),
                requireNonNullElse(slotsPerWorker, base.slotsPerWorker()),
                requireNonNullElse(logNodeCount, base.logNodeCount()),
                requireNonNullElse(coordinatorCount, base.coordinatorCount()),
                requireNonNullElse(basePort, base.basePort()),
                zoneCount != null ? zoneCount : base.zoneCount(),
                workerHeap != null ? workerHeap : base.workerHeap(),
                logHeap != null ? logHeap : base.logHeap(),
                dataLoopCount != null ? dataLoopCount : base.dataLoopCount(),
                logDiskLimit != null ? logDiskLimit : base.logDiskLimit(),
                epochIntervalMs != null ? epochIntervalMs : base.epochIntervalMs(),
                requireNonNullElse(jvmOptions, base.jvmOptions()));
        settings.requireValidRanges();
        requireUsableHeap("--worker-heap", workerHeap);
        requireUsableHeap("--log-heap", logHeap);
        return settings;
    }

    private static void requireUnchanged(String option, @Nullable Integer value, int storedValue) {
        if (value != null && value != storedValue) {
            throw CommandException.createUsageError(option + "=" + value + " differs from the existing cluster's "
                    + storedValue + "; omit it, or use another --dir");
        }
    }

    private static void requireUsableHeap(String option, @Nullable ByteSize heap) {
        if (heap != null && heap.bytes() < MIN_HEAP_BYTES) {
            throw CommandException.createUsageError(
                    option + "=" + heap + " must be at least " + new ByteSize(MIN_HEAP_BYTES));
        }
    }
}
