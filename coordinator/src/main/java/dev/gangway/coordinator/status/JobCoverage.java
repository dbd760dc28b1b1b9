package dev.gangway.coordinator.status;

import static dev.gangway.coordinator.lifecycle.MissingInput.formatTime;
import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.lifecycle.MissingInput;
import dev.gangway.coordinator.lifecycle.StageBootstraps;
import dev.gangway.coordinator.metadata.BootstrapProgress;
import dev.gangway.coordinator.metadata.Fence;
import dev.gangway.coordinator.metadata.InputRange;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.RowGap;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.coordinator.shard.ShardHealth;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.WindowEntry;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.FormerWindow;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.UpdateHistory;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Says which rows of a job are incomplete, missing or still being computed. */
final class JobCoverage {
    private JobCoverage() {}

    static List<JobStatus.Coverage> describeCoverage(Metadata metadata, ShardHealth health, Job job) {
        List<JobStatus.Coverage> limits =
                new ArrayList<>(MissingInput.describeLimits(metadata, InputRange.findRange(metadata, job)));
        List<Job> bootstraps = metadata.listBootstraps(job);
        long watermark = job.findCommittedEpoch().watermark();
        long legacyUntilMs = job.spec().source().decoding().rules().outputBatchTimesUntilMs();
        if (job.definition().rebuilt()
                && Math.max(Watermarks.MIN, job.definition().findReadFromMs()) < legacyUntilMs) {
            limits.add(new JobStatus.Coverage(
                    null,
                    Watermarks.findFirstTime(
                            legacyUntilMs,
                            Watermarks.MAX,
                            timeMs -> job.definition().findReadFromMs(timeMs) >= legacyUntilMs),
                    "the rebuilt state may have records until " + formatTime(legacyUntilMs)
                            + " that release 0.1.0 or 0.2.0 reported as malformed"));
        }
        for (JobSpec.Window window : job.spec().windows()) {
            JobDefinition.Stage stage = requireNonNull(job.definition().findStage(window.stageId()));
            long firstRowMs = window.findRowTime(
                            stage.historyStart() == JobDefinition.Stage.NEXT_SWITCH ? watermark : stage.historyStart())
                    + 1;
            Job bootstrap = BootstrapProgress.findBootstrap(bootstraps, stage);
            Topic input = metadata.findTopic(job.definition().inputTopicId());
            if (stage.bootstrapping()
                    && input != null
                    && !job.state().hasEnded()
                    && (bootstrap == null || !StageBootstraps.hasStarted(bootstrap))) {
                // Retention may have deleted more between the update and its pin, or since the reports that it had.
                long deletedThroughMs = health.findReportedDeletionMs(metadata, input.info());
                long exactFromMs = job.definition().findFirstExactRowMs(window, deletedThroughMs);
                firstRowMs = Math.max(firstRowMs, exactFromMs + 1);
            }
            String topic = window.outputTopic();
            if (watermark == Watermarks.MAX && stage.historyStart() == JobDefinition.Stage.NEXT_SWITCH) {
                limits.add(
                        new JobStatus.Coverage(
                                topic,
                                watermark,
                                topic
                                        + " gets no row of its new stage, because the backfill had read all input before the update took effect"));
            } else if (firstRowMs > Math.max(watermark, job.definition().startMs()) + 1) {
                limits.add(new JobStatus.Coverage(
                        topic,
                        firstRowMs,
                        topic + " gets its first row at window_end " + formatTime(firstRowMs)
                                + ", because the input of earlier windows is not available"));
            } else if (stage.bootstrapping() && job.state().hasEnded()) {
                limits.add(new JobStatus.Coverage(
                        topic,
                        watermark,
                        topic + " may lack rows after "
                                + formatTime(job.progress().visibleWatermark())
                                + ", because the job ended before that stage had caught up"));
            } else if (stage.bootstrapping()) {
                long bootstrappedMs = BootstrapProgress.findBootstrappedWatermark(bootstraps, stage);
                limits.add(new JobStatus.Coverage(
                        topic,
                        watermark,
                        topic + " is being computed from retained input, for rows from " + formatTime(firstRowMs)
                                + " on; that has reached " + formatTime(bootstrappedMs)));
            }
        }
        for (RowGap gap : RowGap.listGaps(job)) {
            // The line of a stage's first row already names a gap that has not passed.
            boolean isNamed = gap.throughMs() > watermark && job.spec().findWindow(gap.topic()) != null;
            if (gap.followsRows() && !isNamed && metadata.findTopic(gap.topic()) != null) {
                limits.add(new JobStatus.Coverage(
                        gap.topic(),
                        gap.throughMs(),
                        gap.topic() + " has no rows after window_end " + formatTime(gap.afterMs()) + " and up to "
                                + formatTime(gap.throughMs()) + ", because their input was not available"));
            }
        }
        for (JobDefinition.Stage stage : job.definition().listBootstrappingStages()) {
            FormerWindow end = job.spec().findStageEnd(stage.stageId());
            if (end != null && !job.state().hasEnded()) {
                limits.add(new JobStatus.Coverage(
                        end.window().outputTopic(),
                        watermark,
                        "the " + (stage.isRetired() ? "corrections" : "rows") + " of "
                                + end.window().outputTopic() + " up to window_end " + formatTime(end.endMs())
                                + " are being computed from retained input, by its former definition; that has reached "
                                + formatTime(BootstrapProgress.findBootstrappedWatermark(bootstraps, stage))));
            }
        }
        Fence.Switch pending = job.fence().pendingSwitch();
        if (pending != null && job.fence().defersSwitch()) {
            limits.add(new JobStatus.Coverage(
                    null,
                    pending.minEndWatermark(),
                    "the update takes effect after window_end " + formatTime(pending.minEndWatermark())
                            + ", because lookups may have answered up to it by a stage that ends"));
        }
        return limits;
    }

