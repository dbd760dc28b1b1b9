package dev.gangway.log;

import static dev.gangway.log.fixture.FakeCoordinator.INPUT_TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.FakeCoordinator;
import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.node.PartitionService;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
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

    private static void restartNode(LogCluster cluster, String nodeId, Duration clockOffset) {
        cluster.getHost(nodeId).setClockOffset(clockOffset);
        cluster.getHost(nodeId).restartProcess();
    }

    @ParameterizedTest
    @CsvSource({"48, 0", "48, 15000", "-48, 15000"})
    void minorityThatStartsFirstWithAWrongClockChangesNothing(int errorHours, long leadMs) {
        LogCluster cluster = createCluster(5);
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).killProcess());
        List.of("log0", "log1").forEach(nodeId -> restartNode(cluster, nodeId, Duration.ofHours(errorHours)));
        for (String nodeId : List.of("log2", "log3", "log4")) {
            cluster.runForMs(leadMs);
            restartNode(cluster, nodeId, Duration.ZERO);
        }
        cluster.awaitHealthy();

        assertAppendTimes(cluster, Duration.ZERO, 10);
        assertThat(cluster.readValues(INPUT_TOPIC, 0)).hasSize(100);
    }

    /** Leaves log0, log1 and log2 with all shards. */
    private static void loseAllButThreeNodes(LogCluster cluster) {
        List<String> lostIds = cluster.getNodeIds().stream().skip(3).toList();
        lostIds.forEach(nodeId -> cluster.getHost(nodeId).killProcess());
        cluster.runForMs(2_000);
        for (int shardId = 1; shardId <= FakeCoordinator.CHANGELOG_SHARD; shardId++) {
            cluster.getCoordinator()
                    .updateShard(shardId, "log0", cluster.getNodeIds().subList(0, 3), lostIds);
        }
        cluster.runForMs(15_000);
    }

    @Test
    void minorityThatStartedWithAWrongClockChangesNothingAfterOtherNodesAreLost() {
        LogCluster cluster = createCluster(5);
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).killProcess());
        cluster.getNodeIds()
                .forEach(nodeId -> restartNode(cluster, nodeId, nodeId.compareTo("log2") < 0 ? STEP : Duration.ZERO));
        cluster.awaitHealthy();
        loseAllButThreeNodes(cluster);

        assertAppendTimes(cluster, Duration.ZERO, 2);
        assertThat(cluster.readValues(INPUT_TOPIC, 0)).hasSize(100);
    }

    @ParameterizedTest
    @CsvSource({"220, 0", "60, 160"})
    void delayedFirstReportLeavesNoErrorInTheClockOfARestartedNode(long peerPauseMs, long localPauseMs) {
        LogCluster cluster = createCluster(3);
        cluster.getHost("log2").pauseProcess();
        cluster.getHost("log1").pauseProcess();
        cluster.getHost("log0").killProcess();
        cluster.getHost("log0").setClockOffset(STEP);
        cluster.getHost("log0").restartProcess();
        cluster.runForMs(peerPauseMs);
        cluster.getHost("log0").pauseProcess();
        cluster.getHost("log1").resumeProcess();
        cluster.runForMs(localPauseMs);
        cluster.getHost("log0").resumeProcess();
        cluster.runForMs(1_000);

        assertThat(cluster.getCoordinator().getHeartbeat("log0").clockErrorMs() - STEP.toMillis())
                .isBetween(-30L, 30L);
    }

    @Test
    void minorityThatHasDriftedChangesNothingWhileTheOthersAreSilent() {
        LogCluster cluster = createCluster(5);
        for (int driftMs = 400; driftMs <= 20_000; driftMs += 400) {
            stepClocks(cluster, 2, Duration.ofMillis(driftMs));
            cluster.runForMs(200);
        }
        cluster.getNodeIds()
                .subList(2, 5)
                .forEach(nodeId -> cluster.getHost(nodeId).pauseProcess());
        cluster.runForMs(15_000);

        assertThat(cluster.getCoordinator().getHeartbeat("log0").clockErrorMs()).isBetween(19_900L, 20_100L);
    }

    /** The coordinator's clock is as wrong as that of log0. */
    private static LogCluster startTwoNodesThatDisagree(Duration error) {
        LogCluster cluster = createCluster(3);
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).killProcess());
        cluster.getHost("coordinator").setClockOffset(error);
        cluster.runForMs(2_000);
        restartNode(cluster, "log0", error);
        restartNode(cluster, "log1", Duration.ZERO);
        cluster.runForMs(2_000);
        for (int shardId = 1; shardId <= FakeCoordinator.CHANGELOG_SHARD; shardId++) {
            cluster.getCoordinator().updateShard(shardId, "log0", cluster.getNodeIds(), List.of("log2"));
        }
        cluster.runForMs(2_000);
        return cluster;
    }

    @Test
    void earlierClockCountsWhileNoMajorityAgrees() {
        LogCluster cluster = startTwoNodesThatDisagree(STEP);

        assertAppendTimes(cluster, Duration.ZERO, 15);
        assertThat(cluster.readValues(INPUT_TOPIC, 0)).hasSize(100);
    }

    @Test
    void producersWaitWhileTheEarlierClockIsWrong() {
        LogCluster cluster = startTwoNodesThatDisagree(STEP.negated());
        assertThat(produceBatch(cluster, Duration.ZERO).status()).isEqualTo(Status.NOT_LEADER);

        cluster.getHost("log0").setClockOffset(Duration.ZERO);
        retryUntilAppended(cluster, Duration.ZERO);

        assertAppendTimes(cluster, Duration.ZERO, 2);
    }

    @Test
    void correctionOfTheEarlierClockDeletesNothingThatWasAppendedUnderIt() {
        LogCluster cluster = startTwoNodesThatDisagree(STEP.negated());
        assertThat(produceBatch(cluster, STEP.multipliedBy(-2)).status()).isEqualTo(Status.NOT_LEADER);
        assertThat(produceBatch(cluster, STEP.negated()).status()).isEqualTo(Status.OK);

        cluster.getHost("log0").killProcess();
        restartNode(cluster, "log0", Duration.ZERO);
        cluster.runForMs(5_000);
        cluster.getCoordinator().appointLeader(1, "log1");
        cluster.runForMs(20_000);

        assertThat(cluster.readValues(INPUT_TOPIC, 1)).hasSize(1);
    }

    /** If the coordinator shares the wrong clock, only the producer confirms the right one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deadNodeWithoutDataDoesNotLetOneClockOutvoteTwo(boolean isCoordinatorWrong) {
        LogCluster cluster = createCluster(4);
        cluster.getHost("coordinator").setClockOffset(isCoordinatorWrong ? STEP.negated() : Duration.ZERO);
        List<String> survivorIds = cluster.getNodeIds().subList(0, 3);
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).killProcess());
        cluster.runForMs(2_000);
        for (int shardId = 1; shardId <= FakeCoordinator.CHANGELOG_SHARD; shardId++) {
            cluster.getCoordinator().updateShard(shardId, "log1", survivorIds, List.of("log3"));
        }
        survivorIds.forEach(
                nodeId -> restartNode(cluster, nodeId, nodeId.equals("log0") ? STEP.negated() : Duration.ZERO));
        cluster.runForMs(5_000);

        assertAppendTimes(cluster, Duration.ZERO, 2);
    }

    /** Restarts only the three nodes that have replicas. The first {@code wrongCount} of them are {@code STEP} ahead. */
    private static LogCluster restartNodesWithData(int nodeCount, int wrongCount) {
        LogCluster cluster = createCluster(nodeCount);
        loseAllButThreeNodes(cluster);
        List<String> survivorIds = cluster.getNodeIds().subList(0, 3);
        survivorIds.forEach(nodeId -> cluster.getHost(nodeId).killProcess());
        for (int index = 0; index < survivorIds.size(); index++) {
            restartNode(cluster, survivorIds.get(index), index < wrongCount ? STEP : Duration.ZERO);
        }
        cluster.runForMs(15_000);
        return cluster;
    }

    private static void startNodesWithoutData(LogCluster cluster) {
        cluster.getNodeIds().stream().skip(3).forEach(nodeId -> restartNode(cluster, nodeId, Duration.ZERO));
        cluster.runForMs(5_000);
    }

    private static void retryUntilAppended(LogCluster cluster, Duration producerOffset) {
        for (int retryCount = 0; produceBatch(cluster, producerOffset).status() != Status.OK; retryCount++) {
            assertThat(retryCount).isLessThan(150);
            cluster.runForMs(100);
        }
    }

    @ParameterizedTest
    @CsvSource({"5, 2", "7, 3"})
    void minorityWithAWrongClockDeletesNothingBeforeNodesWithoutDataStart(int nodeCount, int wrongCount) {
        LogCluster cluster = restartNodesWithData(nodeCount, wrongCount);
        assertThat(cluster.readValues(INPUT_TOPIC, 0)).hasSize(100);

        startNodesWithoutData(cluster);

        assertAppendTimes(cluster, Duration.ZERO, 2);
        assertThat(cluster.readValues(INPUT_TOPIC, 0)).hasSize(100);
    }

    @Test
    void producersOfTheEarliestClockKeepItAgainstThoseOfMostNodesThatAnswer() {
        LogCluster cluster = restartNodesWithData(5, 2);
        for (int second = 0; second < 20; second++) {
            assertThat(produceBatch(cluster, STEP).status()).isEqualTo(Status.NOT_LEADER);
            assertAppendTimes(cluster, Duration.ZERO, 1);
        }
    }

    @ParameterizedTest
    @CsvSource({"5, 2", "7, 3"})
    void clockThatOnlyProducersConfirmServesAndDeletesNothing(int nodeCount, int wrongCount) {
        LogCluster cluster = restartNodesWithData(nodeCount, wrongCount);
        retryUntilAppended(cluster, STEP);
        assertAppendTimes(cluster, STEP, 5);
        startNodesWithoutData(cluster);
        cluster.runForMs(15_000);

        assertThat(cluster.readValues(INPUT_TOPIC, 0)).hasSize(100);
    }

    /** The oldest batch of a producer's queue blocks those with current timestamps. */
    @ParameterizedTest
    @ValueSource(ints = {0, -48})
    void backlogIsAcceptedWhileHalfOfTheNodesAreDown(int errorHours) {
        LogCluster cluster = createCluster(6);
        loseAllButThreeNodes(cluster);
        List<String> survivorIds = cluster.getNodeIds().subList(0, 3);
        survivorIds.forEach(nodeId -> cluster.getHost(nodeId).killProcess());
        cluster.runForMs(50_000);
        survivorIds.forEach(
                nodeId -> restartNode(cluster, nodeId, Duration.ofHours(nodeId.equals("log1") ? errorHours : 0)));
        cluster.runForMs(5_000);

        assertThat(produceBatch(cluster, Duration.ofSeconds(-55)).status()).isEqualTo(Status.OK);
        assertAppendTimes(cluster, Duration.ZERO, 2);
    }

    @Test
    void coordinatorThatSharesAMinoritysWrongClockLetsItDeleteNothing() {
        LogCluster cluster = restartNodesWithData(7, 3);
        cluster.getHost("coordinator").setClockOffset(STEP);
        cluster.runForMs(15_000);

        assertThat(cluster.readValues(INPUT_TOPIC, 0)).hasSize(100);
    }

    @Test
    void retentionWithoutAMajorityCountsTheTimeSinceTheStart() {
        LogCluster cluster = restartNodesWithData(7, 0);
        cluster.getCoordinator().setRetention(Duration.ofSeconds(30), TopicInfo.UNLIMITED);
        assertAppendTimes(cluster, Duration.ZERO, 5);
        assertThat(cluster.readValues(INPUT_TOPIC, 0)).hasSize(100);

        cluster.runForMs(20_000);

        assertThat(cluster.readValues(INPUT_TOPIC, 0)).isEmpty();
    }

    @Test
    void retentionCountsTheTimeBeforeTheStartButNoStepOnceAMajorityAgrees() {
        LogCluster cluster = restartNodesWithData(7, 3);
        cluster.getCoordinator().setRetention(Duration.ofMinutes(1), TopicInfo.UNLIMITED);
        retryUntilAppended(cluster, STEP);

        restartNode(cluster, "log3", STEP);
        cluster.runForMs(10_000);
        assertThat(cluster.readValues(INPUT_TOPIC, 0)).hasSize(100);

        // The nodes have run for under a minute since their start.
        cluster.runForMs(30_000);

        assertThat(cluster.readValues(INPUT_TOPIC, 0)).isEmpty();
    }

    @Test
    void sharedStepThatIsReversedLeavesAppendTimesInTheFuture() throws Exception {
        LogCluster cluster = createCluster(3);
        stepClocks(cluster, 3, STEP);
        while (produceBatch(cluster, STEP).status() != Status.OK) {
            cluster.runForMs(100);
        }
        stepClocks(cluster, 3, Duration.ZERO);
        assertAppendTimeInTheFuture(cluster);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void wrongClockOfAStartWithHalfOfTheNodesLeavesAppendTimesInTheFuture(boolean sharedByCoordinator)
            throws Exception {
        LogCluster cluster = restartNodesWithData(6, 3);
        cluster.getHost("coordinator").setClockOffset(sharedByCoordinator ? STEP : Duration.ZERO);
        cluster.runForMs(15_000);
        retryUntilAppended(cluster, sharedByCoordinator ? Duration.ZERO : STEP);

        cluster.getHost("coordinator").setClockOffset(Duration.ZERO);
        stepClocks(cluster, 3, Duration.ZERO);
        startNodesWithoutData(cluster);
        assertAppendTimeInTheFuture(cluster);
    }

    /** Requires that all clocks are right again. */
    private static void assertAppendTimeInTheFuture(LogCluster cluster) throws Exception {
        for (int second = 0; second < 60; second++) {
            produceBatch(cluster, Duration.ZERO);
            cluster.runForMs(1_000);
        }

        long errorMs = produceBatch(cluster, Duration.ZERO).appendTimeMs()
                - cluster.getSimulator().getCurrentTimeMs();
        assertThat(errorMs).as("append time error").isGreaterThan(STEP.toMillis() / 2);
        KnownIssue.expectFailure(
                "K2",
                "append time error",
                () -> assertThat(errorMs).as("append time error").isLessThan(1_000));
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
