package dev.gangway.coordinator.status;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.gangway.coordinator.metadata.BootstrapProgress;
import dev.gangway.coordinator.metadata.Fence;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.WindowEntry;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.FormerWindow;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.UpdateHistory;
import dev.gangway.protocol.job.Watermarks;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Says which rows of a job are incomplete, missing or still being computed. */
final class JobCoverage {
    private JobCoverage() {}

    static List<JobStatus.Coverage> describeCoverage(Job job, List<Job> bootstraps) {
        List<JobStatus.Coverage> limits = new ArrayList<>();
        long watermark = job.findCommittedEpoch().watermark();
        long deletedThroughMs = job.progress().inputDeletedThroughMs();
        JobDefinition.ReadBack readBack = job.definition().readBack();
        long untilMs = deletedThroughMs + job.spec().computeReadBackMs();
        if (readBack == JobDefinition.ReadBack.INCOMPLETE
                || (readBack == JobDefinition.ReadBack.ALL && deletedThroughMs != Watermarks.MIN)) {
            limits.add(
                    new JobStatus.Coverage(
                            null,
                            Math.max(watermark, untilMs),
                            "rows may differ from those of a job that ran all along: the job or an added stage started amid"
                                    + " copies with new event times or a producer's backlog, and retention had deleted earlier input"));
        }
        if (deletedThroughMs != Watermarks.MIN && untilMs >= job.definition().startMs()) {
            limits.add(new JobStatus.Coverage(
                    null,
                    untilMs,
                    "rows until " + formatTime(untilMs)
                            + " may be incomplete or repeat an id, because retention had deleted the input up to "
                            + formatTime(deletedThroughMs)));
        }
        long legacyUntilMs = job.spec().source().decoding().rules().outputBatchTimesUntilMs();
        if (job.definition().rebuilt()
                && Math.max(Watermarks.MIN, job.definition().findReadFromMs()) < legacyUntilMs) {
            limits.add(new JobStatus.Coverage(
                    null,
                    legacyUntilMs + job.spec().computeReadBackMs(),
                    "the rebuilt state may have records until " + formatTime(legacyUntilMs)
                            + " that release 0.1.0 or 0.2.0 reported as malformed"));
        }
        for (JobSpec.Window window : job.spec().windows()) {
            JobDefinition.Stage stage = requireNonNull(job.definition().findStage(window.stageId()));
            long firstRowMs = window.findRowTime(
                            stage.historyStart() == JobDefinition.Stage.NEXT_SWITCH ? watermark : stage.historyStart())
                    + 1;
            String topic = window.outputTopic();
            long firstCorrectedMs = window.findRowTime(stage.correctionsStart()) + 1;
            if (job.definition().rebuilt()
                    && deletedThroughMs != Watermarks.MIN
                    && job.spec().findCorrectableMs(window, watermark) < firstCorrectedMs
                    && firstCorrectedMs <= job.definition().startMs() + 1) {
                limits.add(new JobStatus.Coverage(
                        topic,
                        firstCorrectedMs,
                        "rows of " + topic + " before window_end " + formatTime(firstCorrectedMs)
                                + " get no more corrections, because retention has deleted their input"));
            }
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
            long rowTime = window.findRowTime(stage.historyStart());
            // A continuation raises every start to liveFromMs, but a submitted stage has the backfill's rows too.
            boolean isSubmitted = window.stageId() <= submittedWindowCount
                    || stage.correctionsStart() <= window.findWindowStart(Watermarks.MIN);
            Long continuedAtMs = isSubmitted ? updates.liveFromMs() : null;
            if (rowTime > requireNonNullElse(continuedAtMs, Watermarks.MIN)) {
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
                decoding.rules().version8FromMs());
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

    private static String formatTime(long timeMs) {
        return Watermarks.toReported(timeMs) == Watermarks.MIN
                ? "the start of the input"
                : Instant.ofEpochMilli(timeMs).toString();
    }
}
