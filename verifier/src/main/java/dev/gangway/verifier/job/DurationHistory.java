package dev.gangway.verifier.job;

import java.util.List;

/**
 * A duration of the job file, and the values that it had before updates.
 *
 * @param formerValues oldest first
 */
public record DurationHistory(long currentMs, List<FormerValue> formerValues) {
    /** It applies to the times below {@code untilMs}. */
    public record FormerValue(long durationMs, long untilMs) {}

    /** The largest result of any time up to {@code timeMs} minus its duration, so that an increase reverses nothing. */
    public long subtractFrom(long timeMs) {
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
        return formerValues.stream().mapToLong(FormerValue::durationMs).reduce(currentMs, Math::max);
    }

    public long findSmallestMs() {
        return formerValues.stream().mapToLong(FormerValue::durationMs).reduce(currentMs, Math::min);
    }
}
