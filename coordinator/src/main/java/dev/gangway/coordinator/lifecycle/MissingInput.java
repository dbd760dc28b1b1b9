package dev.gangway.coordinator.lifecycle;

import dev.gangway.coordinator.metadata.InputRange;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.protocol.admin.JobStatus.Coverage;
import dev.gangway.protocol.admin.Succession;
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
import org.jspecify.annotations.Nullable;

/** Names the rows and corrections of a job that need input outside its {@link InputRange}. A line stays for as long as the job. */
public final class MissingInput {
    private MissingInput() {}

    public static List<Coverage> describeLimits(Metadata metadata, InputRange range) {
        List<Coverage> limits = new ArrayList<>();
        Job job = range.job();
        long untilMs = findIncompleteUntilMs(range);
        if (mayDiffer(metadata, range)) {
            limits.add(new Coverage(
                    null,
                    Math.max(job.findCommittedEpoch().watermark(), untilMs),
                    "rows may differ from those of a job that ran all along: the job, an added stage or its writer started amid"
                            + " copies with new event times or input without a reset point of the watermark, and retention had deleted"
                            + " earlier input, or the job began amid its input before cluster version 8"));
        }
        if (untilMs != Watermarks.MIN) {
            limits.add(new Coverage(
                    null,
                    untilMs,
                    "rows until " + formatTime(untilMs) + " may be incomplete or repeat an id, because "
                            + describeCause(range)));
        }
        findUncorrectedEnds(metadata, range)
                .forEach((topic, endMs) -> limits.add(new Coverage(
                        topic,
                        endMs,
                        "rows of " + topic + " up to window_end " + formatTime(endMs)
                                + " get no more corrections, because " + describeCause(range))));
        Succession succession = job.lineage().predecessor();
        if (succession != null) {
            limits.addAll(describeSuccessorLimits(metadata, job, succession));
        }
        Coverage input = findUnreplacedInput(metadata, job);
        if (input != null) {
            limits.add(new Coverage(
                    null,
                    Math.max(job.findCommittedEpoch().watermark(), input.untilMs()),
                    "rows may be wrong, because they derive from another job's: " + input.detail()));
        }
        return limits;
    }

    /** Whether the job or its writer has found its read-back ambiguous, and lacks the earlier input or cannot repeat its first reading. */
    private static boolean mayDiffer(Metadata metadata, InputRange range) {
        Job writer = metadata.findWriter(range.job().definition().inputTopicId());
        return range.mayDiffer(metadata)
                || (writer != null && mayDiffer(metadata, InputRange.findRange(metadata, writer)));
    }

    private static long findIncompleteUntilMs(InputRange range) {
        JobDefinition definition = range.job().definition();
        long untilMs = definition.listCurrentStages().stream()
                .mapToLong(range::findIncompleteUntilMs)
                .reduce(Watermarks.MIN, Math::max);
        for (FormerWindow former : definition.spec().formerWindows()) {
            long endMs = Math.min(former.endMs(), range.findFirstExactRowMs(former.window()));
            if (endMs > Math.max(former.startMs(), definition.startMs())) {
                untilMs = Math.max(untilMs, endMs);
            }
        }
        return untilMs;
    }

    /** By topic, the last window end before the job's start that it does not correct. */
    private static Map<String, Long> findUncorrectedEnds(Metadata metadata, InputRange range) {
        Job job = range.job();
        JobDefinition definition = job.definition();
        List<FormerWindow> definitions = new ArrayList<>(job.spec().formerWindows());
        for (JobDefinition.Stage stage : definition.listCurrentStages()) {
            JobSpec.Window window = definition.findWindow(stage);
            if (window != null) {
                definitions.add(new FormerWindow(window, definition.findRowsStartMs(stage), Watermarks.MAX, false));
            }
        }
        Succession succession = job.lineage().predecessor();
        long requestedStartMs = InputRange.findRequestedStartMs(metadata, job);
        // The start of an earlier rebuild is not stored.
        long firstStartMs = succession != null ? succession.overlapFromMs() : requestedStartMs;
        Map<String, Long> endsByTopic = new TreeMap<>();
        for (FormerWindow rows : definitions) {
            JobSpec.Window window = rows.window();
            long endMs = Math.min(Math.min(rows.endMs(), definition.startMs()), range.findFirstExactRowMs(window));
            long correctableMs = job.spec().findCorrectableMs(window, firstStartMs);
            // JobDefinition.limitCorrections may have raised rows.startMs() to endMs.
            if (correctableMs < firstStartMs
                    && endMs >= rows.startMs()
                    && endMs > Math.max(correctableMs, requestedStartMs)) {
                endsByTopic.merge(window.outputTopic(), endMs, Math::max);
            }
        }
        return endsByTopic;
    }

