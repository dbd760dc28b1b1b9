package dev.gangway.coordinator.update;

import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.Topic;
import dev.gangway.protocol.cluster.LookupRoute;
import dev.gangway.protocol.job.Decoding;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.UpdateHistory;

/**
 * Keeps a job's former schema for every record that a lookup may have been answered from. A worker that is cut off from the
 * coordinators reads and answers with that schema for up to {@link LookupRoute#MAX_LEAD_MS} after the command. So the new schema
 * applies only to records that are appended after that time, and the command returns then.
 */
public final class SchemaDelays {
    /** The margin covers the command's commit, a request in transit, and the error of the estimate of the log's clock. */
    private static final long DELAY_MS = LookupRoute.MAX_LEAD_MS + 1_000;

    private SchemaDelays() {}

    /** Returns {@code update} with the end of the schema that it replaces in {@code job}. */
    public static JobSpec delayNewSchema(Metadata metadata, Job job, JobSpec update, long logTimeMs) {
        Decoding decoding = update.source().decoding();
        // A job without windows delays its schema for the readers of its unique topic, which follow its raw schema at
        // once.
        boolean followsWriter = decoding.readsOutput() && decoding.registry() == null;
        if (!metadata.servesLookups() || followsWriter) {
            return update;
        }
        long inputTimeMs = Math.max(
                metadata.findInputTimeMs(job, logTimeMs),
                metadata.findNewestCopy(job).findCommittedEpoch().watermark());
        return update.replaceDecoding(decoding.extendFormerSchemas(
                job.spec().source().decoding().formerSchemas().size(), inputTimeMs + DELAY_MS));
    }

    /** Whether a record that is sent now gets the current schema of {@code job}. {@code logTimeMs} is an estimate. */
    public static boolean hasDelayEnded(Metadata metadata, Job job, long logTimeMs) {
        Topic input = metadata.findTopic(job.definition().inputTopicId());
        Job writer = input == null ? null : metadata.findJob(input.jobId());
        long timeMs = logTimeMs - UpdateHistory.CLOCK_MARGIN_MS;
        // The times of an output stand while its writer is stopped.
        long inputTimeMs =
                writer != null && writer.state().occupiesSlots() ? metadata.findInputTimeMs(job, timeMs) : timeMs;
        return !metadata.servesLookups()
                || job.spec().source().decoding().formerSchemas().stream()
                        .allMatch(former -> former.untilAppendMs() <= inputTimeMs);
    }
}
