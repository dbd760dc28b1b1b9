package dev.gangway.operators;

/** Where an operator pushes a record for the owner of a key group. The receiver gets the same arguments. */
public interface RecordRouter {
    /** The stage id of exception records. Its key groups have the owners of the job's first keyed stage. */
    int EXCEPTIONS_STAGE_ID = 255;

    /** Copies the record before it returns. */
    void routeRecord(int stageId, int keyGroup, byte[] record, int offset, int length);
}
