package dev.gangway.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fault.ProducerClient;
import dev.gangway.log.fixture.EventPoller;
import dev.gangway.log.fixture.FakeCoordinator;
import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.node.PartitionService.ProduceResult;
import dev.gangway.log.node.PartitionService.ProducedBatch;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.protocol.log.Fault;
import dev.gangway.protocol.log.FaultReport;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.testsupport.KnownIssue;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Observes shard 1, led by log0. log1 leads shard 2, with partitions 2 and 3, and loses power. log0 succeeds it, or log2 if producers have ids. */
class ProducerFailoverTest {
    private static final ProducerClient REDIRECTED = new ProducerClient(ProducerClient.Kind.REDIRECTED, 30_000, 1);
    private static final ProducerClient JAVA = new ProducerClient(ProducerClient.Kind.JAVA, 30_000, 1);
    private static final int LIVE_PARTITION = 0;
    private static final int MOVED_PARTITION = 2;

    private final LogCluster cluster = new LogCluster(2);
    private final EventPoller poller = new EventPoller(cluster);
    private long failureMs;
    private boolean isSilenceReported;
    private String successor = "log2";

    private final class Producer {
        final long id;
        final ProducerClient client;
        final boolean isIdempotent;
        final Map<Integer, Integer> sequencesByPartition = new HashMap<>();

        Producer(long id, ProducerClient client, boolean isIdempotent) {
            this.id = id;
            this.client = client;
            this.isIdempotent = isIdempotent;
            if (!isIdempotent) {
                // An anonymous producer is recognized only by a node to which it was connected before.
                successor = "log0";
            }
        }

        Status sendBatch(int partition) {
            return sendBatch(partition, getTimeMs());
        }

        Status sendBatch(int partition, long creationMs) {
            int sequence = sequencesByPartition.getOrDefault(partition, 0);
            ByteBuf batch = TestBatches.createBatch(isIdempotent ? id : -1, 0, sequence, 1, 0, 0, 0)
                    .setLong(RecordBatches.BASE_TIMESTAMP_OFFSET, creationMs);
            Status status = cluster.<ProduceResult>awaitResult(callback -> cluster.callService(
                            cluster.getLeader(FakeCoordinator.findInputShard(partition)),
                            service -> service.appendBatches(
                                    id,
                                    client,
                                    FakeCoordinator.INPUT_TOPIC,
                                    List.of(new ProducedBatch(partition, batch, callback)))))
                    .status();
            batch.release();
            sequencesByPartition.put(partition, sequence + (status == Status.OK ? 1 : 0));
            return status;
        }
    }

    @BeforeEach
    void waitForLeaders() {
        poller.pollEvents(500);
    }

    private long getTimeMs() {
        return cluster.getSimulator().getCurrentTimeMs();
    }

    /** Two batches that are a second apart make the topic's producers irregular. */
    private Producer startProducer(long id, ProducerClient client, boolean isIdempotent, int... partitions) {
        Producer producer = new Producer(id, client, isIdempotent);
        for (int round = 0; round < 2; round++) {
            for (int partition : partitions) {
                assertThat(producer.sendBatch(partition)).isEqualTo(Status.OK);
            }
            cluster.runForMs(1_100);
        }
        return producer;
    }

    private void sendSteadily(List<Producer> producers, long durationMs, int... partitions) {
        long endMs = getTimeMs() + durationMs;
        while (getTimeMs() < endMs) {
            for (Producer producer : producers) {
                for (int partition : partitions) {
                    producer.sendBatch(partition);
                }
            }
            cluster.runForMs(100);
        }
    }

    private void cutPower() {
        failureMs = getTimeMs();
        cluster.getHost("log1").cutPower();
        cluster.getCoordinator().appointLeader(2, successor);
        cluster.getCoordinator().listAsDead("log1");
        assertThat(isSilentAt(3_000)).isTrue();
    }

