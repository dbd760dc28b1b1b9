package dev.gangway.coordinator.recovery;

import dev.gangway.coordinator.lifecycle.FormerStages;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.UpdateHistory;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.wire.VersionRange;

/** What the successor of {@code job} needs, depending on its start. */
record SuccessorStart(Metadata metadata, Job job) {
    /** The successor's stages, under the names of {@code job}. */
    JobDefinition planDefinition(long startMs) {
        long watermark = metadata.findNewestCopy(job).findCommittedEpoch().watermark();
        return FormerStages.retireForSuccessor(
                        job,
                        metadata.listBootstraps(job),
                        watermark,
                        startMs,
                        topic -> metadata.findTopic(topic) != null)
                .continueInSuccessor(startMs);
    }

    /**
     * The first start from {@code startMs} to {@code maxStartMs} at which no row or correction needs input up to {@code
     * missingThroughMs}, or else {@code maxStartMs}. An earlier one would make consumers drop old rows for incomplete ones.
     */
    long findExactStartMs(long startMs, long maxStartMs, long missingThroughMs) {
        return missingThroughMs == Watermarks.MIN
                ? startMs
                : Watermarks.findFirstTime(
                        startMs, maxStartMs, timeMs -> planDefinition(timeMs).findReadFromMs() > missingThroughMs);
    }

    /** Whether the job continues a backfill, and its successor can have {@link UpdateHistory#replayedBackfillEndMs}. */
    boolean replaysBackfill() {
        return getUpdates().liveFromMs() != null && metadata.getClusterVersion() >= VersionRange.VERSION_8;
    }

    /**
     * Whether a successor from {@code startMs} on writes a row or correction of the records that were late at the continuation. In
     * a new input topic only a timestamp separates those from the backfill's, so it must then compute the backfill's rows too.
     */
    boolean includesContinuation(long startMs) {
        Long liveFromMs = getUpdates().liveFromMs();
        return liveFromMs != null && findFirstRoundMs(startMs) <= liveFromMs;
    }

    /** See {@link UpdateHistory#replayedBackfillEndMs}. The backfill's input precedes its submission or its last event. */
    long findBackfillInputEndMs(long startMs) {
        UpdateHistory updates = getUpdates();
        long lastEventMs = findLastEventMs();
        Long inheritedMs = updates.replayedBackfillEndMs();
        Job writer = metadata.findWriter(job.definition().inputTopicId());
        // The timestamps of a bridged job's rows may be far behind the clock.
        long writtenMs = writer == null ? Watermarks.MAX : metadata.findReadableWatermark(writer);
        long endMs = inheritedMs != null && inheritedMs != Watermarks.MIN
                ? inheritedMs
                : Math.min(writtenMs, Math.max(job.submittedAtMs(), lastEventMs)) + 1;
        if (startMs <= metadata.findOriginalJob(job).findFirstStartMs()) {
            return endMs;
        }
        // A live record that counted as the backfill's would get no unique row and no correction before startMs.
        return Math.min(endMs, includesContinuation(startMs) ? lastEventMs + 1 : findFirstRoundMs(startMs));
    }

    /** The timestamp of the first input row that takes effect from {@code startMs} on. Those after the backfill's wait for the continuation. */
    long findUncountedFromMs(long startMs) {
        return includesContinuation(startMs) ? Math.min(startMs, findLastEventMs()) : startMs;
    }

    private long findLastEventMs() {
        return getUpdates().backfillEndMs() + job.spec().source().maxClockSkewMs();
    }

    /** No round of corrections that ends after {@code startMs} begins earlier. */
    private long findFirstRoundMs(long startMs) {
        return startMs
                - job.spec().windows().stream()
                        .mapToLong(JobSpec.Window::computeCorrectionIntervalMs)
                        .reduce(0, Math::max);
    }

    private UpdateHistory getUpdates() {
        return job.spec().source().decoding().updates();
    }
}
