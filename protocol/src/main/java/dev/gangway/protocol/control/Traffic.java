package dev.gangway.protocol.control;

/**
 * The work of one log process, from its {@link TrafficMeter}.
 *
 * @param stored what its replicas have synced
 * @param read what it has sent to workers
 */
public record Traffic(Counter stored, Counter read) {
    public static final Traffic NONE = new Traffic(new Counter(0, 0), new Counter(0, 0));

    /** {@code totalBytes} counts from the start of the process. */
    public record Counter(long totalBytes, long usualBytesPerSecond) {}
}
