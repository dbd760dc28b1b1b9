package dev.gangway.coordinator.scheduling;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.clock.RecentMaximum;
import dev.gangway.coordinator.execution.AttemptDriver;
import dev.gangway.coordinator.execution.AttemptFailure;
import dev.gangway.coordinator.execution.Execution;
import dev.gangway.coordinator.execution.JobExecutor;
import dev.gangway.coordinator.membership.Exclusions;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.Session;
import dev.gangway.coordinator.membership.SlowNodeDetector;
import dev.gangway.coordinator.membership.WorkerSession;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.TaskGroup;
import dev.gangway.coordinator.placement.GroupPlanner;
import dev.gangway.coordinator.placement.WorkerSlots;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.StatusText;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes the changes of placement that can wait: it moves tasks off drained and slow workers, grows jobs back, and evens
 * out the load after a recovery.
 *
 * <p>While all jobs run, it compares their placements with the balanced ones. The new owners of key groups preload them
 * while the old attempt runs on, and one command then restarts all affected jobs on their new placements. Of a
 * job with two copies it restarts only one, and only while the other is current.
 */
public final class MovePlanner {
    private static final long CHECK_INTERVAL_MS = 250;
    private static final long GROW_DELAY_MS = 2_000;
    /** Balance is the least urgent reason for a restart, so the recovery from the last one completes first. */
    private static final long BALANCE_DELAY_MS = 15_000;
    /** A lost worker usually returns, and one move then both uses it and evens out the load. */
    private static final long WORKER_RETURN_PERIOD_MS = 150_000;

    /**
     * A loop with tasks loads at a limited rate, and a move without its copies stalls the group for the whole restore.
     */
    private static final long PRELOAD_TIMEOUT_MS = 600_000;

    /** Between two moves of one job that only balance it or move its relays. A restart delays about 1.5 s of rows, which is then 0.5% of them. */
    private static final long OPTIONAL_MOVE_INTERVAL_MS = 300_000;

    /** For this long after a worker was slow, its next fault would undo a move that balances the load. */
    private static final long SLOW_WORKER_MEMORY_MS = 1_800_000;

    /** Below this share of time in operators, no barrier queues at a member, so an even load gains only a part of one pass. */
    private static final double MIN_BUSY_RATIO_TO_BALANCE = 0.5;

    private static final long ORPHAN_DELAY_MS = 5_000;

    private final LeaderClock clock;
    private final MetadataStore store;
    private final Membership membership;
    private final JobExecutor executor;
    private final WorkerPool pool;
    private final StarvedRelays starvedRelays;
    private final HostEvictions hostEvictions;
    private final RecentMaximum recentWorkerCounts;
    private final Map<Long, PlannedMove> movesByJobId = new TreeMap<>();
    /** Attempts that were balanced, and that only an added worker gives a reason to balance again. */
    private final Set<Long> balancedAttempts = new HashSet<>();

    /** By job, the time of its last optional move, for {@link #OPTIONAL_MOVE_INTERVAL_MS}. */
    private final Map<Long, Long> optionalMoveTimesMs = new TreeMap<>();

    private long lastSlowWorkerMs = -SLOW_WORKER_MEMORY_MS;
    private long preloadStartMs;
    private @Nullable PlanInput plannedInput;
    private Map<Long, TaskGroup> plannedTargets = Map.of();
    /** Copies that must leave a worker, and for which the workers outside the other copy do not suffice. */
    private final Set<Long> displacedIds = new TreeSet<>();

    /** A job's placement changes only with {@code lastAttempt}. */
    private record PlanInput(
            long lastAttempt,
            List<JobSpec> specs,
            List<WorkerSlots> workers,
            Map<Long, Integer> allocation,
            Set<Long> blockedIds) {}

    public MovePlanner(LeaderClock clock, MetadataStore store, Membership membership, JobExecutor executor) {
        this.clock = clock;
        this.store = store;
        this.membership = membership;
        this.executor = executor;
        pool = new WorkerPool(membership);
        starvedRelays = new StarvedRelays(clock, membership);
        hostEvictions = new HostEvictions(clock, membership.getStarvedHosts(), pool);
        recentWorkerCounts = new RecentMaximum(clock, WORKER_RETURN_PERIOD_MS);
        clock.schedulePeriodicTask(CHECK_INTERVAL_MS, this::planMoves);
        clock.scheduleMs(ORPHAN_DELAY_MS, this::endOrphanedPreloads);
    }

