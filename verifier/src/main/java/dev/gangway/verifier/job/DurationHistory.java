package dev.gangway.verifier.job;

import java.util.List;

/**
 * A duration of the job file, and the values that it had before updates.
 *
 * @param formerValues oldest first
 * @param jumps ordered by their ends
 */
public record DurationHistory(long currentMs, List<FormerValue> formerValues, List<Jump> jumps) {
    /** It applies to the times below {@code untilMs}. */
    public record FormerValue(long durationMs, long untilMs) {}

    /** The times up to {@code toMs}, where a continued backfill's rows end, have the result of {@code fromMs}. */
    public record Jump(long fromMs, long toMs) {}

    public DurationHistory(long currentMs, List<FormerValue> formerValues) {
        this(currentMs, formerValues, List.of());
    }

    public boolean isJumpEnd(long timeMs) {
        return !jumps.isEmpty() && jumps.stream().anyMatch(jump -> jump.toMs == timeMs);
    }

    public DurationHistory removeJumps() {
        return new DurationHistory(currentMs, formerValues);
    }

    /** The largest result of any time up to {@code timeMs} minus its duration, so that an increase reverses nothing. */
    public long subtractFrom(long timeMs) {
        long resultMs = timeMs;
        for (int index = jumps.size() - 1; index >= 0; index--) {
            Jump jump = jumps.get(index);
            resultMs = resultMs <= jump.toMs ? Math.min(resultMs, jump.fromMs) : resultMs;
        }
        return subtractDuration(resultMs);
    }

    private long subtractDuration(long timeMs) {
        long resultMs = Long.MIN_VALUE;
        long fromMs = Long.MIN_VALUE;
        for (int index = 0; index < formerValues.size() && fromMs <= timeMs; index++) {
            FormerValue former = formerValues.get(index);
            resultMs = Math.max(resultMs, Math.min(timeMs, former.untilMs) - former.durationMs);
            fromMs = former.untilMs;
        }
        return fromMs <= timeMs ? Math.max(resultMs, timeMs - currentMs) : resultMs;
    }

    /**
     * Without the value that suspends expiry until {@code liveFromMs}, at which a continued backfill's rows end. That
     * backfill has selected its canonical copies without it.
     */
    public DurationHistory removeSuspension(long liveFromMs) {
        for (int index = 1; index < formerValues.size(); index++) {
            FormerValue before = formerValues.get(index - 1);
            FormerValue value = formerValues.get(index);
            if (value.untilMs == liveFromMs + 1
                    && liveFromMs - value.durationMs == before.untilMs - before.durationMs) {
                return new DurationHistory(before.durationMs, formerValues.subList(0, index));
            }
        }
        return this;
    }

    public long findLargestMs() {
        return formerValues.stream().mapToLong(FormerValue::durationMs).reduce(currentMs, Math::max)
                + jumps.stream().mapToLong(jump -> jump.toMs - jump.fromMs).sum();
    }

    public long findSmallestMs() {
        return formerValues.stream().mapToLong(FormerValue::durationMs).reduce(currentMs, Math::min);
    }
}
