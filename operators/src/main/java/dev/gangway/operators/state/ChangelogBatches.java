package dev.gangway.operators.state;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.output.BatchRange;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.OutputPosition;
import dev.gangway.protocol.log.RecordBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Cuts changelog batches. Attempts may sum a step's counts differently, so no attempt continues the step of another. */
public final class ChangelogBatches {
    private ChangelogBatches() {}

    /** Whether the next batch has more entries of the last step of {@code batch}. */
    public static boolean isContinued(byte[] batch) {
        return (batch[ChangelogReader.findValueOffset(batch)] & ChangelogWriter.CONTINUED_FLAG) != 0;
    }

    /** Whether {@code batch} is a part of a step, but not the first. */
    public static boolean isContinuation(byte[] batch) {
        return (batch[ChangelogReader.findValueOffset(batch)] & ChangelogWriter.CONTINUATION_FLAG) != 0;
    }

    /** Above the time of every entry, and at most the end of the last step. */
    public static long getTimestamp(byte[] batch) {
        return ByteBuffer.wrap(batch).getLong(RecordBatches.MAX_TIMESTAMP_OFFSET);
    }

    /** Returns the entries with a time of at least {@code fromTime} and below {@code toTime}; empty if there is none. */
    public static List<byte[]> sliceBatch(byte[] batch, long fromTime, long toTime) {
        long timestamp = getTimestamp(batch);
        long baseTime = ChangelogReader.readBaseTime(batch);
        if (timestamp <= fromTime || baseTime >= toTime) {
            return List.of();
        } else if (baseTime >= fromTime && timestamp <= toTime) {
            return List.of(batch);
        }
        List<byte[]> slices = new ArrayList<>();
        ChangelogWriter writer = new ChangelogWriter(Integer.MAX_VALUE);
        writer.start(BatchSink.collectInto(slices), 0);
        writer.setHeader(Long.MIN_VALUE, isContinuation(batch));
        ChangelogReader entry = new ChangelogReader();
        entry.wrapBatch(batch, 0, batch.length, baseTime);
        while (entry.readNextEntry() && entry.getTime() < toTime) {
            if (entry.getTime() >= fromTime) {
                writer.appendEntry(
                        entry.getTime(), entry.getValue(), batch, entry.getKeyOffset(), entry.getKeyLength());
            }
        }
        writer.finishBatch();
        return slices;
    }

    /**
     * The {@link RangeCutter} of changelogs. It returns one range for each step, with one batch for each part. Their
     * timestamp is the step's end, so that timestamps do not decrease after the parts that another attempt has abandoned.
     */
    public static List<BatchRange> cutRange(BatchRange range, OutputPosition position, int maxBytes) {
        List<BatchRange> ranges = new ArrayList<>();
        ChangelogWriter writer = new ChangelogWriter(maxBytes);
        ChangelogReader entry = new ChangelogReader();
        long stepEnd = position.time();
        for (byte[] batch : range.batches()) {
            entry.wrapBatch(batch, 0, batch.length, Long.MIN_VALUE);
            while (entry.readNextEntry()) {
                if (entry.getTime() >= stepEnd) {
                    writer.finishBatch();
                    OutputPosition start = OutputPosition.atTime(Watermarks.roundDownToStep(entry.getTime()));
                    stepEnd = Watermarks.roundUpToStep(entry.getTime() + 1);
                    List<byte[]> parts = new ArrayList<>();
                    ranges.add(new BatchRange(start.max(position), OutputPosition.atTime(stepEnd), parts));
                    writer.start(BatchSink.collectInto(parts), 0);
                    writer.setHeader(stepEnd, false);
                }
                if (entry.getTime() >= position.time()) {
                    writer.appendEntry(
                            entry.getTime(), entry.getValue(), batch, entry.getKeyOffset(), entry.getKeyLength());
                }
            }
        }
        writer.finishBatch();
        return ranges;
    }
}
