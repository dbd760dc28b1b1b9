package dev.gangway.verifier.kafka;

import dev.gangway.verifier.format.RecordDecoder;
import dev.gangway.verifier.job.Job;
import dev.gangway.verifier.recount.Recount;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;

/** Finds how far a job has come from its watermark, and the end offsets and last records of its topics. */
public final class LogProbe implements AutoCloseable {
    /**
     * The end of the input at one moment.
     *
     * @param maxEventTimeMs the latest event time of a last record that has not expired. An outage delays records
     *     without making them late, so their delay does not exclude them
     */
    public record InputEnd(Map<TopicPartition, Long> endOffsets, long maxAppendTimeMs, long maxEventTimeMs) {}

    /** The smallest and the largest time, over all partitions, that a row topic has reached. */
    public record RowTimes(long minMs, long maxMs) {}

    private static final Consumers.FetchLimits FETCH_LIMITS = new Consumers.FetchLimits(4000, 64 << 10, 8 << 20, 5, 0);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

    private final Map<TopicPartition, ConsumerRecord<byte[], byte[]>> lastRecords = new HashMap<>();
    private final Map<TopicPartition, Long> rowTimesMs = new HashMap<>();
    private final List<TopicPartition> outputPartitions = new ArrayList<>();
    private final List<TopicPartition> inputPartitions;
    private final List<TopicPartition> probedRowPartitions;
    private final Consumer<byte[], byte[]> consumer;
    private final Supplier<OptionalLong> committedWatermark;
    private final Job job;

    public LogProbe(Consumers consumers, Supplier<OptionalLong> committedWatermark, Job job) {
        this.committedWatermark = committedWatermark;
        this.job = job;
        consumer = consumers.createConsumer(FETCH_LIMITS);
        inputPartitions = listPartitions(job.source().topic());
        List<String> rowTopics = job.listRowTopics();
        probedRowPartitions = rowTopics.stream()
                .min(Comparator.comparing(topic -> !job.hasTimeField(topic)))
                .map(this::listPartitions)
                .orElse(List.of());
        job.listResultTopics().forEach(topic -> outputPartitions.addAll(listPartitions(topic)));
        outputPartitions.addAll(listPartitions(job.exceptionsTopic()));
        List<TopicPartition> probedPartitions = new ArrayList<>(inputPartitions);
        probedPartitions.addAll(probedRowPartitions);
        consumer.assign(probedPartitions);
        consumer.pause(probedPartitions);
        probedPartitions.forEach(partition -> consumer.seek(partition, 0));
    }

    public Map<TopicPartition, Long> fetchOutputEndOffsets() {
        return consumer.endOffsets(outputPartitions);
    }

    /** See {@link CommittedWatermarks#fetchWatermarkMs}. */
    public OptionalLong fetchCommittedWatermarkMs() {
        return committedWatermark.get();
    }

    public InputEnd fetchInputEnd() {
        Map<TopicPartition, Long> endOffsets = consumer.endOffsets(inputPartitions);
        RecordDecoder decoder = job.createTimeDecoder(job.source().topic());
        long maxAppendTimeMs = Recount.START_MS;
        long maxEventTimeMs = Recount.START_MS;
        for (ConsumerRecord<byte[], byte[]> record : fetchLastRecords(endOffsets)) {
            maxAppendTimeMs = Math.max(maxAppendTimeMs, record.timestamp());
            long eventTimeMs = decodeTimeMs(decoder, record);
            if (eventTimeMs >= record.timestamp() - job.findStateDurationMs()) {
                maxEventTimeMs = Math.max(maxEventTimeMs, Math.min(eventTimeMs, record.timestamp()));
            }
        }
        return new InputEnd(endOffsets, maxAppendTimeMs, maxEventTimeMs);
    }

    /** Probes the first row topic, preferably one with a time field. The job's watermark is at least {@code maxMs}. */
    public RowTimes fetchRowTimes() {
        for (ConsumerRecord<byte[], byte[]> record : fetchLastRecords(consumer.endOffsets(probedRowPartitions))) {
            long timeMs = decodeTimeMs(job.createTimeDecoder(record.topic()), record);
            rowTimesMs.merge(new TopicPartition(record.topic(), record.partition()), timeMs, Math::max);
        }
        long maxMs = rowTimesMs.values().stream().reduce(Recount.START_MS, Math::max);
        boolean hasEmptyPartition = rowTimesMs.size() < probedRowPartitions.size();
        return new RowTimes(
                hasEmptyPartition
                        ? Recount.START_MS
                        : rowTimesMs.values().stream().reduce(maxMs, Math::min),
                maxMs);
    }

    /** Returns, for each partition that retains any, its record before the end offset or a later one. */
    private List<ConsumerRecord<byte[], byte[]>> fetchLastRecords(Map<TopicPartition, Long> endOffsets) {
        List<TopicPartition> unread = new ArrayList<>();
        endOffsets.forEach((partition, endOffset) -> {
            ConsumerRecord<byte[], byte[]> known = lastRecords.get(partition);
            if (endOffset > (known == null ? 0 : known.offset() + 1)) {
                consumer.seek(partition, endOffset - 1);
                unread.add(partition);
            }
        });
        consumer.resume(unread);
        long deadlineMs = System.currentTimeMillis() + Consumers.API_TIMEOUT_MS;
        while (!unread.isEmpty()) {
            if (System.currentTimeMillis() > deadlineMs) {
                throw new IllegalStateException("the log did not deliver the last records of " + unread);
            }
            List<TopicPartition> answered = pollLastRecords();
            consumer.pause(answered);
            unread.removeAll(answered);
        }
        return endOffsets.keySet().stream()
                .filter(lastRecords::containsKey)
                .map(lastRecords::get)
                .toList();
    }

    private List<TopicPartition> pollLastRecords() {
        try {
            var polled = consumer.poll(POLL_TIMEOUT);
            polled.partitions()
                    .forEach(partition ->
                            lastRecords.put(partition, polled.records(partition).get(0)));
            return List.copyOf(polled.partitions());
        } catch (OffsetOutOfRangeException e) {
            // Retention has emptied these partitions.
            e.partitions().forEach(partition -> consumer.seek(partition, 0));
            return List.copyOf(e.partitions());
        }
    }

    private static long decodeTimeMs(RecordDecoder decoder, ConsumerRecord<byte[], byte[]> record) {
        return decoder.decodeValue(record.value()) ? decoder.getTimeMs(record.timestamp()) : Recount.START_MS;
    }

    private List<TopicPartition> listPartitions(String topic) {
        return Consumers.listPartitions(consumer, topic, 0, 1);
    }

    @Override
    public void close() {
        consumer.close();
    }
}
