package dev.gangway.worker.lookup;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keys that are answered together, or not at all.
 *
 * @param minWindowEnd or {@link #ANY_WINDOW_END}
 * @param timeoutMs how long to wait for {@code minWindowEnd}; with 0, the state must have reached it already
 */
public record LookupRequest(List<StageKey> keys, long minWindowEnd, long timeoutMs) {
    public static final long ANY_WINDOW_END = Long.MIN_VALUE;
    public static final int MAX_KEY_COUNT = 1024;
    public static final long MAX_TIMEOUT_MS = 60_000;

    /** Has no answers. It lets another reply wait for those of the session's earlier requests. */
    public static final LookupRequest EMPTY = new LookupRequest(List.of());

    /** {@code text} is written as a row's record key, in UTF-8. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    public record StageKey(String outputTopic, byte[] text) {}

    public LookupRequest(List<StageKey> keys) {
        this(keys, ANY_WINDOW_END, 0);
    }

    @Nullable
    LookupError findLimitError() {
        if (keys.size() > MAX_KEY_COUNT) {
            return new LookupError(
                    LookupError.Kind.INVALID,
                    "the request has " + keys.size() + " keys; the limit is " + MAX_KEY_COUNT);
        }
        return timeoutMs < 0 || timeoutMs > MAX_TIMEOUT_MS
                ? new LookupError(
                        LookupError.Kind.INVALID, "timeout_ms=" + timeoutMs + " must be from 0 to " + MAX_TIMEOUT_MS)
                : null;
    }
}
