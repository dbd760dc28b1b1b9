package dev.gangway.protocol.job;

import java.util.List;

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
 * @param legacyStages the window stages at the upgrade, if release 0.2.0 or an earlier one stored the job
 */
public record DecodingRules(
        long currentFromMs,
        long outputBatchTimesUntilMs,
        long inputBatchTimesUntilMs,
        long inputDelayMs,
        List<LegacyStage> legacyStages) {
    /** The stage has had the events with an effective time from {@code startMs} on. */
    public record LegacyStage(JobSpec.Window window, long startMs) {}

    public static final long PENDING = Watermarks.MAX;

    /** The rules of a new job. */
    public static final DecodingRules CURRENT =
            new DecodingRules(Watermarks.MIN, Watermarks.MIN, Watermarks.MIN, 0, List.of());

    /** The rules of a job that release 0.4.0 or an earlier one stored. */
    public static final DecodingRules FORMER = new DecodingRules(PENDING, Watermarks.MIN, Watermarks.MIN, 0, List.of());

    /** Whether all input has the former rules. */
    public boolean awaitsUpgrade() {
        return currentFromMs == PENDING;
    }
}
