package dev.gangway.log.kafka;

import static dev.gangway.log.kafka.EndpointFixture.pollRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.protocol.cluster.TopicKind;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.RangeAssignor;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ConsumerGroupTest {
    private static final int PARTITION_COUNT = 4;

    private EndpointFixture fixture;

    @BeforeEach
    void startEndpoints() throws IOException {
        fixture = new EndpointFixture();
        fixture.cluster.addTopic("events", TopicKind.INPUT, PARTITION_COUNT, 1000);
    }

    @AfterEach
    void stopEndpoints() {
        fixture.close();
    }

    @ParameterizedTest
    @ValueSource(classes = {RangeAssignor.class, CooperativeStickyAssignor.class})
    void deliversEachRecordOnceWhileMembersJoinAndLeave(Class<?> assignor) throws Exception {
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        try (KafkaConsumer<String, String> first = subscribeConsumer(assignor)) {
            produceToEveryPartition("a");
            records.addAll(pollRecords(first, PARTITION_COUNT));
            first.commitSync();
            try (KafkaConsumer<String, String> second = subscribeConsumer(assignor)) {
                produceToEveryPartition("b");
                while (first.assignment().size() != 2
                        || second.assignment().size() != 2
                        || records.size() < 2 * PARTITION_COUNT) {
                    first.poll(Duration.ofMillis(10)).forEach(records::add);
                    second.poll(Duration.ofMillis(10)).forEach(records::add);
                }
                assertThat(first.assignment()).doesNotContainAnyElementsOf(second.assignment());
            }
            produceToEveryPartition("c");
            records.addAll(pollRecords(first, PARTITION_COUNT));
        }
        assertThat(records)
                .extracting(ConsumerRecord::value)
                .hasSize(3 * PARTITION_COUNT)
                .doesNotHaveDuplicates();
    }

    @Test
    void keepsGenerationAndUncommittedPositionsWhenItsNodeFails() throws Exception {
        try (KafkaConsumer<String, String> consumer = subscribeConsumer(RangeAssignor.class)) {
            produceToEveryPartition("a");
            pollRecords(consumer, PARTITION_COUNT);
            int generation = consumer.groupMetadata().generationId();
            fixture.stopNode(describeGroup().coordinator().id());
            produceToEveryPartition("b");
            assertThat(pollRecords(consumer, PARTITION_COUNT))
                    .allMatch(record -> record.value().startsWith("b"));
            consumer.commitSync();
            assertThat(consumer.groupMetadata().generationId()).isEqualTo(generation);
            assertThat(describeGroup().members()).hasSize(1);
        }
        try (KafkaConsumer<String, String> consumer = subscribeConsumer(RangeAssignor.class)) {
            produceToEveryPartition("c");
            assertThat(pollRecords(consumer, PARTITION_COUNT))
                    .allMatch(record -> record.value().startsWith("c"));
        }
    }

    @Test
    void acceptsCommitsFromOutsideTheGroupOnlyWhileItIsEmpty() throws Exception {
        TopicPartition partition = new TopicPartition("events", 0);
        Map<TopicPartition, OffsetAndMetadata> offsets = Map.of(partition, new OffsetAndMetadata(1, "note"));
        produceToEveryPartition("a");
        try (KafkaConsumer<String, String> standalone = fixture.createConsumer(Map.of("group.id", "group"));
                Admin admin = fixture.createAdmin()) {
            standalone.commitSync(offsets);
            assertThat(standalone.committed(Set.of(partition))).isEqualTo(offsets);
            assertThat(admin.listConsumerGroupOffsets("group")
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .isEqualTo(offsets);
            try (KafkaConsumer<String, String> member = subscribeConsumer(RangeAssignor.class)) {
                assertThat(pollRecords(member, PARTITION_COUNT - 1)).noneMatch(record -> record.partition() == 0);
                assertThatThrownBy(() -> standalone.commitSync(offsets)).isInstanceOf(CommitFailedException.class);
            }
        }
    }

    private KafkaConsumer<String, String> subscribeConsumer(Class<?> assignor) {
        KafkaConsumer<String, String> consumer = fixture.createConsumer(Map.of(
                "group.id",
                "group",
                "heartbeat.interval.ms",
                100,
                "fetch.max.wait.ms",
                100,
                "partition.assignment.strategy",
                assignor.getName()));
        consumer.subscribe(List.of("events"));
        return consumer;
    }

    private ConsumerGroupDescription describeGroup() throws InterruptedException, ExecutionException {
        try (Admin admin = fixture.createAdmin()) {
            return admin.describeConsumerGroups(List.of("group")).all().get().get("group");
        }
    }

    private void produceToEveryPartition(String prefix) throws InterruptedException, ExecutionException {
        try (KafkaProducer<String, String> producer = fixture.createProducer(Map.of())) {
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                producer.send(new ProducerRecord<>("events", partition, null, prefix + partition))
                        .get();
            }
        }
    }
}
