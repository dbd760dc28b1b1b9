package dev.gangway.cli.cluster;

import static dev.gangway.protocol.job.ByteSize.GIB;
import static dev.gangway.protocol.job.ByteSize.MIB;

import dev.gangway.cli.node.WarmUpThread;
import dev.gangway.protocol.admin.NodeStatus.NodeRole;
import java.util.ArrayList;
import java.util.List;

/** Divides one host's memory and cores among the nodes of a local cluster. */
record ClusterSizing(ClusterSettings settings, HostResources host) {
    /** The remainder is for the page cache, producers and consumers. */
    private static final double CLUSTER_MEMORY_SHARE = 0.8;

    private static final double LOG_HEAP_SHARE = 0.06;
    /** Code, metadata, stacks and network buffers of one JVM. */
    private static final long NON_HEAP_BYTES = 128 * MIB;

    private static final long COORDINATOR_HEAP_BYTES = 384 * MIB;
    private static final long MIN_WORKER_HEAP_BYTES = 128 * MIB;
    /** Compressed references, on which the class data archive depends, end at 32 GiB. */
    private static final long MAX_WORKER_HEAP_BYTES = 30 * GIB;

    private static final long MIN_DIRECT_MEMORY_BYTES = 512 * MIB;
    /** Below this heap size, huge pages waste more memory than they save in address translation. */
    private static final long MIN_HUGE_PAGE_HEAP_BYTES = 256 * MIB;

    private static final int SERVER_PROCESSOR_COUNT = 4;
    private static final int MAX_WORKERS_PER_CORE = 2;
    private static final String C1_ONLY_OPTION = "-XX:TieredStopAtLevel=1";

    /**
     * Data loops get half of the cores; the log, the coordinators and the clients need the rest. Fewer loops would save
     * messages, but lengthen the P99. See journal/measurements/main-job-on-one-host.md.
     */
    int countDataLoops() {
        if (settings.dataLoopCount() != null) {
            return settings.dataLoopCount();
        }
        int maximum = Math.min(settings.slotsPerWorker(), ClusterLayout.countPortsPerWorker(settings) - 1);
        return (int) clampValue(host.coreCount() / 2 / settings.workerCount(), 1, maximum);
    }

    long computeHeapBytes(NodeRole role) {
        return switch (role) {
            case COORDINATOR -> COORDINATOR_HEAP_BYTES;
            case LOG ->
                settings.logHeap() != null
                        ? settings.logHeap().bytes()
                        : clampValue(computeShare(LOG_HEAP_SHARE) / settings.logNodeCount(), 512 * MIB, 4 * GIB);
            case WORKER -> settings.workerHeap() != null ? settings.workerHeap().bytes() : computeWorkerHeapBytes();
        };
    }

    /** The options that follow {@code conf/node.jvm}. The processor count sizes the GC and compiler thread pools. */
    List<String> listJvmOptions(NodeRole role) {
        long heapBytes = computeHeapBytes(role);
        int processorCount = role == NodeRole.WORKER ? countDataLoops() : SERVER_PROCESSOR_COUNT;
        List<String> options = new ArrayList<>(List.of(
                "-Xms" + heapBytes / MIB + "m",
                "-Xmx" + heapBytes / MIB + "m",
                "-XX:MaxDirectMemorySize=" + Math.max(heapBytes, MIN_DIRECT_MEMORY_BYTES) / MIB + "m",
                "-XX:ActiveProcessorCount=" + Math.min(processorCount, host.coreCount())));
        if (heapBytes < MIN_HUGE_PAGE_HEAP_BYTES) {
            options.add("-XX:-UseTransparentHugePages");
        }
        if (role == NodeRole.WORKER) {
            // During a full warm-up, C2 keeps one core busy for each worker.
            boolean hasTimeForC2 = 2 * settings.workerCount() <= host.coreCount()
                    && !settings.jvmOptions().contains(C1_ONLY_OPTION);
            long warmUpMs = WarmUpThread.chooseWorkerDurationMs(host.coreCount(), hasTimeForC2);
            options.add("-D" + WarmUpThread.WORKER_DURATION_PROPERTY + "=" + warmUpMs);
        }
        options.addAll(settings.jvmOptions());
        return options;
    }

    /** Whether workers outnumber the cores so far that their compilers, or they themselves, would starve the log. */
    boolean isOversubscribedWorker(NodeRole role) {
        return role == NodeRole.WORKER && settings.workerCount() > MAX_WORKERS_PER_CORE * host.coreCount();
    }

    private long computeWorkerHeapBytes() {
        long serverBytes = settings.coordinatorCount() * (COORDINATOR_HEAP_BYTES + NON_HEAP_BYTES)
                + settings.logNodeCount() * (computeHeapBytes(NodeRole.LOG) + NON_HEAP_BYTES);
        long workerBytes = (computeShare(CLUSTER_MEMORY_SHARE) - serverBytes) / settings.workerCount();
        return clampValue(workerBytes - NON_HEAP_BYTES, MIN_WORKER_HEAP_BYTES, MAX_WORKER_HEAP_BYTES);
    }

    private long computeShare(double share) {
        return (long) (host.memoryBytes() * share);
    }

    private static long clampValue(long value, long minimum, long maximum) {
        return Math.max(minimum, Math.min(value, maximum));
    }
}
