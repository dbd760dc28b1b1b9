package dev.gangway.operators.state;

/** The records of one key group that a barrier releases to a stage's operator, in the order of their effective times. */
public interface StageInput {
    /** Points {@code released} at the next records, or returns false if none is left. They are valid until the next call. */
    boolean releaseNext(ReleasedRecords released);
}
