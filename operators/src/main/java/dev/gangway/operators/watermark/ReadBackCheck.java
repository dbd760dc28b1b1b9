package dev.gangway.operators.watermark;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;

/**
 * Decides when a {@link ResettingWatermark} that has started in the middle of its partition equals one that has read all of it.
 * After a common reset, the two differ only in their earlier values, which are at most the clock of that reset.
 */
final class ReadBackCheck {
    /** The job needs exact effective times from this time on. */
    private final long deadlineMs;

    /** The reader gets every batch and log event from this time on. */
    private long completeFromMs;

    /** The holds of earlier fault reports, which retention may have deleted, last up to this long after {@link #completeFromMs}. */
    private long unknownHoldMs;

    /** The clock at the first reset that all readers have, or {@link Watermarks#MAX}. */
    private long resetClockMs = Watermarks.MAX;

    ReadBackCheck(JobSpec.Source source, long readFromMs, long eventsFromMs) {
        deadlineMs = readFromMs + source.computeWatermarkHistoryMs();
        completeFromMs = Math.max(readFromMs, eventsFromMs);
        unknownHoldMs = source.computeMaxFaultHoldMs() + FaultHistory.EXPIRY_DELAY_MS;
    }

    ReadBackCheck(ByteReader input) {
        deadlineMs = input.readZigzag();
        completeFromMs = input.readZigzag();
        unknownHoldMs = input.readZigzag();
        resetClockMs = input.readZigzag();
    }

    void writeState(ByteWriter output) {
        for (long valueMs : new long[] {deadlineMs, completeFromMs, unknownHoldMs, resetClockMs}) {
            output.writeZigzag(valueMs);
        }
    }

    long getDeadlineMs() {
        return deadlineMs;
    }

    /** A reader starts with the last record before its read-back, which may be much older. */
    void observeBatch(long appendTimeMs) {
        completeFromMs = Math.min(completeFromMs, appendTimeMs + 1);
    }

    /** No hold has expired during the {@code suspendedMs} before {@code timeMs}. */
    void observeSuspension(long suspendedMs, long timeMs) {
        if (timeMs > completeFromMs && timeMs - suspendedMs < completeFromMs + unknownHoldMs) {
            unknownHoldMs += Math.min(suspendedMs, timeMs - completeFromMs);
        }
    }

    /** The check needs no reset point before this time. */
    long findMaxSkipMs() {
        return resetClockMs == Watermarks.MAX ? completeFromMs + unknownHoldMs : Watermarks.MAX;
    }

    /** @param availableUntilMs {@link FaultHistory#findAvailableUntilMs}. A later hold may have taken over the start of an unknown one */
    void observeReset(long periodStartMs, long availableUntilMs, long clockMs) {
        if (periodStartMs >= completeFromMs && availableUntilMs > completeFromMs + unknownHoldMs) {
            resetClockMs = Math.min(resetClockMs, clockMs);
        }
    }

    /** Whether every later record gets its exact effective time, or one before the deadline in all readers. */
    boolean hasPassed(long activeWatermark) {
        return resetClockMs <= Math.max(deadlineMs, activeWatermark);
    }
}
