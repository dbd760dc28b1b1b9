package dev.gangway.coordinator.consensus;

import java.util.Comparator;
import java.util.UUID;

/**
 * The last entry of a replica. The greatest position belongs to the most complete replica.
 *
 * @param generation numbers the Raft groups that have continued the log, one after another
 */
record RaftPosition(long generation, long term, long index) implements Comparable<RaftPosition> {
    static final RaftPosition EMPTY = new RaftPosition(0, 0, 0);

    private static final Comparator<RaftPosition> ORDER = Comparator.comparingLong(RaftPosition::generation)
            .thenComparingLong(RaftPosition::term)
            .thenComparingLong(RaftPosition::index);

    /** A group that never had a leader has only its initial snapshot, at term 0, and has committed nothing. */
    static RaftPosition createInGroup(UUID groupId, long term, long index) {
        return term == 0 ? EMPTY : new RaftPosition(GroupIdentity.extractGeneration(groupId), term, index);
    }

    @Override
    public String toString() {
        return "(generation=" + generation + ", term=" + term + ", index=" + index + ")";
    }

    @Override
    public int compareTo(RaftPosition other) {
        return ORDER.compare(this, other);
    }
}
