package dev.gangway.log;

import static dev.gangway.log.fixture.FakeCoordinator.INPUT_TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fault.ProducerClient;
import dev.gangway.log.fixture.EventPoller;
import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.node.PartitionService.ProduceResult;
import dev.gangway.log.node.PartitionService.ProducedBatch;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.protocol.cluster.RetentionPin;
import dev.gangway.protocol.log.Fault;
import dev.gangway.protocol.log.FaultReport;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.testsupport.KnownIssue;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Planned moves of an input shard that a job reads. Shard 1 starts on log0, and shard 2 on log1. */
class ForwardingTest {
    private static final ProducerClient LIBRDKAFKA = new ProducerClient(ProducerClient.Kind.REDIRECTED, 30_000, 1);
    private static final ProducerClient JAVA = new ProducerClient(ProducerClient.Kind.JAVA, 30_000, 1);
    private static final long NO_PRODUCER_ID = -1;

    private final LogCluster cluster = new LogCluster(1);
    private final EventPoller poller = new EventPoller(cluster);
    private final List<ProduceResult> results = new ArrayList<>();

    @BeforeEach
    void pinInput() {
        cluster.getCoordinator().setPins(new RetentionPin("job", INPUT_TOPIC, new long[0], Long.MIN_VALUE));
        cluster.produceBatches(0, 1);
        poller.pollEvents(200);
    }

    @Test
    void directBatchDoesNotOvertakeOneInThePreviousLeadersSocket() {
        cluster.getCoordinator().appointLeader(1, "log1");
        cluster.runForMs(50);
        cluster.getHost("log0").pauseProcess();
        sendBatch("log0", LIBRDKAFKA, NO_PRODUCER_ID, 0, 1);
        sendBatch("log1", LIBRDKAFKA, NO_PRODUCER_ID, 0, 2);
        cluster.runForMs(100);
        cluster.getHost("log0").resumeProcess();
        cluster.runForMs(50);

        assertThat(cluster.readValues(INPUT_TOPIC, 0)).containsExactly(0L, 1L, 2L);
        assertThat(results).extracting(ProduceResult::forwarded).containsExactlyInAnyOrder(true, false);
    }

    @Test
    void forwardedBatchKeepsTheIdAndTheFlagsOfItsProducer() {
        sendBatch("log0", LIBRDKAFKA, NO_PRODUCER_ID, 1, 0);
        sendBatch("log0", LIBRDKAFKA, NO_PRODUCER_ID, 0, 1);
        cluster.runForMs(20);
        cluster.getCoordinator().appointLeader(1, "log1");
        cluster.runForMs(50);
        sendBatch("log0", LIBRDKAFKA, NO_PRODUCER_ID, 0, 2);
        cluster.runForMs(20);

        List<TestBatches.Batch> batches = cluster.readAll(INPUT_TOPIC, 0);
        assertThat(batches.get(2).producerId()).isEqualTo(batches.get(1).producerId());
        assertThat(batches.get(2).attributes() & RecordBatches.ALL_PARTITIONS_FLAG)
                .isNotZero();
    }

    @Test
    void retryThatNeverArrivesIsALeaderChangeInEveryShard() {
        cluster.getCoordinator().appointLeader(2, "log2");
        assertThat(pollFaults(1_000)).isEmpty();

        sendBatch("log1", ProducerClient.UNKNOWN, 7, 2, 0);

        assertThat(pollFaults(500)).isEmpty();
        assertThat(results).extracting(ProduceResult::status).containsExactly(Status.NOT_LEADER);
        assertThat(pollFaults(500)).containsExactly(Fault.LEADER_CHANGE);
    }

