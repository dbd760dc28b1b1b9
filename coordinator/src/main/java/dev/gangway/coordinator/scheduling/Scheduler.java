package dev.gangway.coordinator.scheduling;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.execution.AttemptFailure;
import dev.gangway.coordinator.execution.Execution;
import dev.gangway.coordinator.execution.JobExecutor;
import dev.gangway.coordinator.lifecycle.JobSteps;
import dev.gangway.coordinator.lifecycle.JobTransitions;
import dev.gangway.coordinator.lifecycle.LookupWindows;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.Submission;
import dev.gangway.coordinator.metadata.TaskGroup;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.coordinator.placement.GroupPlanner;
import dev.gangway.coordinator.placement.SlotAllocator;
import dev.gangway.coordinator.placement.WorkerSlots;
import dev.gangway.coordinator.upgrade.DecodingUpgrade;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the changes of placement that cannot wait: it starts admitted jobs, restarts failed attempts, and stops or
 * resumes jobs as capacity changes. Each decision reassigns slots in one command, so no job ever has part of a group.
 */
public final class Scheduler {
    private static final Logger LOG = LoggerFactory.getLogger(Scheduler.class);
    private static final long CHECK_INTERVAL_MS = 100;
    /** Workers tend to return together, so a waiting job takes a smaller group only when no more have joined. */
    private static final long SETTLE_MS = 1_000;
    /** One copy, or a job with {@link LostWorkers}, retries a fatal failure at this interval. */
    private static final long FATAL_RETRY_MS = 10_000;

    /**
     * Why a job gets a new attempt.
     *
     * @param restart whether the job's history lists it
     * @param planned false if a failure ended the attempt
     */
    public record Trigger(@Nullable String nodeId, String cause, boolean restart, boolean planned) {
        public Trigger(@Nullable String nodeId, String cause, boolean restart) {
            this(nodeId, cause, restart, true);
        }
    }

    private final LeaderClock clock;
    private final MetadataStore store;
    private final Membership membership;
    private final JobExecutor executor;
    private final WorkerPool pool;
    private final CopyLags copyLags;
    private final JobSteps steps;
    private final LostWorkers lostWorkers;

    public Scheduler(LeaderClock clock, MetadataStore store, Membership membership, JobExecutor executor) {
        this.clock = clock;
        this.store = store;
        this.membership = membership;
        this.executor = executor;
        pool = new WorkerPool(membership);
        copyLags = new CopyLags(clock);
        steps = new JobSteps(store);
        lostWorkers = new LostWorkers(store.getProposed());
        DecodingUpgrade.scheduleUpgrades(clock, store, membership);
        clock.schedulePeriodicTask(CHECK_INTERVAL_MS, this::scheduleJobs);
    }

    /** Adds the next attempt of each copy of a job, and shrinks the later jobs whose slots it takes. */
    public void deployJob(Transaction transaction, long jobId, Trigger trigger) {
        deployJob(transaction, jobId, trigger, false);
    }

    /** As {@link #deployJob}, but an uneven placement whose workers still have the state is left to a planned move. */
    public void resumeJob(Transaction transaction, long jobId) {
        deployJob(transaction, jobId, new Trigger(null, "resumed", false), true);
    }

    private void deployJob(Transaction transaction, long jobId, Trigger trigger, boolean prefersLastPlacement) {
        Metadata metadata = transaction.getMetadata();
        Map<Long, Trigger> triggers = new TreeMap<>();
        metadata.listCopies(metadata.getJob(jobId)).forEach(copy -> triggers.put(copy.id(), trigger));
        Map<Long, Optional<TaskGroup>> groups =
                prefersLastPlacement ? planSlots(metadata, triggers, GroupPlanner.Goal.FAST_RESTORE) : null;
        if (groups == null || !haveLastPlacements(metadata, groups)) {
            groups = planSlots(metadata, triggers, GroupPlanner.Goal.BALANCE);
        }
        buildAttempts(metadata, groups, triggers).forEach(transaction::addChange);
    }

    private static boolean haveLastPlacements(Metadata metadata, Map<Long, Optional<TaskGroup>> groups) {
        return groups.entrySet().stream().allMatch(entry -> {
            TaskGroup last = metadata.getJob(entry.getKey()).attempt().group();
            return last != null
                    && entry.getValue().filter(last::hasSamePlacement).isPresent();
        });
    }

