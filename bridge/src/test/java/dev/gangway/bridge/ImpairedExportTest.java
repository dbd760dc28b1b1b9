package dev.gangway.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ImpairedExportTest {
    private static final TopicPartition PARTITION = new TopicPartition("positions", 0);

    /** Over twice the polls of a standby's timeout. */
    private static final int HEALTHY_POLL_COUNT = 40;

    private final PositionTopic writer = createPositionTopic();
    private final AtomicInteger endOffset = new AtomicInteger(1);

    private static PositionTopic createPositionTopic() {
        return new PositionTopic(PARTITION.topic(), BridgeTask.WHOLE_TOPIC, 1, Duration.ZERO);
    }

    /** The writer has a new marker at each of the standby's requests. */
    @Test
    @Timeout(60)
    void standbyTakesOverOnlyOnceTheWriterCannotReachALeader() throws Exception {
        MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("none") {
            @Override
            public synchronized Map<TopicPartition, Long> endOffsets(Collection<TopicPartition> partitions) {
                writer.setImpaired(endOffset.get() > HEALTHY_POLL_COUNT);
                return Map.of(PARTITION, (long) endOffset.incrementAndGet());
            }

            @Override
            public synchronized ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
                var record = new ConsumerRecord<>(PARTITION.topic(), 0, position(PARTITION), new byte[0], new byte[0]);
                writer.createMarker().headers().forEach(record.headers()::add);
                addRecord(record);
                return super.poll(timeout);
            }
        };
        consumer.updateBeginningOffsets(Map.of(PARTITION, 0L));

        createPositionTopic().waitUntilVacant(new Takeover(BridgeTask.WHOLE_TOPIC), consumer, () -> {});

        assertThat(writer.isImpaired()).isTrue();
    }
}
