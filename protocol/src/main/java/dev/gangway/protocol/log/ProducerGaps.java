package dev.gangway.protocol.log;

/** Limits on the time between a producer's appends to one partition, on which the log's flags and the watermark agree. */
public final class ProducerGaps {
    /** A producer that has no longer gap for a second is active. */
    public static final long REGULAR_GAP_MS = 50;

    /** A producer whose gaps are longer is not active. */
    public static final long LONG_GAP_MS = 200;

    private ProducerGaps() {}
}
