package dev.gangway.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.EventPoller;
import dev.gangway.log.fixture.FakeCoordinator;
import dev.gangway.log.fixture.LimitedProducer;
import dev.gangway.log.fixture.LogCluster;
import dev.gangway.protocol.log.Fault;
import dev.gangway.protocol.log.FaultReport;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.runtime.Connection;
import dev.gangway.testsupport.KnownIssue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * While log1 turns a producer away, the reports of shard 1, led by log0, hold the watermark where its wait began. The seed
 * draws the producer's timestamps and log1's clock.
 */
class RefusalHoldsTest {
    private static final long RETRY_TIMEOUT_MS = 2_500;
    private static final long TOLERANCE_MS = 30;
    private static final int CONNECTION_LIMIT = 4096;
    private static final int RUNNING_REQUEST_LIMIT = 1024;
    private static final long[] OFFSETS_MS = {0, 15_000, -15_000, 3_600_000, -3_600_000};

    private final LogCluster cluster = new LogCluster(2);
    private final EventPoller poller = new EventPoller(cluster);
    private final List<Hold> holds = new ArrayList<>();

    /** A reader's watermark stays at {@code startMs} from {@code reportMs} until its {@code retry_timeout} has elapsed. */
    private record Hold(long startMs, long reportMs, boolean isIrregular) {}

    private static final class Client implements Connection.Listener {
        boolean isClosed;

        @Override
        public void onFrame(ByteBuf frame) {}

