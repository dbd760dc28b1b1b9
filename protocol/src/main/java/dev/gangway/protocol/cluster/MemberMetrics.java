package dev.gangway.protocol.cluster;

import dev.gangway.protocol.log.WatermarkHold;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Measurements of one member in one attempt. Counters start at 0 with the attempt.
 *
 * @param recordCount the records that the source has pushed
 * @param inputLag records in the member's partitions that it has not read, or has left in the log
 * @param slowestPartition the member's partition with the smallest watermark, or -1
 * @param hold what holds that partition's watermark, if anything does
 * @param maxLatenessMs the largest distance of a late canonical copy behind its watermark, or 0
 * @param backpressureNs time during which the sources waited for shuffle credits
 * @param busyNs time spent in operators
 */
public record MemberMetrics(
        int memberIndex,
        long recordCount,
        Map<Integer, Long> rowCountByStageId,
        long inputLag,
        int slowestPartition,
        long slowestPartitionWatermark,
        @Nullable WatermarkHold hold,
        long maxLatenessMs,
        long retainedIdCount,
        long stateBytes,
        long backpressureNs,
        long busyNs) {}