    /** Whether the shard's last report has a silence, {@code elapsedMs} after the failure. */
    private boolean isSilentAt(long elapsedMs) {
        cluster.runForMs(Math.max(0, failureMs + elapsedMs - getTimeMs() - 100));
        for (LogEvent event : poller.pollEvents(100)) {
            if (event.kind() == LogEvent.Kind.FAULTS) {
                isSilenceReported =
                        FaultReport.decodeReport(event.value()).ongoing().contains(Fault.SILENT_NODE);
            }
        }
        return isSilenceReported;
    }

    /** The same, while {@code producer} sends a batch to {@code partition} every 100 ms. */
    private boolean isSilentAt(long elapsedMs, Producer producer, int partition) {
        sendSteadily(List.of(producer), failureMs + elapsedMs - getTimeMs() - 210, partition);
        return isSilentAt(elapsedMs);
    }

    @Test
    void silenceEndsOnceEveryIdempotentRedirectedProducerHasReturned() {
        Producer first = startProducer(1, REDIRECTED, true, LIVE_PARTITION, MOVED_PARTITION);
        Producer second = startProducer(2, REDIRECTED, true, MOVED_PARTITION);
        cutPower();

        assertThat(first.sendBatch(MOVED_PARTITION)).as("needs no refusal").isEqualTo(Status.OK);
        first.sendBatch(MOVED_PARTITION);
        assertThat(isSilentAt(60_000)).isTrue();
        second.sendBatch(MOVED_PARTITION);
        assertThat(isSilentAt(60_600)).isFalse();
    }

    @Test
    void silenceEndsOnceEverySteadyAnonymousProducerHasReturned() {
        Producer first = new Producer(1, REDIRECTED, false);
        Producer second = new Producer(2, REDIRECTED, false);
        sendSteadily(List.of(first, second), 4_000, LIVE_PARTITION, MOVED_PARTITION);
        cutPower();

        assertThat(first.sendBatch(MOVED_PARTITION)).as("needs no refusal").isEqualTo(Status.OK);
        sendSteadily(List.of(first), 5_000, MOVED_PARTITION);
        assertThat(isSilentAt(58_000)).isTrue();
        sendSteadily(List.of(second), 2_200, MOVED_PARTITION);
        assertThat(isSilentAt(60_800)).isFalse();
    }

    /** With {@code hasQuietProducer}, log1 has one connection more than log0 can match. */
    @ParameterizedTest(name = "hasQuietProducer={0}")
    @ValueSource(booleans = {false, true})
    void silenceEndsOnceEverySporadicAnonymousProducerHasReturned(boolean hasQuietProducer) {
        List<Producer> producers = List.of(new Producer(1, REDIRECTED, false), new Producer(2, REDIRECTED, false));
        for (int round = 0; round < 4; round++) {
            cluster.runForMs(9_000);
            sendSteadily(producers, 1, LIVE_PARTITION, LIVE_PARTITION + 1, MOVED_PARTITION);
        }
        if (hasQuietProducer) {
            startProducer(3, REDIRECTED, false, MOVED_PARTITION);
        }
        cluster.runForMs(1_000);
        cutPower();

        producers.get(0).sendBatch(MOVED_PARTITION);
        producers.get(0).sendBatch(MOVED_PARTITION);
        producers.get(1).sendBatch(LIVE_PARTITION);
        assertThat(isSilentAt(20_000)).isTrue();
        producers.get(1).sendBatch(MOVED_PARTITION);

        assertThat(isSilentAt(20_600)).isEqualTo(hasQuietProducer);
    }

    @ParameterizedTest(name = "idempotent={0} batchCount={1}")
    @CsvSource({"false, 0, false", "true, 0, false", "false, 20, true", "true, 20, true"})
    void idleRedirectedProducerIsAwaitedOnlyIfItIsDedicated(boolean isIdempotent, int batchCount, boolean isAwaited) {
        Producer idle = startProducer(1, REDIRECTED, isIdempotent, MOVED_PARTITION);
        for (int index = 0; index < batchCount; index++) {
            idle.sendBatch(MOVED_PARTITION);
        }
        Producer active = new Producer(2, REDIRECTED, isIdempotent);
        sendSteadily(List.of(active), 12_000, LIVE_PARTITION, MOVED_PARTITION);
        cutPower();

        sendSteadily(List.of(active, new Producer(3, REDIRECTED, isIdempotent)), 2_200, MOVED_PARTITION);

        assertThat(isSilentAt(6_000)).isEqualTo(isAwaited);
    }

