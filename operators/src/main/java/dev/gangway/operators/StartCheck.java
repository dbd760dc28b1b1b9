package dev.gangway.operators;

import dev.gangway.protocol.job.Watermarks;

/**
 * Records whether the read-back of a job that starts in the middle of its input is ambiguous: whether its canonical copies
 * or its watermark may depend on earlier input. The coordinator then lets the job read all retained input.
 */
public final class StartCheck {
    private long untilMs = Watermarks.MIN;
    private boolean ambiguous;

    /** Enables the check for the records before {@code untilMs}. */
    public void setUntilMs(long untilMs) {
        this.untilMs = untilMs;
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
