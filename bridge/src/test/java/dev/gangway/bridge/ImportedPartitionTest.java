package dev.gangway.bridge;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class ImportedPartitionTest {
    private static final Uuid TOPIC_ID = new Uuid(1, 1);
    private static final SourcePosition POLLED = createPosition(Map.of(0, 20L, 1, 99L, 2, 7L));

    private final ImportedPartition partition =
            new ImportedPartition(BridgeTask.WHOLE_TOPIC, createPosition(Map.of(0, 10L, 2, 5L)), 1000);

    @Test
    void onlyTheLastBatchOfAPollHasItsPositionAndProgress() {
        partition.addRecord(new ConsumerRecord<>("source", 0, 12, null, new byte[400_000]));
        partition.addRecord(new ConsumerRecord<>("source", 0, 13, null, new byte[400_001]));
        assertThat(describeNextBatch()).containsExactly("400000 [" + TOPIC_ID + " 0:13 2:5, 1000]");
        assertThat(describeNextBatch()).containsExactly("400001 [" + TOPIC_ID + " 0:20 2:7, 2000]");
    }

    @Test
    void oversizedRecordLosesItsValueAndDoesNotCarryTheProgress() {
        partition.addRecord(new ConsumerRecord<>("source", 2, 5, null, new byte[2 << 20]));
        assertThat(describeNextBatch()).containsExactly("null []", "null [" + TOPIC_ID + " 0:20 2:7, 2000]");
    }

    @Test
    void recordAtTheLimitKeepsItsValue() {
        partition.addRecord(new ConsumerRecord<>("source", 2, 5, null, new byte[1_000_000]));
        assertThat(describeNextBatch()).singleElement().asString().startsWith("1000000 ");
    }

    private static SourcePosition createPosition(Map<Integer, Long> offsets) {
        Map<Integer, OffsetAndMetadata> nextOffsets = new TreeMap<>();
        offsets.forEach((index, offset) -> nextOffsets.put(index, new OffsetAndMetadata(offset)));
        return new SourcePosition(TOPIC_ID, nextOffsets);
    }

    private List<String> describeNextBatch() {
        return Utils.toList(partition.takeBatch(POLLED, 2000).records()).stream()
                .map(record -> (record.value() == null ? null : record.value().remaining()) + " "
                        + Stream.of(record.headers())
                                .map(header -> new String(header.value(), US_ASCII))
                                .toList())
                .toList();
    }
}
