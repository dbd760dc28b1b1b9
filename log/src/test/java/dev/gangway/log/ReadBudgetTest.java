package dev.gangway.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.FakeCoordinator;
import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.fixture.WorkerClient;
import dev.gangway.log.fixture.WorkerConnection;
import dev.gangway.log.node.PartitionService;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.Watermarks;
import dev.gangway.protocol.log.FetchStreams;
import dev.gangway.protocol.log.LogEvent;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.log.OutputPosition;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers read from one log node whose budgets for input and for changelogs have 1 MiB each. */
class ReadBudgetTest {
    private static final long HEAP_BYTES = 8 << 20;
    private static final long BUDGET_BYTES = HEAP_BYTES / 8;
    private static final String NODE_ID = "log0";
    private static final int INPUT_SHARD = 1;

    private LogCluster cluster;
    private int connectionCount;

    /** Follows one partition as a source does, and checks that no clock passes a batch or an event. */
    private static final class Cursor {
        final int partition;
        final List<LogEvent> events = new ArrayList<>();
        long offset;
        long clockMs = Watermarks.MIN;
        long readClockMs = Watermarks.MIN;

        Cursor(int partition) {
            this.partition = partition;
        }

        void readPartition(LogResponse.InputPartition input, ByteBuf batches, boolean output) {
            assertThat(input.partition()).isEqualTo(partition);
            while (batches.isReadable()) {
                int index = batches.readerIndex();
                long batchReadClockMs = batches.getLong(index + RecordBatches.BASE_TIMESTAMP_OFFSET);
                TestBatches.Batch batch = TestBatches.parseBatches(
                                batches.readSlice(RecordBatches.getSize(batches, index)))
                        .get(0);
                assertThat(batch.baseOffset()).isEqualTo(offset++);
                assertThat(batch.timestampMs()).isGreaterThanOrEqualTo(clockMs);
                if (!output) {
                    assertThat(batch.timestampMs()).isLessThanOrEqualTo(input.clockMs());
                    assertThat(batchReadClockMs).isGreaterThanOrEqualTo(readClockMs);
                }
            }
            assertThat(input.events()).allMatch(event -> event.timeMs() > clockMs && event.timeMs() <= input.clockMs());
            assertThat(input.clockMs()).isGreaterThanOrEqualTo(clockMs);
            events.addAll(input.events());
            clockMs = input.clockMs();
            readClockMs = Math.max(readClockMs, input.readClockMs());
        }
    }

    private void startCluster(long seed, int topicId, TopicKind kind, int partitionCount, int shardId) {
        cluster = new LogCluster(
                seed, 1, config -> config.withHeapBytes(HEAP_BYTES).withSegmentBytes(1 << 20));
        cluster.getSimulator().getNetwork().setSocketBufferBytes(1 << 10);
        cluster.getCoordinator()
                .putTopic(new TopicInfo(
                        topicId,
                        "wide",
                        kind,
                        partitionCount,
                        List.of(shardId),
                        Duration.ofDays(1).toMillis(),
                        TopicInfo.UNLIMITED));
        cluster.getCoordinator().appointLeader(shardId, NODE_ID);
        cluster.awaitHealthy();
    }

    private WorkerConnection connectWorker() {
        return new WorkerConnection(cluster, "reader" + connectionCount++, NODE_ID);
    }

    private void produceBatch(long connectionId, int partition, int paddingBytes) {
        PartitionService.ProduceResult result = cluster.awaitResult(callback -> cluster.callService(
                NODE_ID,
                service -> TestBatches.appendBatch(
                        service,
                        connectionId,
                        FakeCoordinator.INPUT_TOPIC,
                        partition,
                        TestBatches.createBatch(-1, -1, -1, 1, 0, 0, paddingBytes),
                        callback)));
        assertThat(result.status()).isEqualTo(PartitionService.Status.OK);
    }

