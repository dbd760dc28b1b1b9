package dev.gangway.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class AnnouncedSilenceTest {
    private static final TopicPartition PARTITION = new TopicPartition("positions", 0);
    private static final long HEARTBEAT_TIMESTAMP_MS = 1_000;

    private static ConsumerRecord<byte[], byte[]> convertRecord(
            ProducerRecord<byte[], byte[]> record, long offset, long timestampMs) {
        return new ConsumerRecord<>(
                PARTITION.topic(),
                0,
                offset,
                timestampMs,
                TimestampType.CREATE_TIME,
                0,
                0,
                record.key(),
                record.value(),
                record.headers(),
                Optional.empty());
    }

    /** The assertion is a lower bound, which a slow host cannot break. */
    @Test
    @Timeout(60)
    void olderPositionKeepsTheSilenceOfAHeartbeat() throws Exception {
        var topic = new PositionTopic(PARTITION.topic(), BridgeTask.WHOLE_TOPIC, 1, Duration.ZERO);
        MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("none");
        consumer.updateBeginningOffsets(Map.of(PARTITION, 0L));
        consumer.updateEndOffsets(Map.of(PARTITION, 2L));
        consumer.schedulePollTask(() -> {
            consumer.addRecord(convertRecord(topic.createHeartbeat(2_000), 0, HEARTBEAT_TIMESTAMP_MS));
            consumer.addRecord(convertRecord(topic.createPosition(List.of()), 1, HEARTBEAT_TIMESTAMP_MS - 1));
        });
        long startMs = SourceMonitor.getMonotonicTimeMs();

        topic.waitUntilVacant(new Takeover(BridgeTask.WHOLE_TOPIC), consumer, () -> {});

        assertThat(SourceMonitor.getMonotonicTimeMs() - startMs).isGreaterThanOrEqualTo(2_000);
    }
}
