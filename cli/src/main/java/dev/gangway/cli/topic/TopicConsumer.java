package dev.gangway.cli.topic;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.commandsupport.codec.ValueCodec;
import dev.gangway.protocol.log.ProgressHeader;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options of {@code topic consume}, and the printing of a topic's records as JSON Lines. */
final class TopicConsumer {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

    enum StartPosition {
        EARLIEST,
        LATEST
    }

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Option(
            names = "--from",
            paramLabel = "POSITION",
            description = "earliest (default), or latest, which implies --follow.")
    private StartPosition startPosition = StartPosition.EARLIEST;

    @Option(names = "--follow", description = "Wait for new records instead of stopping at the end.")
    private boolean follow;

    @Option(names = "--max-records", paramLabel = "N", description = "Stop after N records.")
    private long maxRecordCount = Long.MAX_VALUE;

    @Option(names = "--metadata", description = "Wrap each value with its partition, offset, timestamp and key.")
    private boolean includeMetadata;

    @Option(names = "--json", description = "Has no effect: the output is always JSON Lines.")
    boolean json;

    private long printedCount;
    private long undecodableCount;

    /** An undecodable record is reported on stderr, and makes the command fail after the others are printed. */
    void printRecords(Map<String, Object> clientConfig, String topic, int partitionCount, ValueCodec codec) {
        if (maxRecordCount < 1) {
            throw CommandException.createUsageError("--max-records=" + maxRecordCount + " must be positive");
        }
        Map<String, Object> config = new HashMap<>(clientConfig);
        config.put(
                ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, startPosition == StartPosition.LATEST ? "latest" : "earliest");
        try (KafkaConsumer<byte[], byte[]> consumer =
                new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            // A log node with an outdated topology would list no partitions, which would look like an empty topic.
            List<TopicPartition> partitions = IntStream.range(0, partitionCount)
                    .mapToObj(partition -> new TopicPartition(topic, partition))
                    .toList();
            consumer.assign(partitions);
            Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
            PrintWriter stdout = spec.commandLine().getOut();
            while (printedCount < maxRecordCount && !stdout.checkError() && !hasReachedEnd(consumer, endOffsets)) {
                consumer.poll(POLL_TIMEOUT).forEach(record -> printRecord(record, codec, stdout));
            }
            stdout.flush();
        } catch (KafkaException error) {
            throw CommandException.createFailure("cannot read topic=" + topic + ": " + error.getMessage());
        }
        if (undecodableCount > 0) {
            throw CommandException.createFailure(undecodableCount + " records could not be decoded");
        }
    }

    private boolean hasReachedEnd(KafkaConsumer<?, ?> consumer, Map<TopicPartition, Long> endOffsets) {
        return !follow
                && startPosition == StartPosition.EARLIEST
                && endOffsets.entrySet().stream().allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
    }

    private void printRecord(ConsumerRecord<byte[], byte[]> record, ValueCodec codec, PrintWriter stdout) {
        boolean onlyProgress = record.value() == null && record.headers().lastHeader(ProgressHeader.NAME) != null;
        if (printedCount == maxRecordCount || onlyProgress) {
            return;
        }
        try {
            String value = codec.formatValue(record.value());
            stdout.print((includeMetadata ? addMetadata(record, value) : value) + "\n");
            printedCount++;
        } catch (IllegalArgumentException error) {
            undecodableCount++;
            spec.commandLine()
                    .getErr()
                    .println("partition=" + record.partition() + " offset=" + record.offset() + ": "
                            + error.getMessage());
        }
    }

    private static JsonNode addMetadata(ConsumerRecord<byte[], byte[]> record, String value) {
        return JsonNodeFactory.instance
                .objectNode()
                .put("partition", record.partition())
                .put("offset", record.offset())
                .put("timestamp", record.timestamp())
                .put("key", record.key() == null ? null : new String(record.key(), StandardCharsets.UTF_8))
                .putRawValue("value", new RawValue(value));
    }
}
