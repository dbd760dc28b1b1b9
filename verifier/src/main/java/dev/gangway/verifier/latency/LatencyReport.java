package dev.gangway.verifier.latency;

import java.util.List;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Latency, stall and catch-up as an outside consumer saw them.
 *
 * @param inputFloor the latency at which a consumer of the input could have computed a row; null if not measured
 * @param maxGcPauseMs the longest time that this process spent in garbage collection pauses within 100 ms
 */
public record LatencyReport(
        List<Topic> topics, @Nullable Percentiles inputFloor, List<Recovery> faults, long maxGcPauseMs) {
    public record Percentiles(long rowCount, long p50Ms, long p99Ms, long p999Ms, long maxMs) {
        static Percentiles fromHistogram(Histogram histogram) {
            return new Percentiles(
                    histogram.getTotalCount(),
                    histogram.getValueAtPercentile(50),
                    histogram.getValueAtPercentile(99),
                    histogram.getValueAtPercentile(99.9),
                    histogram.getMaxValue());
        }
    }

    /**
     * One topic. All but {@code series} exclude the warm-up.
     *
     * @param fromEventTime for a slide above 1 ms: the latency plus a wait that is uniform over the slide
     * @param withoutSlowestPartition shows whether a hot key delays the keys of other partitions
     */
    public record Topic(
            String topic,
            Percentiles latency,
            @Nullable Percentiles fromEventTime,
            int slowestPartition,
            Percentiles withoutSlowestPartition,
            long stallMs,
            List<Second> series) {}

    /** The rows received in the second that starts at {@code timeMs}. A second without rows is omitted. */
    public record Second(long timeMs, Percentiles latency, long stallMs) {}

    public record Recovery(long timeMs, String label, long stallMs, long catchUpMs) {}
}
