package dev.gangway.protocol.cluster;

import dev.gangway.protocol.wire.Since;
import dev.gangway.protocol.wire.VersionRange;
import org.jspecify.annotations.Nullable;

/**
 * What one job still needs of one topic. Retention deletes nothing that a pin covers. A changelog has no other
 * retention: whatever its pin does not cover is deleted.
 *
 * @param offsets for an input topic, the first needed offset of each partition; empty for a changelog
 * @param afterTimestampMs for a changelog, batches with a larger timestamp are needed
 * @param processedThroughMs for a changelog, the rows of batches with a larger timestamp are still to be written
 * @param obsoleteThroughMs for a changelog, the larger {@code afterTimestampMs} that the job's progress will bring about because of
 *     an update; otherwise null. The batches up to it must not keep the job from that progress
 * @param running whether the job has tasks
 * @param unprocessedOffsets for an input topic, the first offset of each partition for whose results the disk must keep space, or
 *     {@link Long#MAX_VALUE}. Null if those are the {@code offsets}, which are lower while the job may read input back
 */
public record RetentionPin(
        String jobName,
        int topicId,
        long[] offsets,
        long afterTimestampMs,
        long processedThroughMs,
        @Since(VersionRange.VERSION_8) @Nullable Long obsoleteThroughMs,
        @Since(VersionRange.VERSION_8) boolean running,
        @Since(VersionRange.VERSION_8) long @Nullable [] unprocessedOffsets) {
    public RetentionPin(String jobName, int topicId, long[] offsets, long afterTimestampMs) {
        this(jobName, topicId, offsets, afterTimestampMs, Long.MAX_VALUE, null, false, null);
    }
}
