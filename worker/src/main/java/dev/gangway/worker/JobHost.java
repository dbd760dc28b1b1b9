package dev.gangway.worker;

import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.runtime.EventLoop;
import dev.gangway.worker.state.CopyIndexer;
import dev.gangway.worker.state.KeyGroupId;
import dev.gangway.worker.state.KeyGroupStore;
import dev.gangway.worker.state.SpillBudget;
import dev.gangway.worker.state.VersionedKeyGroup;
import dev.gangway.worker.task.GroupMember;
import dev.gangway.worker.task.LoopServices;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Everything of one job on one data loop: its state, its current member, its standbys and its preload. */
final class JobHost {
    private static final Logger LOG = LoggerFactory.getLogger(JobHost.class);

    /** Well after the coordinator's timeout. It sends no message when it abandons an overlap, or fails. */
    private static final long OVERLAP_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    /** {@code deployment} identifies {@code services}, also after the member has become that of an attempt. */
    private record Overlap(
            Deployment deployment,
            LoopServices services,
            GroupMember member,
            CopyIndexer indexer,
            EventLoop.Timer timer) {
        void cancelTasks() {
            indexer.close();
            timer.cancel();
        }
    }

    private final LoopServices loopServices;
    private final Consumer<NodeMessage.AttemptReport> reports;
    private final boolean keepsStandbyCopies;

    private final KeyGroupStore state;

    /** Its loop passes exceptions to {@link #handleException}. Each attempt has its own. */
    private LoopServices services;

    /** Identifies the attempt that {@link #services} belongs to; null before the first, and after an exception. */
    private @Nullable Deployment activeDeployment;

    /** Whether an exception may have left a replica partly updated. */
    private boolean stateDamaged;

    private boolean closedMemberPermitsLookups;
    private boolean suspended;
    private @Nullable GroupMember member;
    private @Nullable Standbys standbys;
    private @Nullable Preload preload;
    private @Nullable Overlap overlap;
    private long activeAttempt;
    private List<KeyGroupId> standbyIds = List.of();
    private Set<KeyGroupId> preloadedIds = Set.of();

    /** {@code reports} receives the messages for the coordinator. */
    JobHost(
            LoopServices loopServices,
            SpillBudget spillBudget,
            boolean keepsStandbyCopies,
            Consumer<NodeMessage.AttemptReport> reports) {
        this.loopServices = loopServices;
        this.reports = reports;
        services = loopServices;
        this.keepsStandbyCopies = keepsStandbyCopies;
        state = new KeyGroupStore(spillBudget);
    }

    @Nullable
    GroupMember getMember() {
        return member;
    }

    /** For lookups, which also read the state of an attempt that has ended. */
    @Nullable
    VersionedKeyGroup findKeyGroup(KeyGroupId id) {
        return !stateDamaged && (member == null ? closedMemberPermitsLookups : member.permitsLookups())
                ? state.findKeyGroup(id)
                : null;
    }

    /** Runs {@code action} if the job has a member here. */
    void runOnMember(Consumer<GroupMember> action) {
        GroupMember current = member;
        if (current != null) {
            services.loop().runInline(() -> action.accept(current));
        }
    }

    /**
     * {@code memberIndex} is -1 if the attempt has no task on this loop. A new attempt ends the preload.
     *
     * @param overlapId as in {@link CoordinatorMessage.Prepare}
     */
    void prepareAttempt(Deployment deployment, int memberIndex, long overlapId) {
        Overlap continued = takeOverlap(overlapId);
        close();
        activateDeployment(deployment);
        if (continued != null) {
            activeDeployment = continued.deployment();
            services = continued.services();
            member = continued.member();
        } else if (overlapId != 0 && memberIndex >= 0) {
            reports.accept(new NodeMessage.AttemptFailed(
                    deployment.attempt(), "its overlap has ended before the planned move", null, false));
        }
        services.loop().runInline(() -> createMember(deployment, memberIndex));
    }

    /** {@code memberIndex} is -1 if the planned attempt has no task on this loop. */
    void prepareOverlap(Deployment deployment, int memberIndex) {
        closeOverlap();
        LoopServices nextServices = createServices(deployment);
        if (memberIndex >= 0) {
            nextServices.loop().runInline(() -> {
                GroupMember next = new GroupMember(nextServices, deployment, memberIndex, reports);
                EventLoop.Timer timer = loopServices.loop().scheduleTask(OVERLAP_TIMEOUT_NS, this::closeOverlap);
                // An exception in the indexer may damage the state, so it ends the running attempt.
                CopyIndexer indexer = new CopyIndexer(services.loop(), state, deployment, memberIndex);
                overlap = new Overlap(deployment, nextServices, next, indexer, timer);
                next.prepareOverlap();
            });
        }
    }

    void startOverlap(long overlapId) {
        if (overlap != null && overlap.deployment().attempt() == overlapId) {
            overlap.services().loop().runInline(overlap.member()::startOverlap);
        }
    }

    private @Nullable Overlap takeOverlap(long overlapId) {
        Overlap taken = overlap;
        if (taken == null
                || taken.deployment().attempt() != overlapId
                || taken.member().isClosed()) {
            return null;
        }
        taken.cancelTasks();
        overlap = null;
        return taken;
    }

    private void closeOverlap() {
        if (overlap != null) {
            overlap.cancelTasks();
            overlap.member().close();
            overlap = null;
        }
    }

    private void activateDeployment(Deployment deployment) {
        dropDamagedState();
        suspended = false;
        activeDeployment = deployment;
        activeAttempt = deployment.attempt();
        services = createServices(deployment);
    }

