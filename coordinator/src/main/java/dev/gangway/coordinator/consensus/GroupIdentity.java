package dev.gangway.coordinator.consensus;

import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.apache.ratis.protocol.RaftGroupId;

/**
 * One Raft group.
 *
 * @param nonce distinguishes groups that were founded concurrently, of which at most one elects a leader
 * @param founders the peer ids of the initial voters
 */
record GroupIdentity(long generation, long nonce, List<String> founders) {
    RaftGroupId toRaftGroupId() {
        return RaftGroupId.valueOf(new UUID(generation, nonce));
    }

    /** Returns the generation of the group for which Ratis has created {@code groupDirectory}. */
    static long parseGeneration(Path groupDirectory) {
        return UUID.fromString(groupDirectory.getFileName().toString()).getMostSignificantBits();
    }
}
