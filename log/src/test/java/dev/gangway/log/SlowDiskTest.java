package dev.gangway.log;

import static dev.gangway.log.fixture.FakeCoordinator.INPUT_TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.simulatedruntime.SimulatedDisk;
import dev.gangway.testsupport.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer sends a batch to shard 1, which {@code log0} leads, in every 10 ms. All times are simulated. */
class SlowDiskTest {
    private static final int SEND_INTERVAL_MS = 10;

    private final List<Long> latenciesMs = new ArrayList<>();
    private final Map<Long, Long> acknowledgedValuesByOffset = new TreeMap<>();
    private LogCluster cluster;
    private long sentCount;

    private void startCluster(long seed, int segmentBytes) {
        cluster = new LogCluster(seed, 3, config -> config.withSegmentBytes(segmentBytes));
    }

    private SimulatedDisk getDisk(String nodeId) {
        return cluster.getHost(nodeId).getDisk();
    }

    private void produceForMs(long durationMs, int batchBytes) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += SEND_INTERVAL_MS) {
            long value = sentCount++;
            long sendMs = cluster.getSimulator().getCurrentTimeMs();
            cluster.callService(
                    cluster.getLeader(1),
                    service -> TestBatches.appendBatch(
                            service,
                            1,
                            INPUT_TOPIC,
                            0,
                            TestBatches.createBatch(-1, -1, -1, 1, 0, value, batchBytes),
                            result -> {
                                if (result.status() == Status.OK) {
                                    latenciesMs.add(cluster.getSimulator().getCurrentTimeMs() - sendMs);
                                    assertThat(acknowledgedValuesByOffset.put(result.baseOffset(), value))
                                            .isNull();
                                }
                            }));
            cluster.runForMs(SEND_INTERVAL_MS);
        }
    }

    /** A sync takes 44 ms, and the move of a spare file 40. An append should wait only for the running sync and its own. */
    @ParameterizedTest(name = "startsSegments={0}")
    @ValueSource(booleans = {true, false})
    void recycledSegmentDelaysNoAppend(boolean startsSegments) throws Exception {
        startCluster(1, startsSegments ? 16 << 10 : 1 << 20);
        cluster.getCoordinator().setRetention(Duration.ofSeconds(startsSegments ? 2 : 3_600), TopicInfo.UNLIMITED);
        cluster.getNodeIds().forEach(nodeId -> getDisk(nodeId).setLatency(Duration.ofMillis(4), Duration.ofMillis(4)));
        produceForMs(10_000, 100);
        cluster.runForMs(1_000);

        assertThat(latenciesMs).hasSize((int) sentCount);
        long maxLatencyMs = Collections.max(latenciesMs);
        KnownIssue.expectFailureIf(
                startsSegments,
                "segment-start-delay",
                "maxLatencyMs",
                () -> assertThat(maxLatencyMs).as("maxLatencyMs").isLessThanOrEqualTo(2 * 44 + 10));
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 8);
    }

    /** Segments are small and recycled, so that many faults meet the move of a spare file. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void acknowledgedBatchesSurviveFaultsWhileSegmentsAreRecycled(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        startCluster(seed, 16 << 10);
        cluster.getCoordinator().setRetention(Duration.ofSeconds(2), TopicInfo.UNLIMITED);
        for (int round = 0; round < 3; round++) {
            cluster.getNodeIds()
                    .forEach(nodeId -> getDisk(nodeId).setLatency(Duration.ofMillis(1), Duration.ofMillis(5)));
            produceForMs(3_000 + random.nextInt(1_000), 1_000);
            for (String nodeId : cluster.getNodeIds()) {
                if (random.nextInt(3) == 0) {
                    getDisk(nodeId).failNextSync("shards/1/.*/log");
                }
            }
            produceForMs(random.nextInt(100), 1_000);
            for (String nodeId : cluster.getNodeIds()) {
                if (random.nextBoolean()) {
                    cluster.getHost(nodeId).cutPower();
                } else {
                    cluster.getHost(nodeId).killProcess();
                }
                getDisk(nodeId).clearFaults();
            }
            cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).restartProcess());
            cluster.awaitHealthy();
            assertRetainedBatchesAreIntact();
        }
    }

    private void assertRetainedBatchesAreIntact() {
        Map<Long, Long> valuesByOffset = new TreeMap<>();
        cluster.readAll(INPUT_TOPIC, 0).forEach(batch -> valuesByOffset.put(batch.baseOffset(), batch.value()));
        long startOffset = cluster.getOffsetRange(INPUT_TOPIC, 0).startOffset();
        acknowledgedValuesByOffset.keySet().removeIf(offset -> offset < startOffset);
        assertThat(acknowledgedValuesByOffset).isNotEmpty();
        assertThat(valuesByOffset).containsAllEntriesOf(acknowledgedValuesByOffset);
    }
}
