package dev.gangway.protocol.admin;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Measurements of a job, summed over its members. Counters start at 0 with each attempt.
 *
 * @param inputLag records in the input topic that the job has not read
 * @param watermarkLagMs the coordinator's wall clock minus the committed watermark; 0 for a backfill
 * @param backpressureRatio the largest share of the last second in which a member's sources waited for credits
 * @param busyRatio the largest share of the last second that a member spent in operators
 * @param commitLatency from closing an epoch to its commit
 * @param outputLatency from the previous commit's watermark to the wall-clock time of an epoch's commit: the latency
 *     of the epoch's oldest possible row; 0 for a backfill
 * @param stepLatencies the watermark's lag when an epoch is closed, then each step up to its commit
 * @param slowestWorker the worker that most often reported an epoch last, in the period of the latencies
 * @param coveringOutOfOrdernessMs the {@code max_out_of_orderness} with which no event of this attempt would have been late; null if none was
 */
public record JobMetrics(
        long onTimeCount,
        long lateCount,
        long expiredCount,
        long futureCount,
        long malformedCount,
        long duplicateCount,
        double recordsPerSecond,
        long inputLag,
        long watermarkLagMs,
        long retainedIdCount,
        long stateBytes,
        double backpressureRatio,
        double busyRatio,
        long epochIntervalMs,
        Latency commitLatency,
        Latency outputLatency,
        Map<String, Latency> stepLatencies,
        @Nullable String slowestWorker,
        @Nullable Long coveringOutOfOrdernessMs) {

    /** Percentiles over the most recent epochs, a few seconds of them. */
    public record Latency(double p50Ms, double p99Ms, double maxMs) {}
}
