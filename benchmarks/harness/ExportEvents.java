import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.apache.kafka.common.utils.ByteUtils;

/**
 * Prints a topic of examples/authorization.avsc as CSV, several times faster than {@code topic consume}. The arguments are the
 * bootstrap servers and the topic. The columns are partition, offset, both halves of the id, card, merchant, amount and event time.
 */
public final class ExportEvents {
    private static final int VARINT_FIELD_COUNT = 4;

    private ExportEvents() {}

    public static void main(String[] arguments) throws IOException {
        Map<String, Object> settings = Map.of("bootstrap.servers", arguments[0], "max.poll.records", 100_000);
        try (var consumer = new KafkaConsumer<>(settings, new ByteBufferDeserializer(), new ByteBufferDeserializer());
                Writer output = new BufferedWriter(new OutputStreamWriter(System.out, StandardCharsets.ISO_8859_1), 1 << 16)) {
            List<TopicPartition> partitions = consumer.partitionsFor(arguments[1]).stream()
                    .map(info -> new TopicPartition(info.topic(), info.partition()))
                    .toList();
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
            while (partitions.stream().anyMatch(partition -> consumer.position(partition) < endOffsets.get(partition))) {
                StringBuilder lines = new StringBuilder();
                for (ConsumerRecord<ByteBuffer, ByteBuffer> record : consumer.poll(Duration.ofSeconds(1))) {
                    ByteBuffer value = record.value();
                    lines.append(record.partition()).append(',').append(record.offset());
                    lines.append(',').append(value.getLong()).append(',').append(value.getLong());
                    for (int field = 0; field < VARINT_FIELD_COUNT; field++) {
                        lines.append(',').append(ByteUtils.readVarlong(value));
                    }
                    lines.append('\n');
                }
                output.append(lines);
            }
        }
    }
}
