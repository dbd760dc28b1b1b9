package dev.gangway.bridge;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Finds the last committed record with a header in each partition of a topic. */
final class LastRecords {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final long READ_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(15);
    private static final int WARM_UP_COUNT = 3;

    private final Consumer<byte[], byte[]> consumer;
    private final Predicate<ConsumerRecord<?, ?>> isSought;
    private final Map<Integer, ConsumerRecord<byte[], byte[]>> records = new HashMap<>();
    private final Map<TopicPartition, Long> skippedCounts = new HashMap<>();

    private LastRecords(Consumer<byte[], byte[]> consumer, Predicate<ConsumerRecord<?, ?>> isSought) {
        this.consumer = consumer;
        this.isSought = isSought;
    }

    /**
     * Searches backwards from {@code endOffsets} in growing steps, since aborted transactions and other writers may follow.
     *
     * @param maxSkippedCount the search of a partition ends once it has read this many other records
     */
    static Map<Integer, ConsumerRecord<byte[], byte[]>> findRecords(
            Consumer<byte[], byte[]> consumer,
            Map<TopicPartition, Long> endOffsets,
            Predicate<ConsumerRecord<?, ?>> isSought,
            long maxSkippedCount) {
        return findRecords(consumer, Map.of(), endOffsets, isSought, maxSkippedCount);
    }

    /** The search of a partition also ends at its offset in {@code minOffsets}. */
    static Map<Integer, ConsumerRecord<byte[], byte[]>> findRecords(
            Consumer<byte[], byte[]> consumer,
            Map<TopicPartition, Long> minOffsets,
            Map<TopicPartition, Long> endOffsets,
            Predicate<ConsumerRecord<?, ?>> isSought,
            long maxSkippedCount) {
        LastRecords search = new LastRecords(consumer, isSought);
        Map<TopicPartition, Long> startOffsets = new HashMap<>(consumer.beginningOffsets(endOffsets.keySet()));
        minOffsets.forEach((partition, offset) -> startOffsets.merge(partition, offset, Math::max));
        Map<TopicPartition, Long> unsearchedEnds = new HashMap<>(endOffsets);
        for (long stepCount = 4; !unsearchedEnds.isEmpty(); stepCount *= 4) {
            Map<TopicPartition, Long> stepEnds = new HashMap<>(unsearchedEnds);
            consumer.assign(stepEnds.keySet());
            for (Map.Entry<TopicPartition, Long> end : unsearchedEnds.entrySet()) {
                end.setValue(Math.max(startOffsets.getOrDefault(end.getKey(), 0L), end.getValue() - stepCount));
                consumer.seek(end.getKey(), end.getValue());
            }
            search.searchRetainedRecords(stepEnds);
            unsearchedEnds
                    .entrySet()
                    .removeIf(end -> search.records.containsKey(end.getKey().partition())
                            || search.skippedCounts.getOrDefault(end.getKey(), 0L) >= maxSkippedCount
                            || end.getValue() <= startOffsets.getOrDefault(end.getKey(), 0L));
        }
        return search.records;
    }

    /** Reads the last records of each partition {@link #WARM_UP_COUNT} times, and discards them. */
    static void warmUpSearch(Consumer<byte[], byte[]> consumer, Map<TopicPartition, Long> endOffsets) {
        for (int count = 0; count < WARM_UP_COUNT; count++) {
            findRecords(consumer, endOffsets, record -> true, 0);
        }
        consumer.unsubscribe();
    }

    static Predicate<ConsumerRecord<?, ?>> hasHeader(String name) {
        return record -> record.headers().lastHeader(name) != null;
    }

    /** Returns the records with the last {@link SourcePosition} of each partition that has one. */
    static Map<Integer, ConsumerRecord<byte[], byte[]>> findPositions(
            Consumer<byte[], byte[]> consumer, Map<TopicPartition, Long> endOffsets, BridgeSettings settings) {
        var records = findRecords(consumer, endOffsets, hasHeader(SourcePosition.HEADER), Long.MAX_VALUE);
        consumer.beginningOffsets(endOffsets.keySet()).forEach((partition, startOffset) -> {
            if (startOffset > 0 && !records.containsKey(partition.partition())) {
                reportDeletedPosition(partition, settings);
            }
        });
        return records;
    }

    static void reportDeletedPosition(TopicPartition partition, BridgeSettings settings) {
        Sessions.reportLoss(
                settings,
                "retention may have deleted the bridge's position in " + partition
                        + ", so starting again at --from could repeat or skip records");
    }

    /** Retention may delete the beginning of a partition during a long search. */
    private void searchRetainedRecords(Map<TopicPartition, Long> stepEnds) {
        while (true) {
            try {
                searchUntil(stepEnds);
                return;
            } catch (OffsetOutOfRangeException error) {
                consumer.beginningOffsets(error.partitions()).forEach((partition, startOffset) -> {
                    if (startOffset <= error.offsetOutOfRangePartitions().getOrDefault(partition, startOffset)) {
                        throw error;
                    }
                    consumer.seek(partition, startOffset);
                });
            }
        }
    }

    private void searchUntil(Map<TopicPartition, Long> stepEnds) {
        readUntil(consumer, stepEnds, record -> {
            TopicPartition partition = new TopicPartition(record.topic(), record.partition());
            if (record.offset() >= stepEnds.getOrDefault(partition, 0L)) {
                return;
            }
            if (!isSought.test(record)) {
                skippedCounts.merge(partition, 1L, Long::sum);
            } else {
                records.put(record.partition(), record);
            }
        });
    }

    /** Reads each partition at least up to its offset in {@code endOffsets}. */
    static void readUntil(
            Consumer<byte[], byte[]> consumer,
            Map<TopicPartition, Long> endOffsets,
            java.util.function.Consumer<ConsumerRecord<byte[], byte[]>> visitor) {
        long lastRecordNs = System.nanoTime();
        while (endOffsets.entrySet().stream().anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
            if (System.nanoTime() - lastRecordNs > READ_TIMEOUT_NS) {
                throw new TimeoutException("cannot read the position from " + endOffsets.keySet());
            }
            for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
                lastRecordNs = System.nanoTime();
                visitor.accept(record);
            }
        }
    }
}
