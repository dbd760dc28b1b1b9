package dev.gangway.log;

import static dev.gangway.log.fixture.FakeCoordinator.INPUT_TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.FakeCoordinator;
import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.node.PartitionService.ProduceResult;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.log.storage.Entries;
import dev.gangway.log.storage.EntryType;
import dev.gangway.log.storage.Envelope;
import dev.gangway.log.storage.NodeMetadata;
import dev.gangway.protocol.cluster.ShardReport;
import dev.gangway.protocol.wire.VersionRange;
import dev.gangway.simulatedruntime.SimulatedDisk;
import dev.gangway.simulatedruntime.SimulatedHost;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Uses shard 1, which log0 leads at first. */
class RecoveryTest {
    private static final int FORMAT_VERSION_OF_0_6_0 = 6;

    private final LogCluster cluster = new LogCluster(4);
    private final FakeCoordinator coordinator = cluster.getCoordinator();

    private void assertValues(int count) {
        assertThat(cluster.readValues(INPUT_TOPIC, 0))
                .isEqualTo(LongStream.range(0, count).boxed().toList());
    }

    private void assertIdenticalReplicas() {
        cluster.runForMs(1_000);
        for (String nodeId : coordinator.getShard(1).replicas()) {
            assertThat(cluster.readSegmentFiles(nodeId, 1))
                    .isEqualTo(cluster.readSegmentFiles(cluster.getLeader(1), 1));
        }
    }

    @Test
    void oldDiskDoesNotVote() {
        cluster.produceBatches(0, 5);
        SimulatedDisk.Snapshot oldDisk = cluster.getHost("log1").getDisk().takeSnapshot();
        cluster.getSimulator().getNetwork().cutLink(cluster.getHost("log0"), cluster.getHost("log2"));
        cluster.produceBatches(0, 30);
        cluster.getHost("log0").cutPower();
        cluster.getHost("log1").killProcess();
        cluster.getHost("log1").getDisk().restoreSnapshot(oldDisk);
        cluster.getHost("log1").restartProcess();
        cluster.runForMs(1_200);

        assertThat(cluster.getOffsetRange(INPUT_TOPIC, 0).status()).isEqualTo(Status.NOT_LEADER);
        assertThat(coordinator.findReport(cluster.getLeader(1), 1).detail()).contains("waiting for log0");

        cluster.getSimulator().getNetwork().healAllLinks();
        cluster.getHost("log0").restartProcess();
        cluster.awaitHealthy();
        assertValues(35);
        assertIdenticalReplicas();
    }

    @Test
    void acknowledgesOnlyAfterMajorityHasSynced() {
        cluster.getHost("coordinator").pauseProcess();
        cluster.getHost("log0").getDisk().setHung(true);
        cluster.produceBatches(0, 3);

        cluster.getHost("log1").getDisk().setHung(true);
        List<ProduceResult> results = new ArrayList<>();
        cluster.callService(
                "log0",
                service -> TestBatches.appendBatch(
                        service, 1, INPUT_TOPIC, 0, TestBatches.createBatch(-1, -1, -1, 1, 0, 3, 0), results::add));
        cluster.runForMs(1_000);
        assertThat(results).isEmpty();
        assertValues(3);

        cluster.getHost("log1").getDisk().setHung(false);
        cluster.runForMs(100);
        assertThat(results).extracting(ProduceResult::status).containsExactly(Status.OK);
    }

    @Test
    void reportsHungAndFailedDisks() {
        cluster.getHost("log2").getDisk().setHung(true);
        cluster.produceBatches(0, 1);
        cluster.runForMs(1_000);
        assertThat(coordinator.findReport("log2", 1).stalledMs()).isGreaterThan(800);

        cluster.getHost("log2").getDisk().setFailureProbability(1);
        cluster.getHost("log2").getDisk().setHung(false);
        cluster.produceBatches(0, 30);
        cluster.runForMs(3_000);
        assertThat(coordinator.findReport("log2", 1).state()).isEqualTo(ShardReport.State.FAILED);

        cluster.getHost("log2").getDisk().clearFaults();
        cluster.awaitHealthy();
        assertIdenticalReplicas();
    }

