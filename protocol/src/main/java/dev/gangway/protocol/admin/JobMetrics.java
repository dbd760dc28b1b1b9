package dev.gangway.protocol.admin;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Measurements of a job, summed over its members. The counts of records are the job's totals up to its committed watermark.
 *
 * @param onTimeCount includes the copies that deduplication drops
 * @param lateCount late canonical copies
 * @param inputLag records in the input topic that the job has not read
 * @param watermarkLagMs the coordinator's wall clock minus the committed watermark; 0 for a backfill
 * @param backpressureRatio the largest share of the last second in which a member's sources waited for credits
 * @param busyRatio the largest share of the last second that a member spent in operators
 * @param epochIntervalMs the distance between barriers
 * @param commitLatency from the last source's barrier until its rows are durable
 * @param outputLatency the age of a barrier's oldest possible row when it becomes durable; 0 for a backfill
 * @param stepLatencies that age when the source sends the barrier, then each step until its rows are durable
 * @param slowestWorker the worker that most often finished a barrier last, in the period of the latencies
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

    /** Percentiles over the slowest barrier of each recent epoch. */
    public record Latency(double p50Ms, double p99Ms, double maxMs) {}
}