    private static List<Coverage> describeSuccessorLimits(Metadata metadata, Job job, Succession succession) {
        List<Coverage> limits = new ArrayList<>();
        long startMs = succession.overlapFromMs();
        long undefinedEndMs = metadata.listPredecessors(job).stream()
                .mapToLong(predecessor -> FormerStages.findUndefinedRowsEndMs(predecessor.spec(), startMs))
                .reduce(Watermarks.MIN, Math::max);
        if (undefinedEndMs != Watermarks.MIN) {
            limits.add(new Coverage(
                    null,
                    undefinedEndMs,
                    "rows up to window_end " + formatTime(undefinedEndMs)
                            + " may get no more corrections, because a former definition is no longer stored,"
                            + " or reads a field that the schema has lost"));
        }
        limits.addAll(describeUnreplacedTopics(metadata, succession));
        UpdateHistory updates = job.spec().source().decoding().updates();
        boolean wasContinued = metadata.listPredecessors(job).stream()
                .anyMatch(predecessor -> predecessor.spec().source().mode() != JobSpec.Mode.BACKFILL);
        if (startMs == Watermarks.MIN
                && wasContinued
                && updates.liveFromMs() != null
                && updates.replayedBackfillEndMs() == null) {
            limits.add(new Coverage(
                    job.spec().exceptionsTopic(),
                    Watermarks.MIN,
                    job.spec().exceptionsTopic() + " lacks the exceptions of the backfill, because the job was"
                            + " submitted before 'cluster finalize-upgrade'; keep those of the old topic"));
        }
        return limits;
    }

    /** The topics that were removed after the start of the successor, and that it cannot compute again. */
    private static List<Coverage> describeUnreplacedTopics(Metadata metadata, Succession succession) {
        Job replaced = metadata.findJob(succession.predecessor());
        if (replaced == null) {
            return List.of();
        }
        long startMs = succession.overlapFromMs();
        List<Coverage> limits = new ArrayList<>();
        for (FormerWindow removal : FormerStages.listRemovals(replaced.spec(), startMs)) {
            String topic = removal.window().outputTopic();
            // A removal that was pending has ended at the successor's start.
            boolean hasOverlap = removal.endMs() < Watermarks.MAX || startMs == Watermarks.MIN;
            if (hasOverlap && !succession.topics().containsKey(topic) && metadata.findTopic(topic) != null) {
                limits.add(new Coverage(
                        topic,
                        removal.endMs(),
                        "the removed topic " + topic + " has no successor, so its rows from " + formatTime(startMs)
                                + " on are not computed again; they may be incomplete, or count lost records"));
            }
        }
        return limits;
    }

    /** The limit of such a topic if {@code job} reads it, also through other jobs; otherwise null. */
    public static @Nullable Coverage findUnreplacedInput(Metadata metadata, Job job) {
        Job writer = metadata.findWriter(job.definition().inputTopicId());
        if (writer == null) {
            return null;
        } else if (writer.lineage().successor() == null) {
            return findUnreplacedInput(metadata, writer);
        }
        return metadata.getJobs().stream()
                .filter(other ->
                        metadata.listPredecessors(other).stream().anyMatch(former -> former.id() == writer.id()))
                .flatMap(other -> Stream.ofNullable(other.lineage().predecessor()))
                .flatMap(succession -> describeUnreplacedTopics(metadata, succession).stream())
                .filter(limit -> job.spec().source().topic().equals(limit.outputTopic()))
                .findFirst()
                .orElseGet(() -> findUnreplacedInput(metadata, writer));
    }

    private static String describeCause(InputRange range) {
        String time = formatTime(range.missingThroughMs());
        String topic = range.job().spec().source().topic();
        return switch (range.cause()) {
            case RETENTION -> "retention had deleted the input up to " + time;
            case WRITER -> "the writer of " + topic + " has not written all of its rows up to " + time;
            case BACKFILL ->
                "the job was submitted before 'cluster finalize-upgrade', and takes its backfill's input up to " + time
                        + " for late records";
        };
    }

    public static String formatTime(long timeMs) {
        return Watermarks.toReported(timeMs) == Watermarks.MIN
                ? "the start of the input"
                : Instant.ofEpochMilli(timeMs).toString();
    }
}
