package dev.gangway.operators;

/** Where an operator pushes a record for the owner of a key group. The receiver gets the same arguments. */
public interface RecordRouter {

    /** Copies the record before it returns. */
    void routeRecord(int stageId, int keyGroup, byte[] record, int offset, int length);
}
