package dev.gangway.bridge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.fail;

import dev.gangway.commandsupport.CommandException;
import dev.gangway.testsupport.FakeKafkaBroker;
import dev.gangway.testsupport.KnownIssue;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A Kafka leader that is cut off from its peers, but not from clients, answers from a prefix of the log. */
@Timeout(60)
class DeposedLeaderTest {
    private final FakeKafkaBroker first = new FakeKafkaBroker();
    private final FakeKafkaBroker second = new FakeKafkaBroker();
    private final Map<String, Object> config = new HashMap<>(Map.of("bootstrap.servers", first.getAddress()));

    DeposedLeaderTest() throws IOException {
        first.setView(List.of(first, second), 100L);
        second.setView(List.of(first, second), 100L);
    }

    @AfterEach
    void stopBrokers() throws IOException {
        first.close();
        second.close();
    }

    @Test
    void probeFailsOnceAFollowerKnowsALaterEpoch() {
        try (Endpoint source = openSource();
                LogEndReader reader = new LogEndReader(source)) {
            TopicDescription topic = source.describeTopic();
            assertThat(reader.readReplicatedEnds(topic).offsets()).isEqualTo(Map.of(0, 100L));

            second.setView(List.of(second), 100L, 200L);

            assertThatThrownBy(() -> reader.readReplicatedEnds(topic)).hasMessageContaining("deposed leader");
        }
    }

    /** Returns the failure of the first of {@code probeCount} checks that has one. */
    private static @Nullable Throwable checkEpochs(
            Endpoint source, OutOfSyncReplicas replicas, int leaderEpoch, int probeCount) {
        return catchThrowable(() -> {
            for (int index = 0; index < probeCount; index++) {
                replicas.checkLeaderEpochs(source.describeTopic(), Map.of(0, Optional.of(leaderEpoch)));
            }
        });
    }

    private void shrinkIsr() {
        first.setOutOfSyncReplicas(second);
        first.setView(List.of(first), 100L);
    }

    @Test
    void checkFailsOnceAReplicaOutsideTheIsrKnowsALaterEpoch() throws IOException {
        try (Endpoint source = openSource();
                OutOfSyncReplicas replicas = new OutOfSyncReplicas(source)) {
            assertThat(checkEpochs(source, replicas, 0, 1)).isNull();
            shrinkIsr();
            second.setOutOfSyncReplicas(second);
            second.setView(List.of(first), 100L);
            assertThat(checkEpochs(source, replicas, 0, 20)).isNull();
            TopicDescription staleTopic = source.describeTopic();

            second.setView(List.of(second), 100L, 200L);
            assertThatThrownBy(() -> {
                        while (!Thread.currentThread().isInterrupted()) {
                            replicas.checkLeaderEpochs(staleTopic, Map.of(0, Optional.of(0)));
                        }
                    })
                    .hasMessageContaining("deposed leader");
            second.close();
            assertThatThrownBy(() -> replicas.checkLeaderEpochs(staleTopic, Map.of(0, Optional.of(0))))
                    .hasMessageContaining("deposed leader");
            replicas.checkLeaderEpochs(staleTopic, Map.of(0, Optional.of(1)));
        }
    }

    @Test
    void progressWaitsWhileAReplicaOutsideTheIsrFencesTheLeader() throws InterruptedException {
        try (Endpoint source = openSource();
                SourceMonitor monitor = new SourceMonitor(source, Duration.ofMillis(10), Duration.ZERO)) {
            while (monitor.getLatestProbe() == null) {
                Thread.sleep(10);
            }
            shrinkIsr();
            second.setOutOfSyncReplicas(second);
            second.setView(List.of(first), 100L);
            second.awaitFencedQueries(5);
            SourceMonitor.Probe probe = monitor.getLatestProbe();
            second.awaitFencedQueries(5);

            assertThat(monitor.getLatestProbe()).isSameAs(probe);
        }
    }

