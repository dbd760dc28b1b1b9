package dev.gangway.worker.state;

import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.job.JobSpec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The replicas of one job on one data loop: those that the current attempt owns, and those that are preloaded. */
public final class ReplicaStore {
    private final Map<KeyGroupId, KeyGroupReplica> replicas = new LinkedHashMap<>();
    private Set<KeyGroupId> ownedIds = new HashSet<>();
    private @Nullable JobSpec spec;

    /**
     * Returns the replicas that {@code memberIndex} owns, each at or behind the deployment's base epoch. It reuses what is
     * in memory, and drops the rest unless it is in {@code preloadedIds}.
     */
    public List<KeyGroupReplica> acquireReplicas(Deployment deployment, int memberIndex, Set<KeyGroupId> preloadedIds) {
        adoptSpec(deployment.spec());
        Map<KeyGroupId, Long> positions =
                KeyGroupId.indexPositions(deployment.base().emitPositions());
        List<KeyGroupReplica> owned = new ArrayList<>();
        for (Deployment.Stage stage : deployment.stages()) {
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
        ownedIds = new HashSet<>(owned.stream().map(KeyGroupReplica::getId).toList());
        dropUnusedReplicas(preloadedIds);
        return owned;
    }

    /** Keeps the replicas in memory for a later attempt or preload. */
    public void releaseReplicas() {
        ownedIds = new HashSet<>();
    }

    public long getMemoryBytes() {
        return replicas.values().stream()
                .mapToLong(replica -> replica.getState().getMemoryBytes())
                .sum();
    }

    /** Returns a replica with committed content only for each of {@code ids} that is not owned, and drops all others. */
    List<KeyGroupReplica> preloadReplicas(Deployment deployment, List<KeyGroupId> ids) {
        adoptSpec(deployment.spec());
        dropUnusedReplicas(new HashSet<>(ids));
        List<KeyGroupReplica> preloaded = new ArrayList<>();
        for (KeyGroupId id : ids) {
            if (!ownedIds.contains(id)) {
                KeyGroupReplica replica = replicas.get(id);
                preloaded.add(
                        replica != null && replica.isCommitted()
                                ? replica
                                : resetReplica(deployment, id, deployment.base().watermark()));
            }
        }
        return preloaded;
    }

    void dropReplica(KeyGroupId id) {
        replicas.remove(id);
    }

    public void dropUnusedReplicas(Set<KeyGroupId> preloadedIds) {
        replicas.keySet().removeIf(id -> !ownedIds.contains(id) && !preloadedIds.contains(id));
    }

    /** State objects are built for one set of stages, so an update that changes them restores from the changelog. */
    private void adoptSpec(JobSpec newSpec) {
        if (spec != null && !spec.windows().equals(newSpec.windows())) {
            replicas.clear();
        }
        spec = newSpec;
    }

    private KeyGroupReplica resetReplica(Deployment deployment, KeyGroupId id, long position) {
        KeyGroupReplica replica = replicas.get(id);
        if (replica == null || !replica.undoTo(deployment.base(), position, deployment.attempt())) {
            replica = id.stageId() == JobSpec.DEDUPLICATE_STAGE_ID
                    ? new DeduplicateReplica(id, deployment.spec())
                    : new WindowReplica(
                            id,
                            deployment.spec(),
                            deployment.findStage(id.stageId()).historyStart());
            replica.startAt(position, deployment.attempt());
            replicas.put(id, replica);
        }
        return replica;
    }
}
