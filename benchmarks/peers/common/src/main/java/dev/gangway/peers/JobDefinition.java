package dev.gangway.peers;

/** The parameters of examples/card-velocity.yaml. Durations are in milliseconds. */
public final class JobDefinition {
    public static final String INPUT_TOPIC = "authorizations";
    public static final String UNIQUE_TOPIC = "unique-authorizations";
    public static final String CARD_TOPIC = "card-counts";
    public static final String MERCHANT_TOPIC = "merchant-counts";

    public static final long MAX_OUT_OF_ORDERNESS_MS = 50;
    public static final long RETENTION_MS = 300_000;
    public static final long SHORT_WINDOW_MS = 10_000;
    public static final long LONG_WINDOW_MS = 60_000;
    public static final long CARD_SLIDE_MS = 1;
    public static final long MERCHANT_SLIDE_MS = 100;

    private JobDefinition() {}

    /** Returns the end of the window whose last slide contains {@code eventTime}. */
    public static long computeWindowEnd(long eventTime, long slideMs) {
        return (eventTime / slideMs + 1) * slideMs;
    }
}