    /** The quiet producer's last record waits for log1, and it sends no request to a node that could redirect it. */
    @Test
    void producerThatStartsIsNotCountedForAQuietOneWithoutAnId() {
        startProducer(1, REDIRECTED, false, MOVED_PARTITION);
        cutPower();

        sendSteadily(List.of(new Producer(2, REDIRECTED, false)), 5_000, LIVE_PARTITION, MOVED_PARTITION);

        assertThat(isSilentAt(70_000)).isTrue();
    }

    /** log1 does not report it: it was idle there, or has so far written only to log0. */
    @ParameterizedTest(name = "idleMs={0}")
    @ValueSource(longs = {0, 11_000})
    void producerThatResumesIsNotCountedForAQuietOneWithoutAnId(long idleMs) {
        Producer resuming = new Producer(2, REDIRECTED, false);
        if (idleMs > 0) {
            sendSteadily(List.of(resuming), 4_000, LIVE_PARTITION, MOVED_PARTITION);
            cluster.runForMs(idleMs);
        }
        resuming.sendBatch(LIVE_PARTITION);
        startProducer(1, REDIRECTED, false, MOVED_PARTITION);
        cutPower();

        sendSteadily(List.of(resuming), 5_000, LIVE_PARTITION, MOVED_PARTITION);

        assertThat(isSilentAt(70_000)).isTrue();
    }

    /** The nodes receive the same requests as from one producer that uses both, whose hold must end. */
    @Test
    void producerThatStartsToUseTheMovedPartitionsIsNotCountedForAQuietOneWithoutAnId() throws Exception {
        Producer quiet = new Producer(1, REDIRECTED, false);
        Producer moving = new Producer(2, REDIRECTED, false);
        for (int round = 0; round < 40; round++) {
            quiet.sendBatch(MOVED_PARTITION);
            sendSteadily(List.of(moving), 1, LIVE_PARTITION);
        }
        cutPower();
        sendSteadily(List.of(moving), 5_000, LIVE_PARTITION, MOVED_PARTITION);

        KnownIssue.expectFailure(
                "anonymous-producers",
                "awaits the quiet producer",
                () -> assertThat(isSilentAt(59_000))
                        .as("awaits the quiet producer")
                        .isTrue());
    }

    @Test
    void producerThatRarelyUsesTheSilentNodeIsNotCountedForAQuietOneWithoutAnId() {
        startProducer(1, REDIRECTED, false, MOVED_PARTITION);
        Producer skewed = new Producer(2, REDIRECTED, false);
        sendSteadily(List.of(skewed), 4_000, LIVE_PARTITION);
        cutPower();

        for (int round = 0; round < 12; round++) {
            skewed.sendBatch(MOVED_PARTITION);
            sendSteadily(List.of(skewed), 4_000, LIVE_PARTITION);
        }

        assertThat(isSilentAt(70_000)).isTrue();
    }

    /** Its requests to the silent node may have begun until the refusal, and even a batch for a moved shard ends none. */
    @Test
    void javaProducerIsAwaitedForItsRequestTimeoutAfterARefusal() {
        Producer producer = startProducer(1, JAVA, true, LIVE_PARTITION, MOVED_PARTITION);
        cutPower();

        assertThat(producer.sendBatch(LIVE_PARTITION)).isEqualTo(Status.NOT_LEADER);
        assertThat(isSilentAt(5_000)).isTrue();
        producer.sendBatch(MOVED_PARTITION + 1);

        assertThat(isSilentAt(32_900, producer, LIVE_PARTITION)).isTrue();
        assertThat(isSilentAt(33_400, producer, LIVE_PARTITION)).isFalse();
    }

