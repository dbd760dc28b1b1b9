package dev.gangway.log;

import static dev.gangway.log.fixture.FakeCoordinator.INPUT_TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.LimitedProducer;
import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.node.PartitionService;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.testsupport.KnownIssue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Observes partition 1 in shard 1, which log0 leads. */
class ReadClockTest {
    private final LogCluster cluster = new LogCluster(2);

    private long getTimeMs() {
        return cluster.getSimulator().getCurrentTimeMs();
    }

    private void sendBatch() {
        cluster.callService(
                "log0",
                service -> TestBatches.appendBatch(
                        service, 9, INPUT_TOPIC, 1, TestBatches.createBatch(-1, -1, -1, 1, 0, 0, 0), result -> {}));
    }

    private long readStoredClockMs(long offset) {
        cluster.runForMs(50);
        ByteBuf batch = cluster.readPartition("log0", INPUT_TOPIC, 1, offset).batches();
        return batch.getLong(batch.readerIndex() + RecordBatches.BASE_TIMESTAMP_OFFSET);
    }

    private LogResponse.InputPartition fetchPartition(long minClockMs, int maxBytes) {
        return fetchPartition(minClockMs, maxBytes, true);
    }

    private LogResponse.InputPartition fetchPartition(long minClockMs, int maxBytes, boolean awaitsReadClock) {
        LogRequest.FetchInput base = cluster.createFetch(1, 0, 0, maxBytes);
        LogRequest request = new LogRequest.FetchInput(
                base.requestId(),
                1,
                INPUT_TOPIC,
                base.topologyVersion(),
                minClockMs,
                awaitsReadClock ? minClockMs : 0,
                0,
                false,
                base.positions());
        List<LogResponse.InputPartition> partitions = ((LogResponse.Input)
                        cluster.sendRequest(1, request, Unpooled.EMPTY_BUFFER).response())
                .partitions();
        return partitions.get(0);
    }

    @ParameterizedTest
    @ValueSource(longs = {3, 15, 28, 200})
    void batchThatWaitedForTheLeaderStoresATimeBeforeItsArrival(long waitMs) {
        cluster.runForMs(500);
        cluster.getHost("log0").pauseProcess();
        cluster.runForMs(1);
        long arrivalMs = getTimeMs();
        sendBatch();
        cluster.runForMs(waitMs);
        cluster.getHost("log0").resumeProcess();
        assertThat(readStoredClockMs(0)).isBetween(arrivalMs - 15, arrivalMs);
    }

    @ParameterizedTest
    @ValueSource(longs = {25, 35, 200})
    void batchThatWaitedAtTheRequestLimitOfItsClientStoresATimeBeforeItsCreation(long commitMs) {
        LimitedProducer producer = new LimitedProducer(cluster);
        cluster.runForMs(500);
        List.of("log1", "log2").forEach(nodeId -> cluster.getHost(nodeId).pauseProcess());
        producer.sendRequests(5, 1);
        cluster.runForMs(2);
        long creationMs = getTimeMs();
        producer.sendRequests(1, 1);
        cluster.runForMs(commitMs);
        List.of("log1", "log2").forEach(nodeId -> cluster.getHost(nodeId).resumeProcess());

        assertThat(readStoredClockMs(5)).isBetween(creationMs - 15, creationMs);
        long laterCreationMs = getTimeMs();
        producer.sendRequests(1, 1);
        assertThat(readStoredClockMs(6)).isGreaterThan(laterCreationMs - 15);
    }

    /** The batches make the producer frequent, and it uses only one of the shard's partitions, as a sticky one does. */
    @ParameterizedTest(name = "awaitsReadClock={0}")
    @ValueSource(booleans = {false, true})
    void silenceOfAStickyProducerDelaysOnlyAFetchThatAwaitsTheReadClock(boolean awaitsReadClock) {
        cluster.runForMs(500);
        for (int index = 0; index < 10; index++) {
            sendBatch();
            cluster.runForMs(10);
        }
        long minClockMs = getTimeMs() + 10;

        assertThat(fetchPartition(minClockMs, 1 << 20, awaitsReadClock).clockMs())
                .isGreaterThanOrEqualTo(minClockMs);

        assertThat(getTimeMs() - minClockMs > 30).as("is delayed").isEqualTo(awaitsReadClock);
    }

    /** Like librdkafka, the producer serves one partition per request. Offset 1 of partition 1 waits behind the others. */
    private long queueBatchBehindOtherPartition(LimitedProducer producer, int requestCount) {
        cluster.runForMs(500);
        producer.sendRequests(1, 1);
        cluster.runForMs(100);
        producer.sendRequests(requestCount, 0);
        producer.sendRequests(1, 1);
        return getTimeMs();
    }

