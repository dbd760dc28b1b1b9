package dev.gangway.coordinator.scheduling;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.execution.Execution;
import dev.gangway.coordinator.execution.JobExecutor;
import dev.gangway.coordinator.lifecycle.JobSteps;
import dev.gangway.coordinator.lifecycle.JobSwitches;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Fence;
import dev.gangway.coordinator.metadata.InputRange;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.coordinator.recovery.StateRebuild;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Restarts a job from the earliest retained input if its members have found its read-back ambiguous. It has no row yet.
 * Also restarts one whose read-back lacks the input for corrections. */
public final class ReadBackSupervisor {
    private static final Logger LOG = LoggerFactory.getLogger(ReadBackSupervisor.class);
    private static final long CHECK_INTERVAL_MS = 100;

    private final LeaderClock clock;
    private final MetadataStore store;
    private final JobExecutor executor;
    private final Scheduler scheduler;
    private final JobSteps steps;

    public ReadBackSupervisor(LeaderClock clock, MetadataStore store, JobExecutor executor, Scheduler scheduler) {
        this.clock = clock;
        this.store = store;
        this.executor = executor;
        this.scheduler = scheduler;
        steps = new JobSteps(store);
    }

    public void start() {
        clock.schedulePeriodicTask(CHECK_INTERVAL_MS, () -> {
            for (Job job : List.copyOf(store.getProposed().getJobs())) {
                steps.proposeStep(
                        job.id(),
                        "read-back",
                        () -> hasAmbiguousStart(job) ? transaction -> readAllInput(transaction, job) : null,
                        () -> {});
                Job copy =
                        store.getProposed().findNewestCopy(store.getProposed().getJob(job.id()));
                steps.proposeStep(
                        job.id(),
                        "correction input",
                        () -> copy.needsSlots()
                                        && InputRange.findRange(store.getProposed(), copy)
                                                .lacksCorrectionInput()
                                ? transaction -> limitCorrections(transaction, copy)
                                : null,
                        () -> {});
            }
        });
    }

    /** {@code job} commits nothing until this step, so it has written no correction since its start. */
    private static void limitCorrections(Transaction transaction, Job job) {
        long deletedThroughMs =
                InputRange.findRange(transaction.getMetadata(), job).missingThroughMs();
        transaction.addChange(new Change.DefineJob(
                job.id(), job.definition().limitCorrections(deletedThroughMs), job.submittedAtMs()));
        Fence.Switch pending = job.fence().pendingSwitch();
        JobSwitches.fenceJob(
                transaction,
                job,
                pending == null
                        ? null
                        : pending.replaceDefinition(pending.definition().limitCorrections(deletedThroughMs)),
                "retention has deleted input of the rows that it could correct");
    }

    private boolean hasAmbiguousStart(Job job) {
        return store.getProposed().listCopies(job).stream().anyMatch(copy -> {
            Execution execution = executor.findExecution(copy);
            return execution != null && execution.getDriver().hasAmbiguousStart();
        });
    }

    private void readAllInput(Transaction transaction, Job job) {
        LOG.info("Job {} reads all retained input", job.spec().name());
        StateRebuild.rebuildState(transaction, job);
        Job rebuilt = transaction.getMetadata().getJob(job.id());
        transaction.addChange(new Change.DefineJob(
                job.id(), rebuilt.definition().replaceReadBack(JobDefinition.ReadBack.ALL), job.submittedAtMs()));
        Fence.Switch pending = rebuilt.fence().pendingSwitch();
        if (pending != null) {
            transaction.addChange(new Change.FenceJob(
                    job.id(),
                    pending.replaceDefinition(pending.definition().replaceReadBack(JobDefinition.ReadBack.ALL))));
        }
        scheduler.deployJob(
                transaction,
                job.id(),
                new Scheduler.Trigger(null, "its first rows depend on earlier input, so it reads all of it", true));
    }
}
