package dev.gangway.systemtests.support;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.verifier.kafka.TopicReader;
import dev.gangway.verifier.recount.LogRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Stock Kafka clients for one cluster. */
public record KafkaClients(String bootstrapServers, Map<String, Object> securityProperties) {
    public KafkaClients(String bootstrapServers) {
        this(bootstrapServers, Map.of());
    }

    public KafkaProducer<byte[], byte[]> createProducer(Map<String, Object> properties) {
        return new KafkaProducer<>(addServers(properties), new ByteArraySerializer(), new ByteArraySerializer());
    }

    public KafkaConsumer<byte[], byte[]> createConsumer(Map<String, Object> properties) {
        return new KafkaConsumer<>(addServers(properties), new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    public Admin createAdmin() {
        return Admin.create(addServers(Map.of()));
    }

    public void createTopic(String topic, int partitionCount) throws Exception {
        try (Admin admin = createAdmin()) {
            admin.createTopics(List.of(new NewTopic(topic, partitionCount, (short) 1)))
                    .all()
                    .get();
        }
    }

    /** Appends a record to a temporary topic, so that class loading delays no test's first record. */
    void warmUpProducePath() throws Exception {
        String topic = "warm-up";
        createTopic(topic, 1);
        try (Admin admin = createAdmin();
                var producer = createProducer(Map.of())) {
            producer.send(new ProducerRecord<>(topic, 0, null, new byte[1])).get();
            admin.deleteTopics(List.of(topic)).all().get();
        }
    }

    public List<LogRecord> readTopics(List<String> topics) {
        return readTopics(topics, "read_uncommitted");
    }

    /** Returns every retained record, with each partition in offset order. */
    public List<LogRecord> readTopics(List<String> topics, String isolationLevel) {
        try (var consumer = createConsumer(
                Map.of("isolation.level", isolationLevel, "auto.offset.reset", "earliest", "fetch.max.wait.ms", 10))) {
            List<TopicPartition> partitions = listPartitions(consumer, topics);
            Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
            consumer.assign(partitions);
            List<LogRecord> records = new ArrayList<>();
            long deadlineMs = System.currentTimeMillis() + Waiting.TIMEOUT.toMillis();
            while (partitions.stream()
                    .anyMatch(partition -> consumer.position(partition) < endOffsets.get(partition))) {
                assertThat(System.currentTimeMillis())
                        .as("time while reading %s", topics)
                        .isLessThan(deadlineMs);
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    records.add(TopicReader.convertRecord(record));
                }
            }
            return records;
        }
    }

    /** The number of records ever appended, deleted ones included. */
    public long sumEndOffsets(String topic) {
        return sumOffsets(topic, KafkaConsumer::endOffsets);
    }

    /** The number of records that retention has deleted. */
    public long sumStartOffsets(String topic) {
        return sumOffsets(topic, KafkaConsumer::beginningOffsets);
    }

    private long sumOffsets(
            String topic,
            BiFunction<KafkaConsumer<byte[], byte[]>, List<TopicPartition>, Map<TopicPartition, Long>> query) {
        try (var consumer = createConsumer(Map.of())) {
            return query.apply(consumer, listPartitions(consumer, List.of(topic))).values().stream()
                    .mapToLong(Long::longValue)
                    .sum();
        }
    }

    private static List<TopicPartition> listPartitions(KafkaConsumer<?, ?> consumer, List<String> topics) {
        return topics.stream()
                .flatMap(topic -> consumer.partitionsFor(topic).stream())
                .map(info -> new TopicPartition(info.topic(), info.partition()))
                .toList();
    }

    private Map<String, Object> addServers(Map<String, Object> properties) {
        Map<String, Object> merged = new HashMap<>(properties);
        merged.putAll(securityProperties);
        merged.put("bootstrap.servers", bootstrapServers);
        return merged;
    }
}
