package dev.gangway.log.replication;

/** The latest time at which a leader flushes an entry. Any earlier flush includes it. */
public enum FlushPolicy {
    /** After the current loop task. */
    IMMEDIATE,

    /** When the interval after the previous flush has passed. */
    AFTER_INTERVAL,

    /** After the maximum interval, because an entry that flushes immediately is expected sooner. */
    AFTER_MAX_INTERVAL,

    /** At the node's next tick, because no row waits for the entry. */
    AT_TICK
}
