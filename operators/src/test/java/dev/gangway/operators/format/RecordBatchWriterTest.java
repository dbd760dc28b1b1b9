package dev.gangway.operators.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.RecordBatch;
import org.junit.jupiter.api.Test;

class RecordBatchWriterTest {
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
        writer.finish();
        writer.finish();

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
