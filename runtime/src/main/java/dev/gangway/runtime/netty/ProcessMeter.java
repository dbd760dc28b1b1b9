package dev.gangway.runtime.netty;

import com.sun.management.OperatingSystemMXBean;
import dev.gangway.runtime.ProcessUsage;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Measures this process, at most once in each {@link #INTERVAL_NS}. Thread-safe. */
final class ProcessMeter {
    static final ProcessMeter INSTANCE = new ProcessMeter();

    private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    private long readNs = System.nanoTime();
    private long processCpuNs = system.getProcessCpuTime();
    private Map<Long, Long> cpuNsByThreadId = readThreadTimes();
    private HostCpuTimes hostTimes = HostCpuTimes.readTimes();
    private @Nullable ProcessUsage usage;

    private ProcessMeter() {}

    synchronized @Nullable ProcessUsage readUsage() {
        long elapsedNs = System.nanoTime() - readNs;
        if (elapsedNs >= INTERVAL_NS) {
            long previousCpuNs = processCpuNs;
            Map<Long, Long> previousThreadTimes = cpuNsByThreadId;
            HostCpuTimes previousHostTimes = hostTimes;
            readNs += elapsedNs;
            hostTimes = HostCpuTimes.readTimes();
            processCpuNs = system.getProcessCpuTime();
            cpuNsByThreadId = readThreadTimes();
            long busiestNs = cpuNsByThreadId.entrySet().stream()
                    .mapToLong(thread -> thread.getValue() - previousThreadTimes.getOrDefault(thread.getKey(), 0L))
                    .reduce(0, Math::max);
            Runtime runtime = Runtime.getRuntime();
            usage = new ProcessUsage(
                    (double) (processCpuNs - previousCpuNs) / (double) elapsedNs,
                    runtime.availableProcessors(),
                    Math.min(1, (double) busiestNs / (double) elapsedNs),
                    runtime.totalMemory() - runtime.freeMemory(),
                    runtime.maxMemory(),
                    hostTimes.computeStealRatio(previousHostTimes, elapsedNs));
        }
        return usage;
    }

    private Map<Long, Long> readThreadTimes() {
        Map<Long, Long> times = new HashMap<>();
        for (long threadId : threads.getAllThreadIds()) {
            times.put(threadId, threads.getThreadCpuTime(threadId));
        }
        return times;
    }
}
