package dev.gangway.coordinator.status;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.execution.AttemptDriver;
import dev.gangway.coordinator.execution.AttemptMetrics;
import dev.gangway.coordinator.execution.Execution;
import dev.gangway.coordinator.execution.JobExecutor;
import dev.gangway.coordinator.lifecycle.StageBootstraps;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.MetadataRollbackDetector;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.TaskGroup;
import dev.gangway.coordinator.placement.SlotAllocator;
import dev.gangway.coordinator.scheduling.CopyLags;
import dev.gangway.coordinator.scheduling.MovePlanner;
import dev.gangway.coordinator.shard.ShardHealth;
import dev.gangway.protocol.admin.Incident;
import dev.gangway.protocol.admin.JobMetrics;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.StatusText;
import dev.gangway.protocol.admin.Timeliness;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Describes jobs, from the committed metadata and their executions. */
public final class JobStatusReader {
    private static final Logger LOG = LoggerFactory.getLogger(JobStatusReader.class);

    private final LeaderClock clock;
    private final MetadataStore store;
    private final JobExecutor executor;
    private final MovePlanner movePlanner;
    private final MetadataRollbackDetector rollbackDetector;
    private final TimelinessReader timelinessReader;
    private final ShardHealth health;
    private final JobWarnings warnings;
    private final Map<Long, JobTrend> trendsByJobId = new HashMap<>();

    public JobStatusReader(
            LeaderClock clock,
            MetadataStore store,
            Membership membership,
            JobExecutor executor,
            MovePlanner movePlanner) {
        this.clock = clock;
        this.store = store;
        warnings = new JobWarnings(membership);
        rollbackDetector = membership.getRollbackDetector();
        timelinessReader = new TimelinessReader(clock, store, membership, executor);
        health = new ShardHealth(membership);
        this.executor = executor;
        this.movePlanner = movePlanner;
    }

    /** The jobs that have not ended, by id. A job whose status cannot be read affects no other. */
    Map<Long, JobStatus> describeActiveJobs() {
        Map<Long, JobStatus> statuses = new LinkedHashMap<>();
        for (Job job : store.getCommitted().getJobs()) {
            try {
                if (!job.state().hasEnded()) {
                    statuses.put(job.id(), describeJob(job));
                }
            } catch (RuntimeException e) {
                LOG.error("Cannot describe job {}", job.spec().name(), e);
            }
        }
        return statuses;
    }

    /** Adds the current status of each job that has not ended to its trend, and returns those statuses. */
    Collection<JobStatus> sampleJobs() {
        Metadata metadata = store.getCommitted();
        Map<Long, JobStatus> statuses = describeActiveJobs();
        trendsByJobId.keySet().removeIf(jobId -> metadata.findJob(jobId) == null);
        statuses.forEach((jobId, status) -> trendsByJobId
                .computeIfAbsent(jobId, id -> new JobTrend())
                .recordStatus(clock.getTimeMs(), metadata.findNewestCopy(metadata.getJob(jobId)), status));
        return statuses.values();
    }

