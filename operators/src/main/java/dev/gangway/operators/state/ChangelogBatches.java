package dev.gangway.operators.state;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.operators.output.BatchRange;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.OutputPosition;
import dev.gangway.protocol.log.RecordBatches;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Cuts and joins changelog batches. Attempts may sum a step's counts differently, so no attempt continues the step of another. */
public final class ChangelogBatches {
    private ChangelogBatches() {}

    /** Whether the next batch has more entries of the last step of {@code batch}. */
    public static boolean isContinued(byte[] batch) {
        return (ChangelogReader.readFlags(batch, 0) & ChangelogWriter.CONTINUED_FLAG) != 0;
    }

    /** Whether {@code batch} is a part of a step, but not the first. */
    public static boolean isContinuation(byte[] batch) {
        return (ChangelogReader.readFlags(batch, 0) & ChangelogWriter.CONTINUATION_FLAG) != 0;
    }

    /** Above the time of every entry, and at most the end of the last step. */
    public static long getTimestamp(byte[] batch) {
        return Bytes.getLongBigEndian(batch, RecordBatches.MAX_TIMESTAMP_OFFSET);
    }

    /** Returns the entries with a time of at least {@code fromTime} and below {@code toTime}; empty if there is none. */
    public static List<byte[]> sliceBatch(byte[] batch, long fromTime, long toTime) {
        long timestamp = getTimestamp(batch);
        long baseTime = ChangelogReader.readFirstTime(batch, 0);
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
     * Returns consecutive batches of {@link ChangelogWriter} as one, whose runs they are. Parts of a step stay apart. The log
     * then stores and reads one header for each commit instead of each barrier.
     */
    public static List<byte[]> joinBatches(List<byte[]> batches) {
        if (batches.size() == 1) {
            return batches;
        }
        long firstTime = ChangelogReader.readFirstTime(batches.get(0), 0);
        int commonFlags = -1;
        int length = RecordBatches.HEADER_BYTES + 1;
        for (int index = 0; index < batches.size(); index++) {
            byte[] batch = batches.get(index);
            if (isContinued(batch) || isContinuation(batch)) {
                return batches;
            }
            commonFlags &= ChangelogReader.readFlags(batch, 0);
            int entryBytes = batch.length - ChangelogWriter.ENTRIES_OFFSET;
            length += Bytes.getVarintSize(ChangelogReader.readFirstTime(batch, 0) - firstTime)
                    + (index == batches.size() - 1 ? 1 : Bytes.getVarintSize(entryBytes))
                    + entryBytes;
        }
        byte[] joined = new byte[length];
        int position = RecordBatches.HEADER_BYTES;
        joined[position++] = (byte) commonFlags;
        for (int index = 0; index < batches.size(); index++) {
            byte[] batch = batches.get(index);
            int entryBytes = batch.length - ChangelogWriter.ENTRIES_OFFSET;
            position = Bytes.putVarint(joined, position, ChangelogReader.readFirstTime(batch, 0) - firstTime);
            position = Bytes.putVarint(joined, position, index == batches.size() - 1 ? 0 : entryBytes);
            System.arraycopy(batch, ChangelogWriter.ENTRIES_OFFSET, joined, position, entryBytes);
            position += entryBytes;
        }
        RecordBatchWriter.putHeader(
                joined, length, 1, firstTime, getTimestamp(batches.get(batches.size() - 1)), new CRC32C());
        return List.of(joined);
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
