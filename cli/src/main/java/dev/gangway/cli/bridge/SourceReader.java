package dev.gangway.cli.bridge;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Reads all partitions of a source topic from their stored positions, and never skips a record unreported. */
final class SourceReader implements AutoCloseable {
    private static final long TOPIC_CHECK_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

    private final Endpoint source;
    private final TopicDescription topic;
    private final BridgeOptions options;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final Map<Integer, OffsetAndMetadata> nextOffsets = new TreeMap<>();
    private long lastCheckNs = System.nanoTime();

    SourceReader(Endpoint source, TopicDescription topic, BridgeOptions options) {
        this.source = source;
        this.topic = topic;
        this.options = options;
        consumer = source.createConsumer();
    }

    /**
     * A partition that its stored position lacks was added later, so it starts at its first record.
     *
     * @param findPosition returns the stored position that covers a source partition, or null before the first write
     */
    void seekPositions(IntFunction<@Nullable SourcePosition> findPosition) {
        List<TopicPartition> partitions = Endpoint.listPartitions(topic);
        consumer.assign(partitions);
        Map<TopicPartition, OffsetAndMetadata> earliestOffsets = source.fetchPositions(topic, OffsetSpec.earliest());
        Map<TopicPartition, OffsetAndMetadata> latestOffsets = source.fetchPositions(topic, OffsetSpec.latest());
        for (TopicPartition partition : partitions) {
            SourcePosition stored = findPosition.apply(partition.partition());
            boolean sameTopic = stored != null && stored.topicId().equals(topic.topicId());
            if (stored != null && !sameTopic) {
                Sessions.reportLoss(
                        options,
                        source + " has id=" + topic.topicId() + ", but the target holds a copy of a topic with id="
                                + stored.topicId());
            }
            OffsetAndMetadata next =
                    stored != null && sameTopic ? stored.nextOffsets().get(partition.partition()) : null;
            if (next == null) {
                boolean latest = stored == null && options.startPosition == BridgeOptions.StartPosition.LATEST;
                next = latest ? latestOffsets.get(partition) : earliestOffsets.get(partition);
            }
            nextOffsets.put(partition.partition(), Objects.requireNonNull(next));
            consumer.seek(partition, next);
        }
    }

    /** Ends the session if the topic has gained partitions or was created again. */
    ConsumerRecords<byte[], byte[]> pollRecords(Duration timeout) {
        if (System.nanoTime() - lastCheckNs > TOPIC_CHECK_INTERVAL_NS) {
            describeUnchangedTopic();
            lastCheckNs = System.nanoTime();
        }
        try {
            ConsumerRecords<byte[], byte[]> records = consumer.poll(timeout);
            records.nextOffsets().forEach((partition, next) -> nextOffsets.put(partition.partition(), next));
            return records;
        } catch (OffsetOutOfRangeException error) {
            error.partitions().forEach(this::skipLostRecords);
            return ConsumerRecords.empty();
        }
    }

    private TopicDescription describeUnchangedTopic() {
        TopicDescription current = source.describeTopic();
        if (!current.topicId().equals(topic.topicId()) || current.partitions().size() != nextOffsets.size()) {
            throw new KafkaException("the id or the partition count of " + source + " has changed");
        }
        return current;
    }

    /** The consumer's broker may be a deposed leader, so only the confirmed leader decides what is lost. */
    private void skipLostRecords(TopicPartition partition) {
        TopicDescription current = describeUnchangedTopic();
        OffsetAndMetadata position = Objects.requireNonNull(nextOffsets.get(partition.partition()));
        long offset = position.offset();
        long startOffset = Objects.requireNonNull(
                        source.fetchPositions(current, OffsetSpec.earliest()).get(partition))
                .offset();
        ListOffsetsResultInfo end =
                Objects.requireNonNull(source.fetchEndOffsets(current).get(partition));
        long endOffset = end.offset();
        // Gangway's log reports no epochs here, and confirms its leadership itself.
        if (end.leaderEpoch().isPresent()) {
            int leaderEpoch = end.leaderEpoch().get();
            try (LogEndReader logEnds = new LogEndReader(source)) {
                long epochEnd = logEnds.fetchEpochEnd(
                        current,
                        partition.partition(),
                        leaderEpoch,
                        position.leaderEpoch().orElse(leaderEpoch));
                if (startOffset <= offset && offset <= epochEnd) {
                    throw new KafkaException(
                            "a deposed leader has answered for partition=" + partition.partition() + " of " + source);
                }
                // After an unclean leader election, other records have the offsets from the epoch's end on.
                offset = epochEnd < 0 ? offset : Math.min(offset, epochEnd);
            }
        }
        Sessions.reportLoss(
                options,
                source + " has lost records at offset=" + offset + " of partition=" + partition.partition()
                        + ", which now has the offsets from " + startOffset + " to " + endOffset);
        long nextOffset = Math.max(startOffset, Math.min(offset, endOffset));
        consumer.seek(partition, nextOffset);
        nextOffsets.put(partition.partition(), new OffsetAndMetadata(nextOffset));
    }

    /** The position after the polled records. Later polls change it. */
    SourcePosition getPosition() {
        return new SourcePosition(topic.topicId(), Collections.unmodifiableMap(nextOffsets));
    }

    @Override
    public void close() {
        consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
}
