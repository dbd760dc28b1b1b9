package dev.gangway.worker.lookup;

/** Why a request has no answer. The message contains no key. */
public record LookupError(Kind kind, String message) {
    public enum Kind {
        INVALID,
        NOT_FOUND,
        FORBIDDEN,
        /** The state is not ready, or has not reached the minimum window end. Retriable. */
        UNAVAILABLE,
        /** Retriable. */
        OVERLOADED
    }
}
