package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.cluster.Deployment.CommittedEpoch;
import dev.gangway.protocol.cluster.EmitPosition;
import dev.gangway.protocol.cluster.RecordCounts;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The last commit of one copy of a job.
 *
 * @param visibleWatermark consumers see every row up to it
 * @param counts the job's records below the committed watermark
 * @param hasValueByField whether any record has had a value; only of the input fields that the job has read in some record
 * @param inputDeletedThroughMs the largest append time of input that the job would have read when it started, but
 *     that retention had deleted; or {@link Watermarks#MIN}
 */
public record JobProgress(
        CommittedEpoch committed,
        long commitTimeMs,
        long visibleWatermark,
        RecordCounts counts,
        Map<String, Boolean> hasValueByField,
        long inputDeletedThroughMs) {

    static JobProgress createEmpty(long timeMs) {
        return new JobProgress(
                new CommittedEpoch(0, 0, Watermarks.MIN, List.of(), List.of()),
                timeMs,
                Watermarks.MIN,
                RecordCounts.ZERO,
                Map.of(),
                Watermarks.MIN);
    }

    /** {@code running} is the definition that the attempt runs, and {@code baseCounts} are the totals at its start. */
    JobProgress addCommit(Change.CommitEpoch change, JobDefinition running, RecordCounts baseCounts) {
        return new JobProgress(
                new CommittedEpoch(
                        change.attempt(),
                        change.epoch(),
                        change.watermark(),
                        mergeCheckpoints(change.checkpoints(), running.inputPartitionCount()),
                        change.emitPositions()),
                change.timeMs(),
                visibleWatermark,
                baseCounts.addCounts(change.counts()),
                mergeFieldValues(change, running.spec()),
                Math.max(inputDeletedThroughMs, change.inputDeletedThroughMs()));
    }

    private List<SourceCheckpoint> mergeCheckpoints(List<SourceCheckpoint> renewed, int partitionCount) {
        if (renewed.isEmpty()) {
            return committed.checkpoints();
        }
        SourceCheckpoint[] byPartition = committed.checkpoints().toArray(new SourceCheckpoint[partitionCount]);
        for (SourceCheckpoint checkpoint : renewed) {
            byPartition[checkpoint.partition()] = checkpoint;
        }
        return List.of(byPartition);
    }

    private Map<String, Boolean> mergeFieldValues(Change.CommitEpoch change, JobSpec spec) {
        List<String> absentFields = change.absentFields();
        if (absentFields == null || change.counts().valid() == 0) {
            return hasValueByField;
        }
        Map<String, Boolean> merged = new TreeMap<>();
        for (String field : spec.listInputFields()) {
            merged.put(field, !absentFields.contains(field) || hasValueByField.getOrDefault(field, false));
        }
        return merged;
    }

    /**
     * The changelogs and rows are shared, so either copy can start from the newer of their commits, and each lagging key
     * group from the further of its positions. The result keeps this copy's commit time and visible watermark.
     */
    JobProgress adoptCommit(JobProgress other, boolean isBehind) {
        JobProgress newer = isBehind ? other : this;
        CommittedEpoch older = isBehind ? committed : other.committed;
        CommittedEpoch base = newer.committed;
        // The keys are the positions without their times.
        Map<EmitPosition, Long> olderTimes = new HashMap<>();
        older.emitPositions().forEach(position -> olderTimes.put(position.replaceTime(0), position.emittedThrough()));
        List<EmitPosition> positions = base.emitPositions().stream()
                .map(position -> position.replaceTime(Math.max(
                        position.emittedThrough(),
                        olderTimes.getOrDefault(position.replaceTime(0), older.watermark()))))
                .filter(position -> position.emittedThrough() < base.watermark())
                .toList();
        return new JobProgress(
                new CommittedEpoch(
                        base.attempt(),
                        Math.max(base.epoch(), older.epoch()),
                        base.watermark(),
                        base.checkpoints(),
                        positions),
                commitTimeMs,
                visibleWatermark,
                newer.counts,
                newer.hasValueByField,
                newer.inputDeletedThroughMs);
    }

    /** Removes the positions of the stages that {@code running} lacks. */
    JobProgress retainPositions(JobDefinition running) {
        return replaceLists(
                committed.checkpoints(),
                committed.emitPositions().stream()
                        .filter(position -> running.findStage(position.stageId()) != null)
                        .toList());
    }

    JobProgress replaceCheckpoints(List<SourceCheckpoint> checkpoints) {
        return replaceLists(checkpoints, committed.emitPositions());
    }

    /** The checkpoints stay for their end offsets, and pin all input. */
    JobProgress discardCommit() {
        List<SourceCheckpoint> checkpoints = committed.checkpoints().stream()
                .map(checkpoint -> new SourceCheckpoint(checkpoint.partition(), 0, checkpoint.state()))
                .toList();
        return replaceCommit(new CommittedEpoch(0, 0, Watermarks.MIN, checkpoints, List.of()), visibleWatermark);
    }

    JobProgress replaceVisibleWatermark(long watermark) {
        return replaceCommit(committed, watermark);
    }

    private JobProgress replaceLists(List<SourceCheckpoint> checkpoints, List<EmitPosition> positions) {
        return replaceCommit(
                new CommittedEpoch(
                        committed.attempt(), committed.epoch(), committed.watermark(), checkpoints, positions),
                visibleWatermark);
    }

    private JobProgress replaceCommit(CommittedEpoch newCommitted, long newVisibleWatermark) {
        return new JobProgress(
                newCommitted, commitTimeMs, newVisibleWatermark, counts, hasValueByField, inputDeletedThroughMs);
    }
}
