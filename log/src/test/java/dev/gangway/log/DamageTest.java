package dev.gangway.log;

import static dev.gangway.log.fixture.FakeCoordinator.INPUT_TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.node.PartitionService.ProduceResult;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.protocol.cluster.RecoveryReport.Wait;
import dev.gangway.protocol.cluster.ShardReport;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.simulatedruntime.SimulatedDisk;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damaged, missing, old and empty files of shard 1, which log0 leads at first. */
class DamageTest {
    private LogCluster cluster = new LogCluster(4);

    private void createCluster(int nodeCount, int segmentBytes) {
        cluster = new LogCluster(
                4, nodeCount, config -> config.withSegmentBytes(segmentBytes).withCacheBytes(0));
    }

    private SimulatedDisk getDisk(String nodeId) {
        return cluster.getHost(nodeId).getDisk();
    }

    private List<String> listLogFiles(String nodeId) {
        return cluster.readSegmentFiles(nodeId, 1).keySet().stream()
                .filter(path -> path.endsWith("/log"))
                .toList();
    }

    private void deleteSegment(String nodeId, int segmentIndex) {
        List<String> paths = listLogFiles(nodeId);
        getDisk(nodeId)
                .deletePath(paths.get(Math.floorMod(segmentIndex, paths.size())).replace("/log", ""));
    }

