package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.RestartPhases;
import dev.gangway.protocol.admin.Succession;
import dev.gangway.protocol.cluster.Deployment.CommittedEpoch;
import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.cluster.RecordCounts;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one job. With {@code replicas: 2}, each copy of the task group has such a record. Each copy has
 * its own attempts and commits. {@link Metadata} keeps their definitions, fences and visible watermarks equal.
 *
 * <p>Every change of state but RECOVERING to RUNNING, which the first commit makes, begins a new attempt:
 *
 * <ul>
 *   <li>RECOVERING, RUNNING, WAITING_FOR_SLOTS to any state but RUNNING
 *   <li>SUSPENDED, FAILED to RECOVERING, SUSPENDED, FINISHED or CANCELED
 *   <li>FINISHED to SUSPENDED, when a backfill continues as a live job
 *   <li>CANCELED is final
 * </ul>
 *
 * @param id increases in submission order
 * @param firstCopyId the id that topics, shards and requests know the job by
 */
public record Job(
        long id,
        long firstCopyId,
        long submittedAtMs,
        JobDefinition definition,
        Attempt attempt,
        JobProgress progress,
        AttemptHistory history,
        Fence fence,
        Lineage lineage) {
    /** The copy that is further ahead comes last. */
    public static final Comparator<Job> COMMIT_ORDER = Comparator.comparing(
                    (Job job) -> job.findCommittedEpoch().epoch() > 0)
            .thenComparingLong(job -> job.findCommittedEpoch().watermark())
            .thenComparingLong(Job::findEmittedWatermark);

    /**
     * The current attempt. Only that of a job that holds slots has tasks.
     *
     * @param baseCounts the job's totals when the attempt began
     * @param group the tasks; while the job waits for slots, or is suspended with its state in the workers' memory,
     *     those of the last attempt that had tasks
     * @param groupAttempt the attempt that {@code group} belongs to
     */
    public record Attempt(
            long number,
            RecordCounts baseCounts,
            JobState state,
            String reason,
            @Nullable TaskGroup group,
            long groupAttempt) {}

    /**
     * The job's relation to those that it has replaced or that replace it.
     *
     * @param orderId jobs get slots in this order. It is the id of the job that a user has submitted
     * @param formerLossWatermark where the job's rows ended when release 0.5.0 or an earlier one continued it after a loss
     *     of input; otherwise {@link Watermarks#MIN}
     */
    public record Lineage(
            long orderId,
            @Nullable Succession predecessor,
            @Nullable Succession successor,
            long formerLossWatermark) {
        public Lineage(long orderId, @Nullable Succession predecessor, @Nullable Succession successor) {
            this(orderId, predecessor, successor, Watermarks.MIN);
        }
    }

    static Job createJob(long id, JobDefinition definition, long timeMs) {
        return new Job(
                id,
                id,
                timeMs,
                definition,
                new Attempt(0, RecordCounts.ZERO, JobState.WAITING_FOR_SLOTS, "", null, 0),
                JobProgress.createEmpty(timeMs),
                AttemptHistory.EMPTY,
                Fence.NONE,
                new Lineage(id, null, null));
    }

    Job createSecondCopy(long copyId) {
        Job copy = createJob(copyId, definition, submittedAtMs);
        return new Job(copyId, id, submittedAtMs, definition, copy.attempt, progress, copy.history, fence, lineage);
    }

    /** 0 or 1. */
    public int findCopyIndex() {
        return id == firstCopyId ? 0 : 1;
    }

    /** The job's name, and which copy this is if it has two. */
    public String describeCopy() {
        return spec().name() + (spec().replicas() > 1 ? " copy=" + findCopyIndex() : "");
    }

    /** Both copies must read the same offsets, so the second starts from the commit in which the first records them. */
    public boolean awaitsFirstCopy() {
        return id != firstCopyId && findCommittedEpoch().epoch() == 0;
    }

    public JobSpec spec() {
        return definition.spec();
    }

    public JobState state() {
        return attempt.state();
    }

    public CommittedEpoch findCommittedEpoch() {
        return progress.committed();
    }

    /** Whether the job runs or waits to run. */
    public boolean needsSlots() {
        return state().occupiesSlots() || state() == JobState.WAITING_FOR_SLOTS;
    }

    /** The tasks that hold slots now. */
    public @Nullable TaskGroup findActiveGroup() {
        return state().occupiesSlots() ? attempt.group() : null;
    }

    /** Every row and correction up to this watermark is committed. */
    public long findEmittedWatermark() {
        return EmitPosition.findLowestTime(
                findCommittedEpoch().emitPositions(), findCommittedEpoch().watermark(), true);
    }

    /** Every row up to this watermark is committed. Corrections may lag behind it. */
    public long findRowWatermark() {
        return EmitPosition.findLowestTime(
                findCommittedEpoch().emitPositions(), findCommittedEpoch().watermark(), false);
    }

    /** Whether the job is still checking its read-back. It has then written no row since its start. */
    public boolean checksStart() {
        return !definition.checksAllInput() && findCommittedEpoch().watermark() < definition.findCheckUntilMs();
    }

    /** The time of the job's first rows. A rebuild of its state has replaced that in its definition. */
    public long findFirstStartMs() {
        Succession predecessor = lineage.predecessor();
        return predecessor != null ? predecessor.overlapFromMs() : LatestStart.findSubmittedStartMs(this);
    }

    /** What the job's attempts run now. */
    public JobDefinition findRunningDefinition() {
        return fence.pendingSwitch() == null
                ? definition
                : fence.pendingSwitch().definition();
    }

    /** The stages of the definition, and those that run until the pending switch. */
    public List<JobDefinition.Stage> listAllStages() {
        return Stream.concat(
                        definition.stages().stream(),
                        findRunningDefinition().stages().stream()
                                .filter(stage -> definition.findStage(stage.stageId()) == null))
                .toList();
    }

    /** The fields that the job reads, and in which none of its records has had a value. */
    public List<String> listAbsentFields() {
        return spec().listInputFields().stream()
                .filter(field -> !progress.hasValueByField().getOrDefault(field, true))
                .toList();
    }

    /** Takes over what the copies share. A copy that runs no tasks also follows the other's commits. */
    Job followCopy(Job other) {
        Job job = replaceSharedParts(other.definition, other.fence);
        return (state().occupiesSlots() && !awaitsFirstCopy() ? job : job.adoptCommit(other))
                .publishWatermark(other.progress.visibleWatermark());
    }

    Job adoptCommit(Job other) {
        return replaceProgress(progress.adoptCommit(other.progress, COMMIT_ORDER.compare(this, other) < 0));
    }

    Job replaceLineage(Lineage newLineage) {
        return new Job(id, firstCopyId, submittedAtMs, definition, attempt, progress, history, fence, newLineage);
    }

    Job replaceFence(Fence newFence) {
        return replaceSharedParts(definition, newFence);
    }

    public Job replaceDefinition(JobDefinition newDefinition) {
        return replaceSharedParts(newDefinition, fence);
    }

    Job beginAttempt(long number, Change.BeginAttempt change) {
        if (state().hasEnded()
                || change.state() == JobState.RUNNING
                || (change.state() == JobState.RECOVERING) != (change.group() != null)) {
            throw new IllegalStateException("jobId=" + id + " cannot change from " + state() + " to " + change.state());
        }
        boolean keepsGroup = change.state() == JobState.WAITING_FOR_SLOTS || change.keepsState();
        Attempt next = new Attempt(
                number,
                progress.counts(),
                change.state(),
                change.reason(),
                keepsGroup ? attempt.group() : change.group(),
                keepsGroup ? attempt.groupAttempt() : number);
        return replaceOwnParts(next, progress, history.addAttempt(change));
    }

    /** Ignores a commit of another attempt, so the order of the log settles a race between a commit and a restart. */
    Job commitEpoch(Change.CommitEpoch change) {
        if (change.attempt() != attempt.number()
                || !state().occupiesSlots()
                || change.epoch() <= findCommittedEpoch().epoch()) {
            return this;
        }
        JobProgress next = progress.addCommit(change, findRunningDefinition(), attempt.baseCounts());
        if (state() == JobState.RUNNING) {
            return replaceProgress(next);
        }
        Attempt running = new Attempt(
                attempt.number(), attempt.baseCounts(), JobState.RUNNING, "", attempt.group(), attempt.groupAttempt());
        return replaceOwnParts(
                running, next, history.recordStall(Math.max(0, change.timeMs() - progress.commitTimeMs())));
    }

    public Job withoutCheckpoints() {
        return replaceProgress(progress.replaceCheckpoints(List.of()));
    }

    Job inheritCheckpoints(Job parent) {
        return replaceProgress(
                progress.replaceCheckpoints(parent.findCommittedEpoch().checkpoints())
                        .discardCommit());
    }

    Job limitEndOffsets(Map<Integer, Long> maxOffsets) {
        return replaceProgress(progress.replaceCheckpoints(findCommittedEpoch().checkpoints().stream()
                .map(checkpoint ->
                        checkpoint.limitEndOffset(maxOffsets.getOrDefault(checkpoint.partition(), Long.MAX_VALUE)))
                .toList()));
    }

    Job discardCommit() {
        return replaceProgress(progress.discardCommit());
    }

    Job reopenJob() {
        Attempt suspended =
                new Attempt(attempt.number(), progress.counts(), JobState.SUSPENDED, "", null, attempt.groupAttempt());
        return replaceOwnParts(suspended, progress.replaceVisibleWatermark(Watermarks.MIN), history);
    }

    Job recordRestartPhases(RestartPhases phases) {
        return replaceOwnParts(attempt, progress, history.recordPhases(phases));
    }

    Job replaceWatermarks(WatermarkHistory watermarks) {
        return replaceOwnParts(attempt, progress, history.replaceWatermarks(watermarks));
    }

    Job addRestartCount(long count) {
        return replaceOwnParts(attempt, progress, history.addRestartCount(count));
    }

    Job publishWatermark(long watermark) {
        return replaceVisibleWatermark(Math.max(watermark, progress.visibleWatermark()));
    }

    Job replaceVisibleWatermark(long watermark) {
        return replaceProgress(progress.replaceVisibleWatermark(watermark));
    }

    private Job replaceProgress(JobProgress newProgress) {
        return replaceOwnParts(attempt, newProgress, history);
    }

    private Job replaceOwnParts(Attempt newAttempt, JobProgress newProgress, AttemptHistory newHistory) {
        return new Job(id, firstCopyId, submittedAtMs, definition, newAttempt, newProgress, newHistory, fence, lineage);
    }

    private Job replaceSharedParts(JobDefinition newDefinition, Fence newFence) {
        Job job = new Job(id, firstCopyId, submittedAtMs, newDefinition, attempt, progress, history, newFence, lineage);
        return job.replaceProgress(progress.retainPositions(job.findRunningDefinition()));
    }
}