    /** The refusal is at 3 s, so a request is overdue at 33 s. log2 gets the last batch, and log0 learns of it from its roster. */
    @ParameterizedTest(name = "lastBatchMs={0}")
    @CsvSource({"32000, 63000", "40000, 40000"})
    void javaProducerNoticesItsTimeoutAtItsNextBatchOrAfterASecondTimeout(long lastBatchMs, long expectedEndMs) {
        Producer producer = startProducer(1, JAVA, true, LIVE_PARTITION, MOVED_PARTITION);
        cutPower();
        assertThat(producer.sendBatch(LIVE_PARTITION)).isEqualTo(Status.NOT_LEADER);
        assertThat(isSilentAt(lastBatchMs)).isTrue();
        producer.sendBatch(MOVED_PARTITION + 1);

        assertThat(isSilentAt(expectedEndMs - 100)).isTrue();
        assertThat(isSilentAt(expectedEndMs + 700)).isFalse();
    }

    /** The nodes receive the same requests as from a producer that sends to log1 at 10 s and 39 s, and retries at 69 s. */
    @Test
    void sporadicJavaProducerIsAwaitedWithinThePromisedCatchUp() throws Exception {
        startProducer(1, JAVA, true, MOVED_PARTITION);
        cutPower();
        boolean isSilent = isSilentAt(60_000);

        KnownIssue.expectFailure(
                "F78",
                "silence 60 s after the power loss",
                () -> assertThat(isSilent)
                        .as("silence 60 s after the power loss")
                        .isFalse());
    }

    /** The restart wait is 45 s. The closed producer's successor is in no roster. */
    @ParameterizedTest(name = "hasClosedProducer={0}")
    @ValueSource(booleans = {false, true})
    void rebootEndsNoWaitOfAKnownJavaProducer(boolean hasClosedProducer) {
        cluster.runForMs(80_000);
        Producer producer = startProducer(1, JAVA, true, LIVE_PARTITION, MOVED_PARTITION);
        if (hasClosedProducer) {
            startProducer(2, JAVA, true, LIVE_PARTITION);
            cluster.callService("log0", service -> service.closeProducerConnection(2, true));
        }
        cutPower();
        cluster.getHost("log1").restartProcess();
        assertThat(isSilentAt(29_000)).isTrue();
        producer.sendBatch(MOVED_PARTITION + 1);

        assertThat(isSilentAt(58_500, producer, MOVED_PARTITION + 1)).isTrue();
        assertThat(isSilentAt(76_000, producer, MOVED_PARTITION + 1)).isFalse();
    }

    @Test
    void javaProducerHasLeftWithItsRetryAfterTheTimeout() {
        Producer producer = startProducer(1, JAVA, true, MOVED_PARTITION);
        cutPower();

        assertThat(isSilentAt(40_000)).isTrue();
        producer.sendBatch(MOVED_PARTITION, failureMs + 10_000);
        producer.sendBatch(MOVED_PARTITION, failureMs + 10_000);
        assertThat(isSilentAt(42_000))
                .as("a batch for the other partition may wait")
                .isTrue();
        producer.sendBatch(MOVED_PARTITION + 1);

        assertThat(isSilentAt(42_600)).isFalse();
    }

    /** The producer's only request to log1 times out. It then retries, and stays with one of the two moved partitions. */
    @Test
    void stickyJavaProducerIsAwaitedWithinThePromisedCatchUp() {
        Producer producer = startProducer(1, JAVA, true, MOVED_PARTITION);
        cutPower();
        assertThat(isSilentAt(35_000)).isTrue();
        assertThat(producer.sendBatch(MOVED_PARTITION, failureMs + 1_000)).isEqualTo(Status.OK);
        while (getTimeMs() < failureMs + 58_000) {
            cluster.runForMs(1_000);
            if (producer.sendBatch(MOVED_PARTITION) == Status.NOT_LEADER) {
                assertThat(producer.sendBatch(MOVED_PARTITION)).isEqualTo(Status.OK);
            }
        }

        assertThat(isSilentAt(60_000)).isFalse();
    }