    public boolean isMoving(Job job) {
        return movesByJobId.containsKey(job.id());
    }

    /** The oldest watermark from which a worker may be reading the job's changelog. */
    public long findRestoreWatermark(Job job) {
        PlannedMove move = movesByJobId.get(job.id());
        return Math.min(job.findEmittedWatermark(), move == null ? Watermarks.MAX : move.getStartWatermark());
    }

    public void handleRegistration(WorkerSession session) {
        movesByJobId.values().forEach(move -> move.sendPreloads(List.of(session)));
        releaseAttempts(session);
    }

    public void handlePreloaded(WorkerSession session, NodeMessage.Preloaded message) {
        PlannedMove move = movesByJobId.get(message.jobId());
        if (move != null) {
            move.handlePreloaded(session, message);
            if (move.isReady()) {
                planMoves();
            }
        }
    }

    /** Called after the executor has sent the new attempts, so that no worker frees state that it is about to own. */
    public void handleAttemptChange() {
        boolean outdated = movesByJobId.entrySet().stream().anyMatch(entry -> {
            Job job = store.getCommitted().findJob(entry.getKey());
            return job == null || job.attempt().number() != entry.getValue().getAttempt();
        });
        if (outdated) {
            endMoves();
        }
        membership.getWorkers().forEach(this::releaseAttempts);
    }

    private void planMoves() {
        movesByJobId.forEach((jobId, move) -> move.advancePreloads(
                membership.getWorkers(), store.getCommitted().getJob(jobId)));
        membership.getStarvedHosts().setFrozen(!movesByJobId.isEmpty());
        Metadata metadata = store.getProposed();
        List<Job> runningJobs = metadata.getCopies().stream()
                .filter(job -> job.state().occupiesSlots())
                .toList();
        List<WorkerSlots> workers = pool.listUsableWorkers(metadata);
        Map<Long, Integer> allocation = WorkerPool.allocateSlots(metadata, workers);
        optionalMoveTimesMs.values().removeIf(timeMs -> clock.getTimeMs() - timeMs >= OPTIONAL_MOVE_INTERVAL_MS);
        if (hasSlowWorker(metadata)) {
            lastSlowWorkerMs = clock.getTimeMs();
        }
        Set<Long> blockedIds = runningJobs.stream()
                .filter(job -> isBlocked(job, workers, allocation))
                .map(Job::firstCopyId)
                .collect(Collectors.toSet());
        if (membership.isIncomplete()
                || runningJobs.isEmpty()
                || !runningJobs.stream().allMatch(job -> blockedIds.contains(job.firstCopyId()) || isSteady(job))) {
            return;
        }
        recentWorkerCounts.addValue(pool.listAcceptableWorkers(metadata).size());
        if (evictStarvedHosts(runningJobs)) {
            return;
        }
        if (metadata.getJobs().stream()
                .anyMatch(job ->
                        metadata.listCopies(job).stream().anyMatch(copy -> allocation.getOrDefault(copy.id(), 0) > 0)
                                != (metadata.findActiveCopy(job) != null))) {
            // The scheduler is about to start or stop a job.
            return;
        }
        Map<Long, TaskGroup> targets = findTargets(
                metadata,
                new PlanInput(
                        metadata.getLastAttempt(),
                        runningJobs.stream().map(Job::spec).toList(),
                        workers,
                        allocation,
                        blockedIds));
        if (stopDisplacedCopy(workers)) {
            return;
        }
        Map<Long, TaskGroup> currentTargets = new TreeMap<>();
        movesByJobId.forEach((jobId, move) -> currentTargets.put(jobId, move.getTarget()));
        if (!targets.equals(currentTargets)) {
            replaceMoves(targets, workers, allocation);
        }
        movesByJobId
                .values()
                .forEach(move -> move.checkPaths(
                        membership.getBrokenPaths(), clock.getTimeMs(), () -> clock.scheduleNs(0, this::planMoves)));
        if (movesByJobId.isEmpty() && runningJobs.stream().anyMatch(this::moveStarvedRelays)) {
            return;
        }
        if ((movesByJobId.values().stream().allMatch(PlannedMove::isReady)
                        && movesByJobId.keySet().stream().allMatch(this::mayInterruptCopy)
                        && prepareRestarts())
                || clock.getTimeMs() - preloadStartMs >= PRELOAD_TIMEOUT_MS) {
            switchPlacements(workers, allocation);
        }
    }

