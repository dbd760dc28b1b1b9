package dev.gangway.log;

import static dev.gangway.log.fixture.FakeCoordinator.INPUT_TOPIC;
import static dev.gangway.log.fixture.FakeCoordinator.OUTPUT_SHARD;
import static dev.gangway.log.fixture.FakeCoordinator.OUTPUT_TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.FakeCoordinator;
import dev.gangway.log.fixture.LimitedProducer;
import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.node.PartitionService.ProduceResult;
import dev.gangway.log.node.PartitionService.ProducedBatch;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.log.partition.ProducerTable;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.log.LostOffsets;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.simulatedruntime.SimulatedDisk;
import dev.gangway.testsupport.KnownIssue;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProducerTest {
    private final LogCluster cluster = new LogCluster(1);

    private ProduceResult produceBatch(int producerEpoch, int sequence, int recordCount) {
        return cluster.produceBatch(
                1, 0, TestBatches.createBatch(5, producerEpoch, sequence, recordCount, 0, sequence, 0));
    }

    private void assertGapIsFinalAtTheRetry(long producerId, int producerEpoch, int sequence) {
        for (Status expected : List.of(Status.NOT_LEADER, Status.OUT_OF_ORDER_SEQUENCE)) {
            assertThat(cluster.produceBatch(
                                    1, 0, TestBatches.createBatch(producerId, producerEpoch, sequence, 1, 0, 0, 0))
                            .status())
                    .isEqualTo(expected);
        }
    }

    /** The earlier batch timed out in the election's queue, and its client has yet to send it again. */
    @Test
    void batchThatOvertakesARefusedOneIsRefusedRetriably() {
        produceBatch(0, 0, 1);

        assertThat(produceBatch(0, 2, 1).status()).isEqualTo(Status.NOT_LEADER);

        assertThat(produceBatch(0, 1, 1).baseOffset()).isEqualTo(1);
        assertThat(produceBatch(0, 2, 1).baseOffset()).isEqualTo(2);
    }

    @Test
    void recordsBecomeABacklogAfterSomeSecondsAndOnlyRecordsCountAsLiveTraffic() {
        for (int count = 0; count < 50; count++) {
            cluster.produceBatches(0, 1);
            cluster.runForMs(100);
        }
        cluster.callService("log0", service -> {
            assertThat(service.isBacklog(INPUT_TOPIC, 0, 0)).isTrue();
            assertThat(service.isBacklog(INPUT_TOPIC, 0, 35)).isFalse();
            assertThat(service.getAppendBytesPerSecond()).isBetween(4_000L, 10_000L);
        });
        cluster.runForMs(5_000);
        assertThat(cluster.<Long>awaitResult(callback ->
                        cluster.callService("log0", service -> callback.accept(service.getAppendBytesPerSecond()))))
                .isZero();
    }

    @Test
    void answersRetryWithOriginalOffsetAfterFailoverAndRestart() {
        cluster.produceBatches(0, 3);
        ProduceResult first = produceBatch(0, 0, 2);
        for (int sequence = 2; sequence < 6; sequence++) {
            produceBatch(0, sequence, 1);
        }
        cluster.produceBatches(0, 40);
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).restartProcess());
        cluster.awaitHealthy();

        assertThat(produceBatch(0, 0, 2)).isEqualTo(first);
        assertThat(produceBatch(0, 6, 1).baseOffset()).isEqualTo(49);
        assertThat(produceBatch(0, 0, 2).status()).isEqualTo(Status.DUPLICATE_SEQUENCE);
        assertGapIsFinalAtTheRetry(5, 0, 8);
    }

    @Test
    void appendsAConditionalBatchOnlyAtItsExpectedOffset() {
        cluster.produceBatches(0, 3);
        assertThat(Stream.of(2, 4, 3, 3, 5)
                        .map(offset -> cluster.produceBatch(
                                        1,
                                        0,
                                        TestBatches.createBatch(-1, -1, -1, 2, 0, 0, 0)
                                                .setLong(RecordBatches.BASE_OFFSET_OFFSET, offset)
                                                .setShort(
                                                        RecordBatches.ATTRIBUTES_OFFSET,
                                                        RecordBatches.EXPECTED_OFFSET_FLAG))
                                .baseOffset()))
                .containsExactly(-1L, -1L, 3L, -1L, 5L);
    }

    @Test
    void refusesGapsAndStaleEpochs() {
        assertGapIsFinalAtTheRetry(5, 0, 1);
        assertThat(produceBatch(0, 0, 1).status()).isEqualTo(Status.OK);
        assertGapIsFinalAtTheRetry(5, 0, 2);
        assertGapIsFinalAtTheRetry(5, 1, 1);
        assertThat(produceBatch(1, 0, 1).baseOffset()).isEqualTo(1);
        assertThat(produceBatch(0, 1, 1).status()).isEqualTo(Status.STALE_PRODUCER_EPOCH);
    }

    private void restartEightDaysLater() {
        cluster.getCoordinator().setRetention(Duration.ofDays(30), TopicInfo.UNLIMITED);
        produceBatch(0, 0, 3);
        // The cluster is down for eight days.
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).killProcess());
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).setClockOffset(Duration.ofDays(8)));
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).restartProcess());
        cluster.awaitHealthy();
        cluster.produceBatch(2, 0, TestBatches.createBatch(6, 0, 0, 1, 0, 0, 0));
    }

    @Test
    void retryAfterAStepOfTheClocksIsADuplicate() {
        restartEightDaysLater();

        assertThat(produceBatch(0, 0, 3).baseOffset()).isZero();
    }

    /** 100,000 producers with one window each fill the table. Every segment stores it, so the segments are large. */
    @ParameterizedTest(name = "stepMinutes={0}")
    @ValueSource(ints = {9, 11})
    void retryInAFullTableAfterAStepOfTheClocksIsADuplicate(int stepMinutes) {
        LogCluster log = new LogCluster(1, 1, config -> config.withSegmentBytes(64 << 20));
        int producerCount = 100_000;
        for (int firstId = 1; firstId <= producerCount; firstId += 1_000) {
            List<ProducedBatch> batches = IntStream.range(firstId, firstId + 1_000)
                    .mapToObj(id -> new ProducedBatch(0, TestBatches.createBatch(id, 0, 0, 1, 0, 0, 0), result -> {}))
                    .toList();
            log.callService("log0", service -> service.appendBatches(1, INPUT_TOPIC, batches));
            log.runForMs(50);
        }
        IntFunction<ProduceResult> produceFirstBatch =
                id -> log.produceBatch(2, 0, TestBatches.createBatch(id, 0, 0, 1, 0, 0, 0));
        assertThat(produceFirstBatch.apply(producerCount + 1).status()).isEqualTo(Status.TOO_MANY_PRODUCERS);

        log.getHost("log0").setClockOffset(Duration.ofMinutes(stepMinutes));
        // A running node ignores the step.
        log.getHost("log0").restartProcess();
        log.awaitHealthy();
        ProduceResult newProducerResult = produceFirstBatch.apply(producerCount + 1);
        long endOffset = producerCount + (newProducerResult.status() == Status.OK ? 1L : 0L);
        ProduceResult retryResult = produceFirstBatch.apply(1);

        assertThat(retryResult.status()).isIn(Status.OK, Status.DUPLICATE_SEQUENCE);
        assertThat(log.getOffsetRange(INPUT_TOPIC, 0).endOffset()).isEqualTo(endOffset);

        log.runForMs(ProducerTable.IDLE_TIMEOUT_MS);
        assertThat(produceFirstBatch.apply(producerCount + 1).status()).isEqualTo(Status.OK);
    }

    private void expireProducerAndRestart() {
        restartEightDaysLater();
        for (int sequence = 0; sequence < 60; sequence++) {
            cluster.runForMs(10_000);
            cluster.produceBatch(2, 1, TestBatches.createBatch(6, 0, sequence, 1, 0, 0, 0));
        }
        cluster.produceBatches(0, 40);
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).restartProcess());
        cluster.awaitHealthy();
    }

    /** librdkafka takes the success of a batch for that of all earlier ones. */
    @Test
    void batchOfExpiredProducerDoesNotOvertakeARefusedOne() {
        expireProducerAndRestart();

        assertThat(produceBatch(0, 4, 1).status()).isEqualTo(Status.NOT_LEADER);
        assertThat(produceBatch(0, 3, 1).status()).isEqualTo(Status.NOT_LEADER);
        assertThat(produceBatch(0, 4, 1).status()).isEqualTo(Status.NOT_LEADER);

        assertThat(produceBatch(0, 3, 1).baseOffset()).isEqualTo(44);
        assertThat(produceBatch(0, 4, 1).baseOffset()).isEqualTo(45);
    }

    @Test
    void batchOfExpiredProducerDoesNotOvertakeAnOversizedOne() {
        expireProducerAndRestart();
        cluster.runForMs(Duration.ofMinutes(6).toMillis());
        LimitedProducer producer = new LimitedProducer(cluster, cluster.getLeader(FakeCoordinator.findInputShard(0)));
        producer.setValueBytes(2 << 20);
        producer.sendRequests(1, 0);
        cluster.runForMs(500);
        assertThat(producer.getLastError()).isEqualTo(Errors.MESSAGE_TOO_LARGE);

        assertThat(produceBatch(0, 9, 1).status()).isEqualTo(Status.NOT_LEADER);
    }

    @Test
    void expiredProducerNeedsNoRetryLongAfterTheLastFault() {
        expireProducerAndRestart();
        cluster.runForMs(Duration.ofMinutes(6).toMillis());

        assertThat(produceBatch(0, 9, 1).baseOffset()).isEqualTo(44);
    }

    @Test
    void acceptsNextBatchOfExpiredProducerAfterRestart() {
        expireProducerAndRestart();

        assertThat(produceBatch(0, 9, 1).status()).isEqualTo(Status.NOT_LEADER);
        // The table would refuse this sequence, so its acceptance also proves the eviction.
        ProduceResult first = produceBatch(0, 9, 1);
        assertThat(first.baseOffset()).isEqualTo(44);
        assertThat(produceBatch(0, 9, 1)).isEqualTo(first);
        assertGapIsFinalAtTheRetry(5, 0, 8);
        assertGapIsFinalAtTheRetry(5, 0, 11);
        assertGapIsFinalAtTheRetry(7, 0, 1);
    }

    @Test
    void deposedLeaderDoesNotJudgeSequence() {
        produceBatch(0, 0, 1);
        cluster.getSimulator().getNetwork().isolateHost(cluster.getHost("log0"));
        cluster.runForMs(1_100);
        assertThat(produceBatch(0, 1, 1).status()).isEqualTo(Status.OK);
        List<ProduceResult> results = new ArrayList<>();

        cluster.callService(
                "log0",
                service -> TestBatches.appendBatch(
                        service, 3, INPUT_TOPIC, 0, TestBatches.createBatch(5, 0, 2, 1, 0, 2, 0), results::add));
        cluster.runForMs(100);
        cluster.getSimulator().getNetwork().healAllLinks();
        cluster.awaitHealthy();

        assertThat(results).extracting(ProduceResult::status).containsExactly(Status.NOT_LEADER);
    }

    @Test
    void answersEachBatchOfOneRequestByItself() {
        ProduceResult original = produceBatch(0, 0, 1);
        int[][] partitionsAndSequences = {{0, 0}, {1, 0}, {0, 1}, {1, 5}, {0, 2}, {0, 2}, {9, 0}};
        ProduceResult[] results = new ProduceResult[partitionsAndSequences.length];
        List<ProducedBatch> batches = IntStream.range(0, results.length)
                .mapToObj(index -> new ProducedBatch(
                        partitionsAndSequences[index][0],
                        TestBatches.createBatch(5, 0, partitionsAndSequences[index][1], 1, 0, index, 0),
                        result -> results[index] = result))
                .toList();
        cluster.callService(
                cluster.findLeader(INPUT_TOPIC, 0), service -> service.appendBatches(1, INPUT_TOPIC, batches));
        cluster.runForMs(100);
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).restartProcess());
        cluster.awaitHealthy();

        assertThat(results[0]).isEqualTo(original);
        assertThat(results).extracting(ProduceResult::baseOffset).containsExactly(0L, 0L, 1L, -1L, 2L, 2L, -1L);
        assertThat(results[3].status()).isEqualTo(Status.NOT_LEADER);
        assertThat(results[6].status()).isEqualTo(Status.UNKNOWN_PARTITION);
        assertThat(cluster.readValues(INPUT_TOPIC, 0)).containsExactly(0L, 2L, 4L);
        assertThat(cluster.readValues(INPUT_TOPIC, 1)).containsExactly(1L);
    }

    @Test
    void wrapsSequenceNumbers() {
        produceBatch(0, 0, Integer.MAX_VALUE);
        assertThat(produceBatch(0, Integer.MAX_VALUE, 3).status()).isEqualTo(Status.OK);
        assertThat(produceBatch(0, 2, 1).baseOffset()).isEqualTo(Integer.MAX_VALUE + 3L);
        assertThat(cluster.readAll(INPUT_TOPIC, 0)).hasSize(3);
    }

    @Test
    void identifiesProducerWithoutIdByConnection() {
        for (long connectionId : new long[] {1, 2, 1}) {
            cluster.produceBatch(connectionId, 0, TestBatches.createBatch(-1, -1, -1, 1, 0, 0, 0));
        }
        List<Long> ids = cluster.readAll(INPUT_TOPIC, 0).stream()
                .map(TestBatches.Batch::producerId)
                .toList();
        assertThat(ids.get(0)).isPositive().isEqualTo(ids.get(2)).isNotEqualTo(ids.get(1));
    }

    @Test
    void flagsBatchOnlyIfProducerRecentlyWroteEveryPartition() {
        cluster.produceBatches(0, 1);
        cluster.produceBatches(1, 1);
        cluster.produceBatches(0, 1);
        cluster.runForMs(250);
        cluster.produceBatches(0, 1);
        assertThat(cluster.readAll(INPUT_TOPIC, 0))
                .extracting(batch -> (batch.attributes() & RecordBatches.ALL_PARTITIONS_FLAG) != 0)
                .containsExactly(false, true, false);
    }

    @Test
    void findsOffsetByTimeInSealedSegments() {
        cluster.produceBatches(0, 50);
        cluster.runForMs(20);
        long timeMs = cluster.getSimulator().getCurrentTimeMs();
        cluster.produceBatches(0, 100);
        cluster.runForMs(200);

        LogRequest request = new LogRequest.ResolveOffsets(1, 1, INPUT_TOPIC, 0, new int[] {0, 1}, timeMs);
        LogResponse.Offsets offsets = (LogResponse.Offsets)
                cluster.sendRequest(1, request, Unpooled.EMPTY_BUFFER).response();
        assertThat(offsets.offsets()).containsExactly(49, 0);
        assertThat(offsets.endOffsets()).containsExactly(150, 0);
    }

    @Test
    void findsTheLastRecordBeforeAnOffsetGapInSealedSegments() {
        long offsetFloor = LostOffsets.computeFloor(50);
        cluster.produceBatches(0, 50);
        cluster.getCoordinator().acceptDataLoss(1, offsetFloor);
        cluster.runForMs(1_000);
        long timeMs = cluster.getSimulator().getCurrentTimeMs();
        for (int index = 0; index <= 100; index++) {
            cluster.produceBatch(1, index / 100, TestBatches.createBatch(-1, -1, -1, 1, 0, 0, 200));
        }
        cluster.runForMs(200);

        LogRequest request = new LogRequest.ResolveOffsets(1, 1, INPUT_TOPIC, 0, new int[] {0, 1}, timeMs);
        LogResponse.Offsets offsets = (LogResponse.Offsets)
                cluster.sendRequest(1, request, Unpooled.EMPTY_BUFFER).response();
        assertThat(offsets.offsets()).containsExactly(49, 0);
        assertThat(offsets.endOffsets()).containsExactly(offsetFloor + 100, offsetFloor + 1);
    }

    @Test
    void storesValuesUnencryptedAndOnlyInTheirShard() {
        long value = 0x4111_1111_1111_1111L;
        cluster.produceBatch(1, 0, TestBatches.createBatch(-1, -1, -1, 1, 0, value, 0));
        cluster.runForMs(100);

        SimulatedDisk disk = cluster.getHost("log0").getDisk();
        List<String> paths = disk.listFiles().stream()
                .filter(path -> HexFormat.of().formatHex(disk.readFile(path)).contains(Long.toHexString(value)))
                .toList();

        assertThat(paths).isNotEmpty().allMatch(path -> path.startsWith("shards/1/"));
    }

    @Test
    void refusesOutputTopicAndUnknownPartition() {
        for (int[] target : new int[][] {{OUTPUT_TOPIC, 0}, {INPUT_TOPIC, 4}, {99, 0}}) {
            ProduceResult result = cluster.awaitResult(callback -> cluster.callService(
                    cluster.getLeader(OUTPUT_SHARD),
                    service -> TestBatches.appendBatch(
                            service,
                            1,
                            target[0],
                            target[1],
                            TestBatches.createBatch(-1, -1, -1, 1, 0, 0, 0),
                            callback)));
            assertThat(result.status()).isEqualTo(Status.UNKNOWN_PARTITION);
        }
    }

    @Test
    void storesNoValueAsPlaintext() throws Exception {
        long value = 0x4111_1111_1111_1111L;
        cluster.produceBatch(1, 0, TestBatches.createBatch(-1, -1, -1, 1, 0, value, 0));
        cluster.runForMs(100);

        SimulatedDisk disk = cluster.getHost("log0").getDisk();
        List<String> paths = disk.listFiles().stream()
                .filter(path -> HexFormat.of().formatHex(disk.readFile(path)).contains(Long.toHexString(value)))
                .toList();

        KnownIssue.expectFailure("K38", "shards/1/", () -> assertThat(paths).isEmpty());
    }
}
