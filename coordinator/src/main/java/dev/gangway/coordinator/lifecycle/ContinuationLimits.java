package dev.gangway.coordinator.lifecycle;

import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.job.Corrections;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.RowLayout;
import dev.gangway.protocol.job.UpdateHistory;
import dev.gangway.protocol.job.UpdatedDuration.FormerValue;
import dev.gangway.protocol.job.WatermarkJump;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.ProgressHeader;
import dev.gangway.protocol.wire.VersionRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Suspends the limits of expiry and lateness across each {@link WatermarkJump}. Invariant: in a continued backfill and in every
 * chain of its readers, a record expires or stays uncorrected only if it would in jobs that were live all along.
 */
public final class ContinuationLimits {
    private ContinuationLimits() {}

    /** Returns the new job {@code spec} with what it needs to know about the writer of {@code input}. */
    public static JobSpec adoptInput(Metadata metadata, Topic input, JobSpec spec) {
        Job writer = metadata.findWriter(input.info().id());
        if (writer == null) {
            return spec;
        } else if (spec.source().mode() != JobSpec.Mode.BACKFILL) {
            return adoptJumps(
                    metadata, spec, listInputJumps(metadata, input.info().id(), spec));
        }
        long watermark = writer.progress().visibleWatermark();
        return metadata.getClusterVersion() < VersionRange.VERSION_8 || watermark >= Watermarks.MAX
                ? spec
                : spec.replaceUpdates(getUpdates(spec).replaceWriterWatermark(watermark));
    }

    /** Returns {@code live}, which continues {@code backfill} at {@code liveFromMs}, with its suspensions. */
    public static JobSpec suspendLimits(Metadata metadata, Job backfill, JobSpec live, long liveFromMs) {
        long fromMs = findJumpStartMs(metadata, backfill, live);
        JobSpec spec = suspendMaxLateness(live, fromMs, liveFromMs);
        JobSpec.Deduplicate deduplicate = spec.deduplicate();
        if (deduplicate != null && liveFromMs != Watermarks.MIN) {
            spec = spec.replaceUpdates(getUpdates(spec)
                    .suspendExpiry(
                            deduplicate.retentionMs(), fromMs, spec.source().maxClockSkewMs()));
        }
        return adoptJumps(
                metadata, spec, listInputJumps(metadata, backfill.definition().inputTopicId(), spec));
    }

    /**
     * Returns the spec of the live {@code job} with the suspensions that release 0.6.0 has not stored, as far as they end after
     * {@code minEndMs}. Its state lacks what they retain.
     */
    public static JobSpec addMissingSuspensions(Metadata metadata, Job job, long minEndMs) {
        JobSpec spec = job.spec();
        Long liveFromMs = getUpdates(spec).liveFromMs();
        if (liveFromMs != null && liveFromMs > minEndMs && lacksOwnSuspension(job, liveFromMs)) {
            spec = suspendMaxLateness(spec, findJumpStartMs(metadata, job, spec), liveFromMs);
        }
        if (metadata.getClusterVersion() < VersionRange.VERSION_8
                || getUpdates(spec).inputJumps() != null) {
            return spec;
        }
        List<WatermarkJump> jumps = listInputJumps(metadata, job.definition().inputTopicId(), spec).stream()
                .filter(jump -> jump.toMs() > minEndMs)
                .toList();
        return adoptJumps(metadata, spec, jumps);
    }

    /**
     * Whether an earlier release has continued {@code job}. This one suspends {@code max_lateness} beyond every {@code liveFromMs} after the
     * submission. {@link #adoptJumps} may have merged that suspension with those of the input, so only its end identifies it.
     */
    private static boolean lacksOwnSuspension(Job job, long liveFromMs) {
        Corrections corrections = job.spec().corrections();
        return corrections != null
                && liveFromMs > job.submittedAtMs()
                && corrections.formerMaxLateness().stream().allMatch(value -> value.untilMs() <= liveFromMs);
    }

    /** The windows of {@code job} up to the result may lack the events that its own or a writer's continuation makes late; or {@link Watermarks#MIN}. */
    public static long findLastJumpEndMs(Metadata metadata, Job job) {
        return listJumps(metadata, job).stream().mapToLong(WatermarkJump::toMs).reduce(Watermarks.MIN, Math::max);
    }

    private static JobSpec suspendMaxLateness(JobSpec spec, long fromMs, long liveFromMs) {
        Corrections corrections = spec.corrections();
        return corrections == null ? spec : spec.replaceCorrections(corrections.suspendLimit(fromMs, liveFromMs));
    }

    /** A lower bound of the watermark that a live job has at the end offsets of {@code backfill}, if no writer had a jump either. */
    private static long findJumpStartMs(Metadata metadata, Job backfill, JobSpec live) {
        JobSpec.Source source = live.source();
        long submittedAtMs = backfill.submittedAtMs() - UpdateHistory.CLOCK_MARGIN_MS;
        long clockBoundMs = source.hasProducerHolds()
                ? findHoldStartMs(source, backfill.findCommittedEpoch().checkpoints(), submittedAtMs)
                        - source.maxOutOfOrdernessMs()
                : submittedAtMs;
        long fromMs = backfill.findCommittedEpoch().checkpoints().stream()
                .mapToLong(checkpoint -> findPartitionWatermark(source, checkpoint))
                .reduce(clockBoundMs, Math::min);
        List<WatermarkJump> jumps =
                listAllInputJumps(metadata, backfill.definition().inputTopicId(), live);
        for (int index = jumps.size() - 1; index >= 0; index--) {
            WatermarkJump jump = jumps.get(index);
            fromMs = fromMs <= jump.toMs() ? Math.min(fromMs, jump.fromMs()) : fromMs;
        }
        // Earlier records expire in any job.
        return Math.max(fromMs, submittedAtMs - JobSpec.MAX_DURATION_MS);
    }

