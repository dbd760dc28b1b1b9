package dev.gangway.operators.source;

import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.watermark.BatchSummary;
import dev.gangway.operators.watermark.PartitionWatermark;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.UpdateHistory;
import dev.gangway.protocol.job.Watermarks;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one partition reader.
 *
 * <p>A checkpoint's state is a version byte, the end offset, {@link #maxEventTimeMs} if that offset is finite, the clock and the watermark's state. The metadata log that
 * stores it adds the checksum.
 */
final class PartitionState {
    final int partition;
    final boolean readsOutput;
    final long endOffset;
    final long committedWatermark;

    /** In a live job that continues a backfill, the records below this offset may be in any order. Otherwise 0. */
    private final long backfillEndOffset;

    /** See {@link UpdateHistory#replayedBackfillEndMs}. */
    private final @Nullable Long replayedBackfillEndMs;

    /** The backfill has emitted the rows below it. */
    private final long minWatermark;

    /**
     * Bounds the event times of the valid records before {@link #nextOffset}, and is {@link Watermarks#MAX} if they are
     * unknown. Only the value of a finished backfill is used.
     */
    long maxEventTimeMs;

    PartitionWatermark watermark;
    long nextOffset;
    long clockMs = Watermarks.MIN;

    PartitionState(JobSpec.Source source, int partition, long nextOffset, long endOffset, long committedWatermark) {
        this.partition = partition;
        readsOutput = source.decoding().readsOutput();
        this.nextOffset = nextOffset;
        Long liveFromMs = source.decoding().updates().liveFromMs();
        boolean continues = liveFromMs != null && endOffset != Long.MAX_VALUE;
        this.endOffset = continues ? Long.MAX_VALUE : endOffset;
        backfillEndOffset = continues ? endOffset : 0;
        replayedBackfillEndMs = source.decoding().updates().replayedBackfillEndMs();
        minWatermark = liveFromMs == null ? Watermarks.MIN : liveFromMs;
        this.committedWatermark = committedWatermark;
        watermark = WatermarkFactory.createForSource(source);
    }

    static PartitionState restoreState(JobSpec.Source source, SourceCheckpoint checkpoint, long committedWatermark) {
        ByteReader input = openState(checkpoint);
        byte version = input.readByte();
        if (version < 1 || version > SourceCheckpoint.BRIDGED_BACKFILL_VERSION) {
            throw new IllegalArgumentException(
                    "source checkpoint of partition=" + checkpoint.partition() + " has version=" + version
                            + ", but this build reads versions 1 to " + SourceCheckpoint.BRIDGED_BACKFILL_VERSION);
        }
        PartitionState state = readHeader(source, checkpoint, input, checkpoint.offset(), committedWatermark);
        state.clockMs = input.readZigzag();
        if (checkpoint.hasLegacyClassesField()) {
            input.readZigzag();
        }
        state.watermark.readState(input, version);
        return state;
    }

    /** Takes only the end offset from {@code checkpoint}, which may be of another mode. */
    static PartitionState restartState(JobSpec.Source source, SourceCheckpoint checkpoint, long startOffset) {
        ByteReader input = openState(checkpoint);
        input.readByte(); // version
        return readHeader(source, checkpoint, input, startOffset, Watermarks.MIN);
    }

    private static ByteReader openState(SourceCheckpoint checkpoint) {
        byte[] bytes = checkpoint.state();
        return new ByteReader().wrapArray(bytes, 0, bytes.length);
    }

    /** Advances {@code input} from the end offset to the clock. */
    private static PartitionState readHeader(
            JobSpec.Source source,
            SourceCheckpoint checkpoint,
            ByteReader input,
            long nextOffset,
            long committedWatermark) {
        PartitionState state =
                new PartitionState(source, checkpoint.partition(), nextOffset, input.readZigzag(), committedWatermark);
        state.maxEventTimeMs = checkpoint.hasMaxEventTime() ? input.readZigzag() : Watermarks.MAX;
        return state;
    }

    /** Valid between two batches. */
    SourceCheckpoint createCheckpoint() {
        ByteWriter output = new ByteWriter(128);
        output.writeByte(watermark.getStateVersion());
        long storedEndOffset = backfillEndOffset > 0 ? backfillEndOffset : endOffset;
        output.writeZigzag(storedEndOffset);
        if (storedEndOffset != Long.MAX_VALUE) {
            output.writeZigzag(maxEventTimeMs);
        }
        output.writeZigzag(clockMs);
        watermark.writeState(output);
        return new SourceCheckpoint(partition, nextOffset, output.toByteArray());
    }

    /** The watermark against which the record at {@code offset} is classified. */
    long findWatermark(long offset) {
        return isBackfilled(offset) ? Watermarks.MIN : getPartitionWatermark();
    }

    /** Precedes the records of the batch at {@code baseOffset}. */
    void startBatch(BatchSummary batch, long baseOffset) {
        if (isBackfilled(baseOffset)) {
            watermark.startBackfilledBatch(batch);
        } else {
            watermark.startBatch(batch, minWatermark);
        }
    }

    /** Whether producers can hold the watermark of the record at {@code offset}. */
    boolean hasLiveWatermark(long offset) {
        return !readsOutput && endOffset == Long.MAX_VALUE && !isBackfilled(offset);
    }

    boolean isBackfilled(long offset) {
        return offset < backfillEndOffset
                || (replayedBackfillEndMs != null && watermark.getWatermark() < replayedBackfillEndMs);
    }

    /** Whether the job's exceptions topic has the exceptions of the record at {@code offset} from its backfill. */
    boolean isReported(long offset) {
        return replayedBackfillEndMs == null && isBackfilled(offset);
    }

    /** The watermark at {@link #nextOffset}. */
    long getPartitionWatermark() {
        return isBackfilled(nextOffset) ? Watermarks.MIN : Math.max(minWatermark, watermark.getWatermark());
    }

    boolean isFinished() {
        return nextOffset >= endOffset;
    }
}