    public JobStatus describeJob(Job firstCopy) {
        List<Job> copies = store.getCommitted().listCopies(firstCopy);
        List<JobStatus.Copy> copyStatuses =
                copies.stream().map(this::describeCopy).toList();
        JobStatus.Copy leading = Collections.max(
                copyStatuses,
                Comparator.comparing((JobStatus.Copy copy) -> copy.state().occupiesSlots())
                        .thenComparing(copy -> copy.state() == JobState.RUNNING)
                        .thenComparing(JobStatus.Copy::current));
        Job job = copies.get(leading.index());
        Execution execution = executor.findExecution(job);
        AttemptMetrics metrics =
                execution == null ? null : execution.getDriver().getMetrics();
        TaskGroup group = job.findActiveGroup();
        // During a switch, the tasks may still be those of the previous definition.
        JobSpec spec = group == null || group.hasStages(job.definition())
                ? job.spec()
                : job.findRunningDefinition().spec();
        JobTrend trend = Objects.requireNonNullElseGet(trendsByJobId.get(firstCopy.id()), JobTrend::new);
        Timeliness timeliness = timelinessReader.assessJob(job, leading, metrics, trend);
        JobMetrics summary =
                metrics == null ? null : metrics.summarizeMetrics(job, timelinessReader.isInputAvailable(job));
        return new JobStatus(
                spec.name(),
                timeliness,
                leading.state(),
                copies.size() > 1 && job.needsSlots() ? joinReasons(copyStatuses) : leading.reason(),
                copies.stream()
                        .mapToLong(copy -> Math.max(0, copy.history().groupCount() - copy.findCopyIndex()))
                        .sum(),
                copies.stream()
                        .mapToLong(copy -> copy.findCommittedEpoch().epoch())
                        .max()
                        .orElseThrow(),
                Watermarks.toReported(findCommittedWatermark(job)),
                copyStatuses.stream().mapToInt(JobStatus.Copy::runningTasks).sum(),
                leading.parallelism(),
                spec.parallelism(),
                // A higher minimum applies from the end of the switch.
                group != null && job.fence().pendingSwitch() != null
                        ? Math.min(spec.minParallelism(), group.parallelism())
                        : spec.minParallelism(),
                spec.maxParallelism(),
                job.submittedAtMs(),
                job.definition().startMs() == Watermarks.MIN
                        ? null
                        : job.definition().startMs(),
                JobCoverage.describeCoverage(store.getCommitted(), health, job),
                JobCoverage.describeHistory(job),
                spec.source().topic(),
                describeStages(spec, metrics),
                job.spec().corrections(),
                copyStatuses.stream().flatMap(copy -> copy.workers().stream()).toList(),
                copyStatuses.stream().mapToLong(JobStatus.Copy::restartCount).sum(),
                copies.size() > 1 ? mergeRestarts(copies) : job.history().recentRestarts(),
                listIncidents(job),
                store.getCommitted().findNewestCopy(job).progress().counts(),
                store.getCommitted().findNewestCopy(job).listAbsentFields(),
                metrics == null ? null : metrics.findWatermarkHolder(),
                summary,
                copyStatuses,
                Overlaps.describeSuccession(store.getCommitted(), job.lineage().predecessor()),
                Overlaps.describeSuccession(store.getCommitted(), job.lineage().successor()),
                warnings.listWarnings(
                        store.getCommitted(),
                        job,
                        copyStatuses,
                        timeliness,
                        timelinessReader.findRowWatermark(job),
                        trend),
                metrics == null || job.spec().corrections() == null ? null : metrics.countCorrections(),
                findBackfillRatio(job, summary, trend));
    }

    private static @Nullable Double findBackfillRatio(Job job, @Nullable JobMetrics summary, JobTrend trend) {
        if (job.spec().source().mode() != JobSpec.Mode.BACKFILL || job.state() == JobState.FINISHED) {
            return null;
        }
        return summary == null || summary.backfillRatio() == null ? trend.getBackfillRatio() : summary.backfillRatio();
    }

    private List<Incident> listIncidents(Job job) {
        long submittedAtMs = timelinessReader.findSubmissionWallClockMs(job);
        return store.getCommitted().getIncidents().incidents().stream()
                .filter(incident -> incident.kind() == Incident.Kind.DELAYED_RESULTS
                        ? incident.subject().equals(job.spec().name()) && incident.startMs() >= submittedAtMs
                        : incident.endMs() == null || incident.endMs() >= submittedAtMs)
                .toList();
    }

    private JobStatus.Copy describeCopy(Job job) {
        Execution execution = executor.findExecution(job);
        TaskGroup group = job.findActiveGroup();
        String rollback = job.needsSlots() ? rollbackDetector.describeWait() : null;
        boolean failing = rollback != null || (execution != null && execution.findError() != null);
        boolean started = execution != null && !failing && execution.getDriver().isStarted();
        return new JobStatus.Copy(
                job.findCopyIndex(),
                failing && group != null ? JobState.RECOVERING : job.state(),
                rollback != null
                        ? rollback
                        : execution == null ? describeStoppedJob(job) : describeExecution(job, execution),
                !failing && CopyLags.isCurrent(job, store.getCommitted().findOtherCopy(job)),
                Watermarks.toReported(job.findEmittedWatermark()),
                group == null ? 0 : group.countTasks(),
                started && group != null ? group.countTasks() : 0,
                group == null ? 0 : group.parallelism(),
                group == null
                        ? List.of()
                        : List.copyOf(group.countTasksByWorker().keySet()),
                job.history().restartCount());
    }