    /** The earliest time at which a fault or its backlog can hold the watermark after {@code checkpoints}. */
    private static long findHoldStartMs(JobSpec.Source source, List<SourceCheckpoint> checkpoints, long submittedAtMs) {
        // A fault of any length may have begun after the last batch.
        long endMs = Math.min(
                submittedAtMs,
                checkpoints.stream()
                        .mapToLong(SourceCheckpoint::readLastAppendMs)
                        .filter(timeMs -> timeMs != Watermarks.MIN)
                        .max()
                        .orElse(submittedAtMs));
        long minStartMs = endMs - source.computeMaxFaultHoldMs();
        return checkpoints.stream()
                .filter(checkpoint -> checkpoint.readLastAppendMs() >= minStartMs)
                .mapToLong(SourceCheckpoint::readHoldStartMs)
                .reduce(minStartMs, Math::min);
    }

    /** A lower bound of a watermark that follows a writer or a bridge, or {@link Watermarks#MAX} if only the clock bounds it. */
    private static long findPartitionWatermark(JobSpec.Source source, SourceCheckpoint checkpoint) {
        long maxEventTimeMs = checkpoint.readMaxEventTimeMs();
        long lastEventMs = maxEventTimeMs > 0 ? maxEventTimeMs : Watermarks.MIN;
        if (source.decoding().readsOutput()) {
            Long writerWatermark = source.decoding().updates().writerWatermark();
            return writerWatermark == null && lastEventMs == Watermarks.MIN
                    ? Watermarks.MAX
                    : Math.max(lastEventMs, Objects.requireNonNullElse(writerWatermark, Watermarks.MIN))
                            - source.decoding().rules().inputDelayMs();
        } else if (source.eventTimeField() == null) {
            return Watermarks.MAX;
        }
        long progressMs = checkpoint.readBridgeProgressMs();
        if (progressMs != ProgressHeader.NONE) {
            return progressMs - source.maxOutOfOrdernessMs();
        }
        return source.mode() == JobSpec.Mode.BRIDGED ? lastEventMs - source.maxOutOfOrdernessMs() : Watermarks.MAX;
    }

    /** The jumps of the input that the watermark of {@code reader} repeats. Its own jump covers those before its continuation. */
    private static List<WatermarkJump> listInputJumps(Metadata metadata, int topicId, JobSpec reader) {
        long minEndMs = Objects.requireNonNullElse(getUpdates(reader).liveFromMs(), Watermarks.MIN);
        return listAllInputJumps(metadata, topicId, reader).stream()
                .filter(jump -> jump.toMs() > minEndMs)
                .toList();
    }

    /** The jumps of the topic's writer and of its writers, in the effective times of {@code reader}, ordered by their ends. */
    private static List<WatermarkJump> listAllInputJumps(Metadata metadata, int topicId, JobSpec reader) {
        Job writer = metadata.findWriter(topicId);
        String timeField = reader.source().eventTimeField();
        if (writer == null || timeField == null || timeField.equals(RowLayout.WINDOW_END)) {
            // No row is late by its own timestamp.
            return List.of();
        }
        // The watermark of a count row is the start of its last slide.
        long slideMs = Math.max(1, reader.source().decoding().rules().inputDelayMs());
        return listJumps(metadata, writer).stream()
                .map(jump -> new WatermarkJump(
                        Watermarks.roundDown(jump.fromMs(), slideMs), Watermarks.roundDown(jump.toMs(), slideMs)))
                .filter(jump -> jump.fromMs() < jump.toMs())
                .toList();
    }

    /** The own jump of {@code job}, if it has one, and those of its input. */
    private static List<WatermarkJump> listJumps(Metadata metadata, Job job) {
        JobSpec spec = job.spec();
        List<WatermarkJump> jumps =
                new ArrayList<>(listInputJumps(metadata, job.definition().inputTopicId(), spec));
        Stream.of(getUpdates(spec).findSuspendedRetention(), findSuspendedMaxLateness(spec))
                .filter(Objects::nonNull)
                .map(FormerValue::untilMs)
                .min(Comparator.naturalOrder())
                .ifPresent(fromMs -> jumps.add(
                        0,
                        new WatermarkJump(
                                fromMs, Objects.requireNonNull(getUpdates(spec).liveFromMs()))));
        return jumps;
    }

    private static @Nullable FormerValue findSuspendedMaxLateness(JobSpec spec) {
        Corrections corrections = spec.corrections();
        return corrections == null ? null : getUpdates(spec).findSuspendedValue(corrections.formerMaxLateness());
    }

    /** Before cluster version 8 the jumps are stored as former values, which release 0.6.0 reads too. */
    private static JobSpec adoptJumps(Metadata metadata, JobSpec spec, List<WatermarkJump> jumps) {
        if (jumps.isEmpty()) {
            return spec;
        }
        JobSpec adopted = spec.replaceUpdates(getUpdates(spec).replaceInputJumps(jumps));
        if (metadata.getClusterVersion() >= VersionRange.VERSION_8) {
            return adopted;
        }
        Corrections corrections = spec.corrections();
        return spec.replaceUpdates(getUpdates(spec)
                        .replaceRetentions(adopted.buildRetention().formerValues()))
                .replaceCorrections(
                        corrections == null
                                ? null
                                : corrections.replaceFormerMaxLateness(
                                        adopted.buildMaxLateness().formerValues()));
    }

    private static UpdateHistory getUpdates(JobSpec spec) {
        return spec.source().decoding().updates();
    }
}
