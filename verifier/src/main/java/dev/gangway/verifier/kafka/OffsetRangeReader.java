package dev.gangway.verifier.kafka;

import dev.gangway.verifier.recount.LogDigest;
import dev.gangway.verifier.recount.LogRecord;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Reads ranges of offsets of one topic. It connects at the first one. */
public final class OffsetRangeReader implements LogDigest.RangeReader, AutoCloseable {
    private static final Consumers.FetchLimits FETCH_LIMITS = new Consumers.FetchLimits(4000, 512 << 10, 8 << 20, 5, 0);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

    private final Consumers consumers;
    private final String topic;
    private final Map<TopicPartition, Long> endOffsets = new HashMap<>();
    private @Nullable Consumer<byte[], byte[]> consumer;

    public OffsetRangeReader(Consumers consumers, String topic) {
        this.consumers = consumers;
        this.topic = topic;
    }

    @Override
    public boolean readRange(
            int partitionIndex, long startOffset, long endOffset, java.util.function.Consumer<LogRecord> handler) {
        if (consumer == null) {
            consumer = consumers.createConsumer(FETCH_LIMITS);
            endOffsets.putAll(consumer.endOffsets(Consumers.listPartitions(consumer, topic, 0, 1)));
        }
        TopicPartition partition = new TopicPartition(topic, partitionIndex);
        long limitOffset = Math.min(endOffset, endOffsets.getOrDefault(partition, 0L));
        consumer.assign(List.of(partition));
        consumer.seek(partition, startOffset);
        long startNs = System.nanoTime();
        try {
            while (consumer.position(partition) < limitOffset) {
                if (System.nanoTime() - startNs > TimeUnit.MILLISECONDS.toNanos(Consumers.API_TIMEOUT_MS)) {
                    throw new IllegalStateException("the log has not delivered " + partition + " up to offset="
                            + limitOffset + " within " + Consumers.API_TIMEOUT_MS + " ms");
                }
                for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
                    if (record.offset() < limitOffset) {
                        handler.accept(TopicReader.convertRecord(record));
                    }
                }
            }
            return true;
        } catch (OffsetOutOfRangeException e) {
            return false;
        }
    }

    @Override
    public void close() {
        if (consumer != null) {
            consumer.close();
        }
    }
}