    private static String joinReasons(List<JobStatus.Copy> copies) {
        return copies.stream()
                .filter(copy -> !copy.reason().isEmpty())
                .map(copy -> "copy " + copy.index() + ": " + copy.reason())
                .collect(Collectors.joining("; "));
    }

    private static List<JobStatus.Restart> mergeRestarts(List<Job> copies) {
        return copies.stream()
                .flatMap(copy -> copy.history().recentRestarts().stream()
                        .map(restart -> new JobStatus.Restart(
                                restart.timeMs(),
                                restart.node(),
                                "copy " + copy.findCopyIndex() + ": " + restart.cause(),
                                restart.planned(),
                                restart.stallMs(),
                                restart.phases())))
                .sorted(Comparator.comparingLong(JobStatus.Restart::timeMs))
                .toList();
    }

    private static String describeStoppedJob(Job job) {
        String reason = job.attempt().reason();
        if (job.state() == JobState.WAITING_FOR_SLOTS) {
            return "needs at least " + SlotAllocator.countMinimumSlots(job.spec()) + " slots"
                    + (job.spec().replicas() > 1 ? " on workers without the other copy; " : "; ") + reason;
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
        if (driver.getRegistryFailure() != null) {
            reasons.add("waiting for " + driver.getRegistryFailure());
        }
        if (job.awaitsFirstCopy()) {
            reasons.add("waiting for the first commit of copy 0");
        } else if (store.getCommitted().awaitsWriter(job)) {
            reasons.add("waiting until topic " + job.spec().source().topic() + " has the rows of its predecessor");
        } else if (!driver.isFenced()) {
            reasons.add(
                    driver.hasOutputSchemaIds()
                            ? "waiting for the fence of its shards"
                            : "registering the schemas of its rows");
        } else if (!driver.isStarted()) {
            reasons.add("waiting for "
                    + StatusText.formatCount(driver.getUnpreparedWorkers().size(), "worker") + " to prepare");
        }
        if (execution.countRestoringMembers() > 0) {
            reasons.add(execution.countRestoringMembers()
                    + (execution.countRestoringMembers() == 1 ? " member is" : " members are") + " restoring state");
        }
        if (driver.getGroup().parallelism() > job.spec().parallelism()) {
            reasons.add("waiting to shrink to parallelism " + job.spec().parallelism());
        } else if (driver.getGroup().parallelism() < job.spec().parallelism()) {
            reasons.add("slots suffice only for parallelism "
                    + driver.getGroup().parallelism() + " of " + job.spec().parallelism());
        }
        String bootstrapFailure = StageBootstraps.describeFailure(store.getCommitted(), job);
        if (bootstrapFailure != null) {
            reasons.add(bootstrapFailure);
        }
        if (movePlanner.isMoving(job)) {
            reasons.add("preloading state for a planned move");
        }
        return String.join("; ", reasons);
    }

    private static List<JobStatus.Stage> describeStages(JobSpec spec, @Nullable AttemptMetrics metrics) {
        List<JobStatus.Stage> stages = new ArrayList<>();
        JobSpec.Deduplicate deduplicate = spec.deduplicate();
        if (deduplicate != null) {
            int stageId = JobSpec.DEDUPLICATE_STAGE_ID;
            stages.add(new JobStatus.Stage(
                    stageId,
                    "deduplicate",
                    deduplicate.describeKey(),
                    deduplicate.outputTopic(),
                    metrics == null ? null : metrics.countRows(stageId),
                    metrics == null ? null : metrics.computeRowsPerSecond(stageId)));
        }
        for (JobSpec.Window window : spec.windows()) {
            stages.add(new JobStatus.Stage(
                    window.stageId(),
                    "window",
                    window.describeKey(),
                    window.outputTopic(),
                    metrics == null ? null : metrics.countRows(window.stageId()),
                    metrics == null ? null : metrics.computeRowsPerSecond(window.stageId())));
        }
        return stages;
    }

    /** An ended job has no bootstraps, and has stored how far they came. */
    private long findCommittedWatermark(Job job) {
        return job.state().hasEnded()
                ? job.progress().visibleWatermark()
                : store.getCommitted().findCompleteWatermark(job);
    }
}
