package dev.gangway.verifier.kafka;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Creates consumers without a consumer group. A test may supply consumers of a log in memory. */
public interface Consumers {
    /** Blocking calls wait this long for an unavailable log. */
    int API_TIMEOUT_MS = 180_000;

    /**
     * The limits of one consumer.
     *
     * @param maxResponseBytes a busy consumer reads one socket buffer per poll, so a large response can exceed the
     *     request timeout on every retry
     * @param maxWaitMs a pending fetch delays that of a resumed partition, so a consumer that pauses partitions needs a
     *     short wait
     * @param maxPollGapMs added to the request timeout, which also runs while nobody polls. An expired fetch is
     *     discarded with its connection
     */
    record FetchLimits(
            int maxPollRecords, int maxPartitionBytes, int maxResponseBytes, int maxWaitMs, int maxPollGapMs) {}

    Consumer<byte[], byte[]> createConsumer(FetchLimits limits);

    default boolean hasTopic(String topic) {
        try (Consumer<byte[], byte[]> consumer = createConsumer(new FetchLimits(1, 1, 1, 0, 0))) {
            return !consumer.partitionsFor(topic).isEmpty();
        }
    }

    static Consumers fromOptions(ClientOptions options) {
        return limits -> new KafkaConsumer<>(
                options.createProperties(Map.of(
                        "auto.offset.reset",
                        "none",
                        "allow.auto.create.topics",
                        false,
                        "isolation.level",
                        "read_committed",
                        "default.api.timeout.ms",
                        API_TIMEOUT_MS,
                        "request.timeout.ms",
                        Math.toIntExact(options.getRequestTimeoutMs() + limits.maxPollGapMs()),
                        "fetch.max.wait.ms",
                        limits.maxWaitMs(),
                        "fetch.max.bytes",
                        limits.maxResponseBytes(),
                        "max.poll.records",
                        limits.maxPollRecords(),
                        "max.partition.fetch.bytes",
                        limits.maxPartitionBytes())),
                new ByteArrayDeserializer(),
                new ByteArrayDeserializer());
    }

    /** Returns every {@code shareCount}-th partition of {@code topic}, from {@code shareIndex}. */
    static List<TopicPartition> listPartitions(Consumer<?, ?> consumer, String topic, int shareIndex, int shareCount) {
        int partitionCount = consumer.partitionsFor(topic).size();
        if (partitionCount == 0) {
            throw new IllegalStateException("topic '" + topic + "' does not exist; submit the job first");
        }
        return IntStream.iterate(shareIndex, index -> index < partitionCount, index -> index + shareCount)
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
    }
}
