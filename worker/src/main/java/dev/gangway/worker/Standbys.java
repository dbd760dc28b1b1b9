package dev.gangway.worker;

import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.worker.state.ChangelogFollower;
import dev.gangway.worker.state.KeyGroupId;
import dev.gangway.worker.state.KeyGroupStore;
import dev.gangway.worker.state.VersionedKeyGroup;
import dev.gangway.worker.task.GroupMember;
import dev.gangway.worker.task.LoopServices;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One member's standby copies. They only shorten a restart, so they use only the time and memory that tasks leave: the
 * member that lacks a copy restores the key group from the changelog instead.
 */
final class Standbys implements ChangelogFollower.Policy {
    /** Above this share of the memory limit, copies are dropped. */
    static final double MAX_MEMORY_SHARE = 0.85;

    /** A new copy must fit below this share, so that a dropped copy is not loaded again at once. */
    private static final double ADMISSION_MEMORY_SHARE = 0.7;

    /** New copies wait until the group has caught up after its restart. */
    private static final long LOAD_DELAY_NS = TimeUnit.SECONDS.toNanos(3);

    /** A read has a fixed cost, and four seconds of changelog add only milliseconds to a promotion. */
    private static final long PASS_INTERVAL_NS = TimeUnit.SECONDS.toNanos(4);

    /** Until a whole pass has followed the newest copy's creation. */
    private static final long LOADING_PASS_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

    private static final long IDLE_PASS_INTERVAL_NS = TimeUnit.SECONDS.toNanos(8);

    private final LoopServices services;
    private final KeyGroupStore store;
    private final GroupMember member;
    private final List<KeyGroupId> ids;

    /** The number of a stage's key groups that this member takes over if their owner fails. */
    private final Map<Long, Integer> countsByStageAndOwner = new HashMap<>();

    /** Computed at most once in each pass. */
    private @Nullable Map<Integer, Double> replicaBytesByStageId;

    private final long startNs;
    private final ChangelogFollower follower;
    private long passStartNs = Long.MIN_VALUE;
    private long previousPassStartNs = Long.MIN_VALUE;

    /** {@code ids} is not empty. */
    Standbys(LoopServices services, KeyGroupStore store, GroupMember member, List<KeyGroupId> ids) {
        this.services = services;
        this.ids = ids;
        this.store = store;
        this.member = member;
        ids.forEach(id -> countsByStageAndOwner.merge(encodeStageAndOwner(id), 1, Integer::sum));
        startNs = services.loop().getNanoTime();
        follower = new ChangelogFollower(services.loop(), services.log(), store, member.getDeployment(), ids, this);
        follower.start();
    }

    /** The member's standby key groups, in stage order. */
    static List<KeyGroupId> listKeyGroups(Deployment deployment, int memberIndex) {
        List<KeyGroupId> ids = new ArrayList<>();
        for (Deployment.Stage stage : deployment.stages()) {
            for (int keyGroup = 0; keyGroup < stage.standbyMembers().length; keyGroup++) {
                if (stage.standbyMembers()[keyGroup] == memberIndex) {
                    ids.add(new KeyGroupId(stage.stageId(), keyGroup));
                }
            }
        }
        return ids;
    }

    @Override
    public @Nullable VersionedKeyGroup openCopy(KeyGroupId id) {
        if (!store.hasReplica(id) && canAddCopy(id)) {
            // The other passes have not read this copy's changelog.
            passStartNs = Long.MIN_VALUE;
            previousPassStartNs = Long.MIN_VALUE;
        }
        return member.isRunning()
                        && !member.isCatchingUp()
                        && (store.hasReplica(id) ? !areCopiesComplete() : canAddCopy(id))
                ? store.openCopy(member.getDeployment(), id, member.getCommittedWatermark())
                : null;
    }

    @Override
    public long getMaxStoredBytes(VersionedKeyGroup copy) {
        return copy.getState().getMaxPromotedBytes()
                / countsByStageAndOwner.getOrDefault(encodeStageAndOwner(copy.getId()), 1);
    }

    private long encodeStageAndOwner(KeyGroupId id) {
        return (long) id.stageId() << Integer.SIZE | findOwner(id);
    }

    private int findOwner(KeyGroupId id) {
        return member.getDeployment().findStage(id.stageId()).keyGroupOwners()[id.keyGroup()];
    }

    @Override
    public long getCommittedWatermark() {
        return member.getCommittedWatermark();
    }

    @Override
    public boolean sharesLoop() {
        return true;
    }

    @Override
    public long getPassIntervalNs() {
        if (previousPassStartNs == Long.MIN_VALUE) {
            return LOADING_PASS_INTERVAL_NS;
        }
        return areCopiesComplete() ? IDLE_PASS_INTERVAL_NS : PASS_INTERVAL_NS;
    }

    @Override
    public void onPassEnd() {
        replicaBytesByStageId = null;
        previousPassStartNs = passStartNs;
        passStartNs = services.loop().getNanoTime();
    }

    /** Indexes the copies whose owners are on {@code workerIds}. It blocks the loop, but the group waits for those owners anyway. */
    void indexCopies(List<String> workerIds) {
        Deployment deployment = member.getDeployment();
        for (KeyGroupId id : ids) {
            VersionedKeyGroup copy = store.findKeyGroup(id);
            if (copy != null
                    && workerIds.contains(
                            deployment.members().get(findOwner(id)).workerId())
                    && fitsBelowShare((double) copy.getState().estimateIndexBytes(), MAX_MEMORY_SHARE)) {
                copy.indexStoredEntries();
            }
        }
    }

    void close() {
        follower.close();
    }

    /** Whether a whole pass has read the changelogs since the job became idle. */
    private boolean areCopiesComplete() {
        return member.isJobIdleSince(previousPassStartNs);
    }

    private boolean canAddCopy(KeyGroupId id) {
        if (services.loop().getNanoTime() - startNs < LOAD_DELAY_NS) {
            return false;
        }
        if (replicaBytesByStageId == null) {
            replicaBytesByStageId = store.estimateReplicaBytes();
        }
        return fitsBelowShare(replicaBytesByStageId.getOrDefault(id.stageId(), 0.0), ADMISSION_MEMORY_SHARE);
    }

    private boolean fitsBelowShare(double byteCount, double share) {
        return (double) services.memory().getUsedBytes() + byteCount <= share * (double) services.memoryLimitBytes();
    }
}
