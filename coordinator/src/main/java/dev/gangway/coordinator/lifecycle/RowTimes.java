package dev.gangway.coordinator.lifecycle;

import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.DecodingRules;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.RowLayout;
import dev.gangway.protocol.job.Watermarks;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Determines how the timestamps of a job's rows relate to the event times in them, for the jobs that read those rows. */
public final class RowTimes {
    private RowTimes() {}

    /** Returns the new job {@code spec} with the {@link DecodingRules} for {@code input}. */
    public static JobSpec adoptRowTimes(Metadata metadata, @Nullable Topic input, JobSpec spec) {
        Decoding decoding = spec.source().decoding();
        Job writer = input == null || !decoding.readsOutput() ? null : metadata.findJob(input.jobId());
        return input == null || writer == null
                ? spec
                : spec.replaceDecoding(decoding.replaceRules(new DecodingRules(
                        Watermarks.MIN,
                        Watermarks.MIN,
                        spec.source().eventTimeField() == null ? Watermarks.MIN : findBatchTimesUntilMs(writer),
                        findInputDelayMs(metadata, input, spec)
                                + (followsTimestamps(writer, spec)
                                        ? 0
                                        : spec.source().maxOutOfOrdernessMs()),
                        decoding.rules().version8FromMs())));
    }

    /**
     * The timestamps of the rows bound only the {@code event_time} of {@code writer}, and {@code window_end}. Only a live reader of
     * an earlier release, or its successor, has another.
     */
    public static boolean followsTimestamps(Job writer, JobSpec reader) {
        String timeField = reader.source().eventTimeField();
        return timeField == null
                || timeField.equals(RowLayout.WINDOW_END)
                || timeField.equals(writer.spec().source().eventTimeField());
    }

    /** See {@link DecodingRules#outputBatchTimesUntilMs}. The job has no commit of this release before its upgrade. */
    public static long findBatchTimesUntilMs(Job job) {
        Decoding decoding = job.spec().source().decoding();
        return decoding.legacyRules() && decoding.rules().awaitsUpgrade()
                ? job.findCommittedEpoch().watermark()
                : decoding.rules().outputBatchTimesUntilMs();
    }

    /** A count row's timestamp is its {@code window_end}, which follows the included event by up to one slide. */
    public static long findInputDelayMs(Metadata metadata, Topic input, JobSpec reader) {
        String timeField = reader.source().eventTimeField();
        Job writer = reader.source().decoding().readsOutput() ? metadata.findJob(input.jobId()) : null;
        if (writer == null || timeField == null || timeField.equals(RowLayout.WINDOW_END)) {
            return 0;
        }
        return Stream.concat(
                        writer.spec().windows().stream(),
                        writer.definition().removedStages().stream().map(JobDefinition.RemovedStage::window))
                .filter(window -> window.outputTopic().equals(input.info().name()))
                .mapToLong(JobSpec.Window::slideMs)
                .max()
                .orElse(0);
    }
}
