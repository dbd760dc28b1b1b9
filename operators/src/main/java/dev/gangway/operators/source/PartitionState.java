package dev.gangway.operators.source;

import dev.gangway.operators.format.ByteReader;
import dev.gangway.operators.format.ByteWriter;
import dev.gangway.operators.watermark.PartitionWatermark;
import dev.gangway.protocol.cluster.InputLoss;
import dev.gangway.protocol.cluster.SourceCheckpoint;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.List;

/**
 * The progress of one partition reader.
 *
 * <p>A checkpoint's state is a version byte, the end offset, the clock, {@link #legacyClassesUntil} and the watermark's state. The metadata log that
 * stores it adds the checksum. {@link InputLoss} prefixes may precede it.
 */
final class PartitionState {
    private static final int LAST_LEGACY_VERSION = 3;

    final int partition;
    final long endOffset;
    final long committedWatermark;
    final PartitionWatermark watermark;
    final List<InputLoss> losses = new ArrayList<>();
    long nextOffset;
    long clockMs = Watermarks.MIN;

    /**
     * The watermark that release 0.2.0 or an earlier one had committed. Below it, a replay must give records that
     * release's classes: one that lacks a window key is malformed, and one with an empty id is not.
     */
    long legacyClassesUntil = Watermarks.MIN;

    PartitionState(JobSpec.Source source, int partition, long nextOffset, long endOffset, long committedWatermark) {
        this.partition = partition;
        this.nextOffset = nextOffset;
        this.endOffset = endOffset;
        this.committedWatermark = committedWatermark;
        watermark = WatermarkFactory.createForSource(source);
    }

    static PartitionState restoreState(JobSpec.Source source, SourceCheckpoint checkpoint, long committedWatermark) {
        InputLoss loss = InputLoss.readPrefix(checkpoint.state());
        if (loss != null) {
            SourceCheckpoint rest = new SourceCheckpoint(
                    checkpoint.partition(), checkpoint.offset(), InputLoss.removePrefix(checkpoint.state()));
            PartitionState state = restoreState(source, rest, committedWatermark);
            state.losses.add(loss);
            return state;
        }
        ByteReader input = new ByteReader().wrapArray(checkpoint.state(), 0, checkpoint.state().length);
        byte version = input.readByte();
        if (version < 1 || version > PartitionWatermark.STATE_VERSION) {
            throw new IllegalArgumentException(
                    "source checkpoint of partition=" + checkpoint.partition() + " has version=" + version
                            + ", but this build reads versions 1 to " + PartitionWatermark.STATE_VERSION);
        }
        PartitionState state = new PartitionState(
                source, checkpoint.partition(), checkpoint.offset(), input.readZigzag(), committedWatermark);
        state.clockMs = input.readZigzag();
        state.legacyClassesUntil = version <= LAST_LEGACY_VERSION ? committedWatermark : input.readZigzag();
        state.watermark.readState(input, version, committedWatermark);
        return state;
    }

    /** Valid between two batches. */
    SourceCheckpoint createCheckpoint() {
        ByteWriter output = new ByteWriter(128);
        output.writeByte(PartitionWatermark.STATE_VERSION);
        output.writeZigzag(endOffset);
        output.writeZigzag(clockMs);
        output.writeZigzag(legacyClassesUntil);
        watermark.writeState(output);
        byte[] state = output.toByteArray();
        losses.removeIf(loss -> loss.minWatermark() <= watermark.getWatermark());
        for (InputLoss loss : losses) {
            state = loss.addPrefix(state);
        }
        return new SourceCheckpoint(partition, nextOffset, state);
    }

    /** The watermark against which the record at {@code offset} is classified. */
    long findWatermark(long offset) {
        long result = watermark.getWatermark();
        for (int index = 0; index < losses.size(); index++) {
            InputLoss loss = losses.get(index);
            result = offset >= loss.offset() ? Math.max(result, loss.minWatermark()) : result;
        }
        return result;
    }

    boolean isFinished() {
        return nextOffset >= endOffset;
    }
}
