package dev.gangway.coordinator.execution;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.protocol.admin.JobMetrics;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The values of a measurement in the last 10 s. Once the measurement has stopped for 2 s, there are none. */
final class RecentSamples {
    private static final int CAPACITY = 256;
    private static final long MAX_AGE_NS = TimeUnit.SECONDS.toNanos(10);
    private static final long MAX_SILENCE_NS = TimeUnit.SECONDS.toNanos(2);

    private final LeaderClock clock;
    private final long[] values = new long[CAPACITY];
    private final long[] timesNs = new long[CAPACITY];
    private long count;

    RecentSamples(LeaderClock clock) {
        this.clock = clock;
    }

    void addSample(long value) {
        int index = (int) (count++ % CAPACITY);
        values[index] = value;
        timesNs[index] = clock.getNanoTime();
    }

    /** In ascending order. */
    long[] toSortedArray() {
        long nowNs = clock.getNanoTime();
        if (count == 0 || nowNs - timesNs[(int) ((count - 1) % CAPACITY)] > MAX_SILENCE_NS) {
            return new long[0];
        }
        return IntStream.range(0, (int) Math.min(count, CAPACITY))
                .filter(index -> nowNs - timesNs[index] <= MAX_AGE_NS)
                .mapToLong(index -> values[index])
                .sorted()
                .toArray();
    }

    /** Null if there are no values. */
    JobMetrics.@Nullable Latency summarizeLatency(double unitsPerMs) {
        long[] sorted = toSortedArray();
        if (sorted.length == 0) {
            return null;
        }
        return new JobMetrics.Latency(
                sorted[sorted.length / 2] / unitsPerMs,
                sorted[sorted.length * 99 / 100] / unitsPerMs,
                sorted[sorted.length - 1] / unitsPerMs);
    }
}