    /** The import gets the same answers as while that replica is down, when its progress must continue. */
    @Test
    void unreachableReplicaThatHasBecomeTheLeaderCountsAsDown() throws Exception {
        second.setView(List.of(second), 100L, 200L);
        second.close();
        try (Endpoint source = openSource();
                OutOfSyncReplicas replicas = new OutOfSyncReplicas(source)) {
            shrinkIsr();
            Throwable failure = checkEpochs(source, replicas, 0, 20);
            KnownIssue.expectFailure(
                    "import-deposed-leader",
                    "failure of the check",
                    () -> assertThat(failure).as("failure of the check").isNotNull());
        }
    }

    @Test
    void importRetriesIfOnlyItsConsumerReachesTheDeposedLeader() {
        second.setView(List.of(second), 100L, 200L);
        first.setView(List.of(first), 100L);
        config.put("bootstrap.servers", second.getAddress());
        try (Endpoint source = openSource()) {
            config.put("bootstrap.servers", first.getAddress());

            assertThatThrownBy(() -> pollFromPosition(source, 200, 1))
                    .isInstanceOf(KafkaException.class)
                    .hasMessageContaining("deposed leader");
        }
    }

    @Test
    void importReportsALossThatTheConfirmedLeaderHas() {
        first.setView(List.of(first, second), 100L, 300L);
        second.setView(List.of(first, second), 100L, 300L);
        try (Endpoint source = openSource()) {
            assertThatThrownBy(() -> pollFromPosition(source, 200, 0))
                    .isInstanceOf(CommandException.class)
                    .hasMessageContaining("has lost records at offset=100 ");
        }
    }

    @Test
    void exportReadsItsPositionOnlyFromABrokerThatHasItsMarker() throws InterruptedException {
        assertThatThrownBy(() -> takeOverPosition(1)).isInstanceOf(TimeoutException.class);
        assertThatThrownBy(() -> takeOverPosition(2)).isInstanceOf(TimeoutException.class);
        assertThat(takeOverPosition(3)).isEqualTo(createPosition(1, 0));
    }

    /** The position topic has the positions 0 and 1 before the marker. The consumer's broker ends at {@code endOffset}. */
    private static @Nullable SourcePosition takeOverPosition(long endOffset) throws InterruptedException {
        TopicPartition partition = new TopicPartition("positions", 0);
        var producer = new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer());
        for (int offset = 0; offset < 2; offset++) {
            var unused = producer.send(new ProducerRecord<>(
                    partition.topic(),
                    0,
                    new byte[0],
                    new byte[0],
                    List.of(createPosition(offset, 0).formatHeader())));
        }
        var consumer = new MockConsumer<byte[], byte[]>("none") {
            @Override
            public synchronized void seek(TopicPartition sought, long startOffset) {
                super.seek(sought, startOffset);
                for (int offset = (int) startOffset; offset < endOffset; offset++) {
                    var record = new ConsumerRecord<>(partition.topic(), 0, offset, new byte[0], new byte[0]);
                    producer.history().get(offset).headers().forEach(record.headers()::add);
                    addRecord(record);
                }
            }
        };
        consumer.updateBeginningOffsets(Map.of(partition, 0L));
        consumer.updateEndOffsets(Map.of(partition, endOffset));
        producer.initTransactions();
        PositionTopic topic = new PositionTopic(partition.topic(), BridgeTask.WHOLE_TOPIC, 1, Duration.ZERO);
        long markerOffset = topic.fenceOtherTasks(producer, consumer, ids -> fail("no other task has written"));
        return SourcePosition.parseHeader(topic.readPositions(consumer, markerOffset, BridgeSettings.DEFAULT)
                .get(0));
    }

    private Endpoint openSource() {
        return new Endpoint("Kafka", FakeKafkaBroker.TOPIC, config);
    }

    private static SourcePosition createPosition(long offset, int epoch) {
        return new SourcePosition(
                FakeKafkaBroker.TOPIC_ID, Map.of(0, new OffsetAndMetadata(offset, Optional.of(epoch), "")));
    }

    private static void pollFromPosition(Endpoint source, long offset, int epoch) {
        try (SourceReader reader = new SourceReader(source, source.describeTopic(), BridgeSettings.DEFAULT)) {
            reader.seekPositions(partition -> createPosition(offset, epoch));
            while (true) {
                reader.pollRecords(Duration.ofMillis(100));
            }
        }
    }
}