    /**
     * The balanced placements that differ from the current ones. Planning delays commits, so equal input is planned
     * once.
     */
    private Map<Long, TaskGroup> findTargets(Metadata metadata, PlanInput input) {
        if (!input.equals(plannedInput)) {
            if (plannedInput == null || !plannedInput.workers().containsAll(input.workers())) {
                balancedAttempts.clear();
            }
            plannedInput = input;
            // The copy on a drained or slow worker moves first.
            int firstIndex = metadata.getCopies().stream()
                    .filter(copy -> copy.spec().replicas() > 1 && mustMove(copy, input.workers()))
                    .mapToInt(Job::findCopyIndex)
                    .findFirst()
                    .orElse(0);
            displacedIds.clear();
            plannedTargets = planTargets(metadata, input, firstIndex);
            if (plannedTargets.isEmpty()
                    && metadata.getCopies().size() > metadata.getJobs().size()) {
                plannedTargets = planTargets(metadata, input, 1 - firstIndex);
            }
            balancedAttempts.clear();
            input.allocation().keySet().stream()
                    .map(metadata::getJob)
                    .filter(job -> job.spec().replicas() == 1
                            && !plannedTargets.containsKey(job.id())
                            && !input.blockedIds().contains(job.id()))
                    .forEach(job -> balancedAttempts.add(job.attempt().number()));
        }
        return plannedTargets;
    }

    /** Of a job with two copies, only the one with {@code copyIndex} moves. */
    private Map<Long, TaskGroup> planTargets(Metadata metadata, PlanInput input, int copyIndex) {
        Map<Long, Integer> movable = new TreeMap<>(input.allocation());
        movable.keySet().removeIf(jobId -> {
            Job job = metadata.getJob(jobId);
            return !job.state().occupiesSlots()
                    || input.blockedIds().contains(job.firstCopyId())
                    || isSettled(job, input)
                    || (job.spec().replicas() > 1 && job.findCopyIndex() != copyIndex);
        });
        Map<Long, TaskGroup> targets =
                GroupPlanner.planGroups(input.workers(), metadata.getCopies(), movable, GroupPlanner.Goal.BALANCE);
        if (movable.size() > targets.size()) {
            movable.keySet().stream()
                    .filter(jobId -> !targets.containsKey(jobId))
                    .forEach(displacedIds::add);
            // The targets may use its slots.
            return Map.of();
        }
        if (!hasParallelisms(targets, movable)) {
            targets.putAll(planWithOtherJobs(metadata, input, movable));
        }
        targets.entrySet()
                .removeIf(entry -> entry.getValue()
                        .hasSamePlacement(
                                requireNonNull(metadata.getJob(entry.getKey()).findActiveGroup())));
        return targets;
    }

    /** Moves jobs with one copy off the workers that a copy needs. Empty unless every group then has its allocation. */
    private static Map<Long, TaskGroup> planWithOtherJobs(
            Metadata metadata, PlanInput input, Map<Long, Integer> movable) {
        Map<Long, Integer> parallelisms = new TreeMap<>(input.allocation());
        parallelisms.keySet().removeIf(jobId -> {
            Job job = metadata.getJob(jobId);
            return !movable.containsKey(jobId)
                    && (job.spec().replicas() > 1
                            || !job.state().occupiesSlots()
                            || input.blockedIds().contains(jobId));
        });
        Map<Long, TaskGroup> targets =
                GroupPlanner.planCopiesFirst(input.workers(), metadata.getCopies(), parallelisms);
        return hasParallelisms(targets, parallelisms) ? targets : Map.of();
    }

