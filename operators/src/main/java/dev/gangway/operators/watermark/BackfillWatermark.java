package dev.gangway.operators.watermark;

import dev.gangway.operators.format.ByteReader;
import dev.gangway.operators.format.ByteWriter;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogEvent;

/** The largest earlier event time minus {@code max_out_of_orderness}. The log's clock and producers have no effect. */
final class BackfillWatermark implements PartitionWatermark {
    private final long maxOutOfOrdernessMs;
    private long watermark = Watermarks.MIN;

    BackfillWatermark(long maxOutOfOrdernessMs) {
        this.maxOutOfOrdernessMs = maxOutOfOrdernessMs;
    }

    @Override
    public long getWatermark() {
        return watermark;
    }

    @Override
    public long getHoldingProducerId() {
        return NO_PRODUCER;
    }

    @Override
    public void observeEventTime(long eventTimeMs) {
        if (eventTimeMs > watermark + maxOutOfOrdernessMs) {
            watermark = eventTimeMs - maxOutOfOrdernessMs;
        }
    }

    @Override
    public void advanceClock(long clockMs) {}

    @Override
    public void observeBatch(BatchSummary batch) {}

    @Override
    public void observeLogEvent(LogEvent event) {}

    @Override
    public void writeState(ByteWriter output) {
        output.writeZigzag(watermark);
    }

    @Override
    public void readState(ByteReader input, int stateVersion, long committedWatermark) {
        watermark = input.readZigzag();
    }
}
