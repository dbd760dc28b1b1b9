package dev.gangway.benchmarks;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.LinkedHashMap;
import java.util.Map;

/** Sums the benchmark thread's CPU time for each named section. Input generation and waiting are not included. */
public final class CpuTimer {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final Map<String, Long> CPU_NS_BY_SECTION = new LinkedHashMap<>();
    private static long eventCount;

    private CpuTimer() {}

    public static void measureSection(String name, Runnable section) {
        long startNs = THREADS.getCurrentThreadCpuTime();
        section.run();
        CPU_NS_BY_SECTION.merge(name, THREADS.getCurrentThreadCpuTime() - startNs, Long::sum);
    }

    public static void countEvents(long count) {
        eventCount += count;
    }

    /** Returns the nanoseconds per event of each section and their total, and resets the sums. */
    public static Map<String, Double> takeNsPerEvent() {
        Map<String, Double> result = new LinkedHashMap<>();
        CPU_NS_BY_SECTION.forEach((name, cpuNs) -> {
            result.merge("total", cpuNs / (double) eventCount, Double::sum);
            result.put(name, cpuNs / (double) eventCount);
        });
        CPU_NS_BY_SECTION.clear();
        eventCount = 0;
        return result;
    }
}
