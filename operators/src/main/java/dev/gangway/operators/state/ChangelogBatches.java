package dev.gangway.operators.state;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.output.BatchRange;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.OutputPosition;
import dev.gangway.protocol.log.RecordBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Cuts changelog batches. Attempts may sum a step's counts differently, so they are cut only between steps. */
public final class ChangelogBatches {
    private ChangelogBatches() {}

    /** The time of the batch's last entry plus 1. */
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
        ChangelogWriter writer = new ChangelogWriter();
        writer.start(BatchSink.collectInto(slices), 0);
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

    /** The {@link RangeCutter} of changelogs. It returns one range for each batch, which holds whole steps. */
    public static List<BatchRange> cutRange(BatchRange range, OutputPosition position, int unusedMaxBytes) {
        List<BatchRange> ranges = new ArrayList<>();
        OutputPosition start = position;
        for (byte[] batch : range.batches()) {
            for (byte[] slice : sliceBatch(batch, position.time(), Long.MAX_VALUE)) {
                OutputPosition end = OutputPosition.atTime(Watermarks.roundUpToStep(getTimestamp(slice)));
                ranges.add(new BatchRange(start, end, List.of(slice)));
                start = end;
            }
        }
        return ranges;
    }
}
