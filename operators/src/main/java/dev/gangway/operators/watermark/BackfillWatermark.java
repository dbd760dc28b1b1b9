package dev.gangway.operators.watermark;

import dev.gangway.operators.format.ByteReader;
import dev.gangway.operators.format.ByteWriter;
import dev.gangway.protocol.job.Watermarks;

/**
 * The watermark of a backfill partition before its end offset. Records may be in any order, so it stays below every
 * real event time, and the reader defers what does not fit into memory.
 *
 * <p>It still advances with each batch, within the range that {@link Watermarks#toReported} hides. An exception row is
 * emitted at its partition's watermark, so the rows of any number of invalid records are released batch by batch.
 *
 * <p>A job that state version 3 or an earlier one began keeps that version's rule: the largest earlier event time minus
 * {@code max_out_of_orderness}.
 */
public final class BackfillWatermark implements PartitionWatermark {
    /** Above the distance between two barriers. */
    private static final long BATCH_ADVANCE_MS = 1000;

    private static final int FIRST_UNORDERED_VERSION = 4;

    private final long maxOutOfOrdernessMs;
    private long watermark = Watermarks.MIN;
    private boolean followsEventTime;

    public BackfillWatermark(long maxOutOfOrdernessMs) {
        this.maxOutOfOrdernessMs = maxOutOfOrdernessMs;
    }

    @Override
    public long getWatermark() {
        return watermark;
    }

    @Override
    public void observeEventTime(long eventTimeMs) {
        if (followsEventTime && eventTimeMs > watermark + maxOutOfOrdernessMs) {
            watermark = eventTimeMs - maxOutOfOrdernessMs;
        }
    }

    @Override
    public void observeBatch(BatchSummary batch) {
        if (!followsEventTime) {
            watermark += BATCH_ADVANCE_MS;
        }
    }

    @Override
    public void writeState(ByteWriter output) {
        output.writeZigzag(watermark);
        output.writeByte(followsEventTime ? 1 : 0);
    }

    @Override
    public void readState(ByteReader input, int stateVersion, long committedWatermark) {
        watermark = input.readZigzag();
        followsEventTime = stateVersion < FIRST_UNORDERED_VERSION || input.readByte() != 0;
    }
}
