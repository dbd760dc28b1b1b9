package dev.gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.WorkerSession;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.MetadataInvariants;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.control.NodeMessage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps one {@link Execution} for each committed attempt with tasks, and routes the nodes' messages to it. */
public final class JobExecutor {
    private final LeaderClock clock;
    private final MetadataStore store;
    private final Membership membership;
    private final long fixedEpochIntervalMs;
    private final Runnable failureListener;

    private final Map<Long, Execution> executionsByJobId = new TreeMap<>();

    /**
     * Creates an executor with no executions.
     *
     * @param fixedEpochIntervalMs 0 lets the size of each group decide
     * @param failureListener runs when an execution has failed; it must not call back synchronously
     */
    public JobExecutor(
            LeaderClock clock,
            MetadataStore store,
            Membership membership,
            long fixedEpochIntervalMs,
            Runnable failureListener) {
        this.clock = clock;
        this.store = store;
        this.membership = membership;
        this.fixedEpochIntervalMs = fixedEpochIntervalMs;
        this.failureListener = failureListener;

        clock.schedulePeriodicTask(StallDetector.CHECK_INTERVAL_MS, () -> {
            long logTimeMs = membership.estimateLogTimeOrWallClockMs();
            executionsByJobId.values().forEach(execution -> execution.trackBacklog(logTimeMs));
            checkProgress();
        });
    }

    public void checkProgress() {
        executionsByJobId.values().forEach(Execution::checkProgress);
    }

    /** The execution of the job's current attempt; null if it has no tasks, or is not yet committed. */
    public @Nullable Execution findExecution(Job job) {
        Execution execution = executionsByJobId.get(job.id());
        return execution != null
                        && execution.getDriver().getAttempt() == job.attempt().number()
                ? execution
                : null;
    }

    /** Starts and stops executions to match the committed attempts. */
    public void reconcileExecutions() {
        for (long jobId : List.copyOf(executionsByJobId.keySet())) {
            if (store.getCommitted().findJob(jobId) == null) {
                requireNonNull(executionsByJobId.remove(jobId)).stop();
            }
        }
        for (Job job : store.getCommitted().getCopiesAndBootstraps()) {
            Execution current = findExecution(job);
            if (current != null) {
                current.getDriver().startIfFenced();
                continue;
            }
            Execution previous = executionsByJobId.remove(job.id());
            if (previous != null) {
                previous.stop();
            }
            // The first commands of the term fail a job with a missing reference.
            if (job.state().occupiesSlots()
                    && MetadataInvariants.listMissingReferences(store.getCommitted(), job)
                            .isEmpty()) {
                startExecution(job, previous);
            }
        }
    }

    public void handleRegistration(WorkerSession session) {
        executionsByJobId.values().forEach(execution -> execution.handleRegistration(session));
    }

    public void handleLoss(List<String> nodeIds, String cause) {
        executionsByJobId.values().forEach(execution -> execution.handleLoss(nodeIds, cause));
    }

    public void handleSuspectWorkers(List<String> workerIds) {
        executionsByJobId.values().forEach(execution -> execution.getDriver().prepareTakeover(workerIds));
    }

    public void handleSlowWorkers(List<String> workerIds) {
        executionsByJobId.values().forEach(execution -> execution.handleSlowWorkers(workerIds));
    }

    public void handleWorkerMessage(WorkerSession session, NodeMessage message) {
        if (message instanceof NodeMessage.OverlapProgress progress) {
            for (Execution execution : executionsByJobId.values()) {
                Overlap overlap = execution.getDriver().getOverlap();
                if (overlap != null) {
                    overlap.handleProgress(session, progress);
                }
            }
        } else if (message instanceof NodeMessage.AttemptReport report) {
            Execution execution = findExecution(session, report.attempt());
            if (execution != null) {
                try {
                    execution.handleReport(session, report);
                } catch (AdminException e) {
                    // The commit of this report is refused, and that of a restart would be too.
                    String reason = e.getError().message();
                    execution.handleReport(
                            session, new NodeMessage.AttemptFailed(report.attempt(), reason, null, true));
                }
            }
        } else if (message instanceof NodeMessage.WorkerHeartbeat heartbeat) {
            for (NodeMessage.MemberProgress progress : heartbeat.members()) {
                Execution execution = findExecution(session, progress.attempt());
                if (execution != null) {
                    execution.handleProgress(session, progress);
                }
            }
        }
    }

    public void handleCommit(Job job) {
        Execution execution = findExecution(job);
        if (execution != null) {
            execution.getDriver().handleCommit(job);
        }
        for (Execution waiting : executionsByJobId.values()) {
            Job waitingJob = waiting.getDriver().isFenced()
                    ? null
                    : store.getCommitted().findJob(waiting.getDriver().getJobId());
            if (waitingJob != null && findExecution(waitingJob) != null) {
                waiting.getDriver().startIfFenced();
            }
        }
    }

    private @Nullable Execution findExecution(WorkerSession session, long attempt) {
        for (Execution execution : executionsByJobId.values()) {
            if (execution.getDriver().getAttempt() == attempt
                    && execution.getDriver().hasWorker(session)) {
                return execution;
            }
        }
        return null;
    }

    private void startExecution(Job job, @Nullable Execution previous) {
        AttemptDriver driver = new AttemptDriver(
                clock, store, membership, job, fixedEpochIntervalMs, previous == null ? null : previous.getDriver());
        Execution execution = new Execution(clock, store, membership, driver, previous, failureListener);
        executionsByJobId.put(job.id(), execution);
        execution.start();
    }
}
