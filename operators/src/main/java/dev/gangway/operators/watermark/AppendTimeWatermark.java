package dev.gangway.operators.watermark;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.protocol.job.Watermarks;

/** The log's clock, for a job without {@code source.event_time}. No later batch has a smaller append time. */
public final class AppendTimeWatermark implements PartitionWatermark {
    private long watermark = Watermarks.MIN;

    @Override
    public long getWatermark() {
        return watermark;
    }

    @Override
    public void advanceClock(long clockMs) {
        watermark = Math.max(watermark, clockMs);
    }

    @Override
    public void writeState(ByteWriter output) {
        output.writeZigzag(watermark);
    }

    @Override
    public void readState(ByteReader input, int stateVersion) {
        watermark = input.readZigzag();
    }
}