    static JobStatus.History describeHistory(Job job) {
        Decoding decoding = job.spec().source().decoding();
        UpdateHistory updates = decoding.updates();
        Map<String, Long> rowsAfterMs = new TreeMap<>();
        long submittedWindowCount = countSubmittedWindows(job.definition());
        for (JobSpec.Window window : job.spec().windows()) {
            JobDefinition.Stage stage = requireNonNull(job.definition().findStage(window.stageId()));
            long rowTime = job.definition().findRowsStartMs(stage);
            if (job.lineage().predecessor() != null) {
                rowTime = Math.max(rowTime, job.findFirstStartMs());
            }
            // Before cluster version 8, a new start could raise rowTime.
            if (job.definition().rebuilt() && window.stageId() <= submittedWindowCount) {
                rowTime = Math.min(rowTime, job.findFirstStartMs());
            }
            if (rowTime > Watermarks.MIN) {
                rowsAfterMs.put(window.outputTopic(), rowTime);
            }
            job.spec().formerWindows().stream()
                    .filter(former -> former.window().outputTopic().equals(window.outputTopic()))
                    .forEach(former -> rowsAfterMs.merge(window.outputTopic(), former.endMs(), Math::max));
        }
        return new JobStatus.History(
                updates.outOfOrderness(),
                updates.retentions(),
                updates.liveFromMs(),
                decoding.readsOutput(),
                rowsAfterMs,
                job.spec().source().schema(),
                describeFormerWindows(job.spec()),
                decoding.rules().version8FromMs(),
                updates.inputJumps());
    }

    /** Omits a definition that an update has replaced before its first window end. */
    private static List<JobStatus.FormerWindow> describeFormerWindows(JobSpec spec) {
        return spec.formerWindows().stream()
                .filter(former -> former.startMs() < former.endMs())
                .map(former -> new JobStatus.FormerWindow(
                        former.startMs(), former.endMs(), WindowEntry.createEntry(former.window())))
                .toList();
    }

    /** Every stage that an update has added or replaced has a higher id. A topic that was deleted since may be left out, but only an earlier release's stages lack a {@code correctionsStart}. */
    private static long countSubmittedWindows(JobDefinition definition) {
        return Stream.concat(
                        definition.listCurrentStages().stream()
                                .filter(stage -> stage.stageId() != JobSpec.DEDUPLICATE_STAGE_ID)
                                .map(JobDefinition.Stage::outputTopicId),
                        definition.removedStages().stream().map(JobDefinition.RemovedStage::outputTopicId))
                .filter(definition::isSubmittedTopic)
                .count();
    }
}
