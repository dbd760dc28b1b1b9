package dev.gangway.operators.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.encoder.RecordBatchWriter;
import dev.gangway.protocol.log.OutputPosition;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.kafka.common.record.MemoryRecords;

class RowCutterTest {
    private record Row(long timestampMs, String value) {}

    /** Two attempts write the same rows, count rows in different orders, and the second continues at any position of the first. */
    @Property(tries = 300, seed = "1")
    void continuesAtAnyPositionWithoutGapOrRepeat(@ForAll Random random) {
        RowCutter cutter = random.nextBoolean() ? RowCutter.EVENTS : RowCutter.COUNTS;
        long firstTime = random.nextBoolean() ? -3 : 1_800_000_000_000L;
        List<Row> rows = new ArrayList<>();
        for (int count = 1 + random.nextInt(200); count > 0; count--) {
            rows.add(new Row(firstTime + random.nextLong(6) * random.nextInt(100), "row-" + random.nextInt(150)));
        }
        OutputPosition start = OutputPosition.atTime(firstTime - 1);
        OutputPosition end = OutputPosition.atTime(firstTime + 500);
        List<BatchRange> first = cutter.cutRange(
                new BatchRange(start, end, writeRows(rows, cutter, random)), start, 1 + random.nextInt(500));
        List<BatchRange> written = new ArrayList<>(first.subList(0, 1 + random.nextInt(first.size())));
        OutputPosition position = written.get(written.size() - 1).end();
        for (BatchRange range : cutter.cutRange(
                new BatchRange(start, end, writeRows(rows, cutter, random)), start, 1 + random.nextInt(500))) {
            if (position.isBefore(range.end())) {
                written.addAll(cutter.cutRange(range, position, Integer.MAX_VALUE));
                position = range.end();
            }
        }

        assertThat(written.stream().flatMap(range -> range.batches().stream()).flatMap(RowCutterTest::readRows))
                .isSortedAccordingTo(Comparator.comparingLong(Row::timestampMs))
                .containsExactlyInAnyOrderElementsOf(rows.stream()
                        .map(row -> new Row(Math.max(0, row.timestampMs), row.value))
                        .toList());
    }

    private static List<byte[]> writeRows(List<Row> rows, RowCutter cutter, Random random) {
        if (cutter.sortsRows()) {
            Collections.shuffle(rows, random);
        }
        rows.sort(Comparator.comparingLong(Row::timestampMs));
        List<byte[]> batches = new ArrayList<>();
        RecordBatchWriter writer = new RecordBatchWriter();
        writer.start(BatchSink.collectInto(batches), 0, 0);
        for (Row row : rows) {
            byte[] value = row.value.getBytes(StandardCharsets.UTF_8);
            writer.setTimestampMs(row.timestampMs);
            writer.appendRow(null, value, 0, value.length);
        }
        writer.finishBatch();
        return batches;
    }

    private static Stream<Row> readRows(byte[] batch) {
        List<Row> rows = new ArrayList<>();
        MemoryRecords.readableRecords(ByteBuffer.wrap(batch))
                .records()
                .forEach(record -> rows.add(new Row(
                        record.timestamp(),
                        StandardCharsets.UTF_8.decode(record.value()).toString())));
        return rows.stream();
    }
}
