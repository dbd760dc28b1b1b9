package dev.gangway.coordinator.status;

import dev.gangway.coordinator.metadata.Job;
import dev.gangway.protocol.admin.JobMetrics;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.Timeliness;
import dev.gangway.protocol.cluster.RecordCounts;
import dev.gangway.protocol.job.JobSpec;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the successive statuses of one job have shown since this coordinator became active. Times are monotonic. */
final class JobTrend {
    private static final long RECENT_PERIOD_MS = 60_000;
    private static final long MIN_ON_TIME_MS = 1_000;

    /** Members report their rows once a second, independently of the commit that counts the records. */
    private static final long REPORT_SKEW_MS = 3_000;

    private static final long MIN_SILENT_RECORD_COUNT = 100;
    private static final long MAX_FIRST_SILENCE_MS = 5_000;
    private static final long MAX_SILENCE_MS = 60_000;

    private record CountSample(long timeMs, RecordCounts counts) {}

    /** A stage has had no activity during the last {@code recordCount} on-time records. */
    record Silence(long durationMs, long recordCount) {}

    /** The activity of a stage is a row. Under {@code having} it is also an event, since no row is a valid result. */
    private static final class StageActivity {
        long rowCount;
        boolean hasBeenActive;
        long activeAtMs;
        long baseRecordCount;
        /** When the job had counted {@link #MIN_SILENT_RECORD_COUNT} more records, or null. */
        @Nullable
        Long rowsExpectedAtMs;

        long rowsExpectedAtWatermark;

        @Nullable
        Silence silence;
    }

    private final Deque<CountSample> countSamples = new ArrayDeque<>();
    private final Map<Integer, StageActivity> activityByStageId = new HashMap<>();
    private @Nullable Long onTimeSinceMs;
    private boolean startupComplete;
    private @Nullable Double backfillRatio;

    /** {@code job} is the copy with the newest commit. */
    void recordStatus(long nowMs, Job job, JobStatus status) {
        countSamples.addLast(new CountSample(nowMs, status.totals()));
        while (countSamples.getFirst().timeMs() < nowMs - RECENT_PERIOD_MS) {
            countSamples.removeFirst();
        }
        if (status.timeliness().state() != Timeliness.State.ON_TIME
                || status.totals().valid() == 0) {
            onTimeSinceMs = null;
        } else if (onTimeSinceMs == null) {
            onTimeSinceMs = nowMs;
        } else {
            startupComplete |= nowMs - onTimeSinceMs >= MIN_ON_TIME_MS;
        }
        if (status.backfillRatio() != null) {
            backfillRatio = status.backfillRatio();
        }
        activityByStageId
                .keySet()
                .retainAll(
                        status.stages().stream().map(JobStatus.Stage::stageId).toList());
        status.stages().forEach(stage -> recordStage(nowMs, job, status, stage));
    }

    private void recordStage(long nowMs, Job job, JobStatus status, JobStatus.Stage stage) {
        String topic = stage.outputTopic();
        Long rowCount = stage.rowCount();
        JobMetrics metrics = status.metrics();
        JobSpec.Window window = job.spec().findWindow(stage.stageId());
        if (window == null || topic == null || rowCount == null || metrics == null) {
            return;
        }
        long recordCount = status.totals().valid()
                - status.totals().late()
                - status.totals().duplicate();
        long watermark = job.findRowWatermark();
        boolean isNew = !activityByStageId.containsKey(stage.stageId());
        StageActivity activity = activityByStageId.computeIfAbsent(stage.stageId(), id -> new StageActivity());
        boolean active = (rowCount > 0 && rowCount != activity.rowCount)
                || (window.rules().having() != null
                        && metrics.hottestKeyGroups().stream().anyMatch(spot -> topic.equals(spot.outputTopic())));
        // Coverage already reports a stage whose rows have yet to begin.
        boolean awaitsStart = watermark < job.definition().startMs()
                || status.coverage().stream()
                        .anyMatch(limit -> topic.equals(limit.outputTopic()) && limit.untilMs() >= watermark);
        activity.rowCount = rowCount;
        activity.hasBeenActive |= active;
        if (active || isNew || awaitsStart) {
            activity.activeAtMs = nowMs;
            activity.rowsExpectedAtMs = null;
            activity.silence = null;
        }
        if (activity.activeAtMs == nowMs || (activity.hasBeenActive && nowMs - activity.activeAtMs < REPORT_SKEW_MS)) {
            activity.baseRecordCount = recordCount;
        }
        long silentRecordCount = recordCount - activity.baseRecordCount;
        Long expectedAtMs = activity.rowsExpectedAtMs;
        if (expectedAtMs == null) {
            if (silentRecordCount >= MIN_SILENT_RECORD_COUNT) {
                activity.rowsExpectedAtMs = nowMs;
                activity.rowsExpectedAtWatermark = watermark;
            }
        } else if (nowMs - expectedAtMs >= (activity.hasBeenActive ? MAX_SILENCE_MS : MAX_FIRST_SILENCE_MS)
                && watermark - window.slideMs() > activity.rowsExpectedAtWatermark) {
            activity.silence = new Silence(nowMs - activity.activeAtMs, silentRecordCount);
        }
    }

    /** Whether the results of some records have once been on time for {@link #MIN_ON_TIME_MS}. */
    boolean isStartupComplete() {
        return startupComplete;
    }

    @Nullable
    Double getBackfillRatio() {
        return backfillRatio;
    }

    @Nullable
    Silence findSilence(int stageId) {
        StageActivity activity = activityByStageId.get(stageId);
        return activity == null ? null : activity.silence;
    }

    /** The part of {@code totals} that the last minute has added. */
    RecordCounts computeRecentCounts(RecordCounts totals) {
        RecordCounts base =
                countSamples.isEmpty() ? totals : countSamples.getFirst().counts();
        return new RecordCounts(
                totals.valid() - base.valid(),
                totals.late() - base.late(),
                totals.duplicate() - base.duplicate(),
                totals.expired() - base.expired(),
                totals.future() - base.future(),
                totals.malformed() - base.malformed());
    }
}
