package dev.gangway.coordinator.update;

import static dev.gangway.coordinator.lifecycle.StageBootstraps.DELETION_MARGIN_MS;
import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.lifecycle.ContinuationLimits;
import dev.gangway.coordinator.lifecycle.JobSwitches;
import dev.gangway.coordinator.metadata.InputRange;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.shard.ShardHealth;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Finds the window state that an update discards, and that retained input cannot compute again. Without such state, the topics
 * skip no row, and the previous file undoes the update.
 */
public final class DiscardedState {
    private final Job job;
    private final long missingThroughMs;
    /** Unlike {@code missingThroughMs}, a lower bound. */
    private final long minMissingThroughMs;

    /** Whether input is missing that was there when the job began to read. */
    private final boolean hasLostInput;

    private final boolean isInputReported;

    /** {@code firstCopy} is the job before the update. */
    public DiscardedState(Metadata metadata, ShardHealth health, Job firstCopy) {
        job = metadata.findNewestCopy(firstCopy);
        TopicInfo input = metadata.getTopic(job.definition().inputTopicId()).info();
        long deletedThroughMs = health.estimateDeletedThroughMs(metadata, input);
        long writerGapMs = InputRange.findWriterGapMs(metadata, input.id(), unused -> Watermarks.MIN);
        minMissingThroughMs = Math.max(health.findReportedDeletionMs(metadata, input), writerGapMs);
        missingThroughMs = Math.max(
                deletedThroughMs == Watermarks.MIN ? deletedThroughMs : deletedThroughMs + DELETION_MARGIN_MS,
                writerGapMs);
        hasLostInput = deletedThroughMs > InputRange.findRange(metadata, job).missingThroughMs();
        isInputReported = input.shardIds().stream()
                .map(metadata::findShard)
                .allMatch(shard -> shard != null && health.isServing(shard));
    }

    /** Refuses {@code update} if it discards such state. */
    public void requireNone(JobDefinition update) {
        for (JobSpec.Window window : job.spec().windows()) {
            String cause = describeLoss(update, window);
            if (cause == null) {
                continue;
            }
            if (!isBackfill()) {
                requireReportedInput();
            }
            String remedy = isBackfill()
                    ? "Submit the changed file as a new backfill"
                    : update.spec().findWindow(window.outputTopic()) == null
                            ? "To silence the stage and keep its state, give it a having that no row satisfies"
                            : "Add the changed rule with a new output, and remove this stage once that has complete windows";
            throw new AdminException(
                    AdminError.Kind.INVALID,
                    "the update discards the state of the window stage " + window.outputTopic()
                            + ", and no update could undo that: " + cause + ". " + remedy
                            + "; or pass --discard-state");
        }
    }

    private void requireReportedInput() {
        if (!isInputReported) {
            throw new AdminException(
                    AdminError.Kind.UNAVAILABLE,
                    "the log has not reported which input of topic "
                            + job.spec().source().topic() + " it retains");
        }
    }

    /** Refuses {@code live}, which continues the finished backfill, if it cannot compute the state that the backfill had. */
    public void requireContinuationInput(Metadata metadata, JobDefinition live) {
        String cause = describeContinuationLoss(metadata, live);
        if (cause != null) {
            requireReportedInput();
            throw new AdminException(
                    AdminError.Kind.INVALID,
                    "the backfill cannot continue as a live job with its state, and no update could undo that: " + cause
                            + ". Send the input again and submit a new job; or pass --discard-state");
        }
    }

    /** Why {@code live} lacks state that the finished backfill had, or null. */
    @Nullable
    String describeContinuationLoss(Metadata metadata, JobDefinition live) {
        // Only the continuation's fence finds the end of the rows. It follows the last event.
        long maxEventTimeMs = LiveContinuation.findMaxEventTimeMs(job);
        long startMs =
                Math.max(live.startMs(), maxEventTimeMs == Watermarks.MAX ? job.submittedAtMs() : maxEventTimeMs);
        JobSpec spec = ContinuationLimits.suspendLimits(
                metadata, job, live.spec().completeSwitch(startMs, job.submittedAtMs(), 0), startMs);
        return hasLostInput
                ? describeMissingInput(live.replaceSpec(spec)
                        .restartAt(startMs, live.mapChangelogIds())
                        .findReadFromMs())
                : null;
    }

