package dev.gangway.bridge;

import java.util.ArrayList;
import java.util.List;

/**
 * Gives the producers of a Kafka topic time to retry after a fault, as the log's own holds do. Holds overlap and do not
 * extend each other, so a series of faults delays progress without stopping it. Times are monotonic milliseconds.
 */
final class RetryHolds {
    /** The progress while nothing is known about the time before the bridge's start. */
    static final long NO_PROGRESS = Long.MIN_VALUE;

    /** A probe that takes up to this much longer than the fastest one is not a fault. */
    private static final long MAX_PROBE_DELAY_MS = 30;

    /** After this, librdkafka has abandoned a request to a silent broker. Its default {@code socket.timeout.ms} is 60 s. */
    private static final long SILENCE_TIMEOUT_MS = 63_000;

    private final long retryTimeoutMs;
    private final List<Hold> holds = new ArrayList<>();
    private long previousStartMs = NO_PROGRESS;
    private long minDurationMs = Long.MAX_VALUE;

    private record Hold(long progressMs, long expiryMs) {}

    RetryHolds(long retryTimeoutMs) {
        this.retryTimeoutMs = retryTimeoutMs;
    }

    /** A former leader has been silent since the last successful probe. Precedes the next {@link #observeProbe}. */
    void observeSilence() {
        holds.add(new Hold(previousStartMs, previousStartMs + SILENCE_TIMEOUT_MS + retryTimeoutMs));
    }

    /** A possible former leader has been silent since an unknown time before the first probe, which started at {@code startMs}. */
    void observeInitialSilence(long startMs) {
        holds.add(new Hold(NO_PROGRESS, startMs + SILENCE_TIMEOUT_MS + retryTimeoutMs));
    }

    /**
     * Returns the progress that the end offsets of a successful probe cover.
     *
     * @param dueMs when the first probe after the previous successful one should have started. A later start may be a pause
     *     that the producers have shared
     * @param afterFault whether a leader has changed or a probe has failed since the previous successful one
     */
    long observeProbe(long dueMs, long startMs, long endMs, boolean afterFault) {
        minDurationMs = Math.min(minDurationMs, endMs - startMs);
        long delayMs = endMs - dueMs - minDurationMs;
        // TCP doubles its retransmission timeout, so a request arrives up to the outage's length after its end. After
        // an
        // outage of over half of SILENCE_TIMEOUT_MS, the producer abandons the request before that.
        long holdMs = Math.min(delayMs, SILENCE_TIMEOUT_MS / 2) + retryTimeoutMs;
        if (afterFault || previousStartMs == NO_PROGRESS) {
            holds.add(new Hold(previousStartMs, endMs + holdMs));
        } else if (delayMs > MAX_PROBE_DELAY_MS) {
            holds.add(new Hold(previousStartMs, endMs + Math.min(2 * delayMs, holdMs)));
        }
        previousStartMs = startMs;
        holds.removeIf(hold -> hold.expiryMs <= startMs);
        return holds.stream().mapToLong(Hold::progressMs).reduce(startMs, Math::min);
    }
}
