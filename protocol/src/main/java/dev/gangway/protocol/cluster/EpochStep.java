package dev.gangway.protocol.cluster;

/**
 * What a member does with a barrier, in order. A step includes the wait for the other members and for earlier barriers.
 */
public enum EpochStep {
    FIRST_SHUFFLE,
    DEDUPLICATE,
    SECOND_SHUFFLE,
    WINDOWS,
    /** Until a majority of each shard has synced the member's batches. */
    APPEND
}
