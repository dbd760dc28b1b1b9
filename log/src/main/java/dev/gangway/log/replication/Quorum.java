package dev.gangway.log.replication;

import dev.gangway.protocol.cluster.ShardInfo;
import java.util.ArrayList;
import java.util.List;

/**
 * The sets of replicas that may elect a leader or commit an entry. A recovering replica may have lost what it
 * acknowledged, so it counts only when every replica takes part.
 */
final class Quorum {
    private Quorum() {}

    /** A replica that has promised the leader's term. */
    record Voter(String nodeId, boolean healthy, long syncedPosition) {}

    /** Whether {@code voters} are a majority of healthy replicas, or all replicas that are not abandoned. */
    static boolean canElect(ShardInfo shard, List<Voter> voters) {
        int healthyCount = 0;
        for (Voter voter : voters) {
            healthyCount += voter.healthy ? 1 : 0;
        }
        return healthyCount >= shard.countMajority()
                || findMissingReplicas(shard, voters).isEmpty();
    }

    static List<String> findMissingReplicas(ShardInfo shard, List<Voter> voters) {
        List<String> missing = new ArrayList<>(shard.replicas());
        missing.removeAll(shard.abandonedReplicas());
        voters.forEach(voter -> missing.remove(voter.nodeId));
        return missing;
    }

    /** The largest position that a majority has synced, and that a quorum which can elect has synced too. */
    static long findSyncedPosition(ShardInfo shard, List<Voter> voters) {
        List<Voter> sorted = new ArrayList<>(voters);
        sorted.sort((first, second) -> Long.compare(second.syncedPosition, first.syncedPosition));
        for (int voterCount = shard.countCommitQuorum(); voterCount <= sorted.size(); voterCount++) {
            if (canElect(shard, sorted.subList(0, voterCount))) {
                return sorted.get(voterCount - 1).syncedPosition;
            }
        }
        return 0;
    }
}
