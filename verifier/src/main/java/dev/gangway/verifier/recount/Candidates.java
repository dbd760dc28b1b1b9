package dev.gangway.verifier.recount;

/** The layout, in longs, of a valid input record that awaits deduplication. */
final class Candidates {
    /** The earliest possible effective time, at which the record is decided. */
    static final int TIME = 0;
    /** The status above the location, so that ranks sort in canonical order. */
    static final int RANK = 1;

    static final int ID_HIGH = 2;
    static final int ID_LOW = 3;
    static final int VALUE_HASH = 4;
    static final int EVENT_TIME = 5;
    /** The latest possible effective time. It exceeds {@link #TIME} only for a record without an exception row. */
    static final int LATEST_TIME = 6;
    /** One key hash per window stage. The longs of each {@link RuleInput} follow. */
    static final int WINDOW_KEYS = 7;

    /** Replaces the hash of a window key that the record lacks, or whose stage filters the record out. */
    static final long MISSING_KEY = 0;

    /** No exception row: on time, or a late copy that is not canonical. */
    static final long STATUS_UNREPORTED = 0;
    /** Reported late, so it must be canonical. */
    static final long STATUS_REPORTED_LATE = 1L << Locations.BITS;
    /** Late without an exception row, so it must not be canonical. */
    static final long STATUS_UNREPORTED_LATE = 2L << Locations.BITS;

    private Candidates() {}
}