    /** The batch arrives at 35 s. Each row but the first lacks one condition of a retry, and is awaited until 65 s. */
    @ParameterizedTest(name = "idleMs={0} partition={1} creationMs={2} isRefusedFirst={3}")
    @CsvSource({
        "0, 2, -3600000, false, 45000",
        "30000, 2, -3600000, false, 65000",
        "0, 3, -3600000, false, 65000",
        "0, 2, 3600000, false, 65000",
        "0, 2, -3600000, true, 64900"
    })
    void onlyARetryOfAnActiveProducerShortensItsWait(
            long idleMs, int partition, long creationMs, boolean isRefusedFirst, long expectedEndMs) {
        Producer producer = startProducer(1, JAVA, true, MOVED_PARTITION);
        cluster.runForMs(idleMs);
        cutPower();
        // Leaders request a refresh only while the topic has irregular producers.
        assertThat(isSilentAt(31_000)).isTrue();
        startProducer(2, REDIRECTED, true, LIVE_PARTITION);
        assertThat(isSilentAt(34_900)).isTrue();
        if (isRefusedFirst) {
            assertThat(producer.sendBatch(LIVE_PARTITION)).isEqualTo(Status.NOT_LEADER);
        }
        cluster.runForMs(100);
        while (producer.sendBatch(partition, failureMs + creationMs) != Status.OK) {
            cluster.runForMs(1);
        }

        assertThat(isSilentAt(expectedEndMs - 200, producer, partition)).isTrue();
        assertThat(isSilentAt(expectedEndMs + 700, producer, partition)).isFalse();
    }

    @Test
    void javaProducerWithAMissingBatchHasNotLeft() {
        Producer producer = startProducer(1, JAVA, true, MOVED_PARTITION, MOVED_PARTITION + 1);
        cutPower();
        assertThat(isSilentAt(20_000)).isTrue();
        producer.sequencesByPartition.merge(MOVED_PARTITION + 1, 1, Integer::sum);
        for (int partition : new int[] {MOVED_PARTITION, MOVED_PARTITION, MOVED_PARTITION + 1}) {
            producer.sendBatch(partition);
        }

        assertThat(isSilentAt(49_500)).isTrue();
    }

    /** The batch precedes the refusals, and needs only metadata from before the failure. */
    @Test
    void batchForAShardThatMovedEarlierShowsNoRefresh() {
        for (String leader : List.of("log1", "log0")) {
            cluster.getCoordinator().appointLeader(1, leader);
            cluster.runForMs(1_000);
        }
        Producer producer = startProducer(1, JAVA, true, LIVE_PARTITION, MOVED_PARTITION);
        failureMs = getTimeMs();
        cluster.getHost("log1").cutPower();
        cluster.getCoordinator().appointLeader(2, successor);
        cluster.getCoordinator().listAsDead("log1");
        assertThat(isSilentAt(1_800)).isTrue();
        assertThat(producer.sendBatch(LIVE_PARTITION)).isEqualTo(Status.OK);

        assertThat(isSilentAt(54_500)).isTrue();
    }

    /**
     * The producer sends a request to log1, learns the new leader from a periodic refresh, and uses it for another
     * partition. The seed draws those times, its timestamps and the clock of the new leader.
     */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void javaProducerIsAwaitedUntilItsRequestTimesOutWhateverTheClocksShow(long seed) {
        Random random = new Random(seed);
        long[] offsetsMs = {0, 15_000, -15_000, 3_600_000, -3_600_000};
        long timestampOffsetMs = offsetsMs[random.nextInt(offsetsMs.length)];
        cluster.getHost(successor).setClockOffset(Duration.ofMillis(offsetsMs[random.nextInt(offsetsMs.length)]));
        Producer producer = startProducer(1, JAVA, true, MOVED_PARTITION);
        cutPower();
        long requestMs = random.nextLong(4_000, 40_000);
        assertThat(isSilentAt(requestMs)).isTrue();
        producer.sendBatch(MOVED_PARTITION + 1, getTimeMs() + timestampOffsetMs);

        assertThat(isSilentAt(requestMs + JAVA.requestTimeoutMs() - 100, producer, LIVE_PARTITION))
                .isTrue();
        assertThat(isSilentAt(requestMs + JAVA.requestTimeoutMs() + 1_000, producer, LIVE_PARTITION))
                .isFalse();
    }