    /** Proposes whatever is due. */
    public void scheduleJobs() {
        deleteWithdrawnJobs();
        int usableWorkerCount = recordPoolSize();
        for (Job copy : store.getProposed().getCopies()) {
            if (LostWorkers.isOutOfMemory(executor.findExecution(copy))) {
                membership.getExclusions().recordMemoryShortage(copy.id());
                usableWorkerCount = recordPoolSize();
            }
        }
        stopCompletedJobs();
        Metadata metadata = store.getProposed();
        Map<Long, Trigger> triggers = new TreeMap<>();
        List<Job> waitingJobs = new ArrayList<>();
        for (Job job : metadata.getCopies()) {
            Trigger trigger = findRestartTrigger(job);
            if (trigger != null) {
                triggers.put(job.id(), trigger);
            } else if (job.state() == JobState.WAITING_FOR_SLOTS) {
                waitingJobs.add(job);
            }
        }
        if ((triggers.isEmpty() && waitingJobs.isEmpty())
                || membership.isAwaitingWorkers()
                || !membership.getConfirmation().isConfirmed()) {
            return;
        }
        Map<Long, Integer> allocation =
                WorkerPool.allocateSlots(metadata, pool.listUsableWorkers(metadata), triggers.keySet());
        for (Job job : waitingJobs) {
            int parallelism = allocation.getOrDefault(job.id(), 0);
            // A start on the first workers that return would restore all state on them, and then move it again.
            if (!membership.areWorkersReturning()
                    && (parallelism == job.spec().parallelism()
                            || (parallelism > 0 && membership.getTimeSinceWorkerJoinMs() >= SETTLE_MS))) {
                triggers.put(job.id(), new Trigger(null, "slots became available", false));
            }
        }
        // A second copy that cannot start yet must not keep the first from its workers.
        metadata.getCopies().stream()
                .filter(copy -> copy.awaitsFirstCopy()
                        && copy.state().occupiesSlots()
                        && triggers.containsKey(copy.firstCopyId()))
                .forEach(copy -> triggers.putIfAbsent(copy.id(), new Trigger(null, "the first copy restarts", false)));
        for (long copyId : List.copyOf(triggers.keySet())) {
            listCopiesToSpread(metadata.getJob(copyId))
                    .forEach(other -> triggers.putIfAbsent(
                            other.id(), new Trigger(null, "another job has run out of memory", true)));
        }
        GroupPlanner.Goal goal =
                triggers.keySet().stream().map(metadata::getJob).anyMatch(this::lacksLostWorkers)
                        ? GroupPlanner.Goal.REDISTRIBUTE
                        : GroupPlanner.Goal.FAST_RESTORE;
        Map<Long, Optional<TaskGroup>> groups =
                triggers.isEmpty() ? new TreeMap<>() : planSlots(metadata, triggers, goal);
        groups.forEach((jobId, group) ->
                allocation.put(jobId, group.map(TaskGroup::parallelism).orElse(0)));
        groups.entrySet()
                .removeIf(entry -> entry.getValue().isEmpty()
                        && !metadata.getJob(entry.getKey()).state().occupiesSlots());
        if (withdrawShrunkSubmission(allocation, triggers)) {
            scheduleJobs();
        } else if (!groups.isEmpty()) {
            store.proposeChanges(buildAttempts(metadata, groups, triggers));
            for (long copyId : groups.keySet()) {
                lostWorkers.recordPlacement(copyId, usableWorkerCount);
            }
        }
    }

    /** Returns the number of usable workers. */
    private int recordPoolSize() {
        int usableWorkerCount = pool.listUsableWorkers(store.getProposed()).size();
        lostWorkers.recordPoolSize(store.getProposed(), usableWorkerCount);
        return usableWorkerCount;
    }

    private @Nullable Trigger findRestartTrigger(Job job) {
        Execution execution = executor.findExecution(job);
        AttemptFailure failure = execution == null ? null : execution.getFailure();
        if (execution == null || failure == null) {
            String cause = copyLags.checkLag(job, store.getProposed().findOtherCopy(job));
            return cause == null ? null : new Trigger(null, cause, true, false);
        }
        return failure.fatal() && execution.getAgeMs() < FATAL_RETRY_MS
                ? null
                : new Trigger(failure.nodeId(), failure.cause(), true, false);
    }

