package dev.gangway.protocol.job;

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
 */
public record DecodingRules(
        long currentFromMs, long outputBatchTimesUntilMs, long inputBatchTimesUntilMs, long inputDelayMs) {
    public static final long PENDING = Watermarks.MAX;

    /** The rules of a new job. */
    public static final DecodingRules CURRENT = new DecodingRules(Watermarks.MIN, Watermarks.MIN, Watermarks.MIN, 0);

    /** The rules of a job that release 0.4.0 or an earlier one stored. */
    public static final DecodingRules FORMER = new DecodingRules(PENDING, Watermarks.MIN, Watermarks.MIN, 0);

    /** Whether all input has the former rules. */
    public boolean awaitsUpgrade() {
        return currentFromMs == PENDING;
    }
}