    @Test
    void electsWithoutAbandonedReplicaAndRebuildsItElsewhere() {
        cluster.produceBatches(0, 60);
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).cutPower());
        cluster.getHost("log0").restartProcess();
        cluster.getHost("log1").restartProcess();
        cluster.addNode();
        cluster.runForMs(3_000);
        assertThat(cluster.getOffsetRange(INPUT_TOPIC, 0).status()).isEqualTo(Status.NOT_LEADER);

        coordinator.updateShard(1, "log1", List.of("log0", "log1", "log2"), List.of("log2"));
        cluster.runForMs(500);
        cluster.produceBatches(0, 10);
        coordinator.updateShard(1, "log3", List.of("log0", "log1", "log3"), List.of());
        cluster.runForMs(1_000);
        assertValues(70);

        cluster.getHost("log2").restartProcess();
        cluster.awaitHealthy();
        assertIdenticalReplicas();
        assertThat(cluster.readSegmentFiles("log2", 1)).isEmpty();
    }

    @Test
    void truncatesDeposedLeadersUncommittedEntries() {
        cluster.produceBatches(0, 5);
        cluster.getSimulator().getNetwork().isolateHost(cluster.getHost("log0"));
        List<ProduceResult> results = new ArrayList<>();
        for (int index = 0; index < 30; index++) {
            cluster.callService(
                    "log0",
                    service -> TestBatches.appendBatch(
                            service,
                            1,
                            INPUT_TOPIC,
                            0,
                            TestBatches.createBatch(-1, -1, -1, 1, 0, -1, 900),
                            results::add));
        }
        cluster.runForMs(1_000);
        cluster.produceBatches(0, 5);
        cluster.getSimulator().getNetwork().healAllLinks();
        cluster.runForMs(3_000);

        assertThat(results).hasSize(30).allMatch(result -> result.status() == Status.NOT_LEADER);
        assertValues(10);
        assertIdenticalReplicas();
    }

    @ParameterizedTest
    @ValueSource(strings = {"log", "index"})
    void repairsEveryDamagedFileOfLeader(String fileName) {
        SimulatedDisk disk = cluster.getHost("log0").getDisk();
        cluster.produceBatches(0, 150);
        cluster.runForMs(500);
        cluster.readSegmentFiles("log0", 1).keySet().stream()
                .filter(path -> path.endsWith(fileName))
                .limit(5)
                .forEach(path ->
                        disk.corruptFile(path, fileName.equals("log") ? findBatchByte(disk.readFile(path)) : 300));

        assertValues(150);
        assertIdenticalReplicas();
    }

    /** A byte that a consumer reads. Only scrubbing finds damage in an entry's header. */
    private static int findBatchByte(byte[] segment) {
        ByteBuf entries = Unpooled.wrappedBuffer(segment);
        while (Entries.getType(Entries.readEntry(entries)) != EntryType.INPUT_BATCHES) {
            assertThat(entries.isReadable()).isTrue();
        }
        return entries.readerIndex() - 100;
    }

    @Test
    void scrubRepairsFollower() {
        cluster.produceBatches(0, 40);
        cluster.runForMs(500);
        cluster.getHost("log1").getDisk().corruptFile("shards/1/00000000000000000000/log");
        cluster.runForMs(61_000);
        assertIdenticalReplicas();
    }

    private static void setFormatVersion(SimulatedHost host, int version) {
        ByteBuf metadata =
                Unpooled.wrappedBuffer(host.getDisk().readFile("node.meta")).setByte(8, version);
        metadata.setInt(4, Envelope.computeCrc(metadata, 8, metadata.readableBytes() - 8));
        host.getDisk().writeFile("node.meta", metadata.array());
    }

    @Test
    void raisesFormatVersionOfOlderDirectoryBeforeAnyEntryIsWritten() {
        SimulatedHost host = cluster.getHost("log0");
        host.killProcess();
        setFormatVersion(host, 1);
        Map<String, ByteBuffer> files = cluster.readSegmentFiles("log0", 1);
        host.restartProcess();
        cluster.getSimulator()
                .runUntil(() -> !cluster.readSegmentFiles("log0", 1).equals(files), LogCluster.TIMEOUT);
        assertThat(host.getDisk().readFile("node.meta")[8]).isEqualTo((byte) NodeMetadata.FINALIZED_FORMAT_VERSION);
        cluster.awaitHealthy();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, FORMAT_VERSION_OF_0_6_0})
    void keepsFormatVersionOfFormerReleaseUntilTheFinalization(int storedVersion) {
        SimulatedHost host = cluster.getHost("log0");
        host.killProcess();
        setFormatVersion(host, storedVersion);
        coordinator.setClusterVersion(VersionRange.VERSION_8 - 1);
        host.restartProcess();
        cluster.awaitHealthy();
        cluster.produceBatches(0, 10);
        cluster.runForMs(1_000);
        assertThat(host.getDisk().readFile("node.meta")[8]).isEqualTo((byte) FORMAT_VERSION_OF_0_6_0);

        coordinator.setClusterVersion(VersionRange.VERSION_8);
        cluster.runForMs(1_000);

        assertThat(host.getDisk().readFile("node.meta")[8]).isEqualTo((byte) NodeMetadata.FINALIZED_FORMAT_VERSION);
    }

    @Test
    void refusesUnknownFormatVersionBeforeAnyWrite() {
        SimulatedHost host = cluster.getHost("log0");
        host.killProcess();
        setFormatVersion(host, 99);
        Map<String, ByteBuffer> files = cluster.readSegmentFiles("log0", 1);
        List<Throwable> errors = new ArrayList<>();
        host.setCrashListener(errors::add);

        host.restartProcess();
        cluster.runForMs(1_000);
        assertThat(errors)
                .singleElement()
                .satisfies(error -> assertThat(error).hasMessageContaining("formatVersion=99"));
        assertThat(cluster.readSegmentFiles("log0", 1)).isEqualTo(files);
    }
}