    private static boolean hasParallelisms(Map<Long, TaskGroup> groups, Map<Long, Integer> parallelisms) {
        return groups.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().parallelism()))
                .equals(parallelisms);
    }

    private static boolean mustMove(Job job, List<WorkerSlots> workers) {
        TaskGroup group = job.findActiveGroup();
        return group != null && findUnusableWorker(group, workers) != null;
    }

    private boolean hasSlowWorker(Metadata metadata) {
        return !membership.getStarvedHosts().listStarvedHosts().isEmpty()
                || metadata.getExclusions().stream()
                        .anyMatch(exclusion -> exclusion.cause().equals(SlowNodeDetector.CAUSE)
                                && metadata.findWorker(exclusion.nodeId()) != null);
    }

    /** Returns whether it has evicted a host. A job that has read no record needs no recovery first. */
    private boolean evictStarvedHosts(List<Job> runningJobs) {
        List<Job> loadedJobs = runningJobs.stream()
                .filter(job -> job.progress().counts().countRecords() > 0)
                .toList();
        boolean evicted = movesByJobId.isEmpty()
                && loadedJobs.stream().allMatch(this::mayMoveForSpeed)
                && hostEvictions.hasSpareMemory(store.getProposed(), sumStateBytes(runningJobs))
                && hostEvictions.evictHosts(store.getProposed(), !loadedJobs.isEmpty());
        if (evicted) {
            loadedJobs.forEach(job -> optionalMoveTimesMs.put(job.id(), clock.getTimeMs()));
        }
        return evicted;
    }

    private long sumStateBytes(List<Job> jobs) {
        Map<String, Long> bytesByWorker = new TreeMap<>();
        for (Job job : jobs) {
            Execution execution = executor.findExecution(job);
            if (execution != null) {
                execution.getDriver().getMetrics().addStateBytes(bytesByWorker);
            }
        }
        return bytesByWorker.values().stream().mapToLong(Long::longValue).sum();
    }

    private boolean mayMoveForSpeed(Job job) {
        Execution execution = executor.findExecution(job);
        return execution != null && isSteady(job) && hasRecovered(execution) && execution.countRestoringMembers() == 0;
    }

    /** Returns whether the moves should switch now. */
    private boolean prepareRestarts() {
        boolean arePrepared = true;
        for (PlannedMove move : movesByJobId.values()) {
            arePrepared &= move.getDriver().prepareRestart(move.getTarget(), this::planMoves);
        }
        return arePrepared;
    }

    /** Returns whether it has restarted the job. No key group moves, so nothing is preloaded. */
    private boolean moveStarvedRelays(Job job) {
        Execution execution = executor.findExecution(job);
        if (execution == null
                || !mayMoveForSpeed(job)
                || optionalMoveTimesMs.containsKey(job.id())
                || !mayInterruptCopy(job.id())) {
            return false;
        }
        StarvedRelays.Move move = starvedRelays.findMove(execution.getDriver());
        boolean isDue = move != null && execution.getDriver().prepareRestart(move.group(), this::planMoves);
        if (move != null && isDue) {
            optionalMoveTimesMs.put(job.id(), clock.getTimeMs());
            String cause = "planned move: " + StatusText.formatWorker(move.workerId())
                    + " is a relay, and its host loses CPU time";
            Scheduler.Trigger trigger = new Scheduler.Trigger(move.workerId(), cause, true);
            store.proposeChanges(List.of(Scheduler.buildAttempt(job, move.group(), trigger, clock.getWallClockMs())));
        }
        return isDue;
    }

    /** Returns whether it has made such a copy wait for slots. */
    private boolean stopDisplacedCopy(List<WorkerSlots> workers) {
        for (long jobId : displacedIds) {
            Job job = store.getProposed().getJob(jobId);
            Job other = store.getProposed().findOtherCopy(job);
            if (other != null && other.state().occupiesSlots() && mayInterruptCopy(jobId)) {
                Scheduler.Trigger trigger = describeMove(requireNonNull(job.findActiveGroup()), 0, workers);
                store.proposeChanges(List.of(Scheduler.buildAttempt(job, null, trigger, clock.getWallClockMs())));
                return true;
            }
        }
        return false;
    }

    /** False while the job's other copy has tasks, but has not caught up. */
    private boolean mayInterruptCopy(long jobId) {
        Job job = store.getProposed().getJob(jobId);
        Job other = store.getProposed().findOtherCopy(job);
        Execution execution = other == null ? null : executor.findExecution(other);
        return other == null
                || execution == null
                || (execution.getAgeMs() >= GROW_DELAY_MS && CopyLags.isCurrent(other, job));
    }

    /** Whether a copy of the job is yet to be moved to another parallelism. */
    public boolean isRescaling(Job job) {
        boolean settled = plannedInput != null
                && plannedInput.lastAttempt() == store.getProposed().getLastAttempt()
                && plannedInput.specs().contains(job.spec())
                && plannedTargets.isEmpty();
        return job.spec().replicas() > 1
                && !settled
                && store.getCommitted().listCopies(job).stream()
                        .map(Job::findActiveGroup)
                        .anyMatch(group -> group != null
                                && group.parallelism() != job.spec().parallelism());
    }

    /** Such a job stays where it is, so that the failure of another job's worker does not restart it. */
    private boolean isSettled(Job job, PlanInput input) {
        TaskGroup group = job.findActiveGroup();
        return group != null
                && balancedAttempts.contains(job.attempt().number())
                && group.parallelism() == input.allocation().getOrDefault(job.id(), 0)
                && findUnusableWorker(group, input.workers()) == null;
    }

    /**
     * Such a job stays where it is while the others move: it may not become steady for hours, or it is catching up and
     * needs no move. A deferred switch does not keep it on a drained or excluded worker.
     */
    private boolean isBlocked(Job job, List<WorkerSlots> workers, Map<Long, Integer> allocation) {
        Execution execution = executor.findExecution(job);
        AttemptFailure failure = execution == null ? null : execution.getFailure();
        boolean leavesWorker = store.getProposed().listCopies(job).stream().anyMatch(copy -> mustMove(copy, workers));
        return (job.fence().defersSwitch() && !leavesWorker)
                || (failure != null && failure.fatal())
                || (execution != null && execution.isCatchingUp() && !leavesWorker && hasAllocation(job, allocation));
    }

    /** Whether each copy of the job runs with the parallelism that is allocated to it. */
    private boolean hasAllocation(Job job, Map<Long, Integer> allocation) {
        return store.getProposed().listCopies(job).stream().allMatch(copy -> {
            TaskGroup group = copy.findActiveGroup();
            return (group == null ? 0 : group.parallelism()) == allocation.getOrDefault(copy.id(), 0);
        });
    }

    private static boolean hasRecovered(Execution execution) {
        return execution.getAgeMs() >= BALANCE_DELAY_MS && !execution.isCatchingUp();
    }

    /** Only a worker that has joined since justifies another move within the interval. One whose exclusion has ended may soon be excluded again. */
    private boolean mayBalance(Job job) {
        Long moveMs = optionalMoveTimesMs.get(job.id());
        return moveMs == null || membership.getTimeSinceWorkerJoinMs() < clock.getTimeMs() - moveMs;
    }

    /** Among slow workers, only a busy job or a worker that has joined during {@code execution} justifies the restart. */
    private boolean isWorthBalancing(Execution execution) {
        return clock.getTimeMs() - lastSlowWorkerMs >= SLOW_WORKER_MEMORY_MS
                || membership.getTimeSinceWorkerJoinMs() < execution.getAgeMs() - GROW_DELAY_MS
                || execution.getDriver().getMetrics().computeMaxBusyRatio() >= MIN_BUSY_RATIO_TO_BALANCE;
    }

    private boolean isSteady(Job job) {
        Execution execution = executor.findExecution(job);
        return job.state() == JobState.RUNNING
                && !job.fence().hasImminentSwitch()
                && execution != null
                && execution.findError() == null;
    }

    private void replaceMoves(Map<Long, TaskGroup> targets, List<WorkerSlots> workers, Map<Long, Integer> allocation) {
        if (!movesByJobId.isEmpty()) {
            endMoves();
            membership.getWorkers().forEach(this::releaseAttempts);
        }
        Metadata metadata = store.getProposed();
        if (targets.entrySet().stream()
                .noneMatch(entry -> isDue(metadata.getJob(entry.getKey()), entry.getValue(), workers, allocation))) {
            return;
        }
        preloadStartMs = clock.getTimeMs();
        targets.forEach((jobId, target) -> {
            Job job = store.getCommitted().getJob(jobId);
            AttemptDriver driver = requireNonNull(executor.findExecution(job)).getDriver();
            PlannedMove move = new PlannedMove(job, driver, target, clock.getNanoTime());
            movesByJobId.put(jobId, move);
            move.sendPreloads(membership.getWorkers());
        });
    }

    private boolean isDue(Job job, TaskGroup target, List<WorkerSlots> workers, Map<Long, Integer> allocation) {
        Execution execution = requireNonNull(executor.findExecution(job));
        TaskGroup current = execution.getDriver().getGroup();
        if (findUnusableWorker(current, workers) != null) {
            return true;
        }
        boolean balanceIsDue = hasRecovered(execution)
                && mayBalance(job)
                && isWorthBalancing(execution)
                && pool.listAcceptableWorkers(store.getProposed()).size() >= recentWorkerCounts.getMaximum();
        // A worker that joins during the overlap still changes the target without a restart.
        long delayMs = GROW_DELAY_MS - execution.getDriver().estimateOverlapMs();
        return (isOptional(job, target, allocation) ? balanceIsDue : execution.getAgeMs() >= delayMs)
                && membership.getTimeSinceWorkerJoinMs() >= delayMs
                && execution.countRestoringMembers() == 0;
    }

    /** False if the move changes the job's parallelism, or leaves workers to its other copy, which lacks slots. */
    private boolean isOptional(Job job, TaskGroup target, Map<Long, Integer> allocation) {
        TaskGroup current = requireNonNull(job.findActiveGroup());
        boolean freesWorkers = !target.countTasksByWorker()
                .keySet()
                .containsAll(current.countTasksByWorker().keySet());
        return target.parallelism() == current.parallelism() && (!freesWorkers || hasAllocation(job, allocation));
    }

    private void switchPlacements(List<WorkerSlots> workers, Map<Long, Integer> allocation) {
        List<Change> changes = new ArrayList<>();
        movesByJobId.forEach((jobId, move) -> {
            Job job = store.getProposed().getJob(jobId);
            if (!mustMove(job, workers) && isOptional(job, move.getTarget(), allocation)) {
                optionalMoveTimesMs.put(jobId, clock.getTimeMs());
            }
            Scheduler.Trigger trigger = describeMove(
                    requireNonNull(job.findActiveGroup()), move.getTarget().parallelism(), workers);
            changes.add(Scheduler.buildAttempt(job, move.getTarget(), trigger, clock.getWallClockMs()));
        });
        store.proposeChanges(changes);
    }

    private Scheduler.Trigger describeMove(TaskGroup current, int parallelism, List<WorkerSlots> workers) {
        String workerId = findUnusableWorker(current, workers);
        String cause;
        if (workerId != null) {
            cause = StatusText.formatWorker(workerId) + " " + describeUnusableWorker(workerId);
        } else if (parallelism != current.parallelism()) {
            cause = "parallelism from " + current.parallelism() + " to " + parallelism;
        } else {
            cause = "balancing the load";
        }
        return new Scheduler.Trigger(workerId, "planned move: " + cause, true);
    }

    private String describeUnusableWorker(String workerId) {
        Exclusions.Exclusion exclusion = membership.getExclusions().findExclusion(workerId);
        WorkerSession session = membership.findLiveWorker(workerId);
        if (exclusion != null) {
            return exclusion.cause();
        }
        return session != null && membership.getStarvedHosts().isEvicted(session.getHost())
                ? "is on a host that loses CPU time"
                : "is drained";
    }

    private static @Nullable String findUnusableWorker(TaskGroup group, List<WorkerSlots> workers) {
        Set<String> usableIds = workers.stream().map(WorkerSlots::id).collect(Collectors.toSet());
        return group.members().stream()
                .map(TaskGroup.Member::workerId)
                .filter(workerId -> !usableIds.contains(workerId))
                .findFirst()
                .orElse(null);
    }

    private void endMoves() {
        movesByJobId.forEach((jobId, move) -> {
            Job job = store.getCommitted().findJob(jobId);
            if (job != null && !move.getTarget().equals(job.findActiveGroup())) {
                endPreloads(job, move::involvesWorker);
            }
        });
        movesByJobId.clear();
    }

    /** A former leader may have left preloads on the members of a group. */
    private void endOrphanedPreloads() {
        store.getCommitted().getCopies().stream()
                .filter(job -> !isMoving(job))
                .forEach(job -> endPreloads(job, session -> true));
    }

    /** A worker outside the group loses its preload with its attempt, in {@link #releaseAttempts}. */
    private void endPreloads(Job job, Predicate<Session> selection) {
        Execution execution = executor.findExecution(job);
        if (execution != null
                && execution.getFailure() == null
                && execution.getDriver().isStarted()) {
            AttemptDriver driver = execution.getDriver();
            Session.broadcastMessage(
                    driver.listSessions().stream().filter(selection).toList(),
                    new CoordinatorMessage.Preload(0, driver.buildCurrentDeployment(), List.of()));
        }
    }

    private void releaseAttempts(WorkerSession session) {
        StaleAttempts.abortStaleAttempts(session, store.getCommitted(), job -> {
            Execution execution = executor.findExecution(job);
            PlannedMove move = movesByJobId.get(job.id());
            return (execution != null
                            && (execution.getDriver().hasWorker(session)
                                    || execution.getDriver().hasOverlapOn(session)))
                    || (move != null && move.involvesWorker(session));
        });
    }
}
