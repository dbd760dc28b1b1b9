package dev.gangway.log;

import static dev.gangway.log.fixture.FakeCoordinator.INPUT_TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.FakeCoordinator;
import dev.gangway.log.fixture.JobWorkload;
import dev.gangway.log.fixture.LimitedProducer;
import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.fixture.OutputAppender;
import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.node.PartitionService;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.protocol.cluster.DiskForecast;
import dev.gangway.protocol.cluster.RetentionPin;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that runs short refuses the topic that fills it, and deletes nothing. */
class DiskSpaceTest {
    private static final int OTHER_TOPIC = 21;
    private static final long LIMIT_BYTES = 2 << 20;
    private static final int PADDING_BYTES = 2_000;

    private final LogCluster cluster = new LogCluster(7, 3, config -> config.withDiskLimitBytes(LIMIT_BYTES));

    @BeforeEach
    void createTopics() {
        long dayMs = Duration.ofDays(1).toMillis();
        cluster.getCoordinator()
                .putTopic(new TopicInfo(
                        INPUT_TOPIC, "topic1", TopicKind.INPUT, 2, List.of(1), dayMs, TopicInfo.UNLIMITED));
        cluster.getCoordinator()
                .putTopic(new TopicInfo(
                        OTHER_TOPIC, "other", TopicKind.INPUT, 2, List.of(2), dayMs, TopicInfo.UNLIMITED));
        // The leader of a shard takes its topic when it is elected.
        cluster.getCoordinator().appointLeader(2, "log2");
        cluster.awaitHealthy();
    }

    private Status produceBatch(int topicId, int shardId) {
        cluster.runForMs(20);
        PartitionService.ProduceResult result = cluster.awaitResult(callback -> cluster.callService(
                cluster.getLeader(shardId),
                service -> TestBatches.appendBatch(
                        service,
                        1,
                        topicId,
                        0,
                        TestBatches.createBatch(-1, -1, -1, 1, 0, 0, PADDING_BYTES),
                        callback)));
        return result.status();
    }

    private int produceUntilRefused() {
        int batchCount = 0;
        while (produceBatch(INPUT_TOPIC, 1) != Status.NO_SPACE) {
            assertThat(++batchCount).isLessThan((int) (LIMIT_BYTES / PADDING_BYTES));
        }
        return batchCount;
    }

    private void assertOtherTopicIsAccepted() {
        for (int index = 0; index < 50; index++) {
            assertThat(produceBatch(OTHER_TOPIC, 2)).isEqualTo(Status.OK);
        }
    }

    @Test
    void readerOfARefusedTopicMakesItsShardGrowOnlyAsAnIdleOneDoes() {
        int batchCount = produceUntilRefused();
        // The next heartbeat reports the last accepted batches.
        cluster.runForMs(500);
        long startBytes = cluster.getCoordinator().findReport("log0", 1).sizeBytes();
        long endMs = cluster.getSimulator().getCurrentTimeMs() + 10_000;

        while (cluster.getSimulator().getCurrentTimeMs() < endMs) {
            assertThat(produceBatch(INPUT_TOPIC, 1)).isEqualTo(Status.NO_SPACE);
            LogRequest.FetchInput fetch = cluster.createFetch(0, batchCount, 0, 1_000);
            assertThat(cluster.sendRequest(1, fetch, Unpooled.EMPTY_BUFFER).response())
                    .isInstanceOfSatisfying(
                            LogResponse.Input.class,
                            input -> assertThat(input.partitions().get(0).clockMs())
                                    .isGreaterThanOrEqualTo(fetch.minClockMs()));
        }

        assertThat(cluster.getCoordinator().findReport("log0", 1).sizeBytes() - startBytes)
                .isLessThan(5_000);
    }

