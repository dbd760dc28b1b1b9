package dev.gangway.coordinator.shard;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.protocol.cluster.ShardInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the voters of each shard into its {@link ShardInfo#targetReplicas}.
 *
 * <ol>
 *   <li>A new node starts as a learner.
 *   <li>It is promoted once it is complete, or as soon as it is in sync if the voter that leaves is not caught up.
 *   <li>The voter that leaves is demoted to a learner, and keeps its copy.
 *   <li>The learners are retired once all voters are caught up. Only this step deletes data.
 * </ol>
 *
 * <p>Invariant: a step adds or removes one voter, and waits until the leader has committed an entry with the voters of
 * the previous step. So the majorities of any two voter sets that are in use intersect. The state is all in the
 * metadata, so another coordinator continues a move.
 */
public final class ReplicaMover {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaMover.class);
    private static final long CHECK_INTERVAL_MS = 100;

    private final MetadataStore store;
    private final Membership membership;
    private final ShardHealth health;

    public ReplicaMover(MetadataStore store, Membership membership) {
        this.store = store;
        this.membership = membership;
        health = new ShardHealth(membership);
    }

    public void start(LeaderClock clock) {
        clock.schedulePeriodicTask(CHECK_INTERVAL_MS, this::advanceMoves);
    }

    private void advanceMoves() {
        List<Change> changes = new ArrayList<>();
        for (ShardInfo shard : store.getProposed().getShards()) {
            ShardInfo next = findNextStep(shard);
            if (next != null
                    && (membership.getConfirmation().isShardConfirmed(shard.id())
                            || membership.getConfirmation().hasRegisteredQuorum(next))) {
                LOG.info("Shard {} has voters={} learners={}", shard.id(), next.replicas(), next.learners());
                changes.add(new Change.PutShard(next));
            }
        }
        store.proposeChanges(changes);
    }

    private @Nullable ShardInfo findNextStep(ShardInfo shard) {
        if (!health.hasCommittedReplicaSet(shard)) {
            return hasAbandonedMajority(shard) ? replaceAbandonedVoter(shard) : revertFailedPromotion(shard);
        }
        List<String> stillAbandoned = shard.abandonedReplicas().stream()
                .filter(nodeId -> !health.isInSync(shard, nodeId))
                .toList();
        if (stillAbandoned.size() < shard.abandonedReplicas().size()) {
            return ShardChanges.setAbandonedReplicas(shard, stillAbandoned);
        }
        List<String> leavingIds = shard.replicas().stream()
                .filter(nodeId -> !shard.targetReplicas().contains(nodeId))
                .toList();
        if (shard.hasExcessVoter()) {
            return demoteVoter(shard, leavingIds);
        } else if (!shard.replicas().containsAll(shard.targetReplicas())) {
            return promoteLearner(shard, leavingIds);
        }
        return !shard.learners().isEmpty() && health.isFullyReplicated(shard)
                ? ShardChanges.retireLearners(shard)
                : null;
    }

    private @Nullable ShardInfo promoteLearner(ShardInfo shard, List<String> leavingIds) {
        long inSyncCount = health.countInSyncVoters(shard);
        boolean lacksVoter = shard.replicas().size() < shard.targetReplicas().size()
                || leavingIds.stream().anyMatch(nodeId -> !health.isCaughtUp(shard, nodeId));
        return shard.learners().stream()
                .filter(shard.targetReplicas()::contains)
                .filter(nodeId -> lacksVoter ? health.isInSync(shard, nodeId) : health.isCaughtUp(shard, nodeId))
                .findFirst()
                .map(nodeId -> ShardChanges.promoteLearner(shard, nodeId))
                .filter(next -> inSyncCount + 1 >= next.countCommitQuorum())
                .orElse(null);
    }

    /** A voter that is caught up stays while any other one is not. {@link ShardLeaderSupervisor} moves a leader first. */
    private @Nullable ShardInfo demoteVoter(ShardInfo shard, List<String> leavingIds) {
        return leavingIds.stream()
                .filter(nodeId -> !nodeId.equals(shard.leader()))
                .filter(nodeId -> !health.isCaughtUp(shard, nodeId) || health.isFullyReplicated(shard))
                .min(Comparator.comparing(nodeId -> health.isInSync(shard, nodeId)))
                .map(nodeId -> ShardChanges.demoteVoter(shard, nodeId))
                .orElse(null);
    }

    /**
     * Four voters need three, so the loss of the new one can stall a shard that its previous voters would serve. Their
     * majorities intersect with those of the four, so returning to them needs no commit. Two voters return only to a
     * healthy leader, since the other voter may have the last copy.
     */
    private @Nullable ShardInfo revertFailedPromotion(ShardInfo shard) {
        String promotedId = shard.replicas().get(shard.replicas().size() - 1);
        boolean failed = shard.hasExcessVoter()
                && !promotedId.equals(shard.leader())
                && (shard.replicas().size() > 2 || health.isHealthy(shard, shard.leader()))
                && !membership.isAwaited(promotedId)
                && !health.isHealthy(shard, promotedId);
        return failed ? ShardChanges.beginEpoch(ShardChanges.demoteVoter(shard, promotedId)) : null;
    }

    /** Whether the voters that are not abandoned are too few to commit. */
    static boolean hasAbandonedMajority(ShardInfo shard) {
        return shard.replicas().size() - shard.abandonedReplicas().size() < shard.countCommitQuorum();
    }

    /** The only step that does not keep the invariant: the operator has declared that the old majority is gone. */
    private @Nullable ShardInfo replaceAbandonedVoter(ShardInfo shard) {
        ShardInfo reduced = shard.abandonedReplicas().stream()
                .filter(nodeId -> !nodeId.equals(shard.leader())
                        && !shard.targetReplicas().contains(nodeId))
                .findFirst()
                .map(nodeId -> ShardChanges.beginEpoch(ShardChanges.demoteVoter(shard, nodeId)))
                .orElse(null);
        if (reduced == null || shard.hasExcessVoter()) {
            return reduced;
        }
        return shard.learners().stream()
                .filter(nodeId -> shard.targetReplicas().contains(nodeId) && health.findReport(shard, nodeId) != null)
                .findFirst()
                .map(nodeId -> ShardChanges.promoteLearner(reduced, nodeId))
                .orElse(null);
    }
}