    private void awaitResponses(LimitedProducer producer) {
        cluster.getSimulator().runUntil(producer::isIdle, LogCluster.TIMEOUT);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 10_000, -10_000})
    void batchThatWaitedBehindOtherPartitionsStoresATimeOfItsCreation(long timestampOffsetMs) {
        LimitedProducer producer = new LimitedProducer(cluster);
        producer.setTimestampOffsetMs(timestampOffsetMs);
        long creationMs = queueBatchBehindOtherPartition(producer, 60);

        // A reader that waits for a later time must not get it before the batch.
        assertThat(TestBatches.parseBatches(readAfterClock(creationMs + 20))).hasSize(2);
        awaitResponses(producer);
        assertThat(readStoredClockMs(1)).isBetween(creationMs - 15, creationMs + 5);

        cluster.runForMs(500);
        long laterCreationMs = getTimeMs();
        producer.sendRequests(1, 1);
        assertThat(readStoredClockMs(2)).isGreaterThan(laterCreationMs - 15);
    }

    /** An application that replays history may set timestamps that advance faster than the clock. */
    @ParameterizedTest
    @ValueSource(longs = {10, 50, 60_000})
    void timestampsThatOutrunTheClockDoNotHideAQueue(long timestampStepMs) {
        assertQueueHoldsReadClock(timestampStepMs);
    }

    /** The requests are those of {@link #partitionWithoutRecordsDoesNotHoldTheReadClockOfASaturatedProducer}. */
    @Test
    void timestampsThatGainAsFastAsAQueueGrowsDoNotHideIt() throws Exception {
        KnownIssue.expectFailure("saturated-producer", "to be between", () -> assertQueueHoldsReadClock(5));
    }

    private void assertQueueHoldsReadClock(long timestampStepMs) {
        LimitedProducer producer = new LimitedProducer(cluster);
        long creationMs = queueBatchBehindOtherPartition(producer, 0);
        for (int index = 1; index <= 60; index++) {
            producer.setTimestampOffsetMs(index * timestampStepMs);
            producer.sendRequests(1, index == 60 ? 1 : 0);
        }
        awaitResponses(producer);

        assertThat(readStoredClockMs(2)).isBetween(creationMs - 15, creationMs + 5);
    }

    @Test
    void stepOfTheLeadersClockDoesNotHideAQueue() {
        LimitedProducer producer = new LimitedProducer(cluster);
        long creationMs = queueBatchBehindOtherPartition(producer, 60);
        cluster.runForMs(5);
        cluster.getHost("log0").setClockOffset(Duration.ofMinutes(-1));
        awaitResponses(producer);

        assertThat(readStoredClockMs(1)).isBetween(creationMs - 15, creationMs + 5);
    }

    private ByteBuf readAfterClock(long minClockMs) {
        fetchPartition(minClockMs, 1 << 20);
        return cluster.readPartition("log0", INPUT_TOPIC, 1, 0).batches();
    }

    /** The client sends nothing for 100 ms, or old batches below its limit. */
    @ParameterizedTest
    @CsvSource({"0, 0", "4, 0", "4, 10000"})
    void queueOfAClientThatIsSlowForAWhileIsNotTakenAsDrained(int maxInFlightCount, long timestampOffsetMs) {
        LimitedProducer producer = new LimitedProducer(cluster);
        producer.setTimestampOffsetMs(timestampOffsetMs);
        long creationMs = queueBatchBehindOtherPartition(producer, 100);
        cluster.runForMs(200);
        producer.setMaxInFlightCount(maxInFlightCount);
        cluster.runForMs(100);
        producer.setMaxInFlightCount(5);
        awaitResponses(producer);

        assertThat(readStoredClockMs(1)).isBetween(creationMs - 15, creationMs + 5);
    }

    @Test
    void batchThatWaitedBehindOtherPartitionsForOverASecondStoresATimeOfItsCreation() throws Exception {
        LimitedProducer producer = new LimitedProducer(cluster);
        long creationMs = queueBatchBehindOtherPartition(producer, 400);
        awaitResponses(producer);
        long storedMs = readStoredClockMs(1);

        KnownIssue.expectFailure(
                "saturated-producer", "less than", () -> assertThat(storedMs).isLessThan(creationMs + 5));
    }

    /** The producer keeps reaching its limit with batches of partition 0 that have hardly waited. */
    @Test
    void partitionWithoutRecordsDoesNotHoldTheReadClockOfASaturatedProducer() {
        LimitedProducer producer = new LimitedProducer(cluster);
        producer.setResponseHandlingMs(0);
        queueBatchBehindOtherPartition(producer, 0);
        for (int index = 0; index < 70; index++) {
            cluster.runForMs(10);
            producer.sendRequests(10, 0);
        }
        long arrivalMs = getTimeMs();
        sendBatch();

        assertThat(readStoredClockMs(2)).isGreaterThan(arrivalMs - 100);
    }

    /** Partition 1 has no further record, and no batch of partition 0 waits for over 150 ms. */
    @Test
    void saturatedProducerHoldsTheReadClockOnlyForAsLongAsItsBatchesWait() throws Exception {
        LimitedProducer producer = new LimitedProducer(cluster);
        queueBatchBehindOtherPartition(producer, 0);
        for (int round = 0; round < 6; round++) {
            long creationMs = getTimeMs();
            producer.sendRequests(25, 0);
            awaitResponses(producer);
            assertThat(getTimeMs() - creationMs).isLessThan(150);
        }
        long arrivalMs = getTimeMs();
        sendBatch();
        long lagMs = arrivalMs - readStoredClockMs(2);

        KnownIssue.expectFailure(
                "saturated-producer-wait",
                "read clock lag",
                () -> assertThat(lagMs).as("read clock lag").isLessThan(200));
    }

    /** A Java client's next request has every partition's records. */
    @Test
    void clientThatSendsSeveralPartitionsPerRequestHoldsOnlyUntilItsNextRequest() {
        LimitedProducer producer = new LimitedProducer(cluster);
        cluster.runForMs(500);
        producer.sendRequests(1, 0, 1);
        cluster.runForMs(100);
        producer.sendRequests(60, 0);
        cluster.runForMs(200);
        long arrivalMs = getTimeMs();
        sendBatch();

        assertThat(readStoredClockMs(1)).isGreaterThan(arrivalMs - 60);
    }

    @Test
    void producerAtItsRequestLimitDoesNotWaitForTheFlushInterval() {
        LimitedProducer producer = new LimitedProducer(cluster);
        producer.setResponseHandlingMs(0);
        long creationMs = queueBatchBehindOtherPartition(producer, 200);
        awaitResponses(producer);

        assertThat(getTimeMs() - creationMs).as("simulated time of 40 commits").isLessThan(40 * 6);
    }

    /** The producer writes only to partition 1, like a sticky one. Returns the time of its last batch. */
    private long sendBatches(int batchCount, long gapMs) {
        cluster.runForMs(500);
        for (int index = 0; index < batchCount; index++) {
            cluster.runForMs(gapMs);
            sendBatch();
        }
        return getTimeMs();
    }

    @ParameterizedTest
    @ValueSource(longs = {35, 85, 150})
    void backlogOfAFrequentProducerStoresTheStartOfItsShortPause(long pauseMs) throws Exception {
        long pauseStartMs = sendBatches(10, 10);
        cluster.runForMs(pauseMs);
        sendBatch();
        cluster.runForMs(10);
        sendBatch();

        long storedClockMs = readStoredClockMs(11);
        KnownIssue.expectFailureIf(
                pauseMs > 100,
                "fleet-restart",
                "to be between",
                () -> assertThat(storedClockMs).isBetween(pauseStartMs - 15, pauseStartMs + 1));
    }

    @ParameterizedTest
    @CsvSource({"10, 100, 130", "40, 10, 40"})
    void fetchWaitsBrieflyForAFrequentProducerThatHasLeft(long gapMs, long minWaitMs, long maxWaitMs) {
        long endMs = sendBatches(10, gapMs);
        fetchPartition(endMs + 10, 1 << 20);

        assertThat(getTimeMs() - endMs).isBetween(minWaitMs, maxWaitMs);
    }

    @Test
    void producerThatGetsNoResponseStopsTheReadClockForOneSecond() {
        cluster.callService("log0", PartitionService::addBlockedProducer);
        cluster.runForMs(1_050);
        long arrivalMs = getTimeMs();
        sendBatch();
        assertThat(readStoredClockMs(0)).isGreaterThan(arrivalMs - 15);
    }

    @Test
    void fetchWaitsForTheReadClockAndNoLaterBatchHasAnEarlierOne() {
        long minClockMs = getTimeMs() + 23;
        LogResponse.InputPartition partition = fetchPartition(minClockMs, 1 << 20);
        sendBatch();
        assertThat(partition.readClockMs()).isBetween(minClockMs, partition.clockMs());
        assertThat(readStoredClockMs(0)).isGreaterThanOrEqualTo(partition.readClockMs());
    }

    @Test
    void partialResponsePromisesNoMoreThanTheNextBatchStores() {
        sendBatch();
        sendBatch();
        LogResponse.InputPartition partition = fetchPartition(getTimeMs() + 100, 1);
        assertThat(partition.readClockMs()).isLessThanOrEqualTo(readStoredClockMs(1));
    }
}