    @Test
    void idleJavaProducerIsAwaitedWithinThePromisedCatchUp() {
        startProducer(1, JAVA, true, MOVED_PARTITION);
        cluster.runForMs(60_000);
        cutPower();

        assertThat(isSilentAt(54_500)).isTrue();
        assertThat(isSilentAt(55_500)).isFalse();
    }

    @Test
    void idleJavaProducerThatResumesIsAwaitedForLonger() {
        Producer producer = startProducer(1, JAVA, true, LIVE_PARTITION, MOVED_PARTITION);
        cutPower();
        assertThat(isSilentAt(28_000)).isTrue();
        producer.sendBatch(LIVE_PARTITION);
        assertThat(isSilentAt(29_000)).isTrue();
        producer.sendBatch(LIVE_PARTITION);

        assertThat(isSilentAt(57_500, producer, LIVE_PARTITION)).isTrue();
        assertThat(isSilentAt(60_000, producer, LIVE_PARTITION)).isFalse();
    }

    /** The next Java producer may bootstrap from the silent host, which no node can see. */
    @ParameterizedTest(name = "starts={0}")
    @ValueSource(booleans = {false, true})
    void javaProducerThatStartsOrHasJustEndedPreventsTheEnd(boolean starts) {
        startProducer(1, JAVA, true, LIVE_PARTITION);
        if (!starts) {
            startProducer(2, JAVA, true, LIVE_PARTITION);
            cluster.callService("log0", service -> service.closeProducerConnection(2, true));
        }
        cutPower();
        if (starts) {
            new Producer(2, JAVA, true).sendBatch(MOVED_PARTITION);
        }

        assertThat(isSilentAt(80_000)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"JAVA, false", "OTHER, false", "OTHER, true"})
    void producerThatMayKeepItsConnectionPreventsTheEnd(ProducerClient.Kind kind, boolean isIdempotent) {
        Producer producer = startProducer(1, new ProducerClient(kind, 1_000, 1), isIdempotent, LIVE_PARTITION);
        cutPower();
        producer.sendBatch(LIVE_PARTITION);
        producer.sendBatch(MOVED_PARTITION);

        assertThat(isSilentAt(80_000)).isTrue();
    }

