package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.RestartPhases;
import dev.gangway.protocol.admin.Succession;
import dev.gangway.protocol.cluster.Deployment.CommittedEpoch;
import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.cluster.RecordCounts;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.job.FormerWindow;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
        Progress progress,
        History history,
        Fence fence,
        Lineage lineage) {
    /** The copy that is further ahead comes last. */
    public static final Comparator<Job> COMMIT_ORDER = Comparator.comparing(
                    (Job job) -> job.findCommittedEpoch().epoch() > 0)
            .thenComparingLong(job -> job.findCommittedEpoch().watermark())
            .thenComparingLong(Job::findEmittedWatermark);

    /** For failures and for planned restarts each, so that those displace no failure. */
    private static final int MAX_RECENT_RESTARTS = 10;

    /**
     * The current attempt. Only that of a job that holds slots has tasks.
     *
     * @param baseCounts the job's totals when the attempt began
     * @param group the tasks; while the job waits for slots, those of the last attempt that had tasks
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
     * The last commit.
     *
     * @param visibleWatermark consumers see every row up to it
     * @param counts the job's records below the committed watermark
     * @param hasValueByField whether any record has had a value; only of the input fields that the job has read in some record
     * @param inputDeletedThroughMs the largest append time of input that the job would have read when it started, but
     *     that retention had deleted; or {@link Watermarks#MIN}
     */
    public record Progress(
            CommittedEpoch committed,
            long commitTimeMs,
            long visibleWatermark,
            RecordCounts counts,
            Map<String, Boolean> hasValueByField,
            long inputDeletedThroughMs) {
        Progress replaceCommit(CommittedEpoch newCommitted, long newVisibleWatermark) {
            return new Progress(
                    newCommitted, commitTimeMs, newVisibleWatermark, counts, hasValueByField, inputDeletedThroughMs);
        }
    }

    /**
     * What the job has been through.
     *
     * @param groupCount the attempts that had tasks
     * @param watermarks only the first copy has samples
     */
    public record History(
            long groupCount, long restartCount, List<JobStatus.Restart> recentRestarts, WatermarkHistory watermarks) {
        History replaceRestarts(long newGroupCount, long newRestartCount, List<JobStatus.Restart> restarts) {
            return new History(newGroupCount, newRestartCount, restarts, watermarks);
        }
    }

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
                new Progress(
                        new CommittedEpoch(0, 0, Watermarks.MIN, List.of(), List.of()),
                        timeMs,
                        Watermarks.MIN,
                        RecordCounts.ZERO,
                        Map.of(),
                        Watermarks.MIN),
                new History(0, 0, List.of(), WatermarkHistory.EMPTY),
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

    /** The one of {@code bootstraps} that computes {@code stage}. A stage that is added during a bootstrap waits for the next one. */
    public static @Nullable Job findBootstrap(List<Job> bootstraps, JobDefinition.Stage stage) {
        return bootstraps.stream()
                .filter(bootstrap -> bootstrap.definition.findStage(stage.stageId()) != null)
                .findFirst()
                .orElse(null);
    }

    /** The watermark up to which {@code bootstraps} have committed the rows of {@code stage}, or {@link Watermarks#MIN}. */
    public static long findBootstrappedWatermark(List<Job> bootstraps, JobDefinition.Stage stage) {
        Job bootstrap = findBootstrap(bootstraps, stage);
        return bootstrap != null ? bootstrap.findEmittedWatermark() : Watermarks.MIN;
    }

    /** Returns at most {@code watermark}, and less if a stage that {@code bootstraps} or later ones compute lacks rows up to it. */
    public long limitToBootstrappedRows(long watermark, List<Job> bootstraps) {
        long limit = watermark;
        for (JobDefinition version : List.of(definition, findRunningDefinition())) {
            for (JobDefinition.Stage stage : version.listBootstrappingStages()) {
                long startMs = version.findWindow(stage.stageId()).findRowTime(stage.historyStart());
                limit = Math.min(limit, Math.max(startMs, findBootstrappedWatermark(bootstraps, stage)));
            }
        }
        return limit;
    }

    /** This bootstrap stops at the first end of a former stage that still writes rows; {@link Watermarks#MAX} without one. */
    public long findBootstrapEndWatermark() {
        return definition.parentId() == 0
                ? Watermarks.MAX
                : definition.stages().stream()
                        .filter(stage -> !stage.isRetired())
                        .flatMap(stage -> Stream.ofNullable(spec().findStageEnd(stage.stageId())))
                        .mapToLong(FormerWindow::endMs)
                        .reduce(Watermarks.MAX, Math::min);
    }

    /** Whether the job is still checking its read-back. It has then written no row since its start. */
    public boolean checksStart() {
        return findCommittedEpoch().watermark() < definition.findCheckUntilMs();
    }

    /** Whether the job has started again, and has found that retention deleted input that its corrections would need. */
    public boolean lacksCorrectionInput() {
        return checksStart()
                && !definition
                        .limitCorrections(progress.inputDeletedThroughMs())
                        .equals(definition);
    }

    /** Whether the job's next rows may depend on input that was lost before its upgrade. */
    public boolean dependsOnFormerLoss() {
        return lineage.formerLossWatermark() != Watermarks.MIN
                && definition.findReadFromMs(progress.visibleWatermark()) <= lineage.formerLossWatermark();
    }

    /** Whether the commit continues only under the watermark rules of release 0.2.0, which this release does not have. */
    public boolean hasLegacyWatermark() {
        JobSpec.Source source = spec().source();
        return findCommittedEpoch().epoch() > 0
                && source.mode() == JobSpec.Mode.LIVE
                && source.eventTimeField() != null
                && !source.decoding().readsOutput()
                && findCommittedEpoch().checkpoints().stream().anyMatch(SourceCheckpoint::hasLegacyWatermark);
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

    /** Takes over what the copies share. A copy that runs no tasks also follows the other's commits. */
    Job followCopy(Job other) {
        Job job = new Job(
                        id,
                        firstCopyId,
                        submittedAtMs,
                        other.definition,
                        attempt,
                        progress,
                        history,
                        other.fence,
                        lineage)
                .removeUnusedPositions();
        return (state().occupiesSlots() && !awaitsFirstCopy() ? job : job.adoptCommit(other))
                .publishWatermark(other.progress.visibleWatermark());
    }

    /**
     * The changelogs and rows are shared, so either copy can start from the newer of their commits, and each lagging key
     * group from the further of its positions.
     */
    Job adoptCommit(Job other) {
        boolean behind = COMMIT_ORDER.compare(this, other) < 0;
        Progress newer = behind ? other.progress : progress;
        CommittedEpoch older = behind ? findCommittedEpoch() : other.findCommittedEpoch();
        CommittedEpoch base = newer.committed();
        // The keys are the positions without their times.
        Map<EmitPosition, Long> olderTimes = new HashMap<>();
        older.emitPositions().forEach(position -> olderTimes.put(position.replaceTime(0), position.emittedThrough()));
        List<EmitPosition> positions = base.emitPositions().stream()
                .map(position -> position.replaceTime(Math.max(
                        position.emittedThrough(),
                        olderTimes.getOrDefault(position.replaceTime(0), older.watermark()))))
                .filter(position -> position.emittedThrough() < base.watermark())
                .toList();
        Progress adopted = new Progress(
                new CommittedEpoch(
                        base.attempt(),
                        Math.max(base.epoch(), older.epoch()),
                        base.watermark(),
                        base.checkpoints(),
                        positions),
                progress.commitTimeMs(),
                progress.visibleWatermark(),
                newer.counts(),
                newer.hasValueByField(),
                newer.inputDeletedThroughMs());
        return new Job(id, firstCopyId, submittedAtMs, definition, attempt, adopted, history, fence, lineage);
    }

    Job replaceLineage(Lineage newLineage) {
        return new Job(id, firstCopyId, submittedAtMs, definition, attempt, progress, history, fence, newLineage);
    }

    Job replaceFence(Fence newFence) {
        return new Job(id, firstCopyId, submittedAtMs, definition, attempt, progress, history, newFence, lineage)
                .removeUnusedPositions();
    }

    public Job replaceDefinition(JobDefinition newDefinition) {
        return new Job(id, firstCopyId, submittedAtMs, newDefinition, attempt, progress, history, fence, lineage)
                .removeUnusedPositions();
    }

    private Job removeUnusedPositions() {
        CommittedEpoch old = findCommittedEpoch();
        List<EmitPosition> positions = old.emitPositions().stream()
                .filter(position -> findRunningDefinition().findStage(position.stageId()) != null)
                .toList();
        CommittedEpoch kept =
                new CommittedEpoch(old.attempt(), old.epoch(), old.watermark(), old.checkpoints(), positions);
        return new Job(
                id,
                firstCopyId,
                submittedAtMs,
                definition,
                attempt,
                progress.replaceCommit(kept, progress.visibleWatermark()),
                history,
                fence,
                lineage);
    }

    Job beginAttempt(long number, Change.BeginAttempt change) {
        if (state().hasEnded()
                || change.state() == JobState.RUNNING
                || (change.state() == JobState.RECOVERING) != (change.group() != null)) {
            throw new IllegalStateException("jobId=" + id + " cannot change from " + state() + " to " + change.state());
        }
        boolean keepsGroup = change.state() == JobState.WAITING_FOR_SLOTS;
        Attempt next = new Attempt(
                number,
                progress.counts(),
                change.state(),
                change.reason(),
                keepsGroup ? attempt.group() : change.group(),
                keepsGroup ? attempt.groupAttempt() : number);
        List<JobStatus.Restart> restarts = new ArrayList<>(history.recentRestarts());
        if (change.restart() != null) {
            restarts.add(change.restart());
            boolean planned = change.restart().planned();
            List<JobStatus.Restart> sameKind = restarts.stream()
                    .filter(restart -> restart.planned() == planned)
                    .toList();
            if (sameKind.size() > MAX_RECENT_RESTARTS) {
                restarts.remove(sameKind.get(0));
            }
        }
        History newHistory = history.replaceRestarts(
                history.groupCount() + (change.group() == null ? 0 : 1),
                history.restartCount() + (change.restart() == null ? 0 : 1),
                List.copyOf(restarts));
        return new Job(id, firstCopyId, submittedAtMs, definition, next, progress, newHistory, fence, lineage);
    }

    /** Ignores a commit of another attempt, so the order of the log settles a race between a commit and a restart. */
    Job commitEpoch(Change.CommitEpoch change) {
        if (change.attempt() != attempt.number()
                || !state().occupiesSlots()
                || change.epoch() <= findCommittedEpoch().epoch()) {
            return this;
        }
        CommittedEpoch next = new CommittedEpoch(
                change.attempt(),
                change.epoch(),
                change.watermark(),
                mergeCheckpoints(change.checkpoints()),
                change.emitPositions());
        Progress newProgress = new Progress(
                next,
                change.timeMs(),
                progress.visibleWatermark(),
                attempt.baseCounts().addCounts(change.counts()),
                mergeFieldValues(change),
                Math.max(progress.inputDeletedThroughMs(), change.inputDeletedThroughMs()));
        if (state() == JobState.RUNNING) {
            return new Job(id, firstCopyId, submittedAtMs, definition, attempt, newProgress, history, fence, lineage);
        }
        Attempt running = new Attempt(
                attempt.number(), attempt.baseCounts(), JobState.RUNNING, "", attempt.group(), attempt.groupAttempt());
        return new Job(
                id,
                firstCopyId,
                submittedAtMs,
                definition,
                running,
                newProgress,
                recordStall(change.timeMs()),
                fence,
                lineage);
    }

    private Map<String, Boolean> mergeFieldValues(Change.CommitEpoch change) {
        List<String> absentFields = change.absentFields();
        if (absentFields == null || change.counts().valid() == 0) {
            return progress.hasValueByField();
        }
        Map<String, Boolean> merged = new TreeMap<>();
        for (String field : findRunningDefinition().spec().listInputFields()) {
            merged.put(
                    field,
                    !absentFields.contains(field) || progress.hasValueByField().getOrDefault(field, false));
        }
        return merged;
    }

    /** The fields that the job reads, and in which none of its records has had a value. */
    public List<String> listAbsentFields() {
        return spec().listInputFields().stream()
                .filter(field -> !progress.hasValueByField().getOrDefault(field, true))
                .toList();
    }

    public Job withoutCheckpoints() {
        return replaceCheckpoints(List.of());
    }

    Job inheritCheckpoints(Job parent) {
        return replaceCheckpoints(parent.findCommittedEpoch().checkpoints()).discardCommit();
    }

    Job limitEndOffsets(Map<Integer, Long> maxOffsets) {
        return replaceCheckpoints(findCommittedEpoch().checkpoints().stream()
                .map(checkpoint ->
                        checkpoint.limitEndOffset(maxOffsets.getOrDefault(checkpoint.partition(), Long.MAX_VALUE)))
                .toList());
    }

    private Job replaceCheckpoints(List<SourceCheckpoint> checkpoints) {
        CommittedEpoch old = findCommittedEpoch();
        CommittedEpoch replaced =
                new CommittedEpoch(old.attempt(), old.epoch(), old.watermark(), checkpoints, old.emitPositions());
        Progress newProgress = progress.replaceCommit(replaced, progress.visibleWatermark());
        return new Job(id, firstCopyId, submittedAtMs, definition, attempt, newProgress, history, fence, lineage);
    }

    /** The checkpoints stay for their end offsets, and pin all input. */
    Job discardCommit() {
        List<SourceCheckpoint> checkpoints = findCommittedEpoch().checkpoints().stream()
                .map(checkpoint -> new SourceCheckpoint(checkpoint.partition(), 0, checkpoint.state()))
                .toList();
        Progress newProgress = progress.replaceCommit(
                new CommittedEpoch(0, 0, Watermarks.MIN, checkpoints, List.of()), progress.visibleWatermark());
        return new Job(id, firstCopyId, submittedAtMs, definition, attempt, newProgress, history, fence, lineage);
    }

    Job reopenJob() {
        Attempt suspended =
                new Attempt(attempt.number(), progress.counts(), JobState.SUSPENDED, "", null, attempt.groupAttempt());
        return new Job(
                id,
                firstCopyId,
                submittedAtMs,
                definition,
                suspended,
                progress.replaceCommit(findCommittedEpoch(), Watermarks.MIN),
                history,
                fence,
                lineage);
    }

    Job recordRestartPhases(RestartPhases phases) {
        List<JobStatus.Restart> restarts = new ArrayList<>(history.recentRestarts());
        JobStatus.Restart last = restarts.remove(restarts.size() - 1);
        restarts.add(last.withTimings(last.stallMs(), phases));
        History newHistory =
                history.replaceRestarts(history.groupCount(), history.restartCount(), List.copyOf(restarts));
        return new Job(id, firstCopyId, submittedAtMs, definition, attempt, progress, newHistory, fence, lineage);
    }

    Job replaceWatermarks(WatermarkHistory watermarks) {
        History newHistory =
                new History(history.groupCount(), history.restartCount(), history.recentRestarts(), watermarks);
        return new Job(id, firstCopyId, submittedAtMs, definition, attempt, progress, newHistory, fence, lineage);
    }

    Job addRestartCount(long count) {
        History newHistory =
                history.replaceRestarts(history.groupCount(), history.restartCount() + count, history.recentRestarts());
        return new Job(id, firstCopyId, submittedAtMs, definition, attempt, progress, newHistory, fence, lineage);
    }

    Job publishWatermark(long watermark) {
        return replaceVisibleWatermark(Math.max(watermark, progress.visibleWatermark()));
    }

    Job replaceVisibleWatermark(long watermark) {
        Progress newProgress = progress.replaceCommit(findCommittedEpoch(), watermark);
        return new Job(id, firstCopyId, submittedAtMs, definition, attempt, newProgress, history, fence, lineage);
    }

    private List<SourceCheckpoint> mergeCheckpoints(List<SourceCheckpoint> renewed) {
        if (renewed.isEmpty()) {
            return findCommittedEpoch().checkpoints();
        }
        SourceCheckpoint[] byPartition =
                findCommittedEpoch().checkpoints().toArray(new SourceCheckpoint[definition.inputPartitionCount()]);
        for (SourceCheckpoint checkpoint : renewed) {
            byPartition[checkpoint.partition()] = checkpoint;
        }
        return List.of(byPartition);
    }

    private History recordStall(long commitTimeMs) {
        long stallMs = Math.max(0, commitTimeMs - progress.commitTimeMs());
        List<JobStatus.Restart> restarts = history.recentRestarts().stream()
                .map(restart -> restart.stallMs() != null ? restart : restart.withTimings(stallMs, null))
                .toList();
        return history.replaceRestarts(history.groupCount(), history.restartCount(), restarts);
    }
}
