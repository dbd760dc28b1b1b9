package dev.gangway.log.storage;

/** The kinds of log entries. The stored codes count from 0 in declaration order. */
public enum EntryType {
    /** The first entry of every segment. Body: a snapshot of the state that all earlier entries produce. */
    SEGMENT_START(0),
    /** Starts a term, advances the clock, or confirms that the leader is current. Body: nothing, or the previous entry's term. */
    CLOCK(1),
    /** Body: the incarnation of a recovering replica, which is healthy once it holds this entry and it is committed. */
    JOIN(2),
    /** Body: topic id, partition and record batch for each batch of a producer's request. Version 1 has one batch. */
    INPUT_BATCHES(3),
    /**
     * Body: a list of at most one fault report (before version 4: whether an outage precedes the entry), the ids of closed producers, then, from version 3, those of resumed and of paused ones.
     */
    EVENTS(4),
    /** Versions 1 to 3. Body: epoch, member index, batch count, then topic id, partition and record batch for each. */
    JOB_BATCHES(5),
    /** Body: fence number, base epoch, and whether the shard has lost committed epochs. */
    FENCE(6),
    /** Versions 1 to 3. Body: the committed epoch of the fenced attempt. */
    COMMIT(7),
    /** Body: the new start of the log. */
    TRIM(8),
    /** Body: range count; topic id, partition and end position of each; then topic id, partition and record batch of each batch. */
    JOB_RANGES(9);

    final int code;

    EntryType(int code) {
        this.code = code;
    }
}
