package dev.gangway.operators.format.encoder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.source.SourceJobs;
import dev.gangway.protocol.job.JobSpec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.RecordBatch;
import org.junit.jupiter.api.Test;

class RecordBatchWriterTest {
    @Test
    void shortAvroRowsEqualThoseOfTheGeneralEncoder() {
        JobSpec job = SourceJobs.createAvroJob("""
                {"type": "record", "name": "Event", "fields": [{"name": "card", "type": "long"}]}""");
        JobSpec.Window window = new JobSpec.Window(
                1, "card", List.of(1L, 2L, 3L), List.of("a", "b", "c"), 1, JobSpec.Emit.ON_EVENT, "counts");
        CountRowEncoder encoder = CountRowEncoder.createEncoder(job, window);
        ByteWriter expected = new ByteWriter(0);
        ByteWriter actual = new ByteWriter(0);
        RecordBatchWriter general = new RecordBatchWriter();
        RecordBatchWriter mixed = new RecordBatchWriter();
        general.start((partition, batch, offset, length) -> expected.writeBytes(batch, offset, length), 0, 0);
        mixed.start((partition, batch, offset, length) -> actual.writeBytes(batch, offset, length), 0, 0);
        Random random = new Random(1);
        int longRowCount = 0;

        for (int index = 0; index < 30_000; index++) {
            long[] fields =
                    random.longs(5).map(value -> value >> random.nextInt(64)).toArray();
            Key key = new Key().setLong(fields[0]);
            long[] keyWords = new long[Key.MAX_WORDS];
            Key.copyToWords(key.getBytes(), 0, key.getLength(), keyWords, 0);
            general.appendCountRow(encoder, key, fields[1], fields, 2);
            if (!mixed.appendShortAvroRow(Key.decodeLong(keyWords, 0), fields[1], fields, 2, 5)) {
                mixed.appendCountRow(encoder, key, fields[1], fields, 2);
                longRowCount++;
            }
        }
        general.finishBatch();
        mixed.finishBatch();

        assertThat(longRowCount).isBetween(1, 3000);
        assertThat(actual.toByteArray()).isEqualTo(expected.toByteArray());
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
