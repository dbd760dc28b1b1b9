package dev.gangway.bridge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.testsupport.FakeKafkaBroker;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class RecreatedSourceTest {
    private volatile Uuid leaderTopicId = FakeKafkaBroker.TOPIC_ID;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void drainFailsIfTheLeaderHasAnotherTopicId(boolean usesFingerprints) throws IOException {
        try (FakeKafkaBroker leader = new FakeKafkaBroker();
                Endpoint source = new Endpoint(
                        "Kafka", FakeKafkaBroker.TOPIC, Map.of("bootstrap.servers", leader.getAddress()))) {
            leader.setView(List.of(leader), 100L);
            leader.setResponseEditor(response -> {
                if (response instanceof MetadataResponseData metadata) {
                    metadata.topics().forEach(topic -> topic.setTopicId(leaderTopicId));
                } else if (response instanceof FetchResponseData fetched) {
                    fetched.responses()
                            .get(0)
                            .partitions()
                            .get(0)
                            .setErrorCode(Errors.NONE.code())
                            .setRecords(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])));
                }
            });
            try (SourceReader reader = new SourceReader(
                    source, source.describeTopic(), partition -> true, BridgeSettings.DEFAULT, usesFingerprints)) {
                reader.seekPositions(partition -> null);
                ConsumerRecords<byte[], byte[]> polled = pollUntilRecords(reader);
                AtomicInteger recordCount = new AtomicInteger();
                reader.drainRecords(polled, records -> recordCount.addAndGet(records.count()));
                assertThat(recordCount).hasValue(1);

                leaderTopicId = new Uuid(1, 2);

                assertThatThrownBy(() -> reader.drainRecords(polled, records -> {}))
                        .isInstanceOf(KafkaException.class)
                        .hasMessageContaining("the id of topic=source");
            }
        }
    }

    private static ConsumerRecords<byte[], byte[]> pollUntilRecords(SourceReader reader) {
        while (true) {
            ConsumerRecords<byte[], byte[]> polled = reader.pollRecords(Duration.ofMillis(100));
            if (!polled.isEmpty()) {
                return polled;
            }
        }
    }
}
