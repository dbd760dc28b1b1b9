package dev.gangway.verifier.job;

import dev.gangway.verifier.job.DurationHistory.FormerValue;
import java.util.List;
import java.util.Map;

/**
 * What determines a job's rows besides its current file.
 *
 * @param liveFromMs where the rows of the backfill end that the job continues, or {@link Long#MIN_VALUE}
 * @param readsOutput whether another job writes the input, whose timestamps are then its watermarks
 * @param rowRangesByTopic of the window stages that have not written their topic for the job's whole life
 */
public record JobHistory(
        List<FormerValue> outOfOrderness,
        List<FormerValue> retentions,
        long liveFromMs,
        boolean readsOutput,
        Map<String, RowRange> rowRangesByTopic) {
    public static final JobHistory EMPTY = new JobHistory(List.of(), List.of(), Long.MIN_VALUE, false, Map.of());

    /** The window ends whose rows are compared. */
    public record RowRange(long afterMs, long throughMs) {
        public static final RowRange ALL = new RowRange(Long.MIN_VALUE, Long.MAX_VALUE);

        public boolean containsTime(long windowEnd) {
            return windowEnd > afterMs && windowEnd <= throughMs;
        }
    }

    public RowRange findRowRange(String topic) {
        return rowRangesByTopic.getOrDefault(topic, RowRange.ALL);
    }
}
