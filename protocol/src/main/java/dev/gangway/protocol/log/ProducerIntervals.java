package dev.gangway.protocol.log;

/** Limits on the time between a producer's appends, on which the log's flags and the watermark agree. */
public final class ProducerIntervals {
    /** A producer that appends nothing to a shard for longer than this has paused. */
    public static final long PAUSE_MS = 30;

    /** A producer that has no longer gap in a partition for a second is steady. */
    public static final long REGULAR_GAP_MS = 50;

    /** A producer that has nothing to send to a partition for longer than this is not steady. */
    public static final long LONG_GAP_MS = 200;

    private ProducerIntervals() {}
}
