package dev.gangway.bridge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.testsupport.FakeKafkaBroker;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A bridge works without each part that a broker may omit, or retries. Any other exception than Kafka's would end it. */
@Timeout(60)
class OptionalResponsePartsTest {
    private static final ConsumerRecord<String, String> EXPIRED_RECORD = new ConsumerRecord<>(
            "rows", 0, 0, 1, TimestampType.CREATE_TIME, 0, 0, "", "", new RecordHeaders(), Optional.empty());

    private final FakeKafkaBroker broker = new FakeKafkaBroker();
    private Endpoint endpoint;

    OptionalResponsePartsTest() throws IOException {
        broker.setView(List.of(broker), 100L);
    }

    @AfterEach
    void closeResources() throws IOException {
        endpoint.close();
        broker.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"cleanup.policy", "message.timestamp.type"})
    void omittedConfigEntryHasItsDefault(String name) {
        openEndpoint(
                DescribeConfigsResponseData.class,
                response -> response.results()
                        .get(0)
                        .configs()
                        .removeIf(entry -> entry.name().equals(name)));

        assertThatThrownBy(this::checkRetention).hasMessageContaining("retention.ms=1000");
    }

    @ParameterizedTest
    @NullSource
    @ValueSource(strings = {"", "7d"})
    void unreadableRetentionIsNotChecked(String value) {
        openEndpoint(
                DescribeConfigsResponseData.class,
                response -> response.results().get(0).configs().get(2).setValue(value));

        assertThatCode(this::checkRetention).doesNotThrowAnyException();
    }

    @Test
    void exportNeedsNoDescribeConfigs() {
        openEndpointWithout(ApiKeys.DESCRIBE_CONFIGS);

        assertThatCode(this::checkRetention).doesNotThrowAnyException();
    }

    @Test
    void importNeedsNoOffsetForLeaderEpoch() {
        openEndpointWithout(ApiKeys.OFFSET_FOR_LEADER_EPOCH);

        try (LogEndReader reader = new LogEndReader(endpoint)) {
            for (int probeIndex = 0; probeIndex < 2; probeIndex++) {
                assertThat(reader.readReplicatedEnds(endpoint.describeTopic()).offsets())
                        .isEqualTo(Map.of(0, 100L));
            }
        }
    }

    @Test
    void omittedEpochEndIsRetried() {
        openEndpoint(
                OffsetForLeaderEpochResponseData.class,
                response -> response.topics().clear());

        try (LogEndReader reader = new LogEndReader(endpoint)) {
            assertThatThrownBy(() -> reader.fetchEpochEnd(endpoint.describeTopic(), 0, 0, 0))
                    .isInstanceOf(KafkaException.class);
        }
    }

    @Test
    void omittedPartitionsAreRetried() {
        openEndpoint(
                MetadataResponseData.class,
                response -> response.topics()
                        .forEach(topic -> topic.partitions().get(0).setPartitionIndex(1)));

        assertThatThrownBy(endpoint::describeTopic)
                .isInstanceOf(KafkaException.class)
                .hasMessageContaining("omitted partitions");
    }

    @Test
    void unknownOffsetIsRetried() {
        openEndpoint(
                ListOffsetsResponseData.class,
                response -> response.topics().get(0).partitions().get(0).setOffset(-1));

        assertThatThrownBy(() -> seekPosition(FakeKafkaBroker.TOPIC_ID)).isInstanceOf(KafkaException.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void positionContinuesIfOneTopicIdIsUnknown(boolean isBrokerIdUnknown) {
        openEndpoint(
                MetadataResponseData.class,
                response -> response.topics()
                        .forEach(topic ->
                                topic.setTopicId(isBrokerIdUnknown ? Uuid.ZERO_UUID : FakeKafkaBroker.TOPIC_ID)));

        assertThat(seekPosition(isBrokerIdUnknown ? FakeKafkaBroker.TOPIC_ID : Uuid.ZERO_UUID))
                .isEqualTo(40);
    }

    /** Returns the offset at which a reader continues from a stored offset of 40. */
    private long seekPosition(Uuid topicId) {
        try (SourceReader reader = new SourceReader(endpoint, endpoint.describeTopic(), BridgeSettings.DEFAULT)) {
            reader.seekPositions(partition -> new SourcePosition(topicId, Map.of(0, new OffsetAndMetadata(40))));
            return reader.getPosition().getOffset(0);
        }
    }

    private void checkRetention() {
        new TargetRetention(endpoint, BridgeSettings.DEFAULT).checkRecord(EXPIRED_RECORD);
    }

    private void openEndpointWithout(ApiKeys key) {
        openEndpoint(
                ApiVersionsResponseData.class, response -> response.apiKeys().removeIf(api -> api.apiKey() == key.id));
    }

    private <R> void openEndpoint(Class<R> responseType, Consumer<R> editor) {
        broker.setResponseEditor(response -> {
            if (responseType.isInstance(response)) {
                editor.accept(responseType.cast(response));
            }
        });
        endpoint = new Endpoint("Kafka", FakeKafkaBroker.TOPIC, Map.of("bootstrap.servers", broker.getAddress()));
    }
}
