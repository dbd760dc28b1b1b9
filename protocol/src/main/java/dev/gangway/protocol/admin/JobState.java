package dev.gangway.protocol.admin;

/** The state of a job. */
public enum JobState {
    /** The current attempt has committed an epoch. */
    RUNNING,
    /** An attempt holds its slots and has not yet committed an epoch. */
    RECOVERING,
    /** Holds no slot, and restarts by itself when its minimum parallelism fits. */
    WAITING_FOR_SLOTS,
    SUSPENDED,
    /** A backfill has made all of its rows visible. */
    FINISHED,
    /** Holds no slot, keeps its state, and can be resumed. */
    FAILED,
    CANCELED;

    /** Whether the job has an attempt with tasks. */
    public boolean occupiesSlots() {
        return this == RUNNING || this == RECOVERING;
    }

    /** Whether the job can never run again. */
    public boolean hasEnded() {
        return this == FINISHED || this == CANCELED;
    }
}
