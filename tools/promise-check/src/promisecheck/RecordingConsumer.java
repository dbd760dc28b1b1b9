package promisecheck;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.jspecify.annotations.Nullable;

/** A stock consumer that records every row of some topics from offset 0, and never resets an offset. */
final class RecordingConsumer extends Thread {
    record Row(long offset, @Nullable String key, byte @Nullable [] value, long timestamp, long receiveTime) {}

    private final KafkaConsumer<String, byte[]> consumer;
    private final Report report;
    private final Map<TopicPartition, List<Row>> rows = new HashMap<>();
    private volatile boolean isFinishing;

    RecordingConsumer(String bootstrapServers, List<String> topics, String isolationLevel, Report report) {
        this.report = report;
        consumer = createConsumer(bootstrapServers, isolationLevel);
        listPartitions(consumer, topics).forEach(partition -> rows.put(partition, new ArrayList<>()));
        consumer.assign(rows.keySet());
        rows.keySet().forEach(partition -> consumer.seek(partition, 0));
        setDaemon(true);
        start();
    }

    static KafkaConsumer<String, byte[]> createConsumer(String bootstrapServers, String isolationLevel) {
        return new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers", bootstrapServers,
                        "isolation.level", isolationLevel,
                        "auto.offset.reset", "none",
                        "max.poll.records", 10_000,
                        "request.timeout.ms", 1000,
                        "retry.backoff.max.ms", 100,
                        "reconnect.backoff.max.ms", 100),
                new StringDeserializer(),
                new ByteArrayDeserializer());
    }

    static List<TopicPartition> listPartitions(KafkaConsumer<?, ?> consumer, List<String> topics) {
        return topics.stream()
                .flatMap(topic -> consumer.partitionsFor(topic).stream())
                .map(partition -> new TopicPartition(partition.topic(), partition.partition()))
                .toList();
    }

    /** Reads to the current end offsets and returns every row. */
    Map<TopicPartition, List<Row>> finishReading() throws InterruptedException {
        isFinishing = true;
        join();
        return rows;
    }

    @Override
    public void run() {
        try (consumer) {
            while (!isFinishing) {
                pollRows();
            }
            Map<TopicPartition, Long> endOffsets = consumer.endOffsets(rows.keySet());
            long deadline = System.currentTimeMillis() + 90_000;
            while (rows.keySet().stream()
                    .anyMatch(partition -> consumer.position(partition) < endOffsets.get(partition))) {
                if (System.currentTimeMillis() > deadline) {
                    throw new KafkaException("the consumer did not reach the end offsets in 90 s");
                }
                pollRows();
            }
        } catch (KafkaException exception) {
            report.checkPromise("a consumer gets no error", false, exception::toString);
        }
    }

    private void pollRows() {
        var records = consumer.poll(Duration.ofMillis(50));
        long receiveTime = System.currentTimeMillis();
        for (TopicPartition partition : records.partitions()) {
            List<Row> partitionRows = rows.get(partition);
            for (ConsumerRecord<String, byte[]> record : records.records(partition)) {
                partitionRows.add(
                        new Row(record.offset(), record.key(), record.value(), record.timestamp(), receiveTime));
            }
        }
    }
}
