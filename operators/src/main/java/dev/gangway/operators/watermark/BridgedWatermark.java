package dev.gangway.operators.watermark;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.UpdatedDuration;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.ProgressHeader;
import dev.gangway.protocol.log.WatermarkHold;
import org.jspecify.annotations.Nullable;

/**
 * Stays {@code max_out_of_orderness} behind the progress of the partition's batches, and never follows the log's clock.
 * A batch's progress is its {@link ProgressHeader}, or else its newest event time.
 */
public final class BridgedWatermark implements PartitionWatermark {
    /** A bridge that is less behind the log's clock is not reported as a hold. */
    private static final long MIN_REPORTED_LAG_MS = 1_000;

    private final UpdatedDuration outOfOrderness;
    private long progressMs = Watermarks.MIN;
    private long clockMs = Watermarks.MIN;

    public BridgedWatermark(JobSpec.Source source) {
        outOfOrderness = source.buildOutOfOrderness();
    }

    @Override
    public long getWatermark() {
        return progressMs <= 0 ? Watermarks.MIN : outOfOrderness.subtractFrom(progressMs);
    }

    @Override
    public @Nullable WatermarkHold describeHold() {
        return describeHold(Math.max(0, progressMs), clockMs);
    }

    static @Nullable WatermarkHold describeHold(long progressMs, long clockMs) {
        return progressMs < clockMs - MIN_REPORTED_LAG_MS
                ? new WatermarkHold(WatermarkHold.BRIDGE, progressMs, null)
                : null;
    }

    @Override
    public void advanceClock(long newClockMs) {
        clockMs = Math.max(clockMs, newClockMs);
    }

    @Override
    public void observeBatch(BatchSummary batch) {
        long statedMs = batch.getBridgeProgressMs();
        progressMs = Math.max(progressMs, statedMs == ProgressHeader.NONE ? batch.getNewestTimeMs() : statedMs);
    }

    @Override
    public void writeState(ByteWriter output) {
        output.writeZigzag(progressMs);
    }

    @Override
    public void readState(ByteReader input, int stateVersion) {
        progressMs = input.readZigzag();
    }
}
