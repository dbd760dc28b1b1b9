package dev.gangway.operators.watermark;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.protocol.job.Watermarks;

/**
 * The watermark of a backfill partition before its end offset. Records may be in any order, so it stays below every
 * real event time, and the reader defers what does not fit into memory.
 *
 * <p>It still advances with each batch, within the range that {@link Watermarks#toReported} hides. An exception row is
 * emitted at its partition's watermark, so the rows of any number of invalid records are released batch by batch.
 */
public final class BackfillWatermark implements PartitionWatermark {
    /** Above the distance between two barriers. */
    private static final long BATCH_ADVANCE_MS = 1000;

    private long watermark = Watermarks.MIN;

    @Override
    public long getWatermark() {
        return watermark;
    }

    @Override
    public void observeBatch(BatchSummary batch) {
        watermark += BATCH_ADVANCE_MS;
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