    /** No client gets a reset, and librdkafka's timeout is 60 s. {@code bootMs} is that of the last host. */
    @ParameterizedTest(name = "hasLibrdkafka={0} bootMs={1}")
    @CsvSource({"false, 4000, 45000", "false, 40000, 55000", "true, 4000, 0"})
    void silenceOfAllHostsEndsAfterTheRequestTimeoutOfJava(boolean hasLibrdkafka, long bootMs, long expectedEndMs)
            throws Exception {
        startProducer(1, JAVA, true, LIVE_PARTITION);
        startProducer(2, hasLibrdkafka ? REDIRECTED : JAVA, true, MOVED_PARTITION);
        poller.pollEvents(200);
        failureMs = getTimeMs();
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).cutPower());
        cluster.runForMs(bootMs);
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).restartProcess());

        if (hasLibrdkafka) {
            boolean isSilent = isSilentAt(60_000);
            KnownIssue.expectFailure(
                    "F78",
                    "silence 60 s after the power loss",
                    () -> assertThat(isSilent)
                            .as("silence 60 s after the power loss")
                            .isFalse());
        } else {
            assertThat(isSilentAt(expectedEndMs - 500)).isTrue();
            assertThat(isSilentAt(expectedEndMs + 1_000)).isFalse();
        }
    }

    /** A pause of 12 s shows a producer that may notice its timeout only after 60 s. */
    @Test
    void silenceOfAllHostsOutlastsTwoTimeoutsOfASporadicProducer() {
        startProducer(1, JAVA, true, LIVE_PARTITION);
        poller.pollEvents(12_000);
        failureMs = getTimeMs();
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).cutPower());
        cluster.runForMs(4_000);
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).restartProcess());

        assertThat(isSilentAt(60_000)).isTrue();
    }

    /** The others find log2 silent from their start at 20 s. A later pause of it delays no retransmission. */
    @Test
    void staggeredReturnOfAllHostsAddsOneRequestTimeout() {
        startProducer(1, JAVA, true, LIVE_PARTITION);
        failureMs = getTimeMs();
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).cutPower());
        cluster.runForMs(20_000);
        cluster.getHost("log0").restartProcess();
        cluster.getHost("log1").restartProcess();
        cluster.runForMs(4_000);
        cluster.getHost("log2").restartProcess();
        assertThat(isSilentAt(44_000)).isTrue();
        cluster.getHost("log2").pauseProcess();
        cluster.runForMs(500);
        cluster.getHost("log2").resumeProcess();

        assertThat(isSilentAt(49_500)).isTrue();
        assertThat(isSilentAt(51_000)).isFalse();
    }

    /** log1 has never seen log2's former process, and finds it silent after its own start at 26 s. */
    @Test
    void laterBootAddsOnlyHalfARequestTimeout() {
        startProducer(1, JAVA, true, LIVE_PARTITION);
        failureMs = getTimeMs();
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).cutPower());
        cluster.runForMs(18_000);
        cluster.getHost("log0").restartProcess();
        cluster.runForMs(8_000);
        cluster.getHost("log1").restartProcess();
        cluster.runForMs(3_000);
        cluster.getHost("log2").restartProcess();

        assertThat(isSilentAt(44_000)).isTrue();
        assertThat(isSilentAt(52_000)).isFalse();
    }

    /** The host of log2's former address may never answer its clients. */
    @Test
    void silenceOfAReplacedHostOutlastsTheRequestTimeout() {
        startProducer(1, JAVA, true, LIVE_PARTITION);
        failureMs = getTimeMs();
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).cutPower());
        cluster.runForMs(4_000);
        cluster.getHost("log0").restartProcess();
        cluster.getHost("log1").restartProcess();
        cluster.startNode("log2", "replacement");

        assertThat(isSilentAt(70_000)).isTrue();
    }

    @Test
    void topicWithoutAKnownProducerHasNoEvidence() {
        cutPower();

        assertThat(isSilentAt(10_000)).isTrue();
    }

    /** Only a response with a redirect counts, and a leader gets none. */
    @Test
    void silenceOfANodeThatIsListedAsAliveEndsAfterARedirect() {
        Producer producer = startProducer(1, REDIRECTED, true, LIVE_PARTITION, MOVED_PARTITION);
        failureMs = getTimeMs();
        cluster.getHost("log1").cutPower();
        producer.sendBatch(LIVE_PARTITION);
        assertThat(getUnusableNodeIds()).isEmpty();
        assertThat(isSilentAt(5_000)).isTrue();
        assertThat(getUnusableNodeIds()).containsExactly("log1");

        producer.sendBatch(MOVED_PARTITION);

        assertThat(isSilentAt(5_600)).isFalse();
    }

    /** The second silence inherits the evidence, but log1 has returned at the batch, so its response has no redirect. */
    @ParameterizedTest(name = "isIdempotent={0}")
    @ValueSource(booleans = {false, true})
    void responseWithoutARedirectIsNoEvidence(boolean isIdempotent) {
        Producer producer = new Producer(1, REDIRECTED, isIdempotent);
        sendSteadily(List.of(producer), 4_000, LIVE_PARTITION, MOVED_PARTITION);
        failureMs = getTimeMs();
        cluster.getHost("log1").pauseProcess();
        cluster.getCoordinator().appointLeader(2, successor);
        assertThat(isSilentAt(3_000)).isTrue();
        cluster.getHost("log1").resumeProcess();
        assertThat(isSilentAt(4_500)).isFalse();
        assertThat(getUnusableNodeIds()).isEmpty();
        sendSteadily(List.of(producer), 3_000, LIVE_PARTITION, MOVED_PARTITION);

        cluster.getHost("log1").pauseProcess();

        assertThat(isSilentAt(15_000)).isTrue();
    }

    /** A peer's connection to the paused process lasts 1.5 s, so the rebooted host may reset it. Its clients get no reset. */
    @ParameterizedTest(name = "pauseMs={0} bootMs={1}")
    @CsvSource({"5000, 100", "0, 400", "0, 1000", "400, 0", "5400, 0", "5800, 500", "6200, 1000"})
    void resetByARebootedHostEndsNoSilence(long pauseMs, long bootMs) {
        startProducer(1, JAVA, true, LIVE_PARTITION, MOVED_PARTITION);
        failureMs = getTimeMs();
        cluster.getHost("log1").pauseProcess();
        cluster.runForMs(pauseMs);

        cluster.getHost("log1").cutPower();
        cluster.runForMs(bootMs);
        cluster.getHost("log1").restartProcess();

        assertThat(isSilentAt(16_000)).isTrue();
    }

    /** The second producer is only in the roster of the former process. */
    @ParameterizedTest(name = "bootMs={0}")
    @ValueSource(longs = {350, 400, 1_000})
    void silenceOfAHostThatRebootsBeforeTheFailoverEndsOnceItsProducersHaveLeft(long bootMs) {
        Producer first = startProducer(1, REDIRECTED, true, LIVE_PARTITION, MOVED_PARTITION);
        Producer second = startProducer(2, REDIRECTED, true, MOVED_PARTITION);
        failureMs = getTimeMs();
        cluster.getHost("log1").cutPower();
        cluster.runForMs(bootMs);
        cluster.getHost("log1").restartProcess();
        cluster.getCoordinator().appointLeader(2, successor);
        assertThat(isSilentAt(5_000)).isTrue();

        first.sendBatch(MOVED_PARTITION);
        assertThat(isSilentAt(8_000)).isTrue();
        second.sendBatch(MOVED_PARTITION);

        assertThat(isSilentAt(9_000)).isFalse();
    }

    private Set<String> getUnusableNodeIds() {
        return cluster.awaitResult(
                callback -> cluster.callService("log0", service -> callback.accept(service.getUnusableNodeIds())));
    }

    /** The second silence follows a return without leadership, or with it. */
    @ParameterizedTest(name = "leadsAgain={0}")
    @ValueSource(booleans = {false, true})
    void evidenceIsValidUntilTheNodeLeadsAgain(boolean leadsAgain) {
        Producer producer = startProducer(1, REDIRECTED, true, LIVE_PARTITION, MOVED_PARTITION);
        failureMs = getTimeMs();
        cluster.getHost("log1").pauseProcess();
        assertThat(isSilentAt(3_000)).isTrue();
        producer.sendBatch(LIVE_PARTITION);
        assertThat(isSilentAt(4_000)).isFalse();
        cluster.getHost("log1").resumeProcess();
        cluster.runForMs(1_000);
        if (leadsAgain) {
            cluster.getCoordinator().appointLeader(2, "log1");
        }
        assertThat(isSilentAt(7_000)).isFalse();

        cluster.getHost("log1").pauseProcess();

        assertThat(isSilentAt(15_000)).isEqualTo(leadsAgain);
    }

    @Test
    void endedSilenceOutlastsTheRebootAndHidesNoLaterOne() {
        Producer producer = startProducer(1, REDIRECTED, true, MOVED_PARTITION);
        cutPower();
        producer.sendBatch(MOVED_PARTITION);
        assertThat(isSilentAt(4_000)).isFalse();

        cluster.getHost("log1").restartProcess();
        assertThat(isSilentAt(10_000)).isFalse();
        cluster.getHost("log2").pauseProcess();
        assertThat(isSilentAt(15_000)).isTrue();
    }
}
