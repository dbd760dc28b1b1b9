package dev.gangway.verifier.recount;

/** The ways in which a log can contradict the specification. */
public enum Violation {
    MISSING_ROW,
    UNEXPECTED_ROW,
    DUPLICATE_ROW,
    CHANGED_ROW,
    UNDECODABLE_ROW,
    WRONG_RECORD_KEY,
    WINDOW_OUT_OF_ORDER,
    KEY_IN_SEVERAL_PARTITIONS,
    OFFSET_GAP,
    APPEND_TIME_DECREASED,
    ILLEGAL_WATERMARK,
    WRONG_EXCEPTION,
    MISSING_EXCEPTION,
    /** An input record that was neither emitted, nor reported, nor a copy of a retained id. */
    DROPPED_RECORD,
    LOST_ACKNOWLEDGED_RECORD
}