    /** Withdraws the newest submission that would get fewer than all of its slots. Returns whether there was one. */
    private boolean withdrawShrunkSubmission(Map<Long, Integer> allocation, Map<Long, Trigger> triggers) {
        Metadata metadata = store.getProposed();
        Submission shrunk = null;
        for (Submission submission : metadata.getRequests().listSubmissions()) {
            for (Job copy : metadata.listCopies(metadata.getJob(submission.jobId()))) {
                int parallelism = copy.spec().parallelism();
                shrunk = allocation.getOrDefault(copy.id(), parallelism) < parallelism ? submission : shrunk;
            }
        }
        if (shrunk == null) {
            return false;
        }
        Job job = metadata.getJob(shrunk.jobId());
        int neededSlots = SlotAllocator.countFullSlots(job.spec());
        int freeSlots = WorkerSlots.countSlots(pool.listPreferredWorkers(metadata))
                - (SlotAllocator.countNeededSlots(metadata.getJobs()) - neededSlots);
        Trigger trigger = triggers.get(job.id());
        withdrawJob(
                shrunk,
                AdminError.Kind.REFUSED_FOR_SLOTS,
                "job " + job.spec().name() + " needs " + neededSlots + " slots, but " + Math.max(0, freeSlots)
                        + " are free after a failure during its start"
                        + (trigger == null ? "" : ": " + trigger.cause()));
        return true;
    }

    private void withdrawJob(Submission submission, AdminError.Kind kind, String message) {
        LOG.info("Withdrawing a submission: {}", message);
        steps.proposeStep(
                submission.jobId(),
                "withdraw",
                () -> transaction ->
                        JobTransitions.withdrawJob(transaction, submission, new AdminError(kind, message, null)),
                this::deleteWithdrawnJobs);
    }

    /** This is a command of its own, because a job's execution ends only when its cancellation is committed. */
    private void deleteWithdrawnJobs() {
        for (Submission submission : store.getCommitted().getRequests().listSubmissions()) {
            if (submission.request().refusal() != null && store.getProposed().findJob(submission.jobId()) != null) {
                store.proposeChanges(List.of(new Change.DeleteJob(submission.jobId())));
            }
        }
    }

    private void stopCompletedJobs() {
        for (Job job : List.copyOf(store.getProposed().getJobs())) {
            AttemptFailure failure = findFatalFailure(job);
            if (!job.state().hasEnded() && job.progress().visibleWatermark() == Watermarks.MAX) {
                stopJob(job, JobState.FINISHED, "all input is processed");
            } else if (failure != null && !reclaimMemory(job, failure)) {
                Submission submission = store.getProposed().getRequests().findSubmission(job.id());
                if (submission == null) {
                    stopJob(job, JobState.FAILED, failure.cause());
                } else {
                    withdrawJob(
                            submission,
                            AdminError.Kind.JOB_FAILED,
                            "job " + job.spec().name() + " failed during its start, and was removed: "
                                    + failure.cause());
                }
            }
        }
    }

    /** Restarts {@code job} and returns true if state that is kept only for lookups may have caused {@code failure}. */
    private boolean reclaimMemory(Job job, AttemptFailure failure) {
        List<Job> jobs = listReclaimableJobs(failure);
        if (!jobs.isEmpty()) {
            LOG.warn(
                    "Job {} restarts without the state of replaced stages: {}",
                    job.spec().name(),
                    failure.cause());
            steps.proposeStep(
                    job.id(),
                    "reclaim memory",
                    () -> transaction -> LookupWindows.reclaimMemory(transaction, jobs, job, clock.getWallClockMs()),
                    () -> {});
        }
        return !jobs.isEmpty();
    }

    /** The jobs whose state for lookups may have caused {@code failure}. */
    List<Job> listReclaimableJobs(AttemptFailure failure) {
        return failure.outOfMemory()
                ? LookupWindows.listJobsWithKeptState(store.getProposed(), failure.nodeId())
                : List.of();
    }

    private void stopJob(Job job, JobState state, String reason) {
        LOG.info("Job {} is {}: {}", job.spec().name(), state, reason);
        steps.proposeStep(
                job.id(),
                "stop",
                () -> transaction -> JobTransitions.stopJob(transaction, job, state, reason),
                () -> {});
    }

    /** A job fails only if every copy with tasks has failed in a way that a restart does not cure. */
    private @Nullable AttemptFailure findFatalFailure(Job job) {
        AttemptFailure failure = null;
        for (Job copy : store.getProposed().listCopies(job)) {
            if (copy.state().occupiesSlots() && !copy.awaitsFirstCopy()) {
                Execution execution = executor.findExecution(copy);
                failure = execution == null ? null : execution.getFailure();
                if (failure == null || !failure.fatal() || lacksLostWorkers(copy) || lacksMemoryOfCanceledJob(copy)) {
                    return null;
                }
            }
        }
        return failure;
    }

