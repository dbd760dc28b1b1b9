package dev.gangway.protocol.job;

import dev.gangway.protocol.wire.Since;
import dev.gangway.protocol.wire.VersionRange;
import org.jspecify.annotations.Nullable;

/**
 * From which point of its input a job applies this release's rules for classifying records. Earlier input keeps the
 * rules of release 0.4.0, so that it replays to the rows that it gave.
 *
 * @param currentFromMs the first append time with the current rules; {@link #PENDING} until a coordinator of this
 *     release has stored one. No attempt starts before that
 * @param outputBatchTimesUntilMs below this timestamp, a row of the job's outputs may have the timestamp of its batch's
 *     last row, as release 0.2.0 and earlier ones wrote it
 * @param inputBatchTimesUntilMs that value of the job that writes the input
 * @param inputDelayMs how far an event's effective time may precede the timestamp of its row in the input
 * @param version8FromMs the first append time with the rules of cluster version 8. Null until the cluster has that version, and
 *     then {@link #PENDING} until the job's writers are fenced
 */
public record DecodingRules(
        long currentFromMs,
        long outputBatchTimesUntilMs,
        long inputBatchTimesUntilMs,
        long inputDelayMs,
        @Since(VersionRange.VERSION_8) @Nullable Long version8FromMs) {
    public static final long PENDING = Watermarks.MAX;

    /** The rules of a new job. */
    public static final DecodingRules CURRENT =
            new DecodingRules(Watermarks.MIN, Watermarks.MIN, Watermarks.MIN, 0, Watermarks.MIN);

    /** The rules of a job that release 0.4.0 or an earlier one stored. */
    public static final DecodingRules FORMER = new DecodingRules(PENDING, Watermarks.MIN, Watermarks.MIN, 0, null);

    /** Whether all input has the former rules. */
    public boolean awaitsUpgrade() {
        return currentFromMs == PENDING;
    }

    /** The first append time with the rules of cluster version 8; {@link Watermarks#MAX} if no input has them yet. */
    public long findVersion8FromMs() {
        return version8FromMs == null ? Watermarks.MAX : version8FromMs;
    }

    public boolean hasVersion8Rules(long appendTimeMs) {
        return appendTimeMs >= findVersion8FromMs();
    }

    /** Whether the next fence or switch of the job decides {@code version8FromMs}. */
    public boolean awaitsVersion8Start() {
        return version8FromMs != null && version8FromMs == PENDING;
    }

    public DecodingRules replaceVersion8Start(@Nullable Long newVersion8FromMs) {
        return new DecodingRules(
                currentFromMs, outputBatchTimesUntilMs, inputBatchTimesUntilMs, inputDelayMs, newVersion8FromMs);
    }
}
