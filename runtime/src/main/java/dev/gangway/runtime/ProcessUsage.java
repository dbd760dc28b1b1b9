package dev.gangway.runtime;

/**
 * A process's recent use of its resources.
 *
 * @param cpuCores CPU time per elapsed time
 * @param coreCount the cores that the JVM may use
 * @param busiestThreadRatio the CPU time of the busiest thread per elapsed time. An event loop is saturated at 1, however many cores are idle
 * @param heapBytes includes garbage
 */
public record ProcessUsage(
        double cpuCores, int coreCount, double busiestThreadRatio, long heapBytes, long heapLimitBytes) {}
