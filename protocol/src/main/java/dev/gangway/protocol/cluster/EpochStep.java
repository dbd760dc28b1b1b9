package dev.gangway.protocol.cluster;

/**
 * What a member does with an epoch, in order. A step includes the wait for the members and earlier epochs before it.
 */
public enum EpochStep {
    /** From {@code CloseEpoch} until the source has fetched, decoded and sent its barrier. */
    FETCH,
    FIRST_SHUFFLE,
    DEDUPLICATE,
    SECOND_SHUFFLE,
    WINDOWS,
    /** Until a majority of each shard has synced the member's batches. */
    APPEND
}
