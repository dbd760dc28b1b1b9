package dev.gangway.protocol.cluster;

import dev.gangway.protocol.log.WatermarkHold;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Measurements of one member in one attempt. Counters start at 0 with the attempt.
 *
 * @param recordCount the records that the source has pushed
 * @param rowCountByStageId also has {@link #CORRECTIONS_KEY}, except from a worker of release 0.6.0
 * @param inputLag records in the member's partitions that it has not read, or has left in the log
 * @param slowestPartition the member's partition with the smallest watermark, or -1
 * @param hold what holds that partition's watermark, if anything does
 * @param maxLatenessMs the largest distance of a late canonical copy behind its watermark, or 0
 * @param backpressureNs time during which the sources waited for shuffle credits
 * @param busyNs time spent in operators
 * @param loads the highest of each stage, and of the input
 * @param movableRelay whether it reads or relays for other members, one of which is on another host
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
        long busyNs,
        List<Load> loads,
        boolean movableRelay) {
    /** The key of the corrections of all stages. No stage has this id. */
    public static final int CORRECTIONS_KEY = -1;

    /**
     * The recent events of one input partition, or of one key group of a window stage.
     *
     * @param memberPerSecond those of all the member's partitions, or key groups of that stage
     */
    public record Load(int stageId, int index, double perSecond, double memberPerSecond) {
        /** The {@code stageId} of a partition. */
        public static final int INPUT = -1;

        public static final int MAX_COUNT_PER_STAGE = 3;
    }
}
