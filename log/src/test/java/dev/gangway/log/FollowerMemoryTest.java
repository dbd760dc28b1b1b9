package dev.gangway.log;

import static dev.gangway.log.fixture.FakeCoordinator.INPUT_TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.node.LogNodeConfig;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.simulatedruntime.SimulatedDisk;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.SimulatedNetwork;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code log0} leads shard 1, and its follower {@code log2} has a small heap. */
class FollowerMemoryTest {
    private static final long HEAP_BYTES = 8 << 20;
    private static final int BATCH_BYTES = 100_000;
    private static final int BATCH_COUNT = 80;

    private LogCluster cluster;
    private SimulatedNetwork network;
    private SimulatedHost follower;

    private void startCluster(long seed, long leaderHeapBytes) {
        cluster = new LogCluster(
                seed,
                3,
                config -> config.withSegmentBytes(LogNodeConfig.DEFAULT_SEGMENT_BYTES)
                        .withHeapBytes(config.nodeId().equals("log2") ? HEAP_BYTES : leaderHeapBytes));
        cluster.getCoordinator().appointLeader(1, "log0");
        cluster.awaitHealthy();
        network = cluster.getSimulator().getNetwork();
        follower = cluster.getHost("log2");
    }

    private static ByteBuf createBatch(int offset) {
        return TestBatches.createBatch(-1, -1, -1, 1, 0, offset, BATCH_BYTES);
    }

    private void assertFollowerHasAllRecords() {
        cluster.getHost("log0").cutPower();
        cluster.getCoordinator().appointLeader(1, "log2");
        cluster.runForMs(5_000);
        assertThat(cluster.readValues(INPUT_TOPIC, 0))
                .isEqualTo(LongStream.range(0, BATCH_COUNT).boxed().toList());
    }

    /** A leader forgets the unsynced entries of a session when its connection is reset. */
    @ParameterizedTest
    @CsvSource({"1, 512, false", "2, 8, true", "3, 512, true"})
    void followerWithAHungDiskHoldsAPartOfItsOwnHeapAndThenCatchesUp(
            long seed, long leaderHeapMib, boolean resetsConnections) {
        startCluster(seed, leaderHeapMib << 20);
        SimulatedDisk disk = follower.getDisk();
        long initialBytes = disk.getUsedBytes();
        disk.setHung(true);
        for (int offset = 0; offset < BATCH_COUNT; offset++) {
            assertThat(cluster.produceBatch(1, 0, createBatch(offset)).status()).isEqualTo(Status.OK);
            if (resetsConnections) {
                network.resetConnections(cluster.getHost("log0"), follower);
                cluster.runForMs(120);
            }
        }

        // Without its leader, the follower writes only the entries that it held in memory.
        network.cutLink(cluster.getHost("log0"), follower);
        cluster.runForMs(100);
        disk.setHung(false);
        cluster.runForMs(2_000);
        assertThat(disk.getUsedBytes() - initialBytes).isBetween(HEAP_BYTES / 16, HEAP_BYTES / 3);

        network.healAllLinks();
        cluster.runForMs(3_000);
        assertThat(disk.getUsedBytes()).isGreaterThan((long) BATCH_COUNT * BATCH_BYTES);
        assertFollowerHasAllRecords();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void burstAboveTheBudgetOfANecessaryFollowerCommitsWithoutAnError(long seed) {
        startCluster(seed, LogNodeConfig.DEFAULT_HEAP_BYTES);
        cluster.getHost("log1").getDisk().setHung(true);
        follower.getDisk().setLatency(Duration.ofMillis(1), Duration.ofMillis(3));
        List<Status> statuses = new ArrayList<>();

        cluster.callService("log0", service -> {
            for (int offset = 0; offset < BATCH_COUNT; offset++) {
                TestBatches.appendBatch(
                        service, 1, INPUT_TOPIC, 0, createBatch(offset), result -> statuses.add(result.status()));
            }
        });
        cluster.runForMs(2_000);

        assertThat(statuses).hasSize(BATCH_COUNT).containsOnly(Status.OK);
        cluster.getHost("log1").getDisk().setHung(false);
        assertFollowerHasAllRecords();
    }
}
