package dev.gangway.log.replication;

/** The latest time at which a leader flushes an entry. Any earlier flush includes it. */
public enum FlushPolicy {
    /** After the current loop task. */
    IMMEDIATE,

    /** When the interval after the previous flush has passed. */
    AFTER_INTERVAL
}