    /** Why the state of the job's stage {@code window} is lost, or that of its replacement cannot be computed. Otherwise null. */
    @Nullable
    String describeLoss(JobDefinition update, JobSpec.Window window) {
        JobDefinition old = job.definition();
        JobDefinition.Stage stage = requireNonNull(old.findStage(window.stageId()));
        if (update.spec().findWindow(window.stageId()) != null
                || !JobSwitches.needsSwitch(job)
                || stage.historyStart() == JobDefinition.Stage.NEXT_SWITCH) {
            return null;
        }
        if (isBackfill()) {
            return "a backfill that has begun computes no stage again";
        }
        long nextRowMs = Math.max(findSwitchMs(), window.findRowTime(stage.historyStart()));
        JobSpec.Window replacement = update.spec().findWindow(window.outputTopic());
        // Removing a stage that is being computed is the remedy for its failure.
        long readFromMs = Math.min(
                stage.bootstrapping() ? Long.MAX_VALUE : old.findReadFromMs(window, nextRowMs),
                replacement == null ? Long.MAX_VALUE : update.findReadFromMs(replacement, nextRowMs));
        return describeMissingInput(readFromMs);
    }

    private @Nullable String describeMissingInput(long readFromMs) {
        return missingThroughMs == Watermarks.MIN || readFromMs > missingThroughMs
                ? null
                : "computing it needs the input from " + Instant.ofEpochMilli(readFromMs) + " on, but topic "
                        + job.spec().source().topic() + " is complete only after about "
                        + Instant.ofEpochMilli(missingThroughMs);
    }

    /**
     * Starts each stage that {@code update} adds with the first window that the deleted input allows. A stage starts empty at the
     * switch if a bootstrap would start later. That cannot be left to the bootstrap: a job that lags has passed the switch by then.
     */
    public JobDefinition limitStarts(JobDefinition update) {
        long watermark = job.findCommittedEpoch().watermark();
        boolean canStartEmpty = JobSwitches.hasStarted(job) && watermark >= update.startMs();
        return update.replaceStages(stage -> {
            if (!stage.bootstrapping() || job.definition().findStage(stage.stageId()) != null) {
                return stage;
            } else if (findDelayedStart(update, stage) != null) {
                requireReportedInput();
            }
            if (minMissingThroughMs == Watermarks.MIN || mayHavePendingRows(stage.outputTopicId())) {
                return stage;
            }
            long completeFromMs = update.findCompleteFromMs(stage, minMissingThroughMs);
            return canStartEmpty && completeFromMs > watermark
                    ? stage.replaceHistory(JobDefinition.Stage.NEXT_SWITCH, false)
                    : stage.limitStart(completeFromMs);
        });
    }

    /** Whether a bootstrap may still write earlier rows of the topic. */
    private boolean mayHavePendingRows(int outputTopicId) {
        return job.listAllStages().stream()
                .anyMatch(stage -> stage.bootstrapping() && stage.outputTopicId() == outputTopicId);
    }

    /** About the first window end of the new {@code stage}, if missing input delays that. Otherwise null. */
    @Nullable
    Instant findDelayedStart(JobDefinition update, JobDefinition.Stage stage) {
        JobSpec.Window window = update.findWindow(stage.stageId());
        if (stage.historyStart() == JobDefinition.Stage.NEXT_SWITCH) {
            return isBackfill() ? null : Instant.ofEpochMilli(window.findRowTime(findSwitchMs()));
        }
        long exactFromMs = update.findFirstExactRowMs(window, missingThroughMs);
        return stage.bootstrapping() && exactFromMs > window.findRowTime(stage.historyStart())
                ? Instant.ofEpochMilli(exactFromMs)
                : null;
    }

    private long findSwitchMs() {
        return Math.max(job.findCommittedEpoch().watermark(), job.definition().startMs());
    }

    private boolean isBackfill() {
        return job.spec().source().mode() == JobSpec.Mode.BACKFILL;
    }
}
