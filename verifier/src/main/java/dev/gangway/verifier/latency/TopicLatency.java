package dev.gangway.verifier.latency;

import dev.gangway.verifier.latency.LatencyReport.Percentiles;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;
import org.jspecify.annotations.Nullable;

/** The latency statistics of one output topic. Thread-safe. */
final class TopicLatency {
    private static final int SIGNIFICANT_DIGITS = 3;
    private static final long MAX_LATENCY_MS = 1L << 40;
    private static final int SLIDE_SAMPLES = 100;
    private static final long SECOND_MS = 1000;

    private static final class Partition {
        final Histogram latencyMs = new Histogram(SIGNIFICANT_DIGITS);
        long lastDeliveryMs;
    }

    private final Map<Integer, Partition> partitions = new TreeMap<>();
    private final List<LatencyReport.Second> series = new ArrayList<>();
    private final Histogram secondLatencyMs = new Histogram(SIGNIFICANT_DIGITS);
    private final String topic;
    private final long slideMs;
    private final long maxOutOfOrdernessMs;
    private final long warmUpMs;
    private final DelayTimeline timeline;
    private long warmUpEndMs = Long.MAX_VALUE;
    private long secondStartMs;
    private long secondStallMs;
    private long maxStallMs;

    /** The warm-up starts when the topic's first row is received. */
    TopicLatency(String topic, long slideMs, long maxOutOfOrdernessMs, long warmUpMs, DelayTimeline timeline) {
        this.topic = topic;
        this.slideMs = slideMs;
        this.maxOutOfOrdernessMs = maxOutOfOrdernessMs;
        this.warmUpMs = warmUpMs;
        this.timeline = timeline;
    }

    /** Records the rows that one poll returned for one partition, by window end or event time. */
    synchronized void recordDelivery(int partitionIndex, long receiveTimeMs, LongArrayList rowTimesMs) {
        warmUpEndMs = Math.min(warmUpEndMs, receiveTimeMs + warmUpMs);
        if (receiveTimeMs >= secondStartMs + SECOND_MS) {
            closeSecond();
            secondStartMs = receiveTimeMs - receiveTimeMs % SECOND_MS;
        }
        Partition partition = partitions.computeIfAbsent(partitionIndex, unused -> new Partition());
        boolean isMeasured = receiveTimeMs >= warmUpEndMs;
        long maxLatencyMs = 0;
        for (int index = 0; index < rowTimesMs.size(); index++) {
            long latencyMs = Math.min(Math.max(receiveTimeMs - rowTimesMs.getLong(index), 0), MAX_LATENCY_MS);
            maxLatencyMs = Math.max(maxLatencyMs, latencyMs);
            secondLatencyMs.recordValue(latencyMs);
            if (isMeasured) {
                partition.latencyMs.recordValue(latencyMs);
            }
        }
        long silenceMs = receiveTimeMs - partition.lastDeliveryMs;
        long stallMs = Math.min(silenceMs, maxLatencyMs - maxOutOfOrdernessMs);
        secondStallMs = Math.max(secondStallMs, stallMs);
        maxStallMs = Math.max(maxStallMs, isMeasured ? stallMs : 0);
        timeline.recordStall(receiveTimeMs, stallMs);
        if (maxLatencyMs > DelayTimeline.SLOW_ROW_MS) {
            long overdueMs = Math.min(silenceMs, maxLatencyMs - DelayTimeline.SLOW_ROW_MS);
            timeline.recordSlowRow(receiveTimeMs - overdueMs, receiveTimeMs);
        }
        partition.lastDeliveryMs = receiveTimeMs;
    }

    String getTopic() {
        return topic;
    }

    synchronized LatencyReport.@Nullable Second findLastSecond() {
        return series.isEmpty() ? null : series.get(series.size() - 1);
    }

    synchronized LatencyReport.Topic createReport() {
        closeSecond();
        int slowestPartition = partitions.entrySet().stream()
                .max(Comparator.comparingLong(
                        entry -> entry.getValue().latencyMs.getValueAtPercentile(99)))
                .map(Map.Entry::getKey)
                .orElse(0);
        Histogram total = new Histogram(SIGNIFICANT_DIGITS);
        Histogram others = new Histogram(SIGNIFICANT_DIGITS);
        partitions.forEach((index, partition) -> {
            total.add(partition.latencyMs);
            if (index != slowestPartition) {
                others.add(partition.latencyMs);
            }
        });
        return new LatencyReport.Topic(
                topic,
                Percentiles.fromHistogram(total),
                slideMs > 1 ? addSlideWait(total) : null,
                slowestPartition,
                Percentiles.fromHistogram(others),
                maxStallMs,
                List.copyOf(series));
    }

    private Percentiles addSlideWait(Histogram latencyMs) {
        Histogram sumMs = new Histogram(SIGNIFICANT_DIGITS);
        for (HistogramIterationValue bucket : latencyMs.recordedValues()) {
            for (int sample = 1; sample <= SLIDE_SAMPLES; sample++) {
                long waitMs = Math.max(slideMs * sample / SLIDE_SAMPLES, 1);
                sumMs.recordValueWithCount(bucket.getValueIteratedTo() + waitMs, bucket.getCountAtValueIteratedTo());
            }
        }
        Percentiles sum = Percentiles.fromHistogram(sumMs);
        return new Percentiles(latencyMs.getTotalCount(), sum.p50Ms(), sum.p99Ms(), sum.p999Ms(), sum.maxMs());
    }

    private void closeSecond() {
        if (secondLatencyMs.getTotalCount() > 0) {
            series.add(
                    new LatencyReport.Second(secondStartMs, Percentiles.fromHistogram(secondLatencyMs), secondStallMs));
        }
        secondLatencyMs.reset();
        secondStallMs = 0;
    }
}