    private LoopServices createServices(Deployment deployment) {
        return loopServices.replaceLoop(new JobLoop(loopServices.loop(), error -> handleException(deployment, error)));
    }

    /** Ends the attempt. The caller's stack may still use the state, so that is freed later. */
    @SuppressWarnings("ReferenceEquality") // A preload and its attempt may have equal deployments.
    private void handleException(Deployment deployment, Throwable error) {
        loopServices.policy().observeException(error);
        LOG.error("Exception in job={} attempt={}", deployment.spec().name(), deployment.attempt(), error);
        if (deployment == activeDeployment) {
            activeDeployment = null;
            stateDamaged = true;
            if (preload != null) {
                preload.abandonPreload();
            }
            close();
            loopServices.loop().executeTask(this::dropDamagedState);
            reports.accept(new NodeMessage.TaskCrashed(activeAttempt, error.toString()));
        } else if (overlap != null && deployment == overlap.deployment()) {
            closeOverlap();
        }
    }

    private void dropDamagedState() {
        if (stateDamaged) {
            stateDamaged = false;
            state.retainCopies(Set.of());
        }
    }

    private void createMember(Deployment deployment, int memberIndex) {
        standbyIds =
                keepsStandbyCopies && memberIndex >= 0 ? Standbys.listKeyGroups(deployment, memberIndex) : List.of();
        if (state.hasStateAhead(deployment.base().watermark())) {
            LOG.info(
                    "Undoing uncommitted state of job={} for attempt={}",
                    deployment.spec().name(),
                    deployment.attempt());
        }
        List<VersionedKeyGroup> replicas = state.acquireReplicas(deployment, memberIndex, new HashSet<>(standbyIds));
        if (member != null) {
            member.finishOverlap(deployment, replicas);
        } else if (memberIndex >= 0) {
            member = new GroupMember(services, deployment, memberIndex, replicas, reports);
            member.startReading();
        }
        restartStandbys();
    }

    /** Replaces the preload. {@code completionListener} runs when the copies of {@code ids} are up to date. */
    void startPreload(Deployment deployment, List<KeyGroupId> ids, boolean sharesLoop, Runnable completionListener) {
        if (activeDeployment == null) {
            activateDeployment(deployment);
        }
        closePreload();
        List<KeyGroupId> missingIds =
                ids.stream().filter(id -> !state.isOwned(id)).toList();
        preloadedIds = new HashSet<>(missingIds);
        Set<KeyGroupId> copyIds = new HashSet<>(standbyIds);
        copyIds.addAll(preloadedIds);
        state.retainCopies(copyIds);
        restartStandbys();
        if (preloadedIds.isEmpty()) {
            completionListener.run();
        } else {
            preload = new Preload(services, state, deployment, missingIds, sharesLoop, completionListener);
        }
    }

    void prepareTakeover(long attempt, List<String> workerIds) {
        runOnMember(current -> {
            if (standbys != null && current.getDeployment().attempt() == attempt) {
                standbys.indexCopies(workerIds);
            }
        });
    }

    void advancePreload(long watermark) {
        if (preload != null) {
            preload.advanceWatermark(watermark);
        }
    }

    /** Frees standby copies while {@code lacksMemory}, of the last stage first: only missing ids stall the whole group. */
    void dropStandbyCopies(BooleanSupplier lacksMemory) {
        boolean hasDropped = false;
        for (int index = standbyIds.size() - 1;
                index >= 0 && state.hasCopies() && lacksMemory.getAsBoolean();
                index--) {
            KeyGroupId id = standbyIds.get(index);
            if (state.hasReplica(id) && !preloadedIds.contains(id)) {
                state.dropCopy(id);
                hasDropped = true;
            }
        }
        if (hasDropped) {
            restartStandbys();
        }
    }

    /** Frees the replicas that no running attempt owns, and the input of an overlap. */
    void dropCopies() {
        closeOverlap();
        if (preload != null) {
            preload.abandonPreload();
        }
        closePreload();
        state.retainCopies(Set.of());
        restartStandbys();
    }

    /** Stops all work, and keeps the state. */
    void close() {
        if (member != null) {
            member.close();
            closedMemberPermitsLookups = member.permitsLookups();
            member = null;
        }
        closeStandbys();
        closePreload();
        closeOverlap();
        state.releaseReplicas();
    }

    /** Follows {@link #close}. Until the next attempt, the state only saves a restore. */
    void markSuspended() {
        suspended = true;
        closedMemberPermitsLookups = false;
    }

    boolean isSuspended() {
        return suspended;
    }

    /** Frees the state, after {@link #close}. */
    void dropState() {
        state.close();
    }

    boolean runsBootstrap() {
        return member != null && member.getDeployment().bounds().bootstrap();
    }

    long getMemoryBytes() {
        return state.getMemoryBytes() + (member == null ? 0 : member.getMemory().getUsedBytes());
    }

    /** Like {@link #getMemoryBytes}, without copies. */
    long getOwnedBytes() {
        return state.getOwnedBytes() + (member == null ? 0 : member.getMemory().getUsedBytes());
    }

    /** Cancels the read of a copy that may have been dropped. A preloaded copy is left to the preload. */
    private void restartStandbys() {
        closeStandbys();
        List<KeyGroupId> ids =
                standbyIds.stream().filter(id -> !preloadedIds.contains(id)).toList();
        if (member != null && !ids.isEmpty()) {
            standbys = new Standbys(services, state, member, ids);
        }
    }

    private void closeStandbys() {
        if (standbys != null) {
            standbys.close();
            standbys = null;
        }
    }

    private void closePreload() {
        if (preload != null) {
            preload.close();
            preload = null;
        }
        preloadedIds = Set.of();
    }
}
