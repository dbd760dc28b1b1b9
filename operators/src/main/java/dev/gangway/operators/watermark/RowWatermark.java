package dev.gangway.operators.watermark;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.protocol.job.DecodingRules;
import dev.gangway.protocol.job.Watermarks;

/** The least effective time that a later row of another job's output can have, by the timestamps of its rows. */
public final class RowWatermark implements PartitionWatermark {
    private final DecodingRules rules;
    private long watermark = Watermarks.MIN;

    public RowWatermark(DecodingRules rules) {
        this.rules = rules;
    }

    @Override
    public long getWatermark() {
        return watermark;
    }

    /** An earlier timestamp may be that of a batch's last row, so it holds only after that batch. */
    @Override
    public void advanceClock(long clockMs) {
        if (clockMs >= rules.inputBatchTimesUntilMs()) {
            observeTimestamp(clockMs);
        }
    }

    @Override
    public void observeBatch(BatchSummary batch) {
        if (batch.getAppendTimeMs() < rules.inputBatchTimesUntilMs()) {
            observeTimestamp(batch.getAppendTimeMs());
        }
    }

    private void observeTimestamp(long timestampMs) {
        if (timestampMs == 0 && rules.currentFromMs() <= 0) {
            // Every row with a negative time has this timestamp, so it is no lower bound.
            return;
        }
        long delayedMs = timestampMs >= Watermarks.MAX ? timestampMs : timestampMs - rules.inputDelayMs();
        watermark = Math.max(watermark, Math.max(delayedMs, Math.min(timestampMs, rules.currentFromMs())));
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
