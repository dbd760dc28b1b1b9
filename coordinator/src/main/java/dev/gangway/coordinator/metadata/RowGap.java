package dev.gangway.coordinator.metadata;

import static java.util.Objects.requireNonNullElse;

import dev.gangway.protocol.admin.Succession;
import dev.gangway.protocol.job.FormerWindow;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The window ends of a count topic after {@code afterMs} and up to {@code throughMs}, which no definition writes because a stage has
 * started late.
 *
 * @param followsRows false if the gap precedes the first row of a topic that an update has added
 */
public record RowGap(String topic, long afterMs, long throughMs, boolean followsRows) {
    /** The gaps in the topics of {@code job}, apart from those that only its predecessors' topics have. */
    public static List<RowGap> listGaps(Job job) {
        JobDefinition definition = job.findRunningDefinition();
        List<FormerWindow> formerWindows = definition.spec().formerWindows();
        // The earlier definitions may not be consecutive.
        List<FormerWindow> ranges = new ArrayList<>(formerWindows.subList(
                Math.max(0, formerWindows.size() - JobDefinition.MAX_FORMER_WINDOW_COUNT), formerWindows.size()));
        definition
                .spec()
                .windows()
                .forEach(window -> ranges.add(new FormerWindow(window, Watermarks.MIN, Watermarks.MAX, false)));
        Succession succession = job.lineage().predecessor();
        long minMs = succession == null ? Watermarks.MIN : succession.overlapFromMs();
        Map<String, Long> endsByTopic = new HashMap<>();
        if (succession != null) {
            definition.removedStages().stream()
                    .map(removed -> removed.window().outputTopic())
                    .filter(topic -> succession.topics().containsValue(topic) && minMs > Watermarks.MIN)
                    .forEach(topic -> endsByTopic.put(topic, minMs));
        }
        List<RowGap> gaps = new ArrayList<>();
        for (FormerWindow range : ranges) {
            JobSpec.Window window = range.window();
            JobDefinition.Stage stage = definition.findStage(window.stageId());
            if (stage != null && stage.historyStart() == JobDefinition.Stage.NEXT_SWITCH) {
                continue;
            }
            long startMs = stage == null ? range.startMs() : definition.findRowsStartMs(stage);
            Long previousEndMs = endsByTopic.get(window.outputTopic());
            long afterMs = Math.max(minMs, requireNonNullElse(previousEndMs, findRequestedStartMs(job, stage)));
            long throughMs = Watermarks.roundDown(Math.min(startMs, range.endMs()), window.slideMs());
            if (throughMs > afterMs) {
                gaps.add(new RowGap(window.outputTopic(), afterMs, throughMs, previousEndMs != null));
            }
            endsByTopic.merge(window.outputTopic(), range.endMs(), Math::max);
        }
        return gaps;
    }

    /** If the stage has not stored it, only the rows that the job has yet to reach are known to be missing. */
    private static long findRequestedStartMs(Job job, JobDefinition.@Nullable Stage stage) {
        return stage == null
                ? Watermarks.MAX
                : requireNonNullElse(
                        stage.requestedStartMs(),
                        Math.max(
                                job.findCommittedEpoch().watermark(),
                                job.definition().startMs()));
    }
}
