package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.admin.Succession;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.UpdateHistory;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.wire.VersionRange;
import java.util.Comparator;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The input that a job's state has: all with an append time above {@code missingThroughMs}. {@link
 * JobDefinition#findReadFromMs(JobSpec.Window, long)} says which results need earlier input. For those, a bootstrap writes no row,
 * the status names any other row, no earlier row is corrected, and a lookup is an error.
 *
 * <p>The job's first commit stores what retention had deleted. A reader also lacks what its writer has not written exactly.
 *
 * @param missingThroughMs {@link Watermarks#MIN} if no input is missing
 */
public record InputRange(Job job, long missingThroughMs, Cause cause) {
    public enum Cause {
        RETENTION,
        /** The writer lacks input, has a {@link RowGap}, or is a successor that starts later than its first predecessor. */
        WRITER,
        /** A successor from before cluster version 8 cannot tell which rows of its new input topic its backfill had read. */
        BACKFILL
    }

    public static InputRange findRange(JobView metadata, Job job) {
        return findRange(metadata, job, unused -> Watermarks.MIN);
    }

    /** {@code expectedDeletions} returns the time through which a job without a commit will find its input deleted. */
    public static InputRange findRange(JobView metadata, Job job, ToLongFunction<Job> expectedDeletions) {
        long deletedThroughMs = Math.max(
                metadata.findNewestCopy(job).progress().inputDeletedThroughMs(), expectedDeletions.applyAsLong(job));
        long writerGapMs = findWriterGapMs(metadata, job.definition().inputTopicId(), expectedDeletions);
        return Stream.of(
                        new InputRange(job, deletedThroughMs, Cause.RETENTION),
                        new InputRange(job, writerGapMs, Cause.WRITER),
                        new InputRange(job, findUnknownBackfillEndMs(job), Cause.BACKFILL))
                .max(Comparator.comparingLong(InputRange::missingThroughMs))
                .orElseThrow();
    }

    /** The timestamp through which the writer of the topic may have left out rows, or written incomplete ones; or {@link Watermarks#MIN}. */
    public static long findWriterGapMs(JobView metadata, int topicId, ToLongFunction<Job> expectedDeletions) {
        Job writer = metadata.findWriter(topicId);
        if (writer == null) {
            return Watermarks.MIN;
        }
        InputRange range = findRange(metadata, writer, expectedDeletions);
        Succession succession = writer.lineage().predecessor();
        String topic = metadata.getTopic(topicId).info().name();
        boolean lacksFirstRows = succession != null
                && succession.topics().containsValue(topic)
                && succession.overlapFromMs() > findRequestedStartMs(metadata, writer);
        return LongStream.concat(
                        writer.definition().stages().stream()
                                .filter(stage -> stage.outputTopicId() == topicId)
                                .mapToLong(range::findIncompleteUntilMs),
                        RowGap.listGaps(writer).stream()
                                .filter(gap -> gap.topic().equals(topic))
                                .mapToLong(RowGap::throughMs))
                .reduce(succession != null && lacksFirstRows ? succession.overlapFromMs() : Watermarks.MIN, Math::max);
    }

    /** The job and its predecessors owe no earlier row. */
    public static long findRequestedStartMs(JobView metadata, Job job) {
        long startFromMs = job.spec().source().startFromMs();
        Job original = metadata.findOriginalJob(job);
        if (startFromMs != JobSpec.Source.LATEST) {
            return Math.max(Watermarks.MIN, startFromMs);
        }
        return original.lineage().predecessor() == null ? original.submittedAtMs() : Watermarks.MIN;
    }

    /**
     * Whether the job or its first predecessor began amid input without reset points. Release 0.6.0 did not check its watermark
     * there, so it may differ from that of a reader of all input.
     */
    public static boolean hasUncheckedStart(JobView metadata, Job job) {
        return lacksResetPoints(job.definition(), findRequestedStartMs(metadata, job));
    }

    /** Like {@link #hasUncheckedStart}, for the job's current state, which a rebuild may have started elsewhere. */
    public static boolean mayDifferFromAllInput(Job job) {
        JobDefinition definition = job.definition();
        return definition.readBack() != JobDefinition.ReadBack.ALL
                && lacksResetPoints(definition, definition.startMs());
    }

    /**
     * Whether the read-back of {@code job} has no reset points and begins at offset 0, where no member checks its watermark. The job
     * must then store {@link JobDefinition.ReadBack#ALL}, or it would pass for one with an unchecked start of release 0.6.0.
     * Valid after the job's first commit.
     */
    public static boolean hasUnrecordedFullReadBack(JobView metadata, Job job) {
        return job.definition().parentId() == 0
                && mayDifferFromAllInput(job)
                && !hasUncheckedStart(metadata, job)
                && job.findCommittedEpoch().checkpoints().stream().allMatch(checkpoint -> checkpoint.offset() == 0);
    }

    /**
     * Returns {@code restarted}, a new start of {@code job}, with {@link JobDefinition#formerRowsMayDiffer} if neither that start nor the
     * previous rebuild has reset points. The job will then read all input, and the new start overwrites the only record of that rebuild.
     */
    public static JobDefinition recordUncheckedRebuild(Metadata metadata, Job job, JobDefinition restarted) {
        boolean mayDiffer = metadata.getClusterVersion() >= VersionRange.VERSION_8
                && job.definition().rebuilt()
                && !job.checksStart()
                && mayDifferFromAllInput(job)
                && lacksResetPoints(restarted, restarted.startMs());
        return mayDiffer ? restarted.replaceFormerRowsMayDiffer(true) : restarted;
    }

    private static boolean lacksResetPoints(JobDefinition definition, long startMs) {
        JobSpec.Source source = definition.spec().source();
        return startMs != Watermarks.MIN
                && source.hasProducerHolds()
                && !source.decoding()
                        .rules()
                        .hasVersion8Rules(Math.max(Watermarks.MIN, definition.findReadFromMs(startMs)));
    }

    /** See {@link Cause#BACKFILL}. {@link Watermarks#MIN} for any other job. */
    public static long findUnknownBackfillEndMs(Job job) {
        UpdateHistory updates = job.spec().source().decoding().updates();
        Long liveFromMs = updates.liveFromMs();
        return liveFromMs != null
                        && !updates.awaitsLiveStart()
                        && job.spec().source().decoding().readsOutput()
                        && updates.replayedBackfillEndMs() == null
                        && job.findCommittedEpoch().checkpoints().stream()
                                .mapToLong(SourceCheckpoint::readEndOffset)
                                .allMatch(offset -> offset == Long.MAX_VALUE)
                ? Watermarks.toReported(liveFromMs)
                : Watermarks.MIN;
    }

    /** The time of the first result of {@code window} that needs only this range; with null, of the first such unique row. */
    public long findFirstExactRowMs(JobSpec.@Nullable Window window) {
        return job.definition().findFirstExactRowMs(window, missingThroughMs);
    }

    /** The rows of {@code stage} below the result may be incomplete. It is {@link Watermarks#MIN} if none is. */
    public long findIncompleteUntilMs(JobDefinition.Stage stage) {
        JobDefinition definition = job.definition();
        JobSpec.Window window = definition.findWindow(stage);
        long exactFromMs = findFirstExactRowMs(window);
        long startMs = Math.max(
                definition.startMs(), window == null ? Watermarks.MIN : window.findRowTime(stage.historyStart()));
        if (definition.rebuilt() && stage.formerRows() == null && (window == null || stage.correctsEarlierRows())) {
            // Before version 8, a rebuild does not record whether an earlier start lacked input.
            startMs = job.findFirstStartMs();
        }
        boolean isIncomplete = !stage.bootstrapping() && exactFromMs > startMs;
        return Math.max(
                isIncomplete ? exactFromMs : Watermarks.MIN,
                stage.formerRows() == null ? Watermarks.MIN : stage.formerRows().incompleteUntilMs());
    }

    /** Whether the job has ever found its read-back ambiguous, and has lacked the earlier input or could not repeat its first reading. */
    public boolean mayDiffer(JobView metadata) {
        JobDefinition definition = job.definition();
        boolean continuesUncheckedRows =
                definition.startMs() > findRequestedStartMs(metadata, job) && hasUncheckedStart(metadata, job);
        return definition.formerRowsMayDiffer()
                || definition.readBack() == JobDefinition.ReadBack.INCOMPLETE
                || (definition.readBack() == JobDefinition.ReadBack.ALL
                        && ((missingThroughMs != Watermarks.MIN && !definition.checksAllInput())
                                || continuesUncheckedRows));
    }

    /** {@link JobDefinition#formerRowsMayDiffer} for a new start of {@code job}. */
    public static boolean findFormerRowsMayDiffer(Metadata metadata, Job job) {
        return metadata.getClusterVersion() >= VersionRange.VERSION_8
                && findRange(metadata, job).mayDiffer(metadata);
    }

    /** Whether the job has started again, and lacks input that its corrections would need. It has written none since. */
    public boolean lacksCorrectionInput() {
        JobDefinition definition = job.definition();
        return definition.parentId() == 0
                && job.checksStart()
                && !definition.limitCorrections(missingThroughMs).equals(definition);
    }

    /** Returns {@code definition} with what a new start of {@code job} would overwrite. A bootstrapping stage keeps its start. */
    public static JobDefinition recordFormerRows(Metadata metadata, Job job, JobDefinition definition) {
        if (metadata.getClusterVersion() < VersionRange.VERSION_8) {
            return definition;
        }
        InputRange range = findRange(metadata, job.replaceDefinition(definition));
        return definition
                .replaceFormerRowsMayDiffer(findFormerRowsMayDiffer(metadata, job))
                .replaceStages(stage -> stage.bootstrapping() || stage.historyStart() == JobDefinition.Stage.NEXT_SWITCH
                        ? stage
                        : stage.replaceFormerRows(new JobDefinition.FormerRows(
                                definition.findRowsStartMs(stage), range.findIncompleteUntilMs(stage))));
    }
}