    @Test
    void refusesProduceVersion7WithAnErrorThatAiokafkaRetries() {
        LimitedProducer producer = new LimitedProducer(cluster);
        produceUntilRefused();
        producer.sendRequests(1, 0);
        cluster.runForMs(50);

        assertThat(producer.getLastError()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void refusesOnlyTheLargestTopicAtTheForecastTimeAndDeletesNothing() {
        for (int index = 0; index < 300; index++) {
            produceBatch(INPUT_TOPIC, 1);
        }
        Long forecastMs = cluster.getCoordinator().getHeartbeat("log0").disk().remainingMs();
        long startMs = cluster.getSimulator().getCurrentTimeMs();
        int batchCount = 300 + produceUntilRefused();
        long elapsedMs = cluster.getSimulator().getCurrentTimeMs() - startMs;
        assertThat(forecastMs).isBetween(elapsedMs * 3 / 4, elapsedMs * 5 / 4);
        assertThat((long) batchCount * PADDING_BYTES).isGreaterThan(LIMIT_BYTES * 2 / 3);

        assertOtherTopicIsAccepted();
        cluster.runForMs(10_000);
        assertThat(cluster.readValues(INPUT_TOPIC, 0)).hasSize(batchCount);
        assertThat(cluster.getCoordinator().getHeartbeat("log0").disk())
                .isEqualTo(new DiskForecast(0L, List.of(INPUT_TOPIC), List.of(), 0));
    }

    /** A running job processes its input only once no producer has been refused for {@code retry_timeout}. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void topicThatIsRefusedForItsUnprocessedInputGetsBoundedRetries(boolean running) {
        cluster.getCoordinator()
                .setPins(
                        new RetentionPin("job", INPUT_TOPIC, new long[2], 0, Long.MAX_VALUE, null, running, null),
                        FakeCoordinator.createChangelogPin(0));
        int initialCount = produceUntilRefused();
        int addedCount = 0;

        for (int step = 0; step < 3; step++) {
            cluster.runForMs(31_000);
            int acceptedCount = produceUntilRefused();
            assertThat(acceptedCount > 0).isEqualTo(running);
            addedCount += acceptedCount;
        }

        assertThat(addedCount).isLessThan(initialCount / 8);
        assertOtherTopicIsAccepted();
    }

    /** After a restart, the pins reach a node later than its replicas' sizes. */
    @Test
    void inputThatBecomesUnprocessedIsNoGrowth() {
        for (int index = 0; index < 100; index++) {
            produceBatch(INPUT_TOPIC, 1);
        }
        cluster.runForMs(60_000);
        long forecastMs = cluster.getCoordinator().getHeartbeat("log0").disk().remainingMs();

        cluster.getCoordinator()
                .setPins(new RetentionPin("job", INPUT_TOPIC, new long[2], 0), FakeCoordinator.createChangelogPin(0));
        cluster.runForMs(2_000);

        assertThat(cluster.getCoordinator().getHeartbeat("log0").disk().remainingMs())
                .isGreaterThan(forecastMs / 2);
    }

    @Test
    void pinnedInputLeavesSpaceForItsJobAndForOtherTopics() {
        cluster.getCoordinator()
                .setPins(new RetentionPin("job", INPUT_TOPIC, new long[2], 0), FakeCoordinator.createChangelogPin(0));
        int batchCount = produceUntilRefused();
        assertThat((long) batchCount * PADDING_BYTES).isBetween(LIMIT_BYTES / 5, LIMIT_BYTES / 3);
        assertOtherTopicIsAccepted();

        JobWorkload job = new JobWorkload(cluster);
        cluster.runForMs(1_000);
        job.stop();
        job.verifyLog();
        assertThat(job.getCommittedCount()).isGreaterThan(10);
        assertThat(cluster.readValues(INPUT_TOPIC, 0)).hasSize(batchCount);

        cluster.getCoordinator().setPins(new RetentionPin("job", INPUT_TOPIC, new long[] {batchCount, 0}, 0));
        cluster.runForMs(1_000);
        assertThat(produceBatch(INPUT_TOPIC, 1)).isEqualTo(Status.OK);
    }

    @Test
    void newPinOnALargeTopicRefusesNoOtherTopic() {
        for (int index = 0; index < LIMIT_BYTES / 2 / PADDING_BYTES; index++) {
            assertThat(produceBatch(INPUT_TOPIC, 1)).isEqualTo(Status.OK);
        }
        cluster.getCoordinator()
                .setPins(new RetentionPin("job", INPUT_TOPIC, new long[2], 0), FakeCoordinator.createChangelogPin(0));
        cluster.runForMs(1_000);

        assertOtherTopicIsAccepted();
    }

    @Test
    void outputThatAnotherJobReadsCountsTowardsTheInputOfItsWriter() {
        cluster.getCoordinator()
                .setPins(
                        new RetentionPin("job", INPUT_TOPIC, new long[2], 0),
                        FakeCoordinator.createChangelogPin(0),
                        new RetentionPin("reader", FakeCoordinator.OUTPUT_TOPIC, new long[2], 0));
        OutputAppender output = new OutputAppender(cluster);
        output.setMaxRetryCount(10);
        for (int index = 0; index < LIMIT_BYTES * 87 / 100 / 20_000; index++) {
            output.appendBatches(new int[] {FakeCoordinator.OUTPUT_TOPIC}, new long[] {index}, 20_000);
            cluster.runForMs(50);
        }
        cluster.runForMs(1_000);

        assertThat(cluster.getCoordinator().getHeartbeat("log0").disk().refusedTopicIds())
                .containsExactly(INPUT_TOPIC);
    }

    @Test
    void restartedNodeDoesNotCountLoadedOrCopiedBytesAsGrowth() {
        for (int index = 0; index < 100; index++) {
            produceBatch(INPUT_TOPIC, 1);
        }
        cluster.getHost("log2").killProcess();
        for (int index = 0; index < 300; index++) {
            produceBatch(INPUT_TOPIC, 1);
        }
        cluster.getHost("log2").restartProcess();
        for (int index = 0; index < 300; index++) {
            produceBatch(INPUT_TOPIC, 1);
        }

        Long expectedMs = cluster.getCoordinator().getHeartbeat("log0").disk().remainingMs();
        assertThat(cluster.getCoordinator().getHeartbeat("log2").disk().remainingMs())
                .isBetween(expectedMs * 3 / 4, expectedMs * 5 / 4);
    }

    @Test
    void deletesMoreThanOneSegmentPerTick() {
        LogCluster busy = new LogCluster(7, 3, config -> config.withSegmentBytes(1 << 10));
        busy.awaitHealthy();
        for (int index = 0; index < 300; index++) {
            busy.produceBatch(1, 0, TestBatches.createBatch(-1, -1, -1, 1, 0, 0, PADDING_BYTES));
        }
        assertThat(busy.readSegmentFiles("log0", 1)).hasSizeGreaterThan(200);

        busy.getCoordinator().setRetention(Duration.ofMillis(1), TopicInfo.UNLIMITED);
        busy.runForMs(5_000);

        assertThat(busy.readSegmentFiles("log0", 1)).hasSizeLessThan(10);
    }
}