        @Override
        public void onClose() {
            isClosed = true;
        }
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 10);
    }

    @BeforeEach
    void writeTopic() {
        cluster.produceBatches(0, 1);
        cluster.runForMs(61_000);
        poller.pollEvents(100);
    }

    private long getTimeMs() {
        return cluster.getSimulator().getCurrentTimeMs();
    }

    private void collectHolds(long durationMs) {
        cluster.runForMs(durationMs);
        for (LogEvent event : poller.pollEvents(20)) {
            FaultReport report = FaultReport.decodeReport(event.value());
            if (event.kind() == LogEvent.Kind.FAULTS && report.containsFault(Fault.REFUSAL)) {
                assertThat(report.delayMs()).as("inherits without a bound").isNotEqualTo(FaultReport.MAX_DELAY_MS);
                long startMs = Math.min(event.sinceMs(), event.timeMs() - report.delayMs());
                holds.add(new Hold(startMs, event.timeMs(), report.irregularProducers()));
            }
        }
    }

    private long findHeldClockMs() {
        return holds.stream()
                .filter(hold -> hold.reportMs + RETRY_TIMEOUT_MS > getTimeMs())
                .mapToLong(Hold::startMs)
                .reduce(getTimeMs(), Math::min);
    }

    private void assertHeldAt(long waitStartMs, long durationMs) {
        for (long endMs = getTimeMs() + durationMs; getTimeMs() < endMs; ) {
            collectHolds(60);
            assertThat(findHeldClockMs() - waitStartMs)
                    .as("after waitMs=%d", getTimeMs() - waitStartMs)
                    .isLessThan(TOLERANCE_MS);
        }
    }

    private void assertReleasedAfter(long durationMs) {
        collectHolds(durationMs);
        assertThat(findHeldClockMs()).isEqualTo(getTimeMs());
    }

    private LimitedProducer connectProducer(Random random) {
        cluster.getHost("log1").setClockOffset(Duration.ofMillis(OFFSETS_MS[random.nextInt(OFFSETS_MS.length)]));
        LimitedProducer producer = new LimitedProducer(cluster, "log1");
        producer.setTimestampOffsetMs(OFFSETS_MS[random.nextInt(OFFSETS_MS.length)]);
        collectHolds(1_000);
        return producer;
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void retriesOfARefusedBatchHoldFromItsFirstRefusal(long seed) {
        Random random = new Random(seed);
        LimitedProducer producer = connectProducer(random);
        long waitStartMs = getTimeMs();
        for (int count = random.nextInt(8, 20); count > 0; count--) {
            producer.sendRequests(1, 0);
            assertHeldAt(waitStartMs, random.nextLong(100, 1_000));
        }

        assertThat(producer.getLastError()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        assertReleasedAfter(RETRY_TIMEOUT_MS + 100);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void refusalsOfABacklogHoldFromThePauseThatCausedIt(long seed) {
        Random random = new Random(seed);
        LimitedProducer producer = connectProducer(random);
        long waitStartMs = getTimeMs();
        cluster.getHost("log1").pauseProcess();
        producer.sendRequests(1, 2);
        cluster.runForMs(1_000);
        cluster.getCoordinator().appointLeader(2, "log2");
        cluster.runForMs(random.nextLong(1_000, 40_000));
        cluster.getHost("log1").resumeProcess();
        cluster.runForMs(200);
        for (int count = 0; count < 20; count++) {
            producer.sendRequests(1, 2);
            assertHeldAt(waitStartMs, 300);
        }

        assertThat(producer.getLastError()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        assertReleasedAfter(RETRY_TIMEOUT_MS + 100);
    }

    @Test
    void refusalReachesALeaderAcrossABrokenLink() {
        LimitedProducer producer = new LimitedProducer(cluster, "log1");
        cluster.getSimulator().getNetwork().cutLink(cluster.getHost("log0"), cluster.getHost("log1"));
        assertReleasedAfter(1_000);
        long waitStartMs = getTimeMs();
        producer.sendRequests(1, 0);

        assertHeldAt(waitStartMs, 2_000);
        assertReleasedAfter(700);
    }

    /** log3 still reaches log1, so that node is not silent, and only the hold of the leader change covers the request. */
    @Test
    void deposedLeaderThatCannotCommitDisconnectsItsProducersWithinTheRetryTimeout() {
        cluster.addNode();
        Client client = new Client();
        Connection connection = cluster.connectKafkaClient("log1", client);
        cluster.runForMs(1_000);
        for (String hostName : List.of("coordinator", "log0", "log2")) {
            cluster.getSimulator().getNetwork().cutLink(cluster.getHost("log1"), cluster.getHost(hostName));
        }
        connection.sendFrame(encodeRequest(1, createRecords(Compression.NONE, 10)));
        cluster.runForMs(RETRY_TIMEOUT_MS - 200);

        assertThat(client.isClosed).isTrue();
        assertThat(poller.pollEvents(100))
                .filteredOn(event -> event.kind() == LogEvent.Kind.FAULTS)
                .anyMatch(event -> FaultReport.decodeReport(event.value()).containsFault(Fault.REFUSAL));
    }

    /** Each producer with stale metadata is refused once, as after a drain. */
    @Test
    void refusalsOfDifferentProducersDoNotStopTheWatermark() {
        for (int count = 0; count < 20; count++) {
            new LimitedProducer(cluster, "log1").sendRequests(1, 0);
            collectHolds(500);
        }

        assertThat(getTimeMs() - findHeldClockMs()).isBetween(1_500L, RETRY_TIMEOUT_MS + 100);
    }

    private boolean isRefused() {
        Client client = new Client();
        cluster.connectKafkaClient("log1", client).sendFrame(encodeRequest(1, createRecords(Compression.NONE, 10)));
        cluster.runForMs(10);
        return client.isClosed;
    }

    private void fillConnections() {
        for (int count = 0; count < CONNECTION_LIMIT; count++) {
            cluster.connectKafkaClient("log1", new Client());
        }
        assertReleasedAfter(100);
    }

    /** librdkafka doubles its backoff from 100 ms to 10 s, with a jitter of -25 to +50%. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4, 7, 10})
    void connectionLimitHoldsUntilTheClientsNextAttempt(int attemptCount) {
        Random random = new Random(attemptCount);
        fillConnections();
        long waitStartMs = getTimeMs();
        long backoffMs = 100;
        for (int count = attemptCount; count > 0; count--) {
            assertThat(isRefused()).isTrue();
            assertHeldAt(waitStartMs, Math.min(10_000, random.nextLong(backoffMs * 3 / 4, backoffMs * 3 / 2)));
            backoffMs = Math.min(10_000, 2 * backoffMs);
        }

        assertReleasedAfter(14_500);
        assertThat(holds)
                .filteredOn(hold -> hold.reportMs > waitStartMs + 150)
                .isNotEmpty()
                .allMatch(Hold::isIrregular);
    }

    /** A real client's attempts were about four times further apart each, so any gap up to its largest backoff may follow. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void connectionLimitHoldsThroughAnyBackoff(long seed) {
        Random random = new Random(seed);
        fillConnections();
        long waitStartMs = getTimeMs();
        for (int count = 0; count < 4; count++) {
            assertThat(isRefused()).isTrue();
            assertHeldAt(waitStartMs, random.nextLong(100, 10_000));
        }

        assertReleasedAfter(14_500);
    }

    @Test
    void clientThatKeepsReconnectingDelaysTheWatermarkWithoutStoppingIt() throws Exception {
        fillConnections();
        for (int count = 0; count < 100; count++) {
            assertThat(isRefused()).isTrue();
            collectHolds(1_000);
        }

        assertThat(getTimeMs() - findHeldClockMs()).isBetween(70_000L, 75_000 + RETRY_TIMEOUT_MS + 100);
        KnownIssue.expectFailure(
                "excess-connections",
                "lag of the held clock",
                () -> assertThat(getTimeMs() - findHeldClockMs())
                        .as("lag of the held clock")
                        .isLessThan(60_000));
    }

    /** Silent connections may have used up the excess connections too. */
    @ParameterizedTest
    @ValueSource(ints = {0, 255})
    void consumerAtTheConnectionLimitHoldsNothing(int excessCount) {
        fillConnections();
        Stream.generate(Client::new).limit(excessCount).forEach(client -> cluster.connectKafkaClient("log1", client));
        short version = 11;
        RequestHeader header = new RequestHeader(ApiKeys.FETCH, version, "consumer", 1);
        for (int count = 0; count < 5; count++) {
            Client consumer = new Client();
            cluster.connectKafkaClient("log1", consumer)
                    .sendFrame(Unpooled.wrappedBuffer(RequestUtils.serialize(
                            header.data(), header.headerVersion(), new FetchRequestData(), version)));
            collectHolds(500);
            assertThat(consumer.isClosed).isTrue();
        }

        assertThat(holds).isEmpty();
    }

    @Test
    void oldestExcessConnectionIsClosedWithAHold() {
        fillConnections();
        List<Client> clients = Stream.generate(Client::new).limit(257).toList();
        long waitStartMs = 0;
        for (Client client : clients) {
            waitStartMs = getTimeMs();
            cluster.connectKafkaClient("log1", client);
            cluster.runForMs(5);
        }

        assertHeldAt(waitStartMs, 10_000);
        assertThat(clients).filteredOn(client -> client.isClosed).containsExactly(clients.get(0));
    }

    @Test
    void excessConnectionProducesOnceAnotherHasClosed() {
        Connection firstConnection = cluster.connectKafkaClient("log1", new Client());
        for (int count = 1; count < CONNECTION_LIMIT; count++) {
            cluster.connectKafkaClient("log1", new Client());
        }
        cluster.runForMs(10);
        Client client = new Client();
        Connection connection = cluster.connectKafkaClient("log1", client);
        cluster.runForMs(10);
        firstConnection.close();
        cluster.runForMs(10);
        connection.sendFrame(encodeRequest(1, createRecords(Compression.NONE, 10)));
        cluster.runForMs(10);

        assertThat(client.isClosed).isFalse();
        assertThat(isRefused()).isTrue();
    }

    @Test
    void clientThatNeverProducesHoldsNothing() {
        cluster.connectKafkaClient("log1", new Client()).sendFrame(Unpooled.wrappedBuffer(new byte[3]));
        Connection connection = cluster.connectKafkaClient("log1", new Client());
        cluster.runForMs(10);
        connection.close();
        collectHolds(500);

        assertThat(holds).isEmpty();
    }

    /** The requests wait behind others that cannot commit, until those of all connections exceed their limit. */
    @Test
    void closeForTheRequestBudgetHolds() {
        cluster.getCoordinator().updateShard(2, "log1", List.of("log1", "log2"), List.of());
        List<Client> clients = Stream.generate(Client::new).limit(8).toList();
        List<Connection> connections = clients.stream()
                .map(client -> cluster.connectKafkaClient("log1", client))
                .toList();
        collectHolds(3_000);
        cluster.getHost("log2").pauseProcess();
        ByteBuf smallRequest = encodeRequest(1, createRecords(Compression.NONE, 10));
        ByteBuf largeRequest = encodeRequest(12, createRecords(Compression.NONE, 1_000_000));
        for (Connection connection : connections) {
            for (int count = 0; count < RUNNING_REQUEST_LIMIT; count++) {
                connection.sendFrame(smallRequest.retainedDuplicate());
            }
            connection.sendFrame(largeRequest.retainedDuplicate());
        }
        cluster.getSimulator()
                .runUntil(() -> clients.stream().anyMatch(client -> client.isClosed), Duration.ofSeconds(1));

        assertHeldAt(getTimeMs(), 500);
    }

    private static ByteBuf encodeRequest(int batchCount, MemoryRecords records) {
        ProduceRequestData.TopicProduceData topic =
                new ProduceRequestData.TopicProduceData().setName("topic" + FakeCoordinator.INPUT_TOPIC);
        for (int count = 0; count < batchCount; count++) {
            topic.partitionData()
                    .add(new ProduceRequestData.PartitionProduceData()
                            .setIndex(2)
                            .setRecords(records));
        }
        ProduceRequestData request = new ProduceRequestData().setAcks((short) -1);
        request.topicData().add(topic);
        RequestHeader header = new RequestHeader(ApiKeys.PRODUCE, (short) 7, "test", 1);
        return Unpooled.wrappedBuffer(
                RequestUtils.serialize(header.data(), header.headerVersion(), request, header.apiVersion()));
    }

    private MemoryRecords createRecords(Compression compression, int valueBytes) {
        return MemoryRecords.withRecords(compression, new SimpleRecord(getTimeMs(), new byte[valueBytes]));
    }

    @Test
    void batchBeyondTheDecompressionBudgetHolds() {
        Connection connection = cluster.connectKafkaClient("log1", new Client());
        long waitStartMs = getTimeMs();
        connection.sendFrame(encodeRequest(6, createRecords(Compression.gzip().build(), 7 << 20)));

        assertHeldAt(waitStartMs, 2_000);
    }

    @Test
    void batchWithAWrongChecksumHolds() {
        Connection connection = cluster.connectKafkaClient("log1", new Client());
        long waitStartMs = getTimeMs();
        ByteBuf request = encodeRequest(1, createRecords(Compression.NONE, 10));
        connection.sendFrame(request.setByte(request.writerIndex() - 3, 1));

        assertHeldAt(waitStartMs, 2_000);
    }

    /** The producer retries the requests that followed the malformed one. */
    @Test
    void malformedRequestOfAProducerHolds() {
        Connection connection = cluster.connectKafkaClient("log1", new Client());
        connection.sendFrame(encodeRequest(1, createRecords(Compression.NONE, 10)));
        assertReleasedAfter(100);
        long waitStartMs = getTimeMs();
        connection.sendFrame(Unpooled.wrappedBuffer(new byte[3]));

        assertHeldAt(waitStartMs, 2_000);
    }
}
