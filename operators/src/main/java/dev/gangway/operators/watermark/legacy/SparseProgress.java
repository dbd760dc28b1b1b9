package dev.gangway.operators.watermark.legacy;

import dev.gangway.operators.format.ByteReader;
import dev.gangway.operators.format.ByteWriter;
import dev.gangway.operators.watermark.BatchSummary;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.ProducerGaps;

/**
 * Estimates how far a sparse producer has come since its last batch in one partition. The estimate trails the clock by
 * the age of that batch, and stands still while the log reports the producer as paused.
 *
 * <p>It never passes the producer's last append to the shard, because it trails by at least the pause threshold.
 */
final class SparseProgress {
    private static final long NO_ESTIMATE = -1;
    private static final long NOT_PAUSED = Long.MAX_VALUE;

    private long delayMs = NO_ESTIMATE;
    private long pauseStartMs = NOT_PAUSED;

    /** {@link Watermarks#MIN} without an estimate. */
    long estimateTimeMs(long clockMs) {
        return delayMs == NO_ESTIMATE ? Watermarks.MIN : Math.min(clockMs, pauseStartMs) - delayMs;
    }

    /** A producer whose newest record is old is behind, and may fall further behind without a pause. */
    void observeBatch(BatchSummary batch, long batchDelayMs) {
        boolean behind = batch.getAppendTimeMs() - batch.getNewestTimeMs() > ProducerGaps.REGULAR_GAP_MS;
        delayMs = behind ? NO_ESTIMATE : Math.max(batchDelayMs, ProducerGaps.PAUSE_MS);
        pauseStartMs = NOT_PAUSED;
    }

    void setPaused(boolean paused, long clockMs) {
        if (delayMs != NO_ESTIMATE) {
            delayMs = clockMs - estimateTimeMs(clockMs);
            pauseStartMs = paused ? clockMs : NOT_PAUSED;
        }
    }

    void clearEstimate() {
        delayMs = NO_ESTIMATE;
    }

    void writeState(ByteWriter output) {
        output.writeZigzag(delayMs);
        if (delayMs != NO_ESTIMATE) {
            output.writeZigzag(pauseStartMs);
        }
    }

    void readState(ByteReader input) {
        delayMs = input.readZigzag();
        pauseStartMs = delayMs == NO_ESTIMATE ? NOT_PAUSED : input.readZigzag();
    }
}
