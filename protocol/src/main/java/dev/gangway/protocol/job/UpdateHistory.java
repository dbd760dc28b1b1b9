package dev.gangway.protocol.job;

import dev.gangway.protocol.job.UpdatedDuration.FormerValue;
import dev.gangway.protocol.wire.Since;
import dev.gangway.protocol.wire.VersionRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The settings that a job had before its updates.
 *
 * @param outOfOrderness the former values of {@code source.max_out_of_orderness}, by the log's clock
 * @param retentions the former values of {@code deduplicate.retention}, by effective time
 * @param liveFromMs if the job continues a finished backfill, the effective time at which its rows ended; otherwise null
 * @param backfillEndMs no event of that backfill is more than {@code source.max_clock_skew} after this time; otherwise {@link Watermarks#MIN}
 * @param replayedBackfillEndMs null unless the job is the successor of such a job, and so reports the backfill's exceptions too. If it
 *     reads the topic of another successor, the rows below this timestamp are the backfill's input. Otherwise it has the
 *     backfill's end offsets, and this is {@link Watermarks#MIN}
 * @param inputJumps those of the continued backfills whose rows the job reads, also through other jobs, ordered by their ends; null without any
 * @param writerWatermark if the job was submitted as a backfill of a running job's output, that job's committed watermark at the time
 */
public record UpdateHistory(
        List<FormerValue> outOfOrderness,
        List<FormerValue> retentions,
        @Nullable Long liveFromMs,
        long backfillEndMs,
        @Since(VersionRange.VERSION_8) @Nullable Long replayedBackfillEndMs,
        @Since(VersionRange.VERSION_8) @Nullable List<WatermarkJump> inputJumps,
        @Since(VersionRange.VERSION_8) @Nullable Long writerWatermark) {
    public static final UpdateHistory EMPTY = new UpdateHistory(List.of(), List.of(), null, Watermarks.MIN);

    /** In place of a time that is known only when the job's writers are fenced. */
    public static final long PENDING = Watermarks.MAX;

    /** Covers the error of the coordinator's estimate of the log's clock. */
    public static final long CLOCK_MARGIN_MS = 250;

    /** The history of a job that is no successor and no reader. */
    public UpdateHistory(
            List<FormerValue> outOfOrderness,
            List<FormerValue> retentions,
            @Nullable Long liveFromMs,
            long backfillEndMs) {
        this(outOfOrderness, retentions, liveFromMs, backfillEndMs, null, null, null);
    }

    public UpdateHistory replaceReplayedBackfillEnd(long endMs) {
        return new UpdateHistory(
                outOfOrderness, retentions, liveFromMs, backfillEndMs, endMs, inputJumps, writerWatermark);
    }

    public UpdateHistory replaceRetentions(List<FormerValue> newRetentions) {
        return replaceFormerValues(outOfOrderness, newRetentions);
    }

    public UpdateHistory replaceFormerValues(List<FormerValue> newOutOfOrderness, List<FormerValue> newRetentions) {
        return new UpdateHistory(
                newOutOfOrderness,
                newRetentions,
                liveFromMs,
                backfillEndMs,
                replayedBackfillEndMs,
                inputJumps,
                writerWatermark);
    }

    public UpdateHistory replaceLiveStart(@Nullable Long newLiveFromMs, long newBackfillEndMs) {
        return new UpdateHistory(
                outOfOrderness,
                retentions,
                newLiveFromMs,
                newBackfillEndMs,
                replayedBackfillEndMs,
                inputJumps,
                writerWatermark);
    }

    public UpdateHistory replaceInputJumps(List<WatermarkJump> newInputJumps) {
        return new UpdateHistory(
                outOfOrderness,
                retentions,
                liveFromMs,
                backfillEndMs,
                replayedBackfillEndMs,
                newInputJumps,
                writerWatermark);
    }

    public UpdateHistory replaceWriterWatermark(long watermark) {
        return new UpdateHistory(
                outOfOrderness, retentions, liveFromMs, backfillEndMs, replayedBackfillEndMs, inputJumps, watermark);
    }

    public List<WatermarkJump> listInputJumps() {
        return inputJumps == null ? List.of() : inputJumps;
    }

    /** Records the values of {@code old} that {@code update} changes. */
    public UpdateHistory addChanges(JobSpec old, JobSpec update) {
        return replaceFormerValues(
                addValue(
                        outOfOrderness,
                        old.source().maxOutOfOrdernessMs(),
                        update.source().maxOutOfOrdernessMs()),
                addValue(
                        retentions,
                        old.buildRetention().currentMs(),
                        update.buildRetention().currentMs()));
    }

    /** A value that is replaced before its switch has ended never applies. */
    static List<FormerValue> addValue(List<FormerValue> values, long oldMs, long updateMs) {
        return oldMs == updateMs || values.stream().anyMatch(value -> value.untilMs() == PENDING)
                ? values
                : Stream.concat(values.stream(), Stream.of(new FormerValue(oldMs, PENDING)))
                        .toList();
    }

    /**
     * Replaces {@link #PENDING}. No row from {@code watermark} on is written. A partition's watermark may be further, but
     * no reader has seen a clock beyond {@code timeMs}.
     */
    UpdateHistory completeSwitch(long watermark, long timeMs, long retentionEndMs) {
        return replaceFormerValues(
                        endPendingValue(
                                outOfOrderness, durationMs -> findOutOfOrdernessEnd(durationMs, watermark, timeMs)),
                        endPendingValue(retentions, durationMs -> retentionEndMs))
                .replaceLiveStart(awaitsLiveStart() ? Long.valueOf(watermark) : liveFromMs, backfillEndMs);
    }

    /**
     * The first clock at which the former values reach {@code watermark}. After an increase, they have reached it already. A
     * watermark up to {@code liveFromMs} is the continuation's, and results from no former value.
     */
    private long findOutOfOrdernessEnd(long durationMs, long watermark, long timeMs) {
        long minEndMs = timeMs + CLOCK_MARGIN_MS;
        return new UpdatedDuration(durationMs, outOfOrderness).subtractFrom(minEndMs) >= watermark
                        || (liveFromMs != null && watermark <= liveFromMs)
                ? minEndMs
                : Math.max(minEndMs, watermark + durationMs);
    }

    /**
     * A continued backfill's watermark starts at {@code liveFromMs}, which may be ahead of its events. This keeps the ids and
     * the expiry limit of {@code fromMs} until the watermark has passed {@code liveFromMs}. A retention that starts after
     * both {@code fromMs} and the backfill's last event has applied to no record, so it starts after the suspension.
     */
    public UpdateHistory suspendExpiry(long retentionMs, long fromMs, long maxClockSkewMs) {
        if (liveFromMs == null || fromMs >= liveFromMs) {
            return this;
        }
        long maxStartMs = Math.min(Math.max(fromMs, backfillEndMs + maxClockSkewMs), liveFromMs - 1);
        List<FormerValue> values = new ArrayList<>(retentions);
        values.removeIf(value -> value.untilMs() > maxStartMs);
        long startMs = values.stream().mapToLong(FormerValue::untilMs).reduce(fromMs, Math::max);
        FormerValue suspended =
                new FormerValue(new UpdatedDuration(retentionMs, retentions).findValueAt(startMs), startMs);
        values.add(suspended);
        values.add(createSuspension(suspended, liveFromMs));
        return replaceRetentions(List.copyOf(values));
    }

    /**
     * The retention that {@link #suspendExpiry} has replaced, with the start of that suspension; null without one. It still
     * selects the canonical copies below {@code liveFromMs}, which the backfill has emitted.
     */
    public @Nullable FormerValue findSuspendedRetention() {
        return findSuspendedValue(retentions);
    }

    /** The entry of {@code values} that precedes their suspension until {@code liveFromMs}; null without one. */
    public @Nullable FormerValue findSuspendedValue(List<FormerValue> values) {
        for (int index = 1; liveFromMs != null && index < values.size(); index++) {
            FormerValue previous = values.get(index - 1);
            if (values.get(index).equals(createSuspension(previous, liveFromMs))) {
                return previous;
            }
        }
        return null;
    }

    static FormerValue createSuspension(FormerValue suspended, long endMs) {
        return new FormerValue(suspended.durationMs() + endMs - suspended.untilMs(), endMs + 1);
    }

    public boolean awaitsLiveStart() {
        return liveFromMs != null && liveFromMs == PENDING;
    }

    static List<FormerValue> endPendingValue(List<FormerValue> values, LongUnaryOperator endOfDuration) {
        List<FormerValue> ended = new ArrayList<>();
        long endMs = Long.MIN_VALUE;
        for (FormerValue value : values) {
            endMs = Math.max(
                    endMs,
                    value.untilMs() == PENDING ? endOfDuration.applyAsLong(value.durationMs()) : value.untilMs());
            ended.add(new FormerValue(value.durationMs(), endMs));
        }
        return List.copyOf(ended);
    }
}
