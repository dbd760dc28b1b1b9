package dev.gangway.coordinator.execution;

import dev.gangway.protocol.admin.JobMetrics;
import java.util.Arrays;

/** The most recent values of a measurement. */
final class RecentSamples {
    private static final int CAPACITY = 256;

    private final long[] values = new long[CAPACITY];
    private long count;

    void addSample(long value) {
        values[(int) (count++ % CAPACITY)] = value;
    }

    /** In ascending order. */
    long[] toSortedArray() {
        long[] sorted = Arrays.copyOf(values, (int) Math.min(count, CAPACITY));
        Arrays.sort(sorted);
        return sorted;
    }

    JobMetrics.Latency summarizeLatency(double unitsPerMs) {
        long[] sorted = toSortedArray();
        if (sorted.length == 0) {
            return new JobMetrics.Latency(0, 0, 0);
        }
        return new JobMetrics.Latency(
                sorted[sorted.length / 2] / unitsPerMs,
                sorted[sorted.length * 99 / 100] / unitsPerMs,
                sorted[sorted.length - 1] / unitsPerMs);
    }
}
