package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.cluster.JobFence;
import dev.gangway.protocol.job.Watermarks;
import org.jspecify.annotations.Nullable;

/**
 * The job's newest {@link JobFence}. Rows are visible before their epoch commits, so a job may change its definition or
 * stop only at a watermark that no partition has passed. The fence finds that watermark.
 *
 * @param number 0 for a job that an earlier release stored
 * @param endWatermark that watermark; null until every shard has reported the fence, and no attempt starts before
 */
public record Fence(
        long number,
        long baseEpoch,
        @Nullable Long endWatermark,
        @Nullable Switch pendingSwitch) {
    /** The {@code endWatermark} with which releases up to 0.5.0 let the previous definition run on. */
    private static final long UNBOUNDED = Long.MAX_VALUE;

    static final Fence NONE = new Fence(0, 0, null, null);

    /**
     * Attempts run {@code definition} up to the end watermark.
     *
     * @param stopState the job's state afterwards, unless it continues
     * @param minEndWatermark lookups may have answered up to it by the stages that end; {@link Watermarks#MIN} until that is known
     */
    public record Switch(JobDefinition definition, @Nullable JobState stopState, long timeMs, long minEndWatermark) {
        public Switch replaceDefinition(JobDefinition newDefinition) {
            return new Switch(newDefinition, stopState, timeMs, minEndWatermark);
        }

        public Switch replaceStopState(@Nullable JobState newStopState, long newTimeMs) {
            return new Switch(definition, newStopState, newTimeMs, minEndWatermark);
        }
    }

    /** Whether an earlier release stored the fence, and writers may have passed it. */
    public boolean needsRenewal() {
        return number == 0 || (endWatermark != null && endWatermark == UNBOUNDED);
    }

    /** Whether the pending switch waits for input that may not have arrived yet. */
    public boolean defersSwitch() {
        return pendingSwitch != null && pendingSwitch.minEndWatermark() != Watermarks.MIN;
    }

    /** Whether a switch is pending that needs only the input that the job has already read. */
    public boolean hasImminentSwitch() {
        return pendingSwitch != null && !defersSwitch();
    }

    public JobFence toJobFence(long jobId) {
        return new JobFence(jobId, number, baseEpoch, endWatermark != null);
    }
}
