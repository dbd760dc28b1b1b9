package dev.gangway.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class LastRecordsTest {
    private static final TopicPartition PARTITION = new TopicPartition("target", 0);

    @Test
    void searchContinuesAtTheBeginningThatRetentionHasRaised() {
        try (MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("none")) {
            consumer.updateBeginningOffsets(Map.of(PARTITION, 0L));
            consumer.schedulePollTask(() -> {
                consumer.updateBeginningOffsets(Map.of(PARTITION, 2L));
                throw new OffsetOutOfRangeException(Map.of(PARTITION, 0L));
            });
            consumer.schedulePollTask(
                    () -> consumer.addRecord(new ConsumerRecord<>("target", 0, 2, null, new byte[1])));

            assertThat(LastRecords.findRecords(consumer, Map.of(PARTITION, 3L), record -> true, Long.MAX_VALUE)
                            .get(0)
                            .offset())
                    .isEqualTo(2);
        }
    }
}
