package dev.gangway.verifier.verify;

import dev.gangway.verifier.recount.LogRecord;
import dev.gangway.verifier.recount.ReferenceJob;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;

/** A consumer of a log in memory whose records appear as a clock advances. */
final class MemoryConsumer extends MockConsumer<byte[], byte[]> {
    private static final int RECORDS_PER_POLL = 3;

    private final List<ReferenceJob.Published> log;
    private final LongSupplier clockMs;

    MemoryConsumer(List<ReferenceJob.Published> log, LongSupplier clockMs) {
        super("none");
        this.log = log;
        this.clockMs = clockMs;
    }

    @Override
    public synchronized List<PartitionInfo> partitionsFor(String topic) {
        return IntStream.range(0, ReferenceJob.PARTITION_COUNT)
                .mapToObj(partition -> new PartitionInfo(topic, partition, null, null, null))
                .toList();
    }

    @Override
    public synchronized Map<TopicPartition, Long> beginningOffsets(Collection<TopicPartition> partitions) {
        return partitions.stream().collect(Collectors.toMap(partition -> partition, partition -> 0L));
    }

    @Override
    public synchronized Map<TopicPartition, Long> endOffsets(Collection<TopicPartition> partitions) {
        return partitions.stream()
                .collect(Collectors.toMap(
                        partition -> partition,
                        partition -> streamVisible(partition).count()));
    }

    @Override
    public synchronized ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
        Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> polled = new HashMap<>();
        for (TopicPartition partition : assignment()) {
            if (!paused().contains(partition)) {
                var records = streamVisible(partition)
                        .skip(position(partition))
                        .limit(RECORDS_PER_POLL)
                        .map(MemoryConsumer::convertRecord)
                        .toList();
                seek(partition, position(partition) + records.size());
                polled.put(partition, records);
            }
        }
        polled.values().removeIf(List::isEmpty);
        return new ConsumerRecords<>(polled, Map.of());
    }

    private Stream<LogRecord> streamVisible(TopicPartition partition) {
        long nowMs = clockMs.getAsLong();
        return log.stream()
                .filter(published -> published.visibleFromMs() <= nowMs)
                .map(ReferenceJob.Published::record)
                .filter(record -> record.partition() == partition.partition()
                        && record.topic().equals(partition.topic()));
    }

    private static ConsumerRecord<byte[], byte[]> convertRecord(LogRecord record) {
        return new ConsumerRecord<>(
                record.topic(),
                record.partition(),
                record.offset(),
                record.timestampMs(),
                TimestampType.LOG_APPEND_TIME,
                0,
                0,
                record.key(),
                record.value(),
                new RecordHeaders(),
                Optional.empty());
    }
}
