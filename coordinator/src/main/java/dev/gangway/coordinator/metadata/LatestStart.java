package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.job.FormerWindow;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.UpdateHistory;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.wire.VersionRange;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The start of a job with {@code start_from: latest}. Invariant: no record that is sent after {@code job submit} has returned
 * has an earlier effective time.
 *
 * <p>The watermark of an output topic is in the metadata. That of an input topic is known only to the job's sources, once they
 * have read back. So such a job starts where a watermark without a hold would be. Its sources report a record that contradicts
 * this before they pass the start, and the job then starts again at that record's watermark.
 */
public final class LatestStart {
    private static final long MAX_SUBMISSION_DELAY_MS = 2_000;

    /** The submission waits this much longer. Half covers the usual hold of a steady producer, and half the coordinator's estimate of the log's clock. */
    private static final long SUBMISSION_MARGIN_MS = UpdateHistory.CLOCK_MARGIN_MS;

    /** Other partitions may be held slightly further, and each report restarts the job. */
    private static final long PARTITION_SPREAD_MS = 250;

    /** {@link Watermarks#MIN} would mean that the job has no start of its own. */
    private static final long MIN_START_MS = Watermarks.MIN + Watermarks.STEP_MS;

    private LatestStart() {}

    /** The start of any job that is submitted at {@code timeMs} of the log's clock. */
    public static long findStartMs(Metadata metadata, JobSpec.Source source, long timeMs) {
        long startMs = findUnheldStartMs(source, timeMs);
        Topic input = metadata.findTopic(source.topic());
        Job writer = input == null ? null : metadata.findJob(input.jobId());
        if (source.startFromMs() != JobSpec.Source.LATEST || writer == null) {
            return startMs;
        }
        long watermark = metadata.findReadableWatermark(writer)
                - source.decoding().rules().inputDelayMs();
        return Math.max(MIN_START_MS, Math.min(startMs, watermark));
    }

    /** The start of {@code job}, which is no successor. If it has computed lost state again before version 8, that of {@code latest} is an upper bound. */
    public static long findSubmittedStartMs(Job job) {
        JobDefinition definition = job.definition();
        return LongStream.concat(
                        LongStream.of(definition.startMs()),
                        definition.stages().stream()
                                .flatMap(stage -> Stream.ofNullable(stage.formerRows()))
                                .mapToLong(JobDefinition.FormerRows::startMs))
                .filter(startMs -> startMs != Watermarks.MIN)
                .reduce(findUnheldStartMs(job.spec().source(), job.submittedAtMs()), Math::min);
    }

    private static long findUnheldStartMs(JobSpec.Source source, long timeMs) {
        return source.startFromMs() == JobSpec.Source.LATEST
                ? timeMs + computeDelayMs(source) - source.maxOutOfOrdernessMs()
                : Math.max(Watermarks.MIN, source.startFromMs());
    }

    /** The time that the watermark needs to reach the time of the submission, so that earlier events have no rows. */
    private static long computeDelayMs(JobSpec.Source source) {
        return Math.min(source.maxOutOfOrdernessMs(), MAX_SUBMISSION_DELAY_MS);
    }

    /** Whether {@code job submit} may not return at {@code timeMs}. Before version 8 no source can report a record, so it waits for the start. */
    public static boolean delaysSubmission(Metadata metadata, Job job, long timeMs) {
        return startsAtClock(job)
                && (Math.abs(timeMs - job.submittedAtMs())
                                < computeDelayMs(job.spec().source()) + SUBMISSION_MARGIN_MS
                        || (metadata.getClusterVersion() < VersionRange.VERSION_8
                                && job.needsSlots()
                                && precedesStart(metadata, job)));
    }

    /** As in {@link dev.gangway.protocol.cluster.Deployment.Bounds}. A job whose start a rebuild or a succession has set needs no check. */
    public static long findSubmissionEndMs(Metadata metadata, Job job) {
        JobSpec.Source source = job.spec().source();
        boolean needsCheck = metadata.getClusterVersion() >= VersionRange.VERSION_8
                && startsAtClock(job)
                && job.definition().parentId() == 0
                && job.lineage().predecessor() == null
                && job.definition().startMs() <= job.submittedAtMs()
                && precedesStart(metadata, job);
        return needsCheck ? job.submittedAtMs() + computeDelayMs(source) + SUBMISSION_MARGIN_MS / 2 : 0;
    }

    private static boolean startsAtClock(Job job) {
        JobSpec.Source source = job.spec().source();
        return source.startFromMs() == JobSpec.Source.LATEST
                && !source.decoding().readsOutput();
    }

    private static boolean precedesStart(Metadata metadata, Job job) {
        return metadata.findReadableWatermark(job) < job.definition().startMs();
    }

    /** The start for a record with {@code watermark}. No later record precedes what the job has published. */
    public static long findEarlierStartMs(Metadata metadata, Job job, long watermark) {
        return Math.max(Math.max(MIN_START_MS, metadata.findReadableWatermark(job)), watermark - PARTITION_SPREAD_MS);
    }

    /**
     * Moves the first rows of the stages that begin with the job to {@code startMs}. The job has no row yet, so the definitions
     * that an update has ended at the former start end at {@code startMs}.
     */
    public static JobDefinition lowerStart(JobDefinition definition, long startMs) {
        List<FormerWindow> formerWindows = definition.spec().formerWindows().stream()
                .map(former -> former.endMs() <= definition.startMs() ? former.limitEnd(startMs) : former)
                .toList();
        List<JobDefinition.RemovedStage> removedStages = definition.removedStages().stream()
                .map(removed -> removed.historyStart() <= removed.window().findWindowStart(definition.startMs())
                        ? removed.replaceHistoryStart(removed.window().findWindowStart(startMs))
                        : removed)
                .toList();
        return definition
                .replaceStageLists(
                        definition.spec().replaceFormerWindows(formerWindows), definition.stages(), removedStages)
                .replaceStages(stage -> stage.replaceFormerRows(null))
                .replaceStages(stage -> {
                    if (stage.stageId() == JobSpec.DEDUPLICATE_STAGE_ID) {
                        return stage;
                    }
                    JobSpec.Window window = definition.findWindow(stage.stageId());
                    return stage.historyStart() <= window.findWindowStart(definition.startMs())
                            ? stage.replaceHistory(window.findWindowStart(startMs), stage.bootstrapping())
                            : stage;
                })
                .replaceStart(startMs, definition.readBack());
    }
}
