package dev.gangway.operators.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.gangway.operators.BatchSink;
import dev.gangway.protocol.log.RecordBatches;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.Record;

/** The batches written to a topic, of which a prefix is committed. Kafka's own classes decode them. */
final class RecordedTopic implements BatchSink {
    private static final ObjectMapper JSON = new ObjectMapper();

    record Batch(int partition, byte[] bytes) {
        long getTimestamp() {
            return ByteBuffer.wrap(bytes).getLong(RecordBatches.MAX_TIMESTAMP_OFFSET);
        }
    }

    record Row(String key, String value) {
        JsonNode parseValue() {
            try {
                return JSON.readTree(value);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private final List<Batch> batches = new ArrayList<>();
    private int committedCount;

    @Override
    public void writeBatch(int partition, byte[] batch, int offset, int length) {
        batches.add(new Batch(partition, Arrays.copyOfRange(batch, offset, offset + length)));
    }

    void commitBatches() {
        committedCount = batches.size();
    }

    void discardUncommittedBatches() {
        batches.subList(committedCount, batches.size()).clear();
    }

    List<Batch> getBatches() {
        return batches;
    }

    List<Batch> listBatchesAfter(int partition, long timestamp) {
        return batches.stream()
                .filter(batch -> batch.partition() == partition && batch.getTimestamp() > timestamp)
                .toList();
    }

    List<Row> listRows() {
        List<Row> rows = new ArrayList<>();
        for (Batch batch : batches) {
            assertThat(batch.bytes().length).isLessThan(1 << 20);
            MemoryRecords records = MemoryRecords.readableRecords(ByteBuffer.wrap(batch.bytes()));
            for (Record record : records.records()) {
                String key = record.hasKey() ? UTF_8.decode(record.key()).toString() : null;
                rows.add(new Row(key, UTF_8.decode(record.value()).toString()));
            }
        }
        return rows;
    }
}
