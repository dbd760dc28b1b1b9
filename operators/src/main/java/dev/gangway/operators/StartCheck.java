package dev.gangway.operators;

import dev.gangway.protocol.job.Watermarks;

/**
 * Records whether the read-back of a job that starts in the middle of its input is ambiguous: whether its canonical copies
 * or its watermark may depend on earlier input. The coordinator then lets the job read all retained input. It also records whether
 * a job with {@code start_from: latest} starts too late for a record that was sent after its submission.
 */
public final class StartCheck {
    private long untilMs = Watermarks.MIN;
    private long readFromMs = Watermarks.MIN;
    private long eventsFromMs = Watermarks.MIN;
    private boolean ambiguous;

    private long startMs = Watermarks.MIN;
    private long submissionEndMs = Watermarks.MAX;
    private long requiredStartMs = Watermarks.MAX;

    /** Enables the check for the records before {@code untilMs}. */
    public void setUntilMs(long untilMs) {
        this.untilMs = untilMs;
    }

    public long getUntilMs() {
        return untilMs;
    }

    /** The readers that start from now on get every batch with at least this append time. */
    public void raiseReadFromMs(long timeMs) {
        readFromMs = Math.max(readFromMs, timeMs);
    }

    public long getReadFromMs() {
        return readFromMs;
    }

    /** The next readers to start get every log event from this time on. */
    public void setEventsFromMs(long timeMs) {
        eventsFromMs = timeMs;
    }

    public long getEventsFromMs() {
        return eventsFromMs;
    }

    /** The job cannot read its input again once it has rows, so a partition's watermark must be checked by then. */
    public void observeUncheckedClock(long clockMs) {
        ambiguous |= clockMs >= untilMs;
    }

    /** Requires an effective time of at least {@code startMs} for the records that are appended from {@code submissionEndMs} on. */
    public void setSubmission(long submissionEndMs, long startMs) {
        this.submissionEndMs = submissionEndMs;
        this.startMs = startMs;
    }

    /** {@code watermark} is the partition's at the batch. */
    public void observeBatch(long appendTimeMs, long watermark, long minEffectiveTime) {
        if (minEffectiveTime < startMs && appendTimeMs >= submissionEndMs) {
            requiredStartMs = Math.min(requiredStartMs, watermark);
        }
    }

    /** Whether a record from after the submission would have no row. */
    public boolean needsEarlierStart() {
        return requiredStartMs != Watermarks.MAX;
    }

    /** The lowest watermark of such a record. */
    public long getRequiredStartMs() {
        return requiredStartMs;
    }

    public boolean appliesTo(long timeMs) {
        return timeMs < untilMs && !ambiguous;
    }

    public void markAmbiguous() {
        ambiguous = true;
    }

    public boolean isAmbiguous() {
        return ambiguous;
    }
}
