package dev.gangway.log;

import static dev.gangway.log.fixture.FakeCoordinator.INPUT_TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.service.PartitionService;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.runtime.Connection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
        LogRequest.FetchInput base = cluster.createFetch(1, 0, 0, maxBytes);
        LogRequest request = new LogRequest.FetchInput(
                base.requestId(), 1, INPUT_TOPIC, base.topologyVersion(), minClockMs, false, base.positions());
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

    /** Like a Java producer, it sends nothing while five requests are unanswered. It handles a response in 20 ms. */
    private final class LimitedProducer implements Connection.Listener {
        private static final short VERSION = 7;

        private final Connection connection = cluster.connectKafkaClient("log0", this);
        private int queuedCount;
        private int inFlightCount;

        void sendRequests(int requestCount) {
            for (queuedCount += requestCount; queuedCount > 0 && inFlightCount < 5; queuedCount--, inFlightCount++) {
                var partition = new ProduceRequestData.PartitionProduceData()
                        .setIndex(1)
                        .setRecords(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])));
                ProduceRequestData request = new ProduceRequestData().setAcks((short) -1);
                request.topicData()
                        .add(new ProduceRequestData.TopicProduceData()
                                .setName("topic" + INPUT_TOPIC)
                                .setPartitionData(List.of(partition)));
                RequestHeader header = new RequestHeader(ApiKeys.PRODUCE, VERSION, "test", 1);
                connection.sendFrame(Unpooled.wrappedBuffer(
                        RequestUtils.serialize(header.data(), header.headerVersion(), request, VERSION)));
            }
        }

        @Override
        public void onFrame(ByteBuf frame) {
            cluster.getSimulator().scheduleAction(Duration.ofMillis(20), () -> {
                inFlightCount--;
                sendRequests(0);
            });
        }

        @Override
        public void onClose() {}
    }

    @ParameterizedTest
    @ValueSource(longs = {25, 35, 200})
    void batchThatWaitedAtTheRequestLimitOfItsClientStoresATimeBeforeItsCreation(long commitMs) {
        LimitedProducer producer = new LimitedProducer();
        cluster.runForMs(500);
        List.of("log1", "log2").forEach(nodeId -> cluster.getHost(nodeId).pauseProcess());
        producer.sendRequests(5);
        cluster.runForMs(2);
        long creationMs = getTimeMs();
        producer.sendRequests(1);
        cluster.runForMs(commitMs);
        List.of("log1", "log2").forEach(nodeId -> cluster.getHost(nodeId).resumeProcess());

        assertThat(readStoredClockMs(5)).isBetween(creationMs - 15, creationMs);
        long laterCreationMs = getTimeMs();
        producer.sendRequests(1);
        assertThat(readStoredClockMs(6)).isGreaterThan(laterCreationMs - 15);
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
