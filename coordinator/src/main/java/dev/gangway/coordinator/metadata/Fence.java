package dev.gangway.coordinator.metadata;

import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.cluster.JobFence;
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
    /** An {@code endWatermark}: the previous definition runs without a bound, until another fence finds one. */
    public static final long DEFERRED = Long.MAX_VALUE;

    static final Fence NONE = new Fence(0, 0, null, null);

    /**
     * Attempts run {@code definition} up to the end watermark.
     *
     * @param stopState the job's state afterwards, unless it continues
     */
    public record Switch(JobDefinition definition, @Nullable JobState stopState, long timeMs) {}

    public boolean defersSwitch() {
        return endWatermark != null && endWatermark == DEFERRED;
    }

    /** Whether attempts stop at {@code endWatermark}. */
    public boolean boundsAttempts() {
        return pendingSwitch != null && !defersSwitch();
    }

    public JobFence toJobFence(long jobId) {
        return new JobFence(jobId, number, baseEpoch, endWatermark != null);
    }
}
