package dev.gangway.coordinator.update;

import static java.util.Objects.requireNonNull;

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
    /** Retention continues until the log has the update's pin. */
    private static final long DELETION_MARGIN_MS = 5_000;

    private final Job job;
    private final long missingThroughMs;
    private final boolean isInputReported;

    /** {@code firstCopy} is the job before the update. */
    public DiscardedState(Metadata metadata, ShardHealth health, Job firstCopy) {
        job = metadata.findNewestCopy(firstCopy);
        TopicInfo input = metadata.getTopic(job.definition().inputTopicId()).info();
        long deletedThroughMs = health.estimateDeletedThroughMs(metadata, input);
        missingThroughMs = Math.max(
                deletedThroughMs == Watermarks.MIN ? deletedThroughMs : deletedThroughMs + DELETION_MARGIN_MS,
                InputRange.findWriterGapMs(metadata, input.id(), unused -> Watermarks.MIN));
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
            if (!isInputReported && !isBackfill()) {
                throw new AdminException(
                        AdminError.Kind.UNAVAILABLE,
                        "the log has not reported which input of topic "
                                + job.spec().source().topic() + " it retains");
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
        return missingThroughMs == Watermarks.MIN || readFromMs > missingThroughMs
                ? null
                : "computing it needs the input from " + Instant.ofEpochMilli(readFromMs) + " on, but topic "
                        + job.spec().source().topic() + " is complete only after about "
                        + Instant.ofEpochMilli(missingThroughMs);
    }

    /** About the first window end of the new {@code stage}, if missing input delays that. Otherwise null. */
    @Nullable
    Instant findDelayedStart(JobDefinition update, JobDefinition.Stage stage) {
        JobSpec.Window window = update.findWindow(stage.stageId());
        long exactFromMs = update.findFirstExactRowMs(window, missingThroughMs);
        return stage.bootstrapping() && exactFromMs > window.findRowTime(stage.historyStart())
                ? Instant.ofEpochMilli(Math.min(exactFromMs, window.findRowTime(findSwitchMs())))
                : null;
    }

    private long findSwitchMs() {
        return Math.max(job.findCommittedEpoch().watermark(), job.definition().startMs());
    }

    private boolean isBackfill() {
        return job.spec().source().mode() == JobSpec.Mode.BACKFILL;
    }
}
