package dev.gangway.protocol.cluster;

import java.util.Map;

/**
 * Measurements of one member in one attempt. Counters start at 0 with the attempt.
 *
 * @param lateCount late canonical copies; a late copy that is dropped counts only as a duplicate
 * @param inputLag records in the member's partitions that it has not read, or has left in the log
 * @param slowestPartition the member's partition with the smallest watermark, or -1
 * @param holdingProducerId the active producer that holds that partition's watermark, or -1
 * @param backpressureNs time during which the sources waited for shuffle credits
 * @param busyNs time spent in operators
 */
public record MemberMetrics(
        int memberIndex,
        long onTimeCount,
        long lateCount,
        long expiredCount,
        long futureCount,
        long malformedCount,
        long duplicateCount,
        Map<Integer, Long> rowCountByStageId,
        long inputLag,
        int slowestPartition,
        long slowestPartitionWatermark,
        long holdingProducerId,
        long retainedIdCount,
        long stateBytes,
        long backpressureNs,
        long busyNs) {}
