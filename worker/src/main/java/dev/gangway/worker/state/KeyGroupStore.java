package dev.gangway.worker.state;

import dev.gangway.operators.plan.JobPlan;
import dev.gangway.operators.stage.KeyGroupState;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.protocol.cluster.Deployment;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one job on one data loop: those that the current attempt owns, and copies of others. They stay valid
 * through a job update, which never changes a stage's state or reuses its id. A replica is discarded if its stage gets
 * another changelog or {@code historyStart}.
 */
public final class KeyGroupStore {
    private final Map<KeyGroupId, VersionedKeyGroup> replicas = new LinkedHashMap<>();
    private final MemoryAccount ownedMemory;
    private final MemoryAccount copyMemory;
    private final JobBudget budget;
    private List<VersionedKeyGroup> ownedReplicas = List.of();
    private Set<KeyGroupId> ownedIds = new HashSet<>();

    /** For the only job of a loop. */
    public KeyGroupStore(MemoryAccount loopMemory) {
        this(new SpillBudget(SpillPolicy.DEFAULT, loopMemory));
    }

    public KeyGroupStore(SpillBudget loopBudget) {
        budget = new JobBudget(loopBudget);
        ownedMemory = loopBudget.ownedMemory.createChild();
        copyMemory = loopBudget.copyMemory.createChild();
    }

    /**
     * Returns the replicas that {@code memberIndex} owns, each at or behind the deployment's base epoch. It reuses what
     * is in memory, and drops the rest unless it is in {@code copyIds}.
     */
    public List<VersionedKeyGroup> acquireReplicas(Deployment deployment, int memberIndex, Set<KeyGroupId> copyIds) {
        releaseReplicas();
        replicas.values().forEach(replica -> replica.adoptDeployment(deployment));
        Map<KeyGroupId, Long> positions =
                KeyGroupId.indexPositions(deployment.base().emitPositions(), false);
        List<VersionedKeyGroup> owned = new ArrayList<>();
        for (Deployment.Stage stage : deployment.listStatefulStages()) {
            for (int keyGroup = 0; keyGroup < stage.keyGroupOwners().length; keyGroup++) {
                if (stage.keyGroupOwners()[keyGroup] == memberIndex) {
                    KeyGroupId id = new KeyGroupId(stage.stageId(), keyGroup);
                    owned.add(resetReplica(
                            deployment,
                            id,
                            positions.getOrDefault(id, deployment.base().watermark())));
                }
            }
        }
        setOwnedReplicas(owned);
        retainCopies(copyIds);
        // An attempt that has ended may have left uncommitted entries in a former owner. After a loss, a copy may hold
        // commits that no longer exist.
        for (VersionedKeyGroup replica : List.copyOf(replicas.values())) {
            if (!replica.belongsTo(deployment)) {
                dropCopy(replica.getId());
            } else if (!isOwned(replica.getId())
                    && (!replica.isCommitted()
                            || replica.isAhead(deployment.base().watermark()))
                    && !replica.undoTo(deployment.base(), deployment.base().watermark())) {
                dropCopy(replica.getId());
            }
        }
        return owned;
    }

    public boolean hasStateAhead(long watermark) {
        return replicas.values().stream().anyMatch(replica -> replica.isAhead(watermark));
    }

    /** Keeps the replicas in memory for a later attempt or preload. */
    public void releaseReplicas() {
        setOwnedReplicas(List.of());
    }

    private void setOwnedReplicas(List<VersionedKeyGroup> owned) {
        ownedReplicas.forEach(replica -> replica.getState().getMemory().setParent(copyMemory));
        owned.forEach(replica -> replica.getState().getMemory().setParent(ownedMemory));
        ownedReplicas = owned;
        ownedIds = new HashSet<>(owned.stream().map(VersionedKeyGroup::getId).toList());
        budget.setOwnedTiers(
                owned.stream().map(VersionedKeyGroup::getTierConnection).toList());
    }

    public long getMemoryBytes() {
        return ownedMemory.getUsedBytes() + copyMemory.getUsedBytes();
    }

    /** The part of {@link #getMemoryBytes} that cannot be dropped. */
    public long getOwnedBytes() {
        return ownedMemory.getUsedBytes();
    }

    /** Drops all replicas. The store is not used again. */
    public void close() {
        releaseReplicas();
        replicas.clear();
        ownedMemory.close();
        copyMemory.close();
    }

    public @Nullable VersionedKeyGroup findKeyGroup(KeyGroupId id) {
        return replicas.get(id);
    }

    public boolean isOwned(KeyGroupId id) {
        return ownedIds.contains(id);
    }

    public boolean hasCopies() {
        return replicas.size() > ownedReplicas.size();
    }

    public boolean hasReplica(KeyGroupId id) {
        return replicas.containsKey(id);
    }

    /** By stage id, the mean size of the owned replicas, which predicts the size of a copy. */
    public Map<Integer, Double> estimateReplicaBytes() {
        return ownedReplicas.stream()
                .collect(Collectors.groupingBy(
                        replica -> replica.getId().stageId(),
                        Collectors.averagingLong(
                                replica -> replica.getState().getMemory().getUsedBytes())));
    }

    /**
     * Returns the copy of a key group that is not owned. It has committed content only.
     *
     * @param watermark a committed watermark; a new copy skips what no output after it depends on
     */
    public VersionedKeyGroup openCopy(Deployment deployment, KeyGroupId id, long watermark) {

        VersionedKeyGroup replica = replicas.get(id);
        return replica != null && replica.isCommitted() && replica.belongsTo(deployment)
                ? replica
                : createReplica(deployment, id, watermark);
    }

    public void dropCopy(KeyGroupId id) {
        if (!isOwned(id)) {
            closeReplica(replicas.remove(id));
        }
    }

    /** Drops every replica that is neither owned nor in {@code copyIds}. */
    public void retainCopies(Set<KeyGroupId> copyIds) {
        List.copyOf(replicas.keySet()).stream()
                .filter(id -> !copyIds.contains(id))
                .forEach(this::dropCopy);
    }

    private VersionedKeyGroup resetReplica(Deployment deployment, KeyGroupId id, long position) {
        VersionedKeyGroup replica = replicas.get(id);
        return replica != null && replica.belongsTo(deployment) && replica.undoTo(deployment.base(), position)
                ? replica
                : createReplica(deployment, id, position);
    }

    private VersionedKeyGroup createReplica(Deployment deployment, KeyGroupId id, long position) {
        Deployment.Stage stage = deployment.findStage(id.stageId());
        KeyGroupState state = JobPlan.compileJob(deployment.spec())
                .findStage(id.stageId())
                .createState(id.keyGroup(), stage.historyStart(), copyMemory);
        VersionedKeyGroup replica = new VersionedKeyGroup(
                id, Objects.requireNonNull(state, "state"), stage.changelogTopicId(), stage.historyStart(), budget);
        replica.adoptDeployment(deployment);
        replica.startAt(position);
        closeReplica(replicas.put(id, replica));
        return replica;
    }

    private static void closeReplica(@Nullable VersionedKeyGroup replica) {
        if (replica != null) {
            replica.close();
        }
    }
}
