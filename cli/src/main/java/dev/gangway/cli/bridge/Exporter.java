package dev.gangway.cli.bridge;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.gangway.protocol.log.ProgressHeader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * One session of {@code bridge export}.
 *
 * <ol>
 *   <li>It fences every earlier session, and so aborts that one's open transaction.
 *   <li>It reads the committed position from a compacted topic. A consumer group's offsets would expire.
 *   <li>Each transaction writes some records and the position after them.
 * </ol>
 */
final class Exporter {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);
    private static final byte[] POSITION_KEY = "position".getBytes(US_ASCII);
    private static final Map<String, String> POSITION_TOPIC_CONFIG = Map.of(
            TopicConfig.CLEANUP_POLICY_CONFIG,
            TopicConfig.CLEANUP_POLICY_COMPACT,
            TopicConfig.SEGMENT_BYTES_CONFIG,
            Integer.toString(16 << 20));

    private Exporter() {}

    static void runSession(Endpoint source, Endpoint target, BridgeOptions options) throws InterruptedException {
        // Names both the transactional producer and the topic of its position.
        String exportId = "gangway-export." + source.getTopic() + "." + target.getTopic();
        TopicDescription sourceTopic = source.describeTopic();
        TopicDescription targetTopic = target.createMissingTopic(
                target.getTopic(),
                sourceTopic.partitions().size(),
                Map.of(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG, TimestampType.CREATE_TIME.name));
        target.createMissingTopic(exportId, 1, POSITION_TOPIC_CONFIG);
        List<TopicPartition> positionPartitions = List.of(new TopicPartition(exportId, 0));
        KafkaProducer<byte[], byte[]> producer = createProducer(target, exportId);
        try (SourceReader reader = new SourceReader(source, sourceTopic, options)) {
            try (KafkaConsumer<byte[], byte[]> consumer = target.createConsumer()) {
                Sessions.waitUntilQuiet(consumer, positionPartitions);
                producer.initTransactions();
                SourcePosition stored = StoredPositions.readPositions(consumer, positionPartitions, options)
                        .findPosition(0);
                reader.seekPositions(partition -> stored);
            }
            commitRecords(producer, ConsumerRecords.empty(), targetTopic, exportId, reader.getPosition());
            Sessions.printStatus("copying " + source + " to " + target);
            while (true) {
                ConsumerRecords<byte[], byte[]> records = reader.pollRecords(POLL_TIMEOUT);
                if (!records.isEmpty()) {
                    commitRecords(producer, records, targetTopic, exportId, reader.getPosition());
                }
            }
        } finally {
            producer.close(Duration.ZERO);
        }
    }

    /** A failed send makes the commit fail. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private static void commitRecords(
            KafkaProducer<byte[], byte[]> producer,
            ConsumerRecords<byte[], byte[]> records,
            TopicDescription target,
            String exportId,
            SourcePosition position) {
        producer.beginTransaction();
        for (ConsumerRecord<byte[], byte[]> record : records) {
            if (record.value() != null || record.headers().lastHeader(ProgressHeader.NAME) == null) {
                producer.send(convertRecord(record, target));
            }
        }
        producer.send(new ProducerRecord<>(exportId, 0, POSITION_KEY, new byte[0], List.of(position.formatHeader())));
        producer.commitTransaction();
    }

    /** Kafka's partitioner places a record with a key. Records without one keep the order of their partition. */
    private static ProducerRecord<byte[], byte[]> convertRecord(
            ConsumerRecord<byte[], byte[]> record, TopicDescription target) {
        Integer partition =
                record.key() == null ? record.partition() % target.partitions().size() : null;
        return new ProducerRecord<>(
                target.name(),
                partition,
                Math.max(0, record.timestamp()),
                record.key(),
                record.value(),
                SourcePosition.copyHeaders(record));
    }

    private static KafkaProducer<byte[], byte[]> createProducer(Endpoint target, String exportId) {
        Map<String, Object> config = target.copyConfig();
        config.putIfAbsent(ProducerConfig.BATCH_SIZE_CONFIG, 64 << 10);
        config.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, exportId);
        config.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, true);
        config.put(ProducerConfig.ACKS_CONFIG, "all");
        config.put(ProducerConfig.PARTITIONER_IGNORE_KEYS_CONFIG, false);
        return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
    }
}
