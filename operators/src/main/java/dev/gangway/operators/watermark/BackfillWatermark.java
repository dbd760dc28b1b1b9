package dev.gangway.operators.watermark;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.ProgressHeader;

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

    private final boolean recordsProgress;
    private long watermark = Watermarks.MIN;

    /** See {@link SourceCheckpoint#readBridgeProgressMs}. */
    private long bridgeProgressMs = ProgressHeader.NONE;

    /** See {@link SourceCheckpoint#readLastAppendMs}. */
    private long lastAppendMs = Watermarks.MIN;

    private final BacklogBound backlog;

    public BackfillWatermark(JobSpec.Source source) {
        recordsProgress = source.decoding().rules().version8FromMs() != null;
        backlog = new BacklogBound(source);
    }

    @Override
    public long getWatermark() {
        return watermark;
    }

    @Override
    public void observeBatch(BatchSummary batch) {
        watermark += BATCH_ADVANCE_MS;
        bridgeProgressMs = batch.getBridgeProgressMs();
        lastAppendMs = batch.getAppendTimeMs();
        backlog.observeBatch(batch);
    }

    @Override
    public void observeLogEvent(LogEvent event) {
        backlog.observeLogEvent(event);
    }

    @Override
    public int getStateVersion() {
        return recordsProgress ? SourceCheckpoint.BRIDGED_BACKFILL_VERSION : PartitionWatermark.super.getStateVersion();
    }

    @Override
    public void writeState(ByteWriter output) {
        output.writeZigzag(watermark);
        if (recordsProgress) {
            output.writeZigzag(bridgeProgressMs);
            output.writeZigzag(lastAppendMs);
            backlog.writeState(output);
        }
    }

    @Override
    public void readState(ByteReader input, int stateVersion) {
        watermark = input.readZigzag();
        if (stateVersion == SourceCheckpoint.BRIDGED_BACKFILL_VERSION) {
            bridgeProgressMs = input.readZigzag();
            lastAppendMs = input.readZigzag();
            backlog.readState(input);
        }
    }
}
