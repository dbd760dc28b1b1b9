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
import dev.gangway.coordinator.metadata.LatestStart;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.coordinator.recovery.StateRebuild;
import dev.gangway.protocol.job.Watermarks;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Restarts a job from the earliest retained input if its members have found its read-back ambiguous. It has no row yet.
 * Also restarts one whose read-back lacks the input for corrections, or whose {@link LatestStart} is too late. */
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
                steps.proposeStep(job.id(), "read-back", () -> superviseReadBack(job), () -> {});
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

    private @Nullable Consumer<Transaction> superviseReadBack(Job job) {
        Metadata metadata = store.getProposed();
        List<Execution> executions = metadata.listCopies(job).stream()
                .flatMap(copy -> Stream.ofNullable(executor.findExecution(copy)))
                .toList();
        long requiredStartMs =
                executions.stream().mapToLong(Execution::getRequiredStartMs).reduce(Watermarks.MAX, Math::min);
        if (requiredStartMs < job.definition().startMs()) {
            return transaction -> startEarlier(transaction, job, requiredStartMs);
        } else if (executions.stream()
                .anyMatch(execution -> execution.getDriver().hasAmbiguousStart())) {
            return transaction -> readAllInput(transaction, job);
        }
        return Stream.concat(metadata.listCopies(job).stream(), metadata.listBootstraps(job).stream())
                .filter(this::hasAmbiguousRows)
                .findFirst()
                .<Consumer<Transaction>>map(reader -> transaction -> markIncomplete(transaction, job, reader))
                .orElse(null);
    }

    private boolean hasAmbiguousRows(Job reader) {
        Execution execution = executor.findExecution(reader);
        return execution != null
                && execution.getDriver().hasAmbiguousRows()
                && reader.definition().hasPassingCheck();
    }

    /** {@code reader} is a copy or a bootstrap of {@code job}. A job that still checks its own start must keep doing so. */
    private static void markIncomplete(Transaction transaction, Job job, Job reader) {
        boolean readsAllInput = reader.definition().checksAllInput();
        markReadBack(
                transaction, reader, readsAllInput ? JobDefinition.ReadBack.ALL : JobDefinition.ReadBack.INCOMPLETE);
        // Before a bootstrap's first commit, no missing input is known. StageBootstraps.startStages marks the job then.
        if (reader.definition().parentId() != 0
                && (!readsAllInput
                        || InputRange.findRange(transaction.getMetadata(), reader)
                                        .missingThroughMs()
                                != Watermarks.MIN)) {
            markReadBack(transaction, job, JobDefinition.ReadBack.INCOMPLETE);
        }
    }

    private static void markReadBack(Transaction transaction, Job job, JobDefinition.ReadBack readBack) {
        if (!job.checksStart()) {
            transaction.addChange(
                    new Change.DefineJob(job.id(), job.definition().replaceReadBack(readBack), job.submittedAtMs()));
        }
    }

    private void startEarlier(Transaction transaction, Job job, long requiredStartMs) {
        long startMs = LatestStart.findEarlierStartMs(transaction.getMetadata(), job, requiredStartMs);
        LOG.info(
                "Job {} starts at startMs={}, where its watermark was held",
                job.spec().name(),
                startMs);
        replaceDefinitions(transaction, job, definition -> LatestStart.lowerStart(definition, startMs));
        StateRebuild.rebuildState(transaction, transaction.getMetadata().getJob(job.id()));
        scheduler.deployJob(
                transaction,
                job.id(),
                new Scheduler.Trigger(null, "its watermark was held at the submission, so it starts earlier", true));
    }

    /** Also replaces the definition that runs until a pending switch. */
    private static void replaceDefinitions(Transaction transaction, Job job, UnaryOperator<JobDefinition> replacement) {
        transaction.addChange(new Change.DefineJob(job.id(), replacement.apply(job.definition()), job.submittedAtMs()));
        Fence.Switch pending = job.fence().pendingSwitch();
        if (pending != null) {
            transaction.addChange(
                    new Change.FenceJob(job.id(), pending.replaceDefinition(replacement.apply(pending.definition()))));
        }
    }

    private void readAllInput(Transaction transaction, Job job) {
        LOG.info("Job {} reads all retained input", job.spec().name());
        StateRebuild.rebuildState(transaction, job);
        replaceDefinitions(
                transaction,
                transaction.getMetadata().getJob(job.id()),
                definition ->
                        definition.extendReadBack(transaction.getMetadata().getClusterVersion()));
        scheduler.deployJob(
                transaction,
                job.id(),
                new Scheduler.Trigger(null, "its first rows depend on earlier input, so it reads all of it", true));
    }
}