    @ParameterizedTest(name = "retriesLastBatch={0}")
    @ValueSource(booleans = {true, false})
    void batchThatOvertakesARefusedOneIsAwaitedToo(boolean retriesLastBatch) {
        sendBatch("log1", JAVA, 7, 0, 2, 0);
        cluster.runForMs(20);
        cluster.getCoordinator().appointLeader(2, "log2");
        assertThat(pollFaults(100)).isEmpty();

        sendBatch("log1", JAVA, 7, 1, 2, 1);
        sendBatch("log2", JAVA, 7, 2, 2, 2);
        cluster.runForMs(10);
        sendBatch("log2", JAVA, 7, 1, 2, 1);
        assertThat(pollFaults(100)).isEmpty();
        assertThat(results)
                .extracting(ProduceResult::status)
                .containsExactly(Status.OK, Status.NOT_LEADER, Status.NOT_LEADER, Status.OK);

        if (retriesLastBatch) {
            sendBatch("log2", JAVA, 7, 2, 2, 2);
            assertThat(pollFaults(1_000)).isEmpty();
            assertThat(cluster.readValues(INPUT_TOPIC, 2)).containsExactly(0L, 1L, 2L);
        } else {
            assertThat(pollFaults(1_000)).containsExactly(Fault.LEADER_CHANGE);
        }
    }

    @Test
    void endOfThePreviousLeaderIsALeaderChangeOnlyWhileItIsInUse() {
        cluster.getCoordinator().appointLeader(1, "log2");
        assertThat(pollFaults(100)).isEmpty();
        cluster.getSimulator().getNetwork().resetConnections(cluster.getHost("log0"), cluster.getHost("log2"));
        assertThat(pollFaults(100)).contains(Fault.LEADER_CHANGE);

        poller.pollEvents(500);
        cluster.getCoordinator().appointLeader(1, "log0");
        assertThat(pollFaults(1_000)).isEmpty();
        cluster.getHost("log2").killProcess();
        assertThat(pollFaults(100)).doesNotContain(Fault.LEADER_CHANGE);
    }

    @ParameterizedTest(name = "passesHaveEnded={0}")
    @ValueSource(booleans = {false, true})
    void readClockWaitsForAPauseOfThePreviousLeader(boolean passesHaveEnded) throws Exception {
        cluster.getCoordinator().appointLeader(1, "log1");
        poller.pollEvents(passesHaveEnded ? 1_000 : 100);
        cluster.getHost("log0").pauseProcess();
        long arrivalMs = cluster.getSimulator().getCurrentTimeMs();
        sendBatch("log0", LIBRDKAFKA, NO_PRODUCER_ID, 0, 1);
        cluster.getSimulator().scheduleAction(Duration.ofMillis(150), cluster.getHost("log0")::resumeProcess);
        poller.pollEvents(100);
        cluster.runForMs(200);

        ByteBuf batch = cluster.readPartition("log1", INPUT_TOPIC, 0, 1).batches();
        long readClockMs = batch.getLong(batch.readerIndex() + RecordBatches.BASE_TIMESTAMP_OFFSET);
        KnownIssue.expectFailureIf(
                passesHaveEnded,
                "former-leader-pause-late",
                "stored read clock",
                () -> assertThat(readClockMs).as("stored read clock").isLessThanOrEqualTo(arrivalMs));
    }

    @Test
    void otherShardsHoldIfTheNextLeaderConfirmsNothing() {
        cluster.getSimulator().getNetwork().cutLink(cluster.getHost("log0"), cluster.getHost("log2"));
        cluster.getCoordinator().appointLeader(2, "log2");

        assertThat(pollFaults(500)).contains(Fault.LEADER_CHANGE);
    }

    private List<Fault> pollFaults(long durationMs) {
        return poller.pollEvents(durationMs).stream()
                .filter(event -> event.kind() == LogEvent.Kind.FAULTS)
                .map(event -> FaultReport.decodeReport(event.value()))
                .flatMap(report -> Stream.concat(report.ongoing().stream(), report.occurred().stream()))
                .toList();
    }

    private void sendBatch(String nodeId, ProducerClient client, long producerId, int partition, long value) {
        sendBatch(nodeId, client, producerId, producerId == NO_PRODUCER_ID ? -1 : 0, partition, value);
    }

    private void sendBatch(
            String nodeId, ProducerClient client, long producerId, int sequence, int partition, long value) {
        long connectionId = nodeId.hashCode();
        cluster.callService(nodeId, service -> {
            ByteBuf batch = TestBatches.createBatch(producerId, Math.min(sequence, 0), sequence, 1, 0, value, 0);
            service.appendBatches(
                    connectionId, client, INPUT_TOPIC, List.of(new ProducedBatch(partition, batch, results::add)));
            batch.release();
        });
    }
}
