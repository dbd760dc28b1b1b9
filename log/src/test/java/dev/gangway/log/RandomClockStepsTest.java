package dev.gangway.log;

import static dev.gangway.log.fixture.FakeCoordinator.INPUT_TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.log.storage.Envelope;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.testsupport.KnownIssue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention by time counts only time that a monotonic clock has measured, whatever the wall clocks show. */
class RandomClockStepsTest {
    private static final int ACTION_COUNT = 8;
    private static final int INITIAL_RECORD_COUNT = 10;

    static LongStream listSeeds() {
        return LongStream.range(0, 12);
    }

    private static LogCluster createCluster(long seed, int nodeCount, Duration retention) {
        LogCluster cluster = new LogCluster(seed, nodeCount, Function.identity());
        cluster.getCoordinator().setRetention(retention, TopicInfo.UNLIMITED);
        cluster.produceBatches(0, INITIAL_RECORD_COUNT);
        return cluster;
    }

    private static void restartNodes(LogCluster cluster, List<String> nodeIds, long downtimeMs) {
        nodeIds.forEach(nodeId -> cluster.getHost(nodeId).killProcess());
        cluster.runForMs(downtimeMs);
        nodeIds.forEach(nodeId -> cluster.getHost(nodeId).restartProcess());
    }

