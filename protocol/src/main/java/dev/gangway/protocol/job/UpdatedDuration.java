package dev.gangway.protocol.job;

import java.util.ArrayList;
import java.util.List;

/**
 * A duration of the job file, with the values that it had before updates. A replay applies each value to the same times
 * as the first reading did.
 *
 * @param formerValues oldest first
 */
public record UpdatedDuration(long currentMs, List<FormerValue> formerValues) {
    /** It applies to the times below {@code untilMs}, which may be {@link UpdateHistory#PENDING}. */
    public record FormerValue(long durationMs, long untilMs) {}

    public static UpdatedDuration createConstant(long durationMs) {
        return new UpdatedDuration(durationMs, List.of());
    }

    /** {@code timeMs} minus its duration. The result never decreases, so after an increase it stands still for the difference. */
    public long subtractFrom(long timeMs) {
        long resultMs = Long.MIN_VALUE;
        for (int index = 0; index < formerValues.size(); index++) {
            FormerValue former = formerValues.get(index);
            resultMs = Math.max(resultMs, Math.min(timeMs, former.untilMs) - former.durationMs);
            if (timeMs < former.untilMs) {
                return resultMs;
            }
        }
        return Math.max(resultMs, timeMs - currentMs);
    }

    /** Within each of {@code jumps}, {@link #subtractFrom} then has its result at the start of that jump. Other results stay. */
    UpdatedDuration suspendWithin(List<WatermarkJump> jumps) {
        UpdatedDuration result = this;
        for (WatermarkJump jump : jumps) {
            result = result.suspendWithin(jump);
        }
        return result;
    }

    private UpdatedDuration suspendWithin(WatermarkJump jump) {
        List<FormerValue> values = new ArrayList<>(formerValues);
        values.removeIf(value -> value.untilMs > jump.fromMs());
        FormerValue suspended = new FormerValue(findValueAt(jump.fromMs()), jump.fromMs());
        FormerValue suspension = UpdateHistory.createSuspension(suspended, jump.toMs());
        values.add(suspended);
        values.add(suspension);
        for (FormerValue value : formerValues) {
            if (value.untilMs > jump.fromMs()) {
                // A value that ends within the jump still bounds the later results.
                long extensionMs = Math.max(0, suspension.untilMs - value.untilMs);
                values.add(new FormerValue(value.durationMs + extensionMs, value.untilMs + extensionMs));
            }
        }
        return new UpdatedDuration(currentMs, List.copyOf(values));
    }

    public long findValueAt(long timeMs) {
        for (int index = 0; index < formerValues.size(); index++) {
            if (timeMs < formerValues.get(index).untilMs) {
                return formerValues.get(index).durationMs;
            }
        }
        return currentMs;
    }

    /** The largest value that applies at or after {@code timeMs}. */
    public long findLargestFrom(long timeMs) {
        return formerValues.stream()
                .filter(former -> timeMs < former.untilMs)
                .mapToLong(FormerValue::durationMs)
                .reduce(currentMs, Math::max);
    }
}