    /** Stops all nodes, applies {@code damage} to each, and starts them. */
    private void restartCluster(Consumer<String> damage) {
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).cutPower());
        cluster.getNodeIds().forEach(damage);
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).restartProcess());
    }

    private void produceBatches(int count) {
        cluster.produceBatches(0, count);
        cluster.runForMs(1_000);
    }

    private void assertValues(long from, long to) {
        assertThat(cluster.readValues(INPUT_TOPIC, 0))
                .isEqualTo(LongStream.range(from, to).boxed().toList());
    }

    private void assertRepaired(int count) {
        cluster.awaitHealthy();
        assertValues(0, count);
        cluster.runForMs(6_000);
        for (String nodeId : cluster.getNodeIds()) {
            assertThat(cluster.readSegmentFiles(nodeId, 1)).isEqualTo(cluster.readSegmentFiles("log0", 1));
        }
    }

    private ShardReport awaitWait(Wait expected) {
        cluster.runForMs(5_000);
        cluster.getSimulator().runUntil(() -> findLeaderReport().recovery().waitsFor() == expected, LogCluster.TIMEOUT);
        return findLeaderReport();
    }

    private static boolean isFailed(ShardReport report) {
        return report != null && report.state() == ShardReport.State.FAILED;
    }

    private ShardReport findLeaderReport() {
        return cluster.getCoordinator().findReport(cluster.getLeader(1), 1);
    }

    private ShardReport assertShardWaits(Wait expected) {
        ShardReport report = awaitWait(expected);
        assertThat(cluster.getOffsetRange(INPUT_TOPIC, 0).status()).isEqualTo(Status.NOT_LEADER);
        return report;
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, -2, -1})
    void leaderCopiesItsDeletedSegment(int segmentIndex) {
        produceBatches(150);
        cluster.getHost("log0").killProcess();
        deleteSegment("log0", segmentIndex);
        cluster.getHost("log0").restartProcess();
        cluster.runForMs(20);
        cluster.getCoordinator().appointLeader(1, "log0");

        assertRepaired(150);
    }

    @Test
    void slowReadThatEndsDoublesTheReadTimeout() {
        createCluster(3, 1 << 20);
        produceBatches(10);
        for (long timeoutMs : List.of(3_000L, 6_000L)) {
            getDisk("log0").setReadFault(SimulatedDisk.ReadFault.HANG);
            List<Boolean> reports = new ArrayList<>();
            Runnable recordReport = () -> reports.add(
                    cluster.getCoordinator().findReport("log0", 1).progress().missingBytes() > 0);
            cluster.getSimulator().scheduleAction(Duration.ofMillis(timeoutMs - 500), recordReport);
            cluster.getSimulator().scheduleAction(Duration.ofMillis(timeoutMs + 500), recordReport);
            cluster.getSimulator().scheduleAction(Duration.ofMillis(timeoutMs + 600), getDisk("log0")::clearFaults);

            assertValues(0, 10);
            cluster.runForMs(timeoutMs + 1_000);

            assertThat(reports).containsExactly(false, true);
        }
    }

    @Test
    void leaderChangeAnswersHungReadsExactlyOnce() {
        produceBatches(150);
        // The restart empties the index caches.
        restartCluster(nodeId -> {});
        cluster.awaitHealthy();
        String leaderId = cluster.getLeader(1);
        getDisk(leaderId).setReadFault(SimulatedDisk.ReadFault.HANG);
        List<Status> statuses = new ArrayList<>();
        cluster.callService(leaderId, service -> {
            service.readPartition(INPUT_TOPIC, 0, 0, 1 << 20, result -> statuses.add(result.status()));
            service.findOffset(INPUT_TOPIC, 0, 0, result -> statuses.add(result.status()));
        });
        cluster.runForMs(1_000);
        assertThat(statuses).isEmpty();

        cluster.getCoordinator().appointLeader(1, leaderId.equals("log0") ? "log1" : "log0");
        cluster.runForMs(1_000);
        assertThat(statuses).containsExactly(Status.NOT_LEADER, Status.NOT_LEADER);

        getDisk(leaderId).clearFaults();
        assertRepaired(150);
        assertThat(statuses).hasSize(2);
    }

    @Test
    void copiesSegmentsThatEachReplicaLacksFromTheOthers() {
        produceBatches(150);
        restartCluster(nodeId -> {
            deleteSegment(nodeId, 3 + cluster.getNodeIds().indexOf(nodeId));
            deleteSegment(nodeId, cluster.getNodeIds().indexOf(nodeId));
        });

        assertRepaired(150);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, -2})
    void onlyReadersOfLostSegmentWait(int segmentIndex) {
        produceBatches(150);
        SimulatedDisk.Snapshot intactDisk = getDisk("log2").takeSnapshot();
        restartCluster(nodeId -> deleteSegment(nodeId, segmentIndex));

        assertThat(awaitWait(Wait.SEALED_SEGMENTS).recovery().lostBytes()).isBetween(8_000L, 10_000L);
        cluster.produceBatches(0, 5);
        long waitingCount = 0;
        for (long offset = 0; offset < 155; offset++) {
            var result = cluster.readPartition(cluster.getLeader(1), INPUT_TOPIC, 0, offset);
            if (result.status() == Status.OK) {
                List<Long> values = TestBatches.parseBatches(result.batches()).stream()
                        .map(TestBatches.Batch::value)
                        .toList();
                assertThat(values)
                        .isNotEmpty()
                        .isEqualTo(LongStream.range(offset, offset + values.size())
                                .boxed()
                                .toList());
            } else {
                assertThat(result.status()).isEqualTo(Status.NOT_LEADER);
                waitingCount++;
            }
        }
        assertThat(waitingCount).as("the batches of one segment").isBetween(14L, 18L);

        cluster.getHost("log2").killProcess();
        getDisk("log2").restoreSnapshot(intactDisk);
        cluster.getHost("log2").restartProcess();
        assertRepaired(155);
    }

    /** A deposed leader's uncommitted segment starts at an entry of the elected leader's segment, or inside one. */
    @ParameterizedTest
    @ValueSource(ints = {0, 7})
    void fillsGapThatContainsTheFileOfADeposedLeadersSegment(int offsetInEntry) {
        produceBatches(150);
        String path = listLogFiles("log2").get(3);
        byte[] content = getDisk("log2").readFile(path);
        long base = Long.parseLong(path.split("/", -1)[2]);
        long staleBase = base + ByteBuffer.wrap(content).getInt() + offsetInEntry;
        cluster.getHost("log2").killProcess();
        getDisk("log2").deletePath(path.replace("/log", "/index"));
        getDisk("log2").writeFile(path, Arrays.copyOf(content, (int) (staleBase - base)));
        getDisk("log2").writeFile("shards/1/%020d/log".formatted(staleBase), new byte[100]);
        cluster.getHost("log2").restartProcess();

        assertRepaired(150);
    }

    @Test
    void workerDoesNotPassEventsOfLostSegment() {
        produceBatches(150);
        restartCluster(nodeId -> deleteSegment(nodeId, 0));
        awaitWait(Wait.SEALED_SEGMENTS);

        // Partition 1 has no batches, so only the segment's events concern its reader.
        var answer = cluster.sendRequest(1, cluster.createFetch(1, 0, 0, 1_000), Unpooled.EMPTY_BUFFER);

        assertThat(answer.response()).isNotInstanceOf(LogResponse.Input.class);
    }

    @Test
    void approvalMovesLogStartPastLostSegment() {
        produceBatches(150);
        restartCluster(nodeId -> deleteSegment(nodeId, 1));
        awaitWait(Wait.SEALED_SEGMENTS);

        cluster.getCoordinator().acceptDataLoss();

        awaitWait(Wait.NONE);
        long startOffset = cluster.getOffsetRange(INPUT_TOPIC, 0).startOffset();
        assertThat(startOffset).isBetween(28L, 36L);
        assertValues(startOffset, 150);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4096})
    void repairsOpenSegmentFromUnionOfReplicas(int damagedBytes) {
        createCluster(3, 1 << 20);
        cluster.getCoordinator().stopRecordingPositions();
        produceBatches(100);
        cluster.getCoordinator().appointLeader(1, "log1");
        cluster.awaitHealthy();
        produceBatches(100);
        String path = listLogFiles("log0").get(0);
        int termStart = getDisk("log0").readFile(path).length / 2;

        restartCluster(nodeId -> {
            int position = List.of(10, termStart - 2_000, 80_000)
                    .get(cluster.getNodeIds().indexOf(nodeId));
            getDisk(nodeId).zeroRange(path, position, damagedBytes - 1);
            getDisk(nodeId).corruptFile(path, position);
        });

        assertRepaired(200);
    }

    @Test
    void repairsLastEntryOfTermFromReplicaThatLacksNextTerm() {
        createCluster(3, 1 << 20);
        produceBatches(10);
        String path = listLogFiles("log0").get(0);
        byte[] firstTerm = getDisk("log0").readFile(path);
        cluster.getCoordinator().appointLeader(1, "log1");
        cluster.awaitHealthy();
        produceBatches(10);

        restartCluster(nodeId -> {
            if (nodeId.equals("log2")) {
                getDisk(nodeId).writeFile(path, firstTerm);
            } else {
                getDisk(nodeId).corruptFile(path, firstTerm.length - 1);
            }
        });

        assertRepaired(20);
    }

    @Test
    void leaderSealsOpenSegmentWhoseEntryIsLostSoThatRestartKeepsLaterOnes() {
        createCluster(3, 1 << 20);
        produceBatches(100);
        String path = listLogFiles("log0").get(0);
        cluster.getNodeIds().forEach(nodeId -> getDisk(nodeId).zeroRange(path, 10_000, 1_000));
        cluster.readPartition("log0", INPUT_TOPIC, 0, 0);
        awaitWait(Wait.SEALED_SEGMENTS);

        restartCluster(nodeId -> {});

        cluster.awaitHealthy();
        assertThat(cluster.readPartition(cluster.getLeader(1), INPUT_TOPIC, 0, 50)
                        .status())
                .isEqualTo(Status.OK);
    }

    @Test
    void reportsCommittedPositionAfterDiskError() {
        createCluster(1, 1 << 20);
        cluster.produceBatches(0, 3);
        int committedBytes = getDisk("log0").readFile(listLogFiles("log0").get(0)).length;
        getDisk("log0").setFailureProbability(1);
        appendBatch(new ArrayList<>(), 3);

        cluster.runForMs(1_000);

        assertThat(cluster.getCoordinator().getRecordedPosition(1).position().position())
                .isGreaterThanOrEqualTo(committedBytes);
    }

    @Test
    void readErrorIsNoLoss() {
        createCluster(1, 8 << 10);
        produceBatches(100);
        getDisk("log0").setFailureProbability(1);
        cluster.readPartition("log0", INPUT_TOPIC, 0, 0);

        assertThat(awaitWait(Wait.REPLICAS).detail()).contains("waiting for log0");

        getDisk("log0").clearFaults();
        assertRepaired(100);
    }

    @Test
    void keepsDamagedOpenSegmentUntilEveryReplicaHasAnswered() {
        createCluster(3, 1 << 20);
        cluster.getCoordinator().stopRecordingPositions();
        produceBatches(100);
        String path = listLogFiles("log0").get(0);
        restartCluster(nodeId -> getDisk(nodeId).corruptFile(path, nodeId.equals("log2") ? 30_000 : 10_000));
        cluster.getHost("log2").killProcess();

        assertThat(assertShardWaits(Wait.REPLICAS).detail()).contains("is damaged", "waiting for log2");

        cluster.getHost("log2").restartProcess();
        assertRepaired(100);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void waitsForApprovalIfRecordedEntryIsDamagedOnEveryReplica(int nodeCount) {
        createCluster(nodeCount, 1 << 20);
        produceBatches(100);
        String path = listLogFiles("log0").get(0);
        int fileBytes = getDisk("log0").readFile(path).length;
        restartCluster(nodeId -> getDisk(nodeId).corruptFile(path, 30_000));

        assertThat(assertShardWaits(Wait.RECORDED_POSITION).recovery().lostBytes())
                .isBetween(fileBytes - 30_000L, fileBytes - 29_000L);
        assertThat(getDisk("log0").readFile(path)).hasSize(fileBytes);

        cluster.getCoordinator().acceptDataLoss();
        cluster.awaitHealthy();
        assertValues(0, 30_000L * 100 / fileBytes);
    }

    @Test
    void dropsInvalidSuffixBeyondRecordedPosition() {
        createCluster(3, 1 << 20);
        produceBatches(10);
        String path = listLogFiles("log0").get(0);
        int committedBytes = getDisk("log0").readFile(path).length;
        cluster.getSimulator().getNetwork().isolateHost(cluster.getHost("log0"));
        for (int index = 0; index < 5; index++) {
            appendBatch(new ArrayList<>(), -1);
        }
        cluster.runForMs(100);
        restartCluster(nodeId -> getDisk(nodeId).zeroRange(path, committedBytes, 512));
        cluster.getSimulator().getNetwork().healAllLinks();

        assertRepaired(10);
    }

    private void appendBatch(List<ProduceResult> results, long value) {
        cluster.callService(
                "log0",
                service -> TestBatches.appendBatch(
                        service,
                        1,
                        INPUT_TOPIC,
                        0,
                        TestBatches.createBatch(-1, -1, -1, 1, 0, value, 400),
                        results::add));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void emptyMajorityWaitsForIntactCopyOrApproval(boolean copyReturns) {
        cluster.getCoordinator().stopRecordingPositions();
        produceBatches(10);
        cluster.getSimulator().getNetwork().cutLink(cluster.getHost("log0"), cluster.getHost("log2"));
        produceBatches(40);
        SimulatedDisk.Snapshot intactDisk = getDisk("log1").takeSnapshot();
        for (String nodeId : List.of("log0", "log1")) {
            cluster.getHost(nodeId).cutPower();
            getDisk(nodeId).eraseFiles();
            cluster.getHost(nodeId).restartProcess();
        }
        // The cut link would otherwise deliver the entries that were in flight.
        cluster.getSimulator().getNetwork().resetConnections(cluster.getHost("log2"));
        cluster.getSimulator().getNetwork().healAllLinks();

        assertThat(assertShardWaits(Wait.EMPTY_MAJORITY).detail())
                .contains("log0, log1 are empty", "--accept-data-loss");

        if (copyReturns) {
            cluster.getHost("log1").killProcess();
            getDisk("log1").restoreSnapshot(intactDisk);
            cluster.getHost("log1").restartProcess();
        } else {
            cluster.getCoordinator().acceptDataLoss();
        }
        assertRepaired(copyReturns ? 50 : 10);
    }

    @Test
    void oldDisksWaitForApprovalWhichCoversOneLoss() {
        produceBatches(10);
        SimulatedDisk.Snapshot oldDisk = getDisk("log0").takeSnapshot();
        for (int lossCount = 0; lossCount < 2; lossCount++) {
            produceBatches(40);
            restartCluster(nodeId -> getDisk(nodeId).restoreSnapshot(oldDisk));
            assertShardWaits(Wait.RECORDED_POSITION);

            cluster.getCoordinator().acceptDataLoss();
            assertRepaired(10);
        }
    }

    @Test
    void emptyReplicaAcknowledgesBeforeItHasSealedSegments() {
        produceBatches(2_000);
        cluster.getHost("log2").killProcess();
        getDisk("log2").eraseFiles();
        getDisk("log2").setLatency(Duration.ofMillis(2), Duration.ofMillis(2));
        cluster.getHost("log2").restartProcess();
        cluster.runForMs(1_500);
        cluster.getHost("log1").killProcess();

        cluster.produceBatches(0, 10);

        assertThat(cluster.getCoordinator().findReport("log2", 1).progress().missingBytes())
                .isGreaterThan(500_000);
        restartCluster(nodeId -> getDisk(nodeId).clearFaults());
        assertRepaired(2_010);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void batchOfFailedSyncIsDurableOnceItIsServed(boolean processRestarts) {
        createCluster(1, 8 << 10);
        cluster.getCoordinator().setRetention(Duration.ofDays(1), 30_000);
        produceBatches(150);
        produceBatches(20);
        cluster.getCoordinator().setRetention(Duration.ofDays(1), TopicInfo.UNLIMITED);
        getDisk("log0").failNextSync("shards/1/.*/log");
        List<ProduceResult> results = new ArrayList<>();
        appendBatch(results, 170);
        cluster.runForMs(100);
        assertThat(results).extracting(ProduceResult::status).containsExactly(Status.NOT_LEADER);
        if (processRestarts) {
            cluster.getHost("log0").killProcess();
            cluster.getHost("log0").restartProcess();
        }
        cluster.awaitHealthy();
        List<Long> values = cluster.readValues(INPUT_TOPIC, 0);

        restartCluster(nodeId -> {});

        cluster.awaitHealthy();
        assertThat(cluster.readValues(INPUT_TOPIC, 0)).isEqualTo(values).endsWith(170L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairWithFailedSyncIsWrittenAgain(boolean deleted) {
        produceBatches(150);
        String path = listLogFiles("log0").get(1);
        cluster.getHost("log0").killProcess();
        if (deleted) {
            deleteSegment("log0", 1);
        } else {
            getDisk("log0").corruptFile(path, 5_000);
        }
        getDisk("log0").failNextSync(path);
        cluster.getHost("log0").restartProcess();
        cluster.getSimulator()
                .runUntil(() -> isFailed(cluster.getCoordinator().findReport("log0", 1)), Duration.ofSeconds(70));
        cluster.getHost("log0").killProcess();
        cluster.getHost("log0").restartProcess();
        cluster.runForMs(3_000);

        cluster.getHost("log0").cutPower();

        assertThat(getDisk("log0").readFile(path)).isEqualTo(getDisk("log1").readFile(path));
    }

    @Test
    void scrubbingReachesEverySegmentAndIndex() {
        produceBatches(1_500);
        cluster.readSegmentFiles("log1", 1).keySet().forEach(getDisk("log1")::corruptFile);

        cluster.runForMs(61_000);

        assertRepaired(1_500);
    }
}