    private static void setClockOffsets(LogCluster cluster, List<String> hostIds, Duration offset) {
        hostIds.forEach(hostId -> cluster.getHost(hostId).setClockOffset(offset));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void noSequenceOfStepsRestartsAndLeaderChangesDeletesARecordEarly(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        LogCluster cluster = createCluster(seed, 1 + 2 * random.nextInt(3), Duration.ofHours(1));
        Duration offset = Duration.ZERO;
        int acknowledgedCount = 0;
        for (int actionIndex = 0; actionIndex < ACTION_COUNT; actionIndex++) {
            List<String> nodeIds = random.nextBoolean()
                    ? cluster.getNodeIds()
                    : cluster.getNodeIds().stream()
                            .filter(nodeId -> random.nextBoolean())
                            .toList();
            if (random.nextBoolean()) {
                offset = Duration.ofDays(random.nextInt(-3, 6));
                setClockOffsets(cluster, nodeIds, offset);
                setClockOffsets(cluster, random.nextBoolean() ? List.of("coordinator") : List.of(), offset);
                cluster.runForMs(random.nextInt(2) * 1_000L);
            }
            switch (random.nextInt(4)) {
                case 0 -> restartNodes(cluster, nodeIds, random.nextInt(2_000));
                case 1 -> {
                    nodeIds.forEach(nodeId -> cluster.getHost(nodeId).cutPower());
                    nodeIds.forEach(nodeId -> cluster.getHost(nodeId).restartProcess());
                }
                case 2 ->
                    cluster.getCoordinator()
                            .appointLeader(
                                    1,
                                    "log"
                                            + random.nextInt(Math.min(
                                                    3, cluster.getNodeIds().size())));
                default -> {}
            }
            cluster.runForMs(2_000);
            for (int remainingCount = random.nextInt(2) * 13; remainingCount > 0; remainingCount--) {
                long timestampMs = cluster.getSimulator().getCurrentTimeMs() + offset.toMillis();
                Status status = cluster.produceBatch(1, 1, TestBatches.createBatch(-1, -1, -1, 1, timestampMs, 0, 0))
                        .status();
                acknowledgedCount += status == Status.OK ? 1 : 0;
                cluster.runForMs(1_000);
            }
        }
        cluster.runForMs(8_000);

        assertThat(cluster.readValues(INPUT_TOPIC, 0)).hasSize(INITIAL_RECORD_COUNT);
        assertThat(cluster.readValues(INPUT_TOPIC, 1)).hasSizeGreaterThanOrEqualTo(acknowledgedCount);
    }

    @Test
    void smallStepsDoNotAccumulate() {
        LogCluster cluster = createCluster(1, 3, Duration.ofMinutes(1));
        for (int offsetMs = 400; offsetMs <= 120_000; offsetMs += 400) {
            setClockOffsets(cluster, cluster.getNodeIds(), Duration.ofMillis(offsetMs));
            cluster.runForMs(100);
        }
        cluster.runForMs(15_000);

        assertThat(cluster.readValues(INPUT_TOPIC, 0)).hasSize(INITIAL_RECORD_COUNT);
    }

    @Test
    void moreStepsThanTheFileHoldsDeleteNothing() {
        LogCluster cluster = createCluster(1, 1, Duration.ofHours(1));
        for (int offsetDays = 1; offsetDays <= 70; offsetDays++) {
            setClockOffsets(cluster, cluster.getNodeIds(), Duration.ofDays(offsetDays));
            restartNodes(cluster, cluster.getNodeIds(), 0);
            cluster.runForMs(1_000);
        }
        cluster.runForMs(8_000);

        assertThat(cluster.readValues(INPUT_TOPIC, 0)).hasSize(INITIAL_RECORD_COUNT);
    }

    /** Each run of the log lasts {@code uptimeMs}, and is followed by a step. */
    private static void runWithSteps(LogCluster cluster, int stepCount, long uptimeMs) {
        for (int index = 0; index < stepCount; index++) {
            cluster.runForMs(uptimeMs);
            restartNodes(cluster, cluster.getNodeIds(), 1_000);
        }
        cluster.awaitHealthy();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void shortRunsCountAfterLongerOnesHaveFilledTheFile(int nodeCount) {
        LogCluster cluster = createCluster(1, nodeCount, Duration.ofSeconds(40));
        runWithSteps(cluster, 64, 11_000);
        cluster.produceBatches(0, INITIAL_RECORD_COUNT);
        runWithSteps(cluster, 5, 6_000);
        assertThat(cluster.readValues(INPUT_TOPIC, 0)).hasSize(INITIAL_RECORD_COUNT);

        runWithSteps(cluster, 7, 6_000);

        assertThat(cluster.readValues(INPUT_TOPIC, 0)).isEmpty();
    }

    @Test
    void retentionThatSpansMoreStepsThanTheFileHoldsEnds() throws Exception {
        LogCluster cluster = createCluster(1, 1, Duration.ofMinutes(7));
        runWithSteps(cluster, 100, 6_000);

        KnownIssue.expectFailure(
                "retention-spans-over-62-steps",
                "expired records",
                () -> assertThat(cluster.readValues(INPUT_TOPIC, 0))
                        .as("expired records")
                        .isEmpty());
    }

    /** Release 0.6.0 stores the accounted times of all nodes as empty steps, newest first, and never advances them. */
    @Test
    void timeOnTheFormerReleaseCountsAfterAnotherUpgrade() {
        LogCluster cluster = createCluster(1, 3, Duration.ofMinutes(1));
        long downgradeMs = cluster.getSimulator().getCurrentTimeMs();
        ByteBuf data = Unpooled.buffer().writeZero(Envelope.HEADER_BYTES);
        LongStream.of(downgradeMs + 8_000, downgradeMs + 4_000, downgradeMs)
                .forEach(timeMs -> data.writeLong(timeMs).writeLong(timeMs));
        Envelope.sealBuffer(data);
        cluster.runForMs(40_000);
        for (String nodeId : cluster.getNodeIds()) {
            SimulatedHost host = cluster.getHost(nodeId);
            host.killProcess();
            host.getDisk().writeFile("clock-steps", ByteBufUtil.getBytes(data));
            host.restartProcess();
            cluster.awaitHealthy();
        }
        assertThat(cluster.readValues(INPUT_TOPIC, 0)).hasSize(INITIAL_RECORD_COUNT);

        cluster.runForMs(downgradeMs + 70_000 - cluster.getSimulator().getCurrentTimeMs());

        assertThat(cluster.readValues(INPUT_TOPIC, 0)).isEmpty();
    }

    /** log2 is down for most of the retention, and returns alone or in a restart of all nodes. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void downtimeOfOneNodeCounts(boolean restartsAll) {
        LogCluster cluster = createCluster(1, 3, Duration.ofMinutes(1));
        cluster.getHost("log2").killProcess();
        cluster.runForMs(50_000);
        restartNodes(cluster, restartsAll ? cluster.getNodeIds() : List.of("log2"), 0);
        cluster.awaitHealthy();
        cluster.getCoordinator().appointLeader(1, "log2");
        cluster.runForMs(25_000);

        assertThat(cluster.readValues(INPUT_TOPIC, 0)).isEmpty();
    }
}