    private boolean lacksLostWorkers(Job copy) {
        return lostWorkers.explainsFailure(copy, executor.findExecution(copy))
                || !listCopiesToSpread(copy).isEmpty();
    }

    /**
     * Whether {@code copy}, which may be a bootstrap, has run out of memory while another job wrote its last corrections. That job may
     * have been resumed only for them, and releases its memory within the cancellation's timeout.
     */
    boolean lacksMemoryOfCanceledJob(Job copy) {
        Metadata metadata = store.getProposed();
        return LostWorkers.isOutOfMemory(executor.findExecution(copy))
                && metadata.getJobs().stream()
                        .filter(other -> other.id() != copy.firstCopyId()
                                && other.id() != copy.definition().parentId()
                                && JobTransitions.mayHaveOpenRound(metadata, other))
                        .anyMatch(other -> JobTransitions.closesRounds(metadata, other)
                                || (other.state() == JobState.CANCELED
                                        && other.attempt().number()
                                                > copy.attempt().number()));
    }

    /** If {@code copy} has run out of memory, the copies of other jobs whose state could be spread over more workers. */
    private List<Job> listCopiesToSpread(Job copy) {
        if (!LostWorkers.isOutOfMemory(executor.findExecution(copy))) {
            return List.of();
        }
        Metadata metadata = store.getProposed();
        int usableWorkerCount = pool.listUsableWorkers(metadata).size();
        return metadata.getCopies().stream()
                .filter(other -> other.firstCopyId() != copy.firstCopyId()
                        && other.spec().replicas() == 1
                        && other.state() == JobState.RUNNING
                        && lostWorkers.canSpread(other, usableWorkerCount))
                .toList();
    }

    /** Returns the next group of each job that has a trigger or must shrink, by id; empty if the job must wait. */
    private Map<Long, Optional<TaskGroup>> planSlots(
            Metadata metadata, Map<Long, Trigger> triggers, GroupPlanner.Goal goal) {
        List<WorkerSlots> workers = pool.listUsableWorkers(metadata);
        Map<Long, Integer> parallelisms = WorkerPool.allocateSlots(metadata, workers, triggers.keySet());
        parallelisms.entrySet().removeIf(entry -> {
            Job job = metadata.getJob(entry.getKey());
            TaskGroup group = job.findActiveGroup();
            // A copy that an update has made too large waits for its planned move.
            return !triggers.containsKey(job.id())
                    && (group == null
                            || Math.min(
                                            group.parallelism(),
                                            job.spec().replicas() > 1
                                                    ? job.spec().parallelism()
                                                    : Integer.MAX_VALUE)
                                    <= entry.getValue());
        });
        Map<Long, TaskGroup> planned = GroupPlanner.planGroups(workers, metadata.getCopies(), parallelisms, goal);
        Map<Long, Optional<TaskGroup>> groups = new TreeMap<>();
        parallelisms.keySet().forEach(jobId -> groups.put(jobId, Optional.ofNullable(planned.get(jobId))));
        return groups;
    }

    private List<Change> buildAttempts(
            Metadata metadata, Map<Long, Optional<TaskGroup>> groups, Map<Long, Trigger> triggers) {
        List<Change> changes = new ArrayList<>();
        groups.forEach((jobId, group) -> {
            Trigger trigger = triggers.getOrDefault(jobId, new Trigger(null, "another job needs its slots", true));
            changes.add(buildAttempt(metadata.getJob(jobId), group.orElse(null), trigger, clock.getWallClockMs()));
        });
        return changes;
    }

    /** Without {@code group} the job waits for slots. */
    static Change buildAttempt(Job job, @Nullable TaskGroup group, Trigger trigger, long timeMs) {
        LOG.info(
                "Job {} gets parallelism={}: {}",
                job.describeCopy(),
                group == null ? 0 : group.parallelism(),
                trigger.cause());
        return new Change.BeginAttempt(
                job.id(),
                group == null ? JobState.WAITING_FOR_SLOTS : JobState.RECOVERING,
                trigger.cause(),
                group,
                trigger.restart()
                        ? new JobStatus.Restart(timeMs, trigger.nodeId(), trigger.cause(), trigger.planned())
                        : null);
    }
}
