package dev.gangway.verifier.latency;

import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/**
 * The latency that no engine behind this log can beat. A row for time T needs every input record that was appended
 * until T + {@code max_out_of_orderness}, so its floor is when a consumer has received all of those, minus T. Each
 * distinct append time is one sample. Thread-safe.
 */
final class InputFloor {
    private static final int SIGNIFICANT_DIGITS = 3;
    /** A sample is final after this long, which exceeds the default failover_timeout. */
    private static final long MAX_DELIVERY_DELAY_MS = 120_000;

    private final TreeMap<Long, Long> receiveTimesByAppendTime = new TreeMap<>();
    private final Histogram floorMs = new Histogram(SIGNIFICANT_DIGITS);
    private final long maxOutOfOrdernessMs;
    private final long warmUpMs;
    private long warmUpEndMs = Long.MAX_VALUE;
    private long completeTimeMs;

    InputFloor(long maxOutOfOrdernessMs, long warmUpMs) {
        this.maxOutOfOrdernessMs = maxOutOfOrdernessMs;
        this.warmUpMs = warmUpMs;
    }

    synchronized void recordDelivery(long appendTimeMs, long receiveTimeMs) {
        warmUpEndMs = Math.min(warmUpEndMs, receiveTimeMs + warmUpMs);
        receiveTimesByAppendTime.merge(appendTimeMs, receiveTimeMs, Math::max);
        recordSamplesBefore(receiveTimeMs - MAX_DELIVERY_DELAY_MS);
    }

    synchronized LatencyReport.Percentiles createReport() {
        recordSamplesBefore(Long.MAX_VALUE);
        return LatencyReport.Percentiles.fromHistogram(floorMs);
    }

    private void recordSamplesBefore(long appendTimeMs) {
        while (!receiveTimesByAppendTime.isEmpty() && receiveTimesByAppendTime.firstKey() < appendTimeMs) {
            Map.Entry<Long, Long> sample = receiveTimesByAppendTime.pollFirstEntry();
            completeTimeMs = Math.max(completeTimeMs, sample.getValue());
            if (completeTimeMs >= warmUpEndMs) {
                floorMs.recordValue(Math.max(completeTimeMs - sample.getKey(), 0) + maxOutOfOrdernessMs);
            }
        }
    }
}
