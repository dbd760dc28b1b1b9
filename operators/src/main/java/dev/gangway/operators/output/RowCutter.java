package dev.gangway.operators.output;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.bytes.ByteReader;
import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.protocol.log.OutputPosition;
import dev.gangway.protocol.log.RecordBatches;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Cuts the batches of an output topic. Count rows of one time are written in order of arrival, which a replay does not
 * repeat, so a cut between them sorts them first.
 *
 * @param timeOffsetMs a row's time minus its timestamp
 * @param sortsRows false if every replay writes the rows in the same order
 * @param firstIndex the {@link OutputPosition#rowCount} from which the rows of a time are counted
 */
public record RowCutter(int timeOffsetMs, boolean sortsRows, int firstIndex) implements RangeCutter {
    public static final RowCutter EVENTS = new RowCutter(0, false, 1 << 30);
    public static final RowCutter COUNTS = new RowCutter(-1, true, 0);
    public static final RowCutter CORRECTIONS = new RowCutter(-1, false, 0);

    /** Above the size of a record's length, attributes and deltas. */
    private static final int ROW_HEADER_BYTES = 16;

    /** The key, value and headers are {@code batch[start, end)}. */
    private record Row(long time, byte[] batch, int start, int end) implements Comparable<Row> {
        @Override
        public int compareTo(Row other) {
            return time != other.time
                    ? Long.compare(time, other.time)
                    : Arrays.compareUnsigned(batch, start, end, other.batch, other.start, other.end);
        }
    }

    /** Whether a release before 0.6.0 has stopped within the rows of one time, which it has sorted and counted from 0. */
    public boolean isLegacyPosition(OutputPosition position) {
        return position.rowCount() > 0 && position.rowCount() < firstIndex;
    }

    @Override
    public List<BatchRange> cutRange(BatchRange range, OutputPosition position, int maxBytes) {
        List<Row> rows = new ArrayList<>();
        range.batches().forEach(batch -> readRows(batch, rows));
        long legacyTime = isLegacyPosition(position) ? position.time() : Long.MIN_VALUE;
        rows.sort((first, second) -> sortsRows || first.time == legacyTime
                ? first.compareTo(second)
                : Long.compare(first.time, second.time));
        List<BatchRange> ranges = new ArrayList<>();
        List<Row> pending = new ArrayList<>();
        OutputPosition start = position;
        OutputPosition next = range.start();
        long byteCount = 0;
        for (Row row : rows) {
            OutputPosition current = row.time == next.time() ? next : OutputPosition.atTime(row.time);
            next = new OutputPosition(
                    row.time, Math.max(current.rowCount(), row.time == legacyTime ? 0 : firstIndex) + 1);
            if (current.isBefore(position)) {
                continue;
            }
            if (byteCount >= maxBytes) {
                ranges.add(takeRange(pending, start, current));
                start = current;
                byteCount = 0;
            }
            pending.add(row);
            byteCount += ROW_HEADER_BYTES + row.end - row.start;
        }
        if (!pending.isEmpty()) {
            ranges.add(takeRange(pending, start, range.end()));
        }
        return ranges;
    }

    private void readRows(byte[] batch, List<Row> rows) {
        long baseTime = RecordBatchWriter.readBaseTimestampMs(batch, 0) + timeOffsetMs;
        ByteReader records = new ByteReader()
                .wrapArray(batch, RecordBatches.HEADER_BYTES, batch.length - RecordBatches.HEADER_BYTES);
        ByteReader record = new ByteReader();
        while (records.getRemaining() > 0) {
            int start = records.skipPrefixedBytes();
            record.wrapArray(batch, start, records.getPosition() - start).skipBytes(1); // attributes
            long time = baseTime + record.readZigzag();
            record.readZigzag(); // offset delta
            rows.add(new Row(time, batch, record.getPosition(), records.getPosition()));
        }
    }

    private BatchRange takeRange(List<Row> rows, OutputPosition start, OutputPosition end) {
        List<byte[]> batches = new ArrayList<>();
        RecordBatchWriter writer = new RecordBatchWriter();
        writer.start(BatchSink.collectInto(batches), 0, 0);
        for (Row row : rows) {
            writer.setTimestampMs(row.time - timeOffsetMs);
            writer.appendEncodedRow(row.batch, row.start, row.end - row.start);
        }
        writer.finishBatch();
        rows.clear();
        return new BatchRange(start, end, batches);
    }
}
