package dev.gangway.protocol.cluster;

import dev.gangway.protocol.log.LogPosition;

/**
 * What one replica knows to be committed, and to be lost.
 *
 * @param lostBytes the bytes of committed entries that no answering replica has
 */
public record RecoveryReport(LogPosition committed, Wait waitsFor, long lostBytes) {
    public static final RecoveryReport NONE = new RecoveryReport(LogPosition.NONE, Wait.NONE, 0);

    /** Why the shard, or some of its readers, cannot continue. */
    public enum Wait {
        NONE,
        /** A replica that does not answer may hold committed entries that the others lack. */
        REPLICAS,
        /** All replicas answer, but a majority is empty, so the others may lack committed entries. */
        EMPTY_MAJORITY,
        /** The most complete log ends before the position that the coordinators have recorded. */
        RECORDED_POSITION,
        /** All replicas answer, and none has some sealed segment. Only its readers wait. */
        SEALED_SEGMENTS;

        /** Whether only the return of a lost copy, or the operator's approval, ends the wait. */
        public boolean needsApproval() {
            return this != NONE && this != REPLICAS;
        }
    }
}
