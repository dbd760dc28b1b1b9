package dev.gangway.coordinator.status;

import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.NodeMode;
import dev.gangway.coordinator.metadata.WorkerRecord;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.StatusText;
import dev.gangway.protocol.admin.Timeliness;
import dev.gangway.protocol.cluster.RecordCounts;
import dev.gangway.protocol.job.Corrections;
import dev.gangway.protocol.job.Durations;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Says what is wrong with a job although its rows may be on time. See {@link JobStatus#warnings}. */
final class JobWarnings {
    private static final double MIN_RECENT_EXCEPTION_RATIO = 0.05;
    private static final double MIN_TOTAL_EXCEPTION_RATIO = 0.5;

    /** Corrections are due within 2 s, and an idle job's commits are up to 1 s old. */
    private static final long MAX_COMMITTED_LAG_MS = 5_000;

    private final Membership membership;
    private final LogOutages outages;

    JobWarnings(Membership membership) {
        this.membership = membership;
        outages = new LogOutages(membership);
    }

    /** {@code job} is the copy that delivers the rows, which are written up to {@code rowWatermark}. */
    List<String> listWarnings(
            Metadata metadata,
            Job job,
            List<JobStatus.Copy> copies,
            Timeliness timeliness,
            long rowWatermark,
            JobTrend trend) {
        List<@Nullable String> warnings = new ArrayList<>();
        warnings.add(
                describeExceptions(job, metadata.findNewestCopy(job).progress().counts(), trend));
        if (job.needsSlots()) {
            String refusal = outages.describeRefusedProducers(metadata, job);
            warnings.add(refusal == null || timeliness.cause().contains(refusal) ? null : refusal);
            warnings.addAll(listSilentStages(job.spec(), trend));
            warnings.add(describeLostWorkers(metadata));
            copies.forEach(copy -> warnings.add(describeCopy(job.spec(), copy, copies.size() > 1)));
            warnings.add(describeCommittedLag(metadata, job, rowWatermark));
        }
        return warnings.stream().filter(Objects::nonNull).toList();
    }

    private static @Nullable String describeExceptions(Job job, RecordCounts totals, JobTrend trend) {
        RecordCounts recent = trend.computeRecentCounts(totals);
        boolean isRecent = !job.state().hasEnded() && exceedsRatio(recent, MIN_RECENT_EXCEPTION_RATIO);
        if (!isRecent && !exceedsRatio(totals, MIN_TOTAL_EXCEPTION_RATIO)) {
            return null;
        }
        RecordCounts counts = isRecent ? recent : totals;
        Corrections corrections = job.spec().corrections();
        boolean corrects = counts.late() > 0
                && corrections != null
                && corrections.maxLatenessMs() > 0
                && !job.spec().windows().isEmpty();
        return Stream.of(
                                formatClass(counts.late(), "late"),
                                formatClass(counts.expired(), "expired"),
                                formatClass(counts.future(), "future"),
                                formatClass(counts.malformed(), "malformed"))
                        .filter(Objects::nonNull)
                        .collect(Collectors.joining(", "))
                + " of " + StatusText.formatCount(countDistinctRecords(counts), "record")
                + (isRecent ? " in the last minute" : " since the job's start")
                + "; rows can lack them"
                + (corrects && corrections != null
                        ? ", but topic " + corrections.outputTopic() + " has corrections for late ones"
                        : "");
    }

    private static @Nullable String formatClass(long count, String recordClass) {
        return count > 0 ? String.format(Locale.ROOT, "%,d %s", count, recordClass) : null;
    }

    private static boolean exceedsRatio(RecordCounts counts, double minRatio) {
        long exceptionCount = counts.late() + counts.expired() + counts.future() + counts.malformed();
        return exceptionCount > 0 && (double) exceptionCount >= minRatio * (double) countDistinctRecords(counts);
    }

    /** {@link RecordCounts#late} has no copies either. */
    private static long countDistinctRecords(RecordCounts counts) {
        return counts.countRecords() - counts.duplicate();
    }

    private static List<String> listSilentStages(JobSpec spec, JobTrend trend) {
        List<String> warnings = new ArrayList<>();
        for (JobSpec.Window window : spec.windows()) {
            JobTrend.Silence silence = trend.findSilence(window.stageId());
            if (silence != null) {
                warnings.add("topic " + window.outputTopic() + " has had no row for "
                        + Durations.formatApproximately(silence.durationMs()) + "; the job has processed "
                        + StatusText.formatCount(silence.recordCount(), "record") + " since, so check the stage's key"
                        + (window.rules().where() == null ? "" : " and its `where`"));
            }
        }
        return warnings;
    }

    /** Also if the job has kept its parallelism on the remaining workers. */
    private @Nullable String describeLostWorkers(Metadata metadata) {
        List<WorkerRecord> workers = metadata.getWorkers().stream()
                .filter(worker -> worker.mode() == NodeMode.ACTIVE)
                .toList();
        long downCount = workers.stream()
                .filter(worker -> membership.findLiveWorker(worker.id()) == null && !membership.isAwaited(worker.id()))
                .count();
        return downCount > 0 && 2 * downCount >= workers.size()
                ? downCount + " of " + StatusText.formatCount(workers.size(), "worker")
                        + (downCount == 1 ? " is down" : " are down")
                : null;
    }

    private static @Nullable String describeCopy(JobSpec spec, JobStatus.Copy copy, boolean hasOtherCopy) {
        String subject = hasOtherCopy ? "copy " + copy.index() : "the job";
        if (hasOtherCopy && copy.state() != JobState.RUNNING) {
            return subject + " is " + copy.state() + (copy.reason().isEmpty() ? "" : "; " + copy.reason());
        }
        return copy.state() == JobState.RUNNING && copy.parallelism() < spec.parallelism()
                ? subject + " runs with parallelism " + copy.parallelism() + " of " + spec.parallelism()
                : null;
    }

    /** The committed watermark is the lowest of several positions, of which only that of the rows decides the timeliness. */
    private static @Nullable String describeCommittedLag(Metadata metadata, Job job, long rowWatermark) {
        long committedWatermark = metadata.findCompleteWatermark(job);
        if (job.spec().source().mode() == JobSpec.Mode.BACKFILL
                || Watermarks.toReported(committedWatermark) == Watermarks.MIN
                || rowWatermark >= Watermarks.MAX
                || rowWatermark - committedWatermark <= MAX_COMMITTED_LAG_MS) {
            return null;
        }
        Job newest = metadata.findNewestCopy(job);
        long bootstrapLagMs = newest.findEmittedWatermark() - committedWatermark;
        long correctionLagMs = newest.findRowWatermark() - newest.findEmittedWatermark();
        long commitLagMs = rowWatermark - newest.findRowWatermark();
        String cause = bootstrapLagMs > Math.max(correctionLagMs, commitLagMs)
                ? "a new or changed stage, which is being computed from retained input"
                : correctionLagMs > commitLagMs ? "the corrections of late records" : "the coordinators' commits";
        return "the committed watermark is " + Durations.formatApproximately(rowWatermark - committedWatermark)
                + " behind the rows; it waits for " + cause;
    }
}
