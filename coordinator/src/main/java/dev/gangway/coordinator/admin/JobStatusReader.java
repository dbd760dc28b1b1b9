package dev.gangway.coordinator.admin;

import dev.gangway.coordinator.execution.AttemptDriver;
import dev.gangway.coordinator.execution.AttemptMetrics;
import dev.gangway.coordinator.execution.Execution;
import dev.gangway.coordinator.execution.JobExecutor;
import dev.gangway.coordinator.membership.LogWitnesses;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.Rollback;
import dev.gangway.coordinator.metadata.TaskGroup;
import dev.gangway.coordinator.placement.SlotAllocator;
import dev.gangway.coordinator.scheduling.MovePlanner;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Describes jobs, from the committed metadata and their executions. */
final class JobStatusReader {
    private final MetadataStore store;
    private final JobExecutor executor;
    private final MovePlanner movePlanner;
    private final LogWitnesses witnesses;

    JobStatusReader(MetadataStore store, JobExecutor executor, MovePlanner movePlanner, LogWitnesses witnesses) {
        this.store = store;
        this.witnesses = witnesses;
        this.executor = executor;
        this.movePlanner = movePlanner;
    }

    JobStatus describeJob(Job job) {
        Execution execution = executor.findExecution(job);
        TaskGroup group = job.findActiveGroup();
        AttemptMetrics metrics =
                execution == null ? null : execution.getDriver().getMetrics();
        Rollback rollback = job.needsSlots() ? witnesses.findRollback() : null;
        boolean failing =
                (rollback != null && job.state().holdsSlots()) || (execution != null && execution.findError() != null);
        boolean started = execution != null && !failing && execution.getDriver().isStarted();
        // During a switch, the tasks may still be those of the previous definition.
        JobSpec spec = group == null || group.hasStages(job.definition())
                ? job.spec()
                : job.findRunningDefinition().spec();
        return new JobStatus(
                spec.name(),
                failing ? JobState.RECOVERING : job.state(),
                rollback != null
                        ? rollback.describeWait()
                        : execution == null ? describeStoppedJob(job) : describeExecution(job, execution),
                job.history().groupCount(),
                job.committed().epoch(),
                Watermarks.toReported(job.progress().visibleWatermark()),
                started && group != null ? group.countTasks() : 0,
                group == null ? 0 : group.parallelism(),
                spec.parallelism(),
                spec.minParallelism(),
                spec.maxParallelism(),
                job.submittedAtMs(),
                job.definition().startMs() == Watermarks.MIN
                        ? null
                        : job.definition().startMs(),
                JobCoverage.describeCoverage(job, store.getCommitted().findFill(job.id())),
                spec.source().topic(),
                describeStages(spec, stageId -> metrics == null ? 0 : metrics.countRows(stageId)),
                group == null
                        ? List.of()
                        : List.copyOf(group.countTasksByWorker().keySet()),
                job.history().restartCount(),
                job.history().recentRestarts(),
                metrics == null ? null : metrics.findWatermarkHolder(),
                metrics == null ? null : metrics.summarizeMetrics(job));
    }

    private static String describeStoppedJob(Job job) {
        String reason = job.attempt().reason();
        if (job.state() == JobState.WAITING_FOR_SLOTS) {
            return "needs at least " + SlotAllocator.countMinimumSlots(job.spec()) + " slots; " + reason;
        }
        return job.state().hasEnded()
                ? reason
                : reason + "; the job pins its unprocessed input in topic "
                        + job.spec().source().topic();
    }

    private String describeExecution(Job job, Execution execution) {
        String error = execution.findError();
        if (error != null) {
            return error;
        }
        AttemptDriver driver = execution.getDriver();
        List<String> reasons = new ArrayList<>();
        if (job.state() == JobState.RECOVERING) {
            reasons.add(job.attempt().reason());
        }
        if (!driver.isFenced()) {
            reasons.add("waiting for the fence of its shards");
        } else if (!driver.isStarted()) {
            reasons.add("waiting for " + driver.getUnpreparedWorkers().size() + " workers to prepare");
        }
        if (execution.countRestoringMembers() > 0) {
            reasons.add(execution.countRestoringMembers() + " members are restoring state");
        }
        if (driver.getGroup().parallelism() < job.spec().parallelism()) {
            reasons.add("slots suffice only for parallelism "
                    + driver.getGroup().parallelism() + " of " + job.spec().parallelism());
        }
        if (movePlanner.isMoving(job)) {
            reasons.add("preloading state for a planned move");
        }
        return String.join("; ", reasons);
    }

    private static List<JobStatus.Stage> describeStages(JobSpec spec, ToLongFunction<Integer> rowCounts) {
        List<JobStatus.Stage> stages = new ArrayList<>();
        JobSpec.Deduplicate deduplicate = spec.deduplicate();
        if (deduplicate != null) {
            int stageId = JobSpec.DEDUPLICATE_STAGE_ID;
            stages.add(new JobStatus.Stage(
                    stageId,
                    "deduplicate",
                    deduplicate.keyField(),
                    deduplicate.outputTopic(),
                    rowCounts.applyAsLong(stageId)));
        }
        for (JobSpec.Window window : spec.windows()) {
            stages.add(new JobStatus.Stage(
                    window.stageId(),
                    "window",
                    window.keyField(),
                    window.outputTopic(),
                    rowCounts.applyAsLong(window.stageId())));
        }
        return stages;
    }
}
