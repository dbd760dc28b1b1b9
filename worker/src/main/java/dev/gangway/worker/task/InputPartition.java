package dev.gangway.worker.task;

import dev.gangway.operators.source.PartitionReader;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.LogResponse;
import io.netty.buffer.ByteBuf;

/** One input partition of a source task, with the figures that pace its fetches. */
final class InputPartition {
    private final int index;
    private final PartitionReader reader;
    private long lag;
    private long stalledBytes;

    InputPartition(int index, PartitionReader reader) {
        this.index = index;
        this.reader = reader;
    }

    int getIndex() {
        return index;
    }

    PartitionReader getReader() {
        return reader;
    }

    /** The records that the log had beyond the last fetch. */
    long getLag() {
        return lag;
    }

    /** The held records whose effective time is a watermark that the last fetch did not advance. */
    long getStalledBytes() {
        return stalledBytes;
    }

    boolean isFinished() {
        return reader.getWatermark() == Watermarks.MAX;
    }

    /** {@code batches} are the next of {@code fetched}, and complete up to {@code clockMs}. */
    void readBatches(LogResponse.InputPartition fetched, ByteBuf batches, long clockMs) {
        long watermark = reader.getWatermark();
        reader.readBatches(batches, fetched.events(), clockMs);
        stalledBytes = reader.getWatermark() == watermark
                ? reader.getBytesAfter(watermark) - reader.getBytesAfter(watermark + 1)
                : 0;
        lag = isFinished() ? 0 : Math.max(0, fetched.endOffset() - reader.getNextOffset());
    }

    /** The input that is held downstream only because the job's watermark is behind this partition's. */
    long getReleasableBytes(long jobWatermark) {
        return Math.max(0, reader.getBytesAfter(jobWatermark) - reader.getBytesAfter(reader.getWatermark()));
    }
}
