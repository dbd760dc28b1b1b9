package dev.gangway.log.kafka;

import static dev.gangway.log.kafka.EndpointFixture.pollRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.protocol.cluster.TopicKind;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.RemoveMembersFromConsumerGroupOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.RangeAssignor;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.FencedInstanceIdException;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.GroupNotEmptyException;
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

    @Test
    void staticMemberRestartsWithoutARebalanceAndFencesItsPredecessor() throws Exception {
        try (KafkaConsumer<String, String> first = subscribeStaticMember()) {
            produceToEveryPartition("a");
            pollRecords(first, PARTITION_COUNT);
            first.commitSync();
            fixture.stopNode(describeGroup().coordinator().id());
            try (KafkaConsumer<String, String> second = subscribeStaticMember()) {
                produceToEveryPartition("b");
                assertThat(pollRecords(second, PARTITION_COUNT))
                        .allMatch(record -> record.value().startsWith("b"));
                assertThat(second.groupMetadata().generationId())
                        .isEqualTo(first.groupMetadata().generationId());
                // The client reports the second exception if its heartbeat thread is fenced during the commit.
                assertThatThrownBy(first::commitSync)
                        .isInstanceOfAny(FencedInstanceIdException.class, CommitFailedException.class);
            }
        }
        assertThat(describeGroup().members())
                .extracting(member -> member.groupInstanceId().orElseThrow())
                .containsExactly("instance");
        try (Admin admin = fixture.createAdmin()) {
            admin.removeMembersFromConsumerGroup("group", new RemoveMembersFromConsumerGroupOptions())
                    .all()
                    .get();
        }
        assertThat(describeGroup().members()).isEmpty();
    }

    @Test
    void keepsAllAssignorsOfAMemberWhenAnotherTopicIsCreated() throws Exception {
        // The first member has the default assignors: range, then cooperative-sticky.
        try (KafkaConsumer<String, String> first = subscribeConsumer(Map.of())) {
            produceToEveryPartition("a");
            pollRecords(first, PARTITION_COUNT);
            fixture.cluster.addTopic("unrelated", TopicKind.INPUT, 1, 1000);
            try (KafkaConsumer<String, String> second = subscribeConsumer(CooperativeStickyAssignor.class)) {
                while (second.assignment().size() != 2) {
                    second.poll(Duration.ofMillis(10));
                    first.poll(Duration.ofMillis(10));
                }
                assertThat(describeGroup().partitionAssignor()).isEqualTo("cooperative-sticky");
            }
        }
    }

    @Test
    void listsGroupsAndDeletesOnlyEmptyOnes() throws Exception {
        try (Admin admin = fixture.createAdmin()) {
            try (KafkaConsumer<String, String> consumer = subscribeConsumer(RangeAssignor.class)) {
                produceToEveryPartition("a");
                pollRecords(consumer, PARTITION_COUNT);
                assertThat(listGroups(admin)).containsExactly("group Stable");
                assertThatThrownBy(admin.deleteConsumerGroups(List.of("group")).all()::get)
                        .hasCauseInstanceOf(GroupNotEmptyException.class);
            }
            assertThat(listGroups(admin)).containsExactly("group Empty");
            admin.deleteConsumerGroups(List.of("group")).all().get();
            assertThat(listGroups(admin)).isEmpty();
            assertThatThrownBy(this::describeGroup).hasCauseInstanceOf(GroupIdNotFoundException.class);
        }
    }

    private static List<String> listGroups(Admin admin) throws InterruptedException, ExecutionException {
        return admin.listGroups().all().get().stream()
                .map(group -> group.groupId() + " " + group.groupState().orElseThrow())
                .toList();
    }

    private KafkaConsumer<String, String> subscribeStaticMember() {
        return subscribeConsumer(Map.of("group.instance.id", "instance", "enable.auto.commit", false));
    }

    private KafkaConsumer<String, String> subscribeConsumer(Class<?> assignor) {
        return subscribeConsumer(Map.of("partition.assignment.strategy", assignor.getName()));
    }

    private KafkaConsumer<String, String> subscribeConsumer(Map<String, Object> overrides) {
        Map<String, Object> config = new HashMap<>(overrides);
        config.putAll(Map.of("group.id", "group", "heartbeat.interval.ms", 100, "fetch.max.wait.ms", 100));
        KafkaConsumer<String, String> consumer = fixture.createConsumer(config);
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