    /** Each producer has a connection of its own, and all closes share one time. */
    private void closeProducers(long firstConnectionId, int producerCount) {
        cluster.callService(NODE_ID, service -> {
            for (int index = 0; index < producerCount; index++) {
                TestBatches.appendBatch(
                        service,
                        firstConnectionId + index,
                        FakeCoordinator.INPUT_TOPIC,
                        0,
                        TestBatches.createBatch(-1, -1, -1, 1, 0, 0, 0),
                        result -> {});
            }
        });
        cluster.runForMs(50);
        cluster.callService(
                NODE_ID,
                service -> IntStream.range(0, producerCount)
                        .forEach(index -> service.closeProducerConnection(firstConnectionId + index, true)));
        cluster.runForMs(100);
    }

    private void appendRange(int shardId, int topicId, int partition, long timeMs, int paddingBytes) {
        ByteBuf batch = TestBatches.createBatch(-1, -1, -1, 1, timeMs, timeMs, paddingBytes);
        LogRequest.Range range = new LogRequest.Range(
                topicId,
                partition,
                OutputPosition.MIN,
                OutputPosition.atTime(timeMs),
                OutputPosition.atTime(timeMs + 1),
                batch.readableBytes());
        assertThat(cluster.sendRequest(shardId, new LogRequest.Append(1, shardId, 1, List.of(range)), batch)
                        .response())
                .isInstanceOfSatisfying(
                        LogResponse.Appended.class,
                        appended -> assertThat(appended.refusals()).isEmpty());
    }

    /** Reads until every cursor has {@code endClockMs}, in responses that stay far below the budget. */
    private List<Cursor> readPartitions(int shardId, int topicId, int partitionCount, long endClockMs, long streamId) {
        List<Cursor> cursors =
                IntStream.range(0, partitionCount).mapToObj(Cursor::new).toList();
        WorkerConnection worker = connectWorker();
        Random random = new Random(cluster.getSimulator().getSeed());
        for (int requestId = 0; cursors.stream().anyMatch(cursor -> cursor.clockMs < endClockMs); requestId++) {
            assertThat(requestId).as("requests").isLessThan(2_000);
            List<LogRequest.InputPosition> positions = cursors.stream()
                    .map(cursor -> new LogRequest.InputPosition(
                            cursor.partition, cursor.offset, cursor.clockMs, random.nextInt(64 << 10)))
                    .toList();
            worker.sendRequest(new LogRequest.FetchInput(
                    requestId, shardId, topicId, 0, endClockMs, endClockMs, streamId, false, positions));
            cluster.getSimulator().runUntil(() -> !worker.getAnswers().isEmpty(), LogCluster.TIMEOUT);
            WorkerClient.Answer answer = worker.getAnswers().remove(0);
            LogResponse.Input input = (LogResponse.Input) answer.response();
            assertThat(input.starts()).isEqualTo(positions);
            for (Cursor cursor : cursors) {
                LogResponse.InputPartition partition = input.partitions().get(cursor.partition);
                cursor.readPartition(
                        partition, answer.payload().readSlice(partition.byteCount()), shardId != INPUT_SHARD);
            }
            assertThat((long) worker.getMaxFrameBytes()).isLessThan(BUDGET_BYTES / 2);
        }
        return cursors;
    }

