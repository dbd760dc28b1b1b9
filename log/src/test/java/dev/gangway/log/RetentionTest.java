package dev.gangway.log;

import static dev.gangway.log.fixture.FakeCoordinator.INPUT_TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.protocol.cluster.RetentionPin;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.simulatedruntime.SimulatedDisk;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RetentionTest {
    private static RetentionPin createPin(long offset) {
        return new RetentionPin("job", INPUT_TOPIC, new long[] {offset, 0, 0, 0}, 0);
    }

    private static long getStartOffset(LogCluster cluster) {
        return cluster.getOffsetRange(INPUT_TOPIC, 0).startOffset();
    }

    @Test
    void deletesByTimeButNotWhatJobPins() {
        LogCluster cluster = new LogCluster(5);
        cluster.getCoordinator().setPins(createPin(100));
        cluster.getCoordinator().setRetention(Duration.ofSeconds(5), TopicInfo.UNLIMITED);
        cluster.produceBatches(0, 200);
        cluster.runForMs(2_000);
        assertThat(getStartOffset(cluster)).isZero();

        cluster.runForMs(6_000);
        assertThat(getStartOffset(cluster)).isBetween(50L, 100L);
        assertThat(cluster.readPartition("log0", INPUT_TOPIC, 0, 0).status()).isEqualTo(Status.OFFSET_OUT_OF_RANGE);

        cluster.getCoordinator().setPins();
        cluster.runForMs(2_000);
        assertThat(getStartOffset(cluster)).isEqualTo(200);
        assertThat(listSpareFiles(cluster, "log0")).hasSize(2);
        cluster.runForMs(10_000);
        assertThat(cluster.getNodeIds())
                .allSatisfy(nodeId ->
                        assertThat(cluster.readSegmentFiles(nodeId, 1)).hasSize(1));
        cluster.produceBatches(0, 1);
    }

    /** Each new leader stores a fault report, and those fill segments without records. */
    @Test
    void reportsTheDeletionOfLogEventsAfterTheLastRecord() {
        LogCluster cluster = new LogCluster(5, 3, config -> config.withSegmentBytes(1_000));
        cluster.getCoordinator().setRetention(Duration.ofSeconds(5), TopicInfo.UNLIMITED);
        cluster.produceBatches(0, 1);
        long recordMs = cluster.getSimulator().getCurrentTimeMs();
        assertThat(resolveOffsets(cluster, recordMs).eventsDeletedThroughMs()).isZero();
        for (int index = 0; index < 30; index++) {
            cluster.getCoordinator().appointLeader(1, "log" + index % 3);
            cluster.runForMs(1_000);
        }
        long lastReportMs = cluster.getSimulator().getCurrentTimeMs();
        cluster.runForMs(60_000);
        cluster.produceBatches(0, 1);

        LogResponse.Offsets offsets = resolveOffsets(cluster, recordMs + 1_000);
        assertThat(offsets.deletedThroughMs()).isBetween(recordMs - 1_000, recordMs);
        assertThat(offsets.eventsDeletedThroughMs()).isBetween(recordMs + 15_000, lastReportMs);
    }

    private static LogResponse.Offsets resolveOffsets(LogCluster cluster, long timeMs) {
        LogRequest request = new LogRequest.ResolveOffsets(1, 1, INPUT_TOPIC, 0, new int[] {0}, timeMs);
        return (LogResponse.Offsets)
                cluster.sendRequest(1, request, Unpooled.EMPTY_BUFFER).response();
    }

    private static List<String> listSpareFiles(LogCluster cluster, String nodeId) {
        return cluster.readSegmentFiles(nodeId, 1).keySet().stream()
                .filter(path -> path.contains("spare"))
                .toList();
    }

    @Test
    void staleBytesOfRecycledFileAreNoEntriesAfterPowerLoss() {
        LogCluster cluster = new LogCluster(10);
        cluster.getCoordinator().setRetention(Duration.ofDays(1), 100_000);
        cluster.produceBatches(0, 300);
        cluster.runForMs(3_000);
        long endOffset = 300;
        for (; listSpareFiles(cluster, "log0").size() == 2; endOffset++) {
            cluster.produceBatches(0, 1);
        }
        assertThat(endOffset).isGreaterThan(300);
        long sizeBytes = cluster.getHost("log0").getDisk().getUsedBytes();
        cluster.produceBatches(0, 2);
        assertThat(cluster.getHost("log0").getDisk().getUsedBytes()).isLessThan(sizeBytes + 1_000);

        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).cutPower());
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).restartProcess());
        cluster.awaitHealthy();
        cluster.produceBatches(0, 1);
        assertThat(cluster.readValues(INPUT_TOPIC, 0))
                .isEqualTo(LongStream.range(getStartOffset(cluster), endOffset + 3)
                        .boxed()
                        .toList());
    }

    @Test
    void replicaBehindLeadersStartCatchesUpAndReportsSameOffsets() {
        LogCluster cluster = new LogCluster(6);
        cluster.getCoordinator().setRetention(Duration.ofDays(1), 100_000);
        cluster.produceBatches(0, 20);
        cluster.getHost("log2").killProcess();
        cluster.produceBatches(0, 400);
        cluster.runForMs(3_000);
        assertThat(cluster.getCoordinator().findReport("log0", 1).sizeBytes()).isBetween(100_000L, 125_000L);

        cluster.getHost("log2").restartProcess();
        cluster.awaitHealthy();
        List<Long> values = cluster.readValues(INPUT_TOPIC, 0);
        cluster.getCoordinator().appointLeader(1, "log2");
        cluster.awaitHealthy();
        assertThat(cluster.readValues(INPUT_TOPIC, 0))
                .isEqualTo(values)
                .startsWith(getStartOffset(cluster))
                .endsWith(419L);
    }

    @Test
    void diskFilledByAnotherProgramRefusesProducersAndDeletesNothing() {
        LogCluster cluster = new LogCluster(8);
        cluster.produceBatches(0, 100);
        for (String nodeId : cluster.getNodeIds()) {
            SimulatedDisk disk = cluster.getHost(nodeId).getDisk();
            disk.writeFile("ballast", new byte[1 << 20]);
            disk.setTotalBytes(disk.getUsedBytes() + 20_000);
            cluster.getHost(nodeId).restartProcess();
        }
        cluster.awaitHealthy();
        cluster.runForMs(2_000);

        assertThat(cluster.produceBatch(1, 0, TestBatches.createBatch(-1, -1, -1, 1, 0, 0, 0))
                        .status())
                .isEqualTo(Status.NO_SPACE);
        assertThat(cluster.readValues(INPUT_TOPIC, 0)).hasSize(100);
    }

    @Test
    void oneEmptyReplicaWithFullDiskNeitherTrimsNorRefuses() {
        LogCluster cluster = new LogCluster(9);
        cluster.produceBatches(0, 100);
        cluster.getHost("log2").killProcess();
        cluster.getHost("log2").getDisk().eraseFiles();
        cluster.getHost("log2").getDisk().setFull(true);
        cluster.getHost("log2").restartProcess();
        cluster.runForMs(3_000);

        cluster.produceBatches(0, 1);
        assertThat(cluster.readValues(INPUT_TOPIC, 0)).hasSize(101);
    }
}
