package dev.gangway.protocol.cluster;

/** What rows would wait for, beyond the election, after a planned change of a shard's leader. In ascending order. */
public enum HandoverCost {
    NONE,
    /** Nothing, but an irregular producer may use the previous leader long after the read clock has stopped covering it. */
    LATE_REDIRECT,
    /** A client that retries only after a backoff. */
    BACKOFF,
    /** A steady producer without an id, which no reader recognizes on its new connection. */
    PRODUCER_TIMEOUT,
    /** A producer whose batches can be neither forwarded nor awaited. */
    RETRY_TIMEOUT,
    /** Producers may still use the previous leader, which another change would make refuse them. */
    UNFINISHED_HANDOVER
}