    /** Mostly tiny or large, and at times above a connection's share of the budget. */
    private static int choosePaddingBytes(Random random) {
        return random.nextInt(30) == 0 ? 300_000 : random.nextBoolean() ? random.nextInt(200) : random.nextInt(60_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void cappedResponsesReturnEveryBatchAndEventBeforeTheClockPassesIt(long seed) {
        Random random = new Random(seed);
        int partitionCount = 70 + random.nextInt(200);
        startCluster(seed, FakeCoordinator.INPUT_TOPIC, TopicKind.INPUT, partitionCount, INPUT_SHARD);
        long[] endOffsets = new long[partitionCount];
        int closeCount = 0;
        for (int step = 0; step < 300; step++) {
            if (step % 100 == 10 * seed) {
                int producerCount = 1 + random.nextInt(600);
                closeProducers(1_000L * step, producerCount);
                closeCount += producerCount;
                endOffsets[0] += producerCount;
            }
            int partition = random.nextInt(partitionCount);
            produceBatch(1, partition, choosePaddingBytes(random));
            endOffsets[partition]++;
        }
        long endClockMs = cluster.getSimulator().getCurrentTimeMs() + 10;

        List<Cursor> cursors =
                readPartitions(INPUT_SHARD, FakeCoordinator.INPUT_TOPIC, partitionCount, endClockMs, seed % 2);

        List<LogEvent> expectedEvents = listCloses(cursors.get(0));
        assertThat(expectedEvents).hasSize(closeCount);
        for (Cursor cursor : cursors) {
            assertThat(cursor.offset).isEqualTo(endOffsets[cursor.partition]);
            assertThat(listCloses(cursor)).isEqualTo(expectedEvents);
        }
    }

    private static List<LogEvent> listCloses(Cursor cursor) {
        return cursor.events.stream()
                .filter(event -> event.kind() == LogEvent.Kind.PRODUCER_CLOSED)
                .toList();
    }

    @Test
    void closesOfOneTimeReachEveryPartitionInBoundedResponses() {
        startCluster(1, FakeCoordinator.INPUT_TOPIC, TopicKind.INPUT, 128, INPUT_SHARD);
        closeProducers(1, 1_000);
        long endClockMs = cluster.getSimulator().getCurrentTimeMs();

        assertThat(readPartitions(INPUT_SHARD, FakeCoordinator.INPUT_TOPIC, 128, endClockMs, FetchStreams.NO_STREAM))
                .allSatisfy(cursor -> assertThat(listCloses(cursor)).hasSize(1_000));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void cappedResponsesReturnEveryRowOfAnOutputTopic(long seed) {
        Random random = new Random(seed);
        int partitionCount = 100;
        startCluster(
                seed, FakeCoordinator.OUTPUT_TOPIC, TopicKind.OUTPUT, partitionCount, FakeCoordinator.OUTPUT_SHARD);
        long[] endOffsets = new long[partitionCount];
        for (int timeMs = 1; timeMs < 200; timeMs++) {
            int partition = random.nextInt(partitionCount);
            appendRange(
                    FakeCoordinator.OUTPUT_SHARD,
                    FakeCoordinator.OUTPUT_TOPIC,
                    partition,
                    timeMs,
                    choosePaddingBytes(random));
            endOffsets[partition]++;
        }

        assertThat(readPartitions(
                        FakeCoordinator.OUTPUT_SHARD,
                        FakeCoordinator.OUTPUT_TOPIC,
                        partitionCount,
                        200,
                        FetchStreams.NO_STREAM))
                .allSatisfy(cursor -> assertThat(cursor.offset).isEqualTo(endOffsets[cursor.partition]));
    }

    /** Partition 0 has one batch of {@code batchBytes}, and partition 1 has a tiny one. */
    private void startChangelog(int batchBytes) {
        startCluster(1, FakeCoordinator.CHANGELOG_TOPIC, TopicKind.CHANGELOG, 2, FakeCoordinator.CHANGELOG_SHARD);
        appendRange(FakeCoordinator.CHANGELOG_SHARD, FakeCoordinator.CHANGELOG_TOPIC, 0, 1, batchBytes);
        appendRange(FakeCoordinator.CHANGELOG_SHARD, FakeCoordinator.CHANGELOG_TOPIC, 1, 1, 0);
    }

    private WorkerConnection requestChangelog(int partition, int requestCount, boolean readsResponses) {
        return requestChangelog(connectWorker(), partition, requestCount, readsResponses);
    }

    private static WorkerConnection requestChangelog(
            WorkerConnection worker, int partition, int requestCount, boolean readsResponses) {
        worker.setReadEnabled(readsResponses);
        for (int requestId = 0; requestId < requestCount; requestId++) {
            worker.sendRequest(new LogRequest.FetchChangelog(
                    requestId,
                    FakeCoordinator.CHANGELOG_SHARD,
                    FakeCoordinator.CHANGELOG_TOPIC,
                    partition,
                    0,
                    0,
                    0,
                    1));
        }
        return worker;
    }

    private static void assertCompleteChangelogs(WorkerConnection worker, int requestCount) {
        assertThat(worker.getAnswers())
                .hasSize(requestCount)
                .allMatch(answer -> answer.response() instanceof LogResponse.Changelog changelog
                        && changelog.complete()
                        && TestBatches.parseBatches(answer.payload()).size() == 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {20_000, 100_000, 1_500_000})
    void simultaneousChangelogReadsStayWithinTheBudgetAndAllComplete(int batchBytes) {
        startChangelog(batchBytes);
        int requestCount = 1 + 1_000_000 / batchBytes;
        List<WorkerConnection> workers = IntStream.range(0, 12)
                .mapToObj(index -> requestChangelog(0, requestCount, false))
                .toList();
        cluster.runForMs(300);

        cluster.getHost(NODE_ID).pauseProcess();
        workers.forEach(worker -> worker.setReadEnabled(true));
        cluster.runForMs(10);
        assertThat(workers.stream()
                        .mapToLong(WorkerConnection::getReceivedBytes)
                        .sum())
                .as("bytes that the node has held")
                .isBetween(1L, BUDGET_BYTES * 3 / 2 + batchBytes);

        cluster.getHost(NODE_ID).resumeProcess();
        cluster.runForMs(2_000);
        workers.forEach(worker -> assertCompleteChangelogs(worker, requestCount));
    }

    @Test
    void pausedWorkerDelaysNoOtherAndKeepsItsRequests() {
        startChangelog(100_000);
        WorkerConnection paused = requestChangelog(0, 50, false);
        cluster.runForMs(100);

        WorkerConnection running = requestChangelog(0, 20, true);
        cluster.runForMs(500);
        assertCompleteChangelogs(running, 20);

        cluster.runForMs(5_000);
        paused.setReadEnabled(true);
        cluster.runForMs(2_000);
        assertCompleteChangelogs(paused, 50);
    }

    @Test
    void pausedWorkersThatExhaustTheBudgetDelayNoSmallReadAndAreDisconnected() {
        startChangelog(300_000);
        List<WorkerConnection> paused = IntStream.range(0, 5)
                .mapToObj(index -> requestChangelog(0, 5, false))
                .toList();
        cluster.runForMs(100);

        WorkerConnection smallReader = requestChangelog(1, 10, true);
        WorkerConnection largeReader = requestChangelog(0, 10, true);
        cluster.runForMs(200);
        assertCompleteChangelogs(smallReader, 10);

        cluster.runForMs(3_000);
        assertCompleteChangelogs(largeReader, 10);
        paused.forEach(worker -> worker.setReadEnabled(true));
        cluster.runForMs(100);
        assertThat(paused).anyMatch(WorkerConnection::isClosed);
    }

    @Test
    void relayClosesInsteadOfQueueingForAWorkerThatReadsNothing() {
        startChangelog(100_000);
        WorkerConnection worker = connectWorker();
        worker.sendRequest(new LogRequest.Relay(NODE_ID));
        requestChangelog(worker, 0, 30, false);
        cluster.runForMs(1_000);

        worker.setReadEnabled(true);
        cluster.runForMs(100);

        assertThat(worker.isClosed()).isTrue();
        assertThat(worker.getReceivedBytes()).isLessThan(BUDGET_BYTES);
    }

    @Test
    void endOfTheTermAnswersReadsThatWaitForAHungDisk() {
        startChangelog(100_000);
        cluster.getHost(NODE_ID).getDisk().setHung(true);
        WorkerConnection worker = requestChangelog(0, 30, true);
        cluster.runForMs(100);
        assertThat(worker.getAnswers()).isEmpty();

        cluster.getCoordinator().appointLeader(FakeCoordinator.CHANGELOG_SHARD, NODE_ID);
        cluster.runForMs(500);

        assertThat(worker.getAnswers()).hasSize(30).allMatch(answer -> answer.hasCode(LogResponse.Code.RETRY));
    }
}
