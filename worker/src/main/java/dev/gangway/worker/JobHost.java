package dev.gangway.worker;

import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.worker.state.KeyGroupId;
import dev.gangway.worker.state.KeyGroupReplica;
import dev.gangway.worker.state.Preloader;
import dev.gangway.worker.state.ReplicaStore;
import dev.gangway.worker.task.GroupMember;
import dev.gangway.worker.task.LoopServices;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Everything of one job on one data loop: its state, its current member and its preload. */
final class JobHost {
    private final LoopServices services;
    private final ReplicaStore state = new ReplicaStore();
    private @Nullable GroupMember member;
    private @Nullable Preloader preloader;
    private List<KeyGroupId> preloadedIds = List.of();

    JobHost(LoopServices services) {
        this.services = services;
    }

    @Nullable
    GroupMember getMember() {
        return member;
    }

    /** {@code memberIndex} is -1 if the attempt has no task on this loop. Preloaded key groups stay preloaded. */
    void prepareAttempt(Deployment deployment, int memberIndex, Consumer<NodeMessage.AttemptReport> reports) {
        closeMember();
        closePreloader();
        List<KeyGroupReplica> replicas = state.acquireReplicas(deployment, memberIndex, new HashSet<>(preloadedIds));
        if (memberIndex >= 0) {
            member = new GroupMember(services, deployment, memberIndex, replicas, reports);
        }
        Set<KeyGroupId> ownedIds =
                new HashSet<>(replicas.stream().map(KeyGroupReplica::getId).toList());
        preload(
                deployment,
                preloadedIds.stream()
                        .filter(id -> !ownedIds.contains(id)
                                && deployment.stages().stream().anyMatch(stage -> stage.stageId() == id.stageId()))
                        .toList(),
                () -> {});
    }

    void preload(Deployment deployment, List<KeyGroupId> ids, Runnable caughtUpListener) {
        closePreloader();
        preloadedIds = ids;
        preloader = new Preloader(services.loop(), services.log(), state, deployment, ids, caughtUpListener);
        preloader.startPass();
    }

    /** Frees the replicas that no running attempt owns. */
    void dropCopies() {
        closePreloader();
        preloadedIds = List.of();
        state.dropUnusedReplicas(Set.of());
    }

    void closeMember() {
        if (member != null) {
            member.close();
            member = null;
        }
        state.releaseReplicas();
    }

    void close() {
        closeMember();
        closePreloader();
    }

    long getMemoryBytes() {
        return state.getMemoryBytes() + (member == null ? 0 : member.getMemoryBytes());
    }

    private void closePreloader() {
        if (preloader != null) {
            preloader.close();
            preloader = null;
        }
    }
}
