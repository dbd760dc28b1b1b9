package dev.gangway.verifier.job;

import dev.gangway.verifier.job.DurationHistory.FormerValue;
import java.util.List;

/**
 * What determines a job's rows besides its current file.
 *
 * @param liveFromMs where the rows of the backfill end that the job continues, or {@link Long#MIN_VALUE}
 * @param readsOutput whether another job writes the input, whose timestamps are then its watermarks
 * @param version8FromMs the first append time at which expressions apply their {@link FieldTypes}
 * @param inputJumps of the continued backfills whose rows the job reads
 */
public record JobHistory(
        List<FormerValue> outOfOrderness,
        List<FormerValue> retentions,
        long liveFromMs,
        boolean readsOutput,
        long version8FromMs,
        List<DurationHistory.Jump> inputJumps) {
    public static final JobHistory EMPTY =
            new JobHistory(List.of(), List.of(), Long.MIN_VALUE, false, Long.MIN_VALUE, List.of());
}
