package dev.gangway.operators.format.encoder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.BatchSink;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.source.SourceJobs;
import dev.gangway.protocol.job.JobSpec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordBatchWriterTest {
    /** The sizes of the three lengths of a record change from row to row. */
    @ParameterizedTest
    @ValueSource(strings = {"long", "string"})
    void kafkaAndAvroReadCountRowsOfAnySize(String keyType) throws IOException {
        JobSpec job = SourceJobs.createAvroJob("""
                {"type": "record", "name": "Event", "fields": [{"name": "card", "type": "%s"}]}""".formatted(keyType));
        JobSpec.Window window = new JobSpec.Window(
                1, "card", List.of(1L, 2L, 3L), List.of("a", "b", "c"), 1, JobSpec.Emit.ON_EVENT, "counts");
        RowEncoder encoder = RowEncoder.createEncoder(job, window);
        List<byte[]> batches = new ArrayList<>();
        RecordBatchWriter writer = new RecordBatchWriter();
        writer.start(BatchSink.collectInto(batches), 0, 0);
        Random random = new Random(1);
        List<String> expectedRows = new ArrayList<>();
        for (int index = 0; index < 30_000; index++) {
            long[] counts =
                    random.longs(3).map(value -> value >> random.nextInt(64)).toArray();
            long windowEnd = (long) index * index * index * index;
            String card = keyType.equals("string") && random.nextBoolean()
                    ? "k".repeat(random.nextInt(200))
                    : Long.toString(random.nextLong() >> random.nextInt(64));
            CountRows.appendRow(encoder, new Key().setString(card), windowEnd, counts, writer);
            expectedRows.add("%s %d %s %d %d %d %d"
                    .formatted(card, windowEnd, card, windowEnd, counts[0], counts[1], counts[2]));
        }
        writer.finishBatch();

        GenericDatumReader<GenericRecord> reader =
                new GenericDatumReader<>(encoder.getLayout().buildAvroSchema());
        List<String> rows = new ArrayList<>();
        for (byte[] batch : batches) {
            for (var record :
                    MemoryRecords.readableRecords(ByteBuffer.wrap(batch)).records()) {
                BinaryDecoder decoder = DecoderFactory.get().binaryDecoder(Utils.toArray(record.value()), null);
                GenericRecord row = reader.read(null, decoder);
                assertThat(decoder.isEnd()).isTrue();
                rows.add("%s %d %s %s %s %s %s"
                        .formatted(
                                Utils.utf8(record.key()),
                                record.timestamp(),
                                row.get(0),
                                row.get(1),
                                row.get(2),
                                row.get(3),
                                row.get(4)));
            }
        }
        assertThat(rows).isEqualTo(expectedRows);
    }

    /** Lengths, time deltas and offset deltas cross the sizes at which their varints grow. */
    @Test
    void keylessRowsWithTheirOwnTimestampsEqualOtherRows() {
        Random random = new Random(1);
        List<byte[]> expected = new ArrayList<>();
        List<byte[]> actual = new ArrayList<>();
        RecordBatchWriter expectedWriter = new RecordBatchWriter();
        RecordBatchWriter writer = new RecordBatchWriter();
        expectedWriter.start(BatchSink.collectInto(expected), 0, 0);
        writer.start(BatchSink.collectInto(actual), 0, 0);
        byte[] value = new byte[10_000];
        random.nextBytes(value);
        long timestampMs = -100;
        for (int index = 0; index < 40_000; index++) {
            timestampMs += random.nextInt(index < 20_000 ? 2 : 40);
            int length = random.nextInt(index < 20_000 ? 30 : random.nextInt(10) == 0 ? 9000 : 80);
            expectedWriter.setTimestampMs(timestampMs);
            expectedWriter.appendRow(null, value, 1, length);
            writer.appendKeylessRow(timestampMs, value, 1, length);
        }
        expectedWriter.finishBatch();
        writer.finishBatch();

        assertThat(Arrays.deepEquals(actual.toArray(), expected.toArray())).isTrue();
    }

    @Test
    void kafkaClientsReadsSplitBatches() {
        List<RecordBatch> batches = new ArrayList<>();
        RecordBatchWriter writer = new RecordBatchWriter();
        writer.start(
                (partition, batch, offset, length) -> batches.add(MemoryRecords.readableRecords(
                                ByteBuffer.wrap(Arrays.copyOfRange(batch, offset, offset + length)))
                        .firstBatch()),
                0,
                1234);
        List<String> expected = new ArrayList<>();
        for (int index = 0; index < 2000; index++) {
            boolean keyed = index % 2 == 0;
            writer.appendRow(keyed ? new Key().setLong(index) : null, new byte[index], 0, index);
            expected.add((keyed ? index : "null") + " " + index + " 1234");
        }
        writer.finishBatch();
        writer.finishBatch();

        List<String> actual = new ArrayList<>();
        for (RecordBatch batch : batches) {
            batch.ensureValid();
            assertThat(batch.sizeInBytes()).isLessThanOrEqualTo(RecordBatchWriter.SPLIT_BYTES);
            assertThat(batch.lastOffset() + 1).isEqualTo((long) batch.countOrNull());
            batch.forEach(row -> actual.add(
                    (row.hasKey() ? UTF_8.decode(row.key()) : "null") + " " + row.valueSize() + " " + row.timestamp()));
        }
        assertThat(batches).hasSize(4);
        assertThat(actual).isEqualTo(expected);
    }
}
