package dev.gangway.runtime;

/**
 * A process's recent use of its resources.
 *
 * @param cpuCores CPU time per elapsed time
 * @param coreCount the cores that the JVM may use
 * @param busiestThreadRatio the CPU time of the busiest thread per elapsed time. An event loop is saturated at 1, however many cores are idle
 * @param heapBytes includes garbage
 * @param stealRatio the share of the whole host's demand for CPU time that its hypervisor withheld. A demand below one core counts as one
 */
public record ProcessUsage(
        double cpuCores,
        int coreCount,
        double busiestThreadRatio,
        long heapBytes,
        long heapLimitBytes,
        double stealRatio) {}
