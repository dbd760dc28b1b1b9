package dev.gangway.protocol.job;

/** The range of watermarks and effective times. Adding or subtracting any valid duration cannot overflow. */
public final class Watermarks {
    /** The watermark of a job that has processed nothing. No effective time is below it. */
    public static final long MIN = -(1L << 61);

    /** The watermark of a backfill job that has read all input. Every effective time is below it. */
    public static final long MAX = 1L << 61;

    private Watermarks() {}

    /** The watermark that a user sees. A backfill that is still scanning counts up from {@link #MIN}, which is no time. */
    public static long toReported(long watermark) {
        return watermark < MIN / 2 ? MIN : watermark;
    }
}
