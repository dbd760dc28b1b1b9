package dev.gangway.log;

import static dev.gangway.log.fixture.FakeCoordinator.INPUT_TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.service.PartitionService;
import dev.gangway.log.service.PartitionService.Status;
import dev.gangway.protocol.cluster.TopicInfo;
import java.time.Duration;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Steps of the wall clocks of running log nodes. The topic's retention is one day. */
class ClockStepTest {
    private static final Duration STEP = Duration.ofDays(2);

    private static LogCluster createCluster(int nodeCount) {
        LogCluster cluster = new LogCluster(3, nodeCount, Function.identity());
        cluster.produceBatches(0, 100);
        cluster.runForMs(1_000);
        return cluster;
    }

    private static void stepClocks(LogCluster cluster, int nodeCount, Duration offset) {
        cluster.getNodeIds()
                .subList(0, nodeCount)
                .forEach(nodeId -> cluster.getHost(nodeId).setClockOffset(offset));
    }

    private static PartitionService.ProduceResult produceBatch(LogCluster cluster, Duration producerOffset) {
        long timestampMs = cluster.getSimulator().getCurrentTimeMs() + producerOffset.toMillis();
        return cluster.produceBatch(1, 1, TestBatches.createBatch(-1, -1, -1, 1, timestampMs, 0, 0));
    }

    private static void assertAppendTimes(LogCluster cluster, Duration offset, int durationS) {
        for (int index = 0; index < 4 * durationS; index++) {
            PartitionService.ProduceResult result = produceBatch(cluster, offset);
            assertThat(result.status()).isEqualTo(Status.OK);
            assertThat(result.appendTimeMs()
                            - offset.toMillis()
                            - cluster.getSimulator().getCurrentTimeMs())
                    .isBetween(-50L, 50L);
            cluster.runForMs(250);
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 48", "2, 2, 48", "3, 2, 48", "3, 3, 48", "3, 2, 1", "3, 3, -48"})
    void stepThatProducersDoNotShareIsIgnoredAndReported(int nodeCount, int steppedCount, int stepHours) {
        LogCluster cluster = createCluster(nodeCount);
        stepClocks(cluster, steppedCount, Duration.ofHours(stepHours));
        cluster.runForMs(1_000);
        assertAppendTimes(cluster, Duration.ZERO, 20);
        assertThat(cluster.getCoordinator().getHeartbeat("log0").clockErrorMs()
                        - Duration.ofHours(stepHours).toMillis())
                .isBetween(-50L, 50L);

        stepClocks(cluster, steppedCount, Duration.ZERO);
        assertAppendTimes(cluster, Duration.ZERO, 2);
        assertThat(cluster.getCoordinator().getHeartbeat("log0").clockErrorMs()).isZero();
        assertThat(cluster.readValues(INPUT_TOPIC, 0)).hasSize(100);
    }

    @Test
    void nodesThatRestartDuringAStepKeepTheLogsClock() {
        LogCluster cluster = createCluster(3);
        stepClocks(cluster, 3, STEP);
        for (String nodeId : cluster.getNodeIds()) {
            cluster.getHost(nodeId).killProcess();
            cluster.getHost(nodeId).restartProcess();
            cluster.awaitHealthy();
        }
        assertAppendTimes(cluster, Duration.ZERO, 2);
        assertThat(cluster.readValues(INPUT_TOPIC, 0)).hasSize(100);
    }

    /** The first ping waits 200 ms for the paused peer, so the midpoint of its round trip is 100 ms ahead. */
    @Test
    void slowFirstPingDoesNotMoveTheClockOfANodeThatHasSeenItsStep() {
        LogCluster cluster = createCluster(2);
        cluster.getHost("log0").killProcess();
        cluster.getHost("log1").pauseProcess();
        cluster.getHost("log0").restartProcess();
        cluster.runForMs(10);
        stepClocks(cluster, 1, Duration.ofSeconds(2));
        cluster.runForMs(200);
        cluster.getHost("log1").resumeProcess();
        cluster.awaitHealthy();
        cluster.getCoordinator().appointLeader(1, "log0");
        cluster.awaitHealthy();

        assertAppendTimes(cluster, Duration.ZERO, 2);
    }

    @Test
    void neitherAShortSharedStepNorOneProducerAmongOthersMovesTheClock() {
        LogCluster cluster = createCluster(3);
        stepClocks(cluster, 3, STEP);
        for (int second = 0; second < 3; second++) {
            assertThat(produceBatch(cluster, STEP).status()).isEqualTo(Status.NOT_LEADER);
            cluster.runForMs(1_000);
        }
        for (int second = 0; second < 20; second++) {
            assertAppendTimes(cluster, Duration.ZERO, 1);
            assertThat(produceBatch(cluster, STEP).status()).isEqualTo(Status.OK);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void lastingSharedStepIsAdoptedAndRetentionDoesNotCountIt(int nodeCount) {
        LogCluster cluster = createCluster(nodeCount);
        cluster.getCoordinator().setRetention(Duration.ofMinutes(1), TopicInfo.UNLIMITED);
        stepClocks(cluster, nodeCount, STEP);
        for (int retryCount = 0; produceBatch(cluster, STEP).status() != Status.OK; retryCount++) {
            assertThat(retryCount).isLessThan(130);
            cluster.runForMs(100);
        }
        assertThat(cluster.readAll(INPUT_TOPIC, 1).get(0).timestampMs())
                .isGreaterThan(cluster.getSimulator().getCurrentTimeMs() + STEP.toMillis() - 1_000);
        assertAppendTimes(cluster, STEP, 5);

        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).cutPower());
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).restartProcess());
        cluster.awaitHealthy();
        cluster.runForMs(30_000);
        assertThat(cluster.readValues(INPUT_TOPIC, 0)).hasSize(100);
        cluster.runForMs(20_000);
        assertThat(cluster.readValues(INPUT_TOPIC, 0)).isEmpty();
    }
}
