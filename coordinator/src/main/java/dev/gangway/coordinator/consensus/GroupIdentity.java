package dev.gangway.coordinator.consensus;

import java.util.List;
import java.util.UUID;
import org.apache.ratis.protocol.RaftGroupId;

/**
 * One Raft group.
 *
 * @param nonce distinguishes groups that were founded concurrently, of which at most one elects a leader
 * @param founders the peer ids of the initial voters
 */
record GroupIdentity(long generation, long nonce, List<String> founders, ClusterIdentity cluster) {
    RaftGroupId toRaftGroupId() {
        return RaftGroupId.valueOf(new UUID(generation, nonce));
    }

    /** {@code groupId} is the name of the directory that Ratis has created for a group. */
    static long extractGeneration(UUID groupId) {
        return groupId.getMostSignificantBits();
    }
}
