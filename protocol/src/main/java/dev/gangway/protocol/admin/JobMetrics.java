package dev.gangway.protocol.admin;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Measurements of a job, summed over its members. The counts of records are the job's totals up to its committed watermark.
 * A measurement is null while it is unknown: some member has not reported it recently, or no rows have become durable.
 *
 * @param onTimeCount includes the copies that deduplication drops
 * @param lateCount late canonical copies
 * @param inputLag records in the input topic that the job has not read; null while the input is unavailable
 * @param watermarkLagMs the coordinator's wall clock minus the committed watermark; null for a backfill
 * @param backpressureRatio the largest share of the last second in which a member's sources waited for credits
 * @param busyRatio the largest share of the last second that a member spent in operators
 * @param epochIntervalMs the distance between barriers
 * @param commitLatency from the last source's barrier until its rows are durable
 * @param outputLatency the age of a barrier's oldest possible row when it becomes durable; null for a backfill
 * @param stepLatencies that age when the source sends the barrier, then each step until its rows are durable; only the known ones
 * @param slowestWorker the worker whose operators took far longer than the median member's for most of the recent barriers; usually null
 * @param coveringOutOfOrdernessMs the {@code max_out_of_orderness} with which no event of this attempt would have been late; null if none was
 * @param hottestPartitions up to three, with the most events first; empty while unknown
 * @param hottestKeyGroups likewise, for each window stage
 * @param backfillRatio the share of a backfill's records whose rows are written; null for a live job
 */
public record JobMetrics(
        long onTimeCount,
        long lateCount,
        long expiredCount,
        long futureCount,
        long malformedCount,
        long duplicateCount,
        @Nullable Double recordsPerSecond,
        @Nullable Long inputLag,
        @Nullable Long watermarkLagMs,
        @Nullable Long retainedIdCount,
        @Nullable Long stateBytes,
        @Nullable Double backpressureRatio,
        @Nullable Double busyRatio,
        long epochIntervalMs,
        @Nullable Latency commitLatency,
        @Nullable Latency outputLatency,
        Map<String, Latency> stepLatencies,
        @Nullable String slowestWorker,
        @Nullable Long coveringOutOfOrdernessMs,
        List<HotSpot> hottestPartitions,
        List<HotSpot> hottestKeyGroups,
        @Nullable Double backfillRatio) {

    /**
     * An input partition, or a key group of a window stage.
     *
     * @param outputTopic of the stage; null for a partition
     * @param share of the events of the input or the stage
     */
    public record HotSpot(
            @Nullable String outputTopic, int index, String worker, double eventsPerSecond, double share) {}

    /** Percentiles over the slowest barrier of each recent epoch. */
    public record Latency(double p50Ms, double p99Ms, double maxMs) {}
}
