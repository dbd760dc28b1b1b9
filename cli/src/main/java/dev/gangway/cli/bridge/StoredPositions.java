package dev.gangway.cli.bridge;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The last {@link SourcePosition} in each partition of a topic.
 *
 * @param endOffsets up to which the partitions were searched
 * @param records by partition; without the partitions that have no position
 */
record StoredPositions(Map<TopicPartition, Long> endOffsets, Map<Integer, ConsumerRecord<byte[], byte[]>> records) {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final long READ_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(15);

    /** Searches backwards in growing steps, since aborted transactions and other writers may follow the position. */
    static StoredPositions readPositions(
            Consumer<byte[], byte[]> consumer, Map<TopicPartition, Long> endOffsets, BridgeOptions options) {
        StoredPositions positions = new StoredPositions(endOffsets, new HashMap<>());
        Map<TopicPartition, Long> startOffsets = consumer.beginningOffsets(endOffsets.keySet());
        Map<TopicPartition, Long> unsearchedEnds = new HashMap<>(positions.endOffsets);
        for (long stepCount = 1; !unsearchedEnds.isEmpty(); stepCount *= 4) {
            Map<TopicPartition, Long> stepEnds = new HashMap<>(unsearchedEnds);
            consumer.assign(stepEnds.keySet());
            for (Map.Entry<TopicPartition, Long> end : unsearchedEnds.entrySet()) {
                end.setValue(Math.max(startOffsets.getOrDefault(end.getKey(), 0L), end.getValue() - stepCount));
                consumer.seek(end.getKey(), end.getValue());
            }
            positions.searchUntil(consumer, stepEnds);
            unsearchedEnds
                    .entrySet()
                    .removeIf(end -> positions.records.containsKey(end.getKey().partition())
                            || end.getValue().equals(startOffsets.get(end.getKey())));
        }
        startOffsets.forEach((partition, startOffset) -> {
            if (startOffset > 0 && !positions.records.containsKey(partition.partition())) {
                Sessions.reportLoss(
                        options,
                        "retention may have deleted the bridge's position in " + partition
                                + ", so starting again at --from could repeat or skip records");
            }
        });
        return positions;
    }

    /** Reads each partition up to its offset in {@code stepEnds}. */
    private void searchUntil(Consumer<byte[], byte[]> consumer, Map<TopicPartition, Long> stepEnds) {
        long lastRecordNs = System.nanoTime();
        while (stepEnds.entrySet().stream().anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
            if (System.nanoTime() - lastRecordNs > READ_TIMEOUT_NS) {
                throw new TimeoutException("cannot read the position from " + stepEnds.keySet());
            }
            for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
                lastRecordNs = System.nanoTime();
                TopicPartition partition = new TopicPartition(record.topic(), record.partition());
                if (record.offset() < stepEnds.getOrDefault(partition, 0L)
                        && record.headers().lastHeader(SourcePosition.HEADER) != null) {
                    records.put(record.partition(), record);
                }
            }
        }
    }

    @Nullable
    SourcePosition findPosition(int partition) {
        ConsumerRecord<byte[], byte[]> record = records.get(partition);
        return record == null ? null : SourcePosition.parseHeader(record);
    }
}
