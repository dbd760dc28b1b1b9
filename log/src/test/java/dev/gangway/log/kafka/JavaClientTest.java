package dev.gangway.log.kafka;

import static dev.gangway.log.kafka.EndpointFixture.pollRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.gangway.protocol.cluster.TopicKind;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stock Java producer, consumer and admin client against the endpoint. */
@Timeout(60)
class JavaClientTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    private EndpointFixture fixture;

    @BeforeEach
    void startEndpoints() throws IOException {
        fixture = new EndpointFixture();
        fixture.cluster.addTopic("events", TopicKind.INPUT, 600, 1000);
        fixture.cluster.addTopic("counts", TopicKind.OUTPUT, 1, 1000);
        fixture.cluster.addTopic("changelog", TopicKind.CHANGELOG, 1, 1000);
    }

    @AfterEach
    void stopEndpoints() {
        fixture.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void returnsEveryRecordAtItsAcknowledgedOffset(String codec) throws Exception {
        List<Future<RecordMetadata>> results = new ArrayList<>();
        try (KafkaProducer<String, String> producer = fixture.createProducer(Map.of("compression.type", codec))) {
            for (int index = 0; index < 3000; index++) {
                ProducerRecord<String, String> record = new ProducerRecord<>(
                        "events", index % 600, "" + index, index % 7 == 0 ? null : "v".repeat(index * 3));
                record.headers().add("name", null);
                results.add(producer.send(record));
            }
        }
        try (KafkaConsumer<String, String> consumer =
                fixture.createConsumer(Map.of("isolation.level", "read_committed"))) {
            consumer.assign(IntStream.range(0, 600)
                    .mapToObj(index -> new TopicPartition("events", index))
                    .toList());
            List<ConsumerRecord<String, String>> records = pollRecords(consumer, 3000);
            assertThat(records).extracting(ConsumerRecord::key).hasSize(3000).doesNotHaveDuplicates();
            for (ConsumerRecord<String, String> record : records) {
                int index = Integer.parseInt(record.key());
                assertThat(record.value()).isEqualTo(index % 7 == 0 ? null : "v".repeat(index * 3));
                assertThat(record.offset()).isEqualTo(results.get(index).get().offset());
                assertThat(record.timestamp())
                        .isEqualTo(results.get(index).get().timestamp());
                assertThat(record.timestampType()).isEqualTo(TimestampType.LOG_APPEND_TIME);
            }
        }
        await().untilAsserted(
                        () -> assertThat(fixture.cluster.getProducerCloses()).containsExactly(true));
    }

    @Test
    void continuesOnTheNextLeader() throws Exception {
        try (KafkaProducer<String, String> producer = fixture.createProducer(Map.of());
                KafkaConsumer<String, String> consumer = fixture.createConsumer(Map.of());
                Admin admin = fixture.createAdmin()) {
            consumer.assign(List.of(PARTITION));
            producer.send(new ProducerRecord<>("events", 0, null, "before")).get();
            assertThat(pollRecords(consumer, 1))
                    .extracting(ConsumerRecord::value)
                    .containsExactly("before");
            fixture.stopNode(0);
            producer.send(new ProducerRecord<>("events", 0, null, "after")).get();
            assertThat(pollRecords(consumer, 1))
                    .extracting(ConsumerRecord::value)
                    .containsExactly("after");
            assertThat(admin.describeCluster().nodes().get())
                    .extracting(Node::id)
                    .containsExactlyInAnyOrder(1, 2);
        }
    }

    @Test
    void administersTopics() throws Exception {
        NewTopic topic = new NewTopic("new", 4, (short) 3).configs(Map.of("retention.ms", "60000"));
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, "new");
        try (Admin admin = fixture.createAdmin()) {
            admin.createTopics(List.of(topic)).all().get();
            assertThat(admin.listTopics().names().get()).containsExactlyInAnyOrder("events", "counts", "new");
            assertThat(admin.describeTopics(List.of("new"))
                            .allTopicNames()
                            .get()
                            .get("new")
                            .partitions())
                    .hasSize(4);
            assertThat(admin.describeConfigs(List.of(resource))
                            .all()
                            .get()
                            .get(resource)
                            .get("retention.ms")
                            .value())
                    .isEqualTo("60000");
            assertThat(admin.describeCluster().clusterId().get()).isEqualTo("test-cluster");
            assertThatThrownBy(admin.createTopics(List.of(topic)).all()::get)
                    .hasCauseInstanceOf(TopicExistsException.class);
            assertThatThrownBy(admin.createTopics(List.of(topic.configs(Map.of("cleanup.policy", "compact"))))
                            .all()::get)
                    .hasMessageContaining("cleanup.policy is always delete");
            assertThatThrownBy(admin.createPartitions(Map.of("new", NewPartitions.increaseTo(8)))
                            .all()::get)
                    .hasCauseInstanceOf(InvalidPartitionsException.class)
                    .hasMessageContaining("fixed");
            admin.deleteTopics(List.of("new")).all().get();
            for (String name : List.of("new", "changelog")) {
                assertThatThrownBy(admin.describeTopics(List.of(name)).allTopicNames()::get)
                        .hasCauseInstanceOf(UnknownTopicOrPartitionException.class);
            }
        }
    }

    @Test
    void findsOffsets() throws Exception {
        try (KafkaProducer<String, String> producer = fixture.createProducer(Map.of());
                KafkaConsumer<String, String> consumer = fixture.createConsumer(Map.of("auto.offset.reset", "none"));
                Admin admin = fixture.createAdmin()) {
            long timestampMs = producer.send(new ProducerRecord<>("events", 0, null, "a"))
                    .get()
                    .timestamp();
            assertThat(consumer.beginningOffsets(Set.of(PARTITION))).containsEntry(PARTITION, 0L);
            assertThat(admin.listOffsets(Map.of(PARTITION, OffsetSpec.latest()))
                            .partitionResult(PARTITION)
                            .get()
                            .offset())
                    .isEqualTo(1);
            assertThat(consumer.offsetsForTimes(Map.of(PARTITION, timestampMs))
                            .get(PARTITION)
                            .offset())
                    .isZero();
            assertThat(consumer.offsetsForTimes(Map.of(PARTITION, timestampMs + 1))
                            .get(PARTITION))
                    .isNull();
            consumer.assign(List.of(PARTITION));
            consumer.seek(PARTITION, 5);
            assertThatThrownBy(() -> consumer.poll(Duration.ofSeconds(30)))
                    .isInstanceOf(OffsetOutOfRangeException.class);
        }
    }

    @Test
    void findsTheFirstRecordAtOrAfterATimeInsideABatch() throws Exception {
        fixture.cluster.appendRows(2, 10, 20, 20, 30);
        fixture.cluster.appendRows(2, 40, 60, 50, 60);
        TopicPartition counts = new TopicPartition("counts", 0);
        try (Admin admin = fixture.createAdmin()) {
            List<String> results = new ArrayList<>();
            for (OffsetSpec spec : List.of(
                    OffsetSpec.forTimestamp(0),
                    OffsetSpec.forTimestamp(11),
                    OffsetSpec.forTimestamp(30),
                    OffsetSpec.forTimestamp(31),
                    OffsetSpec.forTimestamp(50),
                    OffsetSpec.forTimestamp(61),
                    OffsetSpec.maxTimestamp(),
                    OffsetSpec.earliestLocal(),
                    OffsetSpec.latestTiered())) {
                ListOffsetsResultInfo result = admin.listOffsets(Map.of(counts, spec))
                        .partitionResult(counts)
                        .get();
                results.add(result.offset() + "@" + result.timestamp());
            }
            assertThat(results)
                    .containsExactly("0@10", "1@20", "3@30", "4@40", "5@60", "-1@-1", "5@60", "0@-1", "-1@-1");
        }
    }

    @Test
    void identifiesTopicsById() throws Exception {
        try (Admin admin = fixture.createAdmin()) {
            CreateTopicsResult creation = admin.createTopics(List.of(new NewTopic("new", 4, (short) 3)));
            assertThat(creation.numPartitions("new").get()).isEqualTo(4);
            TopicCollection.TopicIdCollection ids =
                    TopicCollection.ofTopicIds(List.of(creation.topicId("new").get()));
            assertThat(admin.describeTopics(ids).allTopicIds().get().values())
                    .extracting(TopicDescription::name)
                    .containsExactly("new");
            admin.deleteTopics(ids).all().get();
            admin.createTopics(List.of(new NewTopic("new", 4, (short) 3))).all().get();
            assertThatThrownBy(admin.deleteTopics(ids).all()::get).hasCauseInstanceOf(UnknownTopicIdException.class);
            assertThatThrownBy(admin.describeTopics(ids).allTopicIds()::get)
                    .hasCauseInstanceOf(UnknownTopicIdException.class);
        }
    }

    @Test
    void refusesWritesToOutputTopicsAndOversizedRecords() throws Exception {
        try (KafkaProducer<String, String> producer = fixture.createProducer(Map.of("max.request.size", 4 << 20))) {
            assertThatThrownBy(producer.send(new ProducerRecord<>("counts", "a"))::get)
                    .hasMessageContaining("only that job can write");
            assertThatThrownBy(producer.send(new ProducerRecord<>("events", "a".repeat(2 << 20)))::get)
                    .hasCauseInstanceOf(RecordTooLargeException.class);
            assertThat(producer.send(new ProducerRecord<>("events", "a")).get().offset())
                    .isZero();
        }
    }

    @Test
    void refusesTransactions() {
        try (KafkaProducer<String, String> producer = fixture.createProducer(Map.of("transactional.id", "test"))) {
            assertThatThrownBy(producer::initTransactions)
                    .isInstanceOf(KafkaException.class)
                    .hasMessageContaining("does not support transactions");
        }
    }
}
