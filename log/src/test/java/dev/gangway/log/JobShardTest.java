package dev.gangway.log;

import static dev.gangway.log.fixture.FakeCoordinator.CHANGELOG_SHARD;
import static dev.gangway.log.fixture.FakeCoordinator.CHANGELOG_TOPIC;
import static dev.gangway.log.fixture.FakeCoordinator.OUTPUT_SHARD;
import static dev.gangway.log.fixture.FakeCoordinator.OUTPUT_TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.FakeCoordinator;
import dev.gangway.log.fixture.JobWorkload;
import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.fixture.WorkerClient;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.protocol.cluster.ShardReport;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.log.OutputPosition;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class JobShardTest {
    private final LogCluster cluster = new LogCluster(3);
    private final FakeCoordinator coordinator = cluster.getCoordinator();

    private WorkerClient.Answer appendBatch(int topicId, long fence, long time) {
        ByteBuf batch = JobWorkload.createBatch(time, 1_000);
        LogRequest.Append request = JobWorkload.createAppend(topicId, fence, time, batch);
        return cluster.sendRequest(request.shardId(), request, batch);
    }

    private List<LogResponse.Refusal> appendOutput(long fence, long time) {
        return ((LogResponse.Appended) appendBatch(OUTPUT_TOPIC, fence, time).response()).refusals();
    }

    private static LogResponse.Refusal createRefusal(long time) {
        return new LogResponse.Refusal(0, OutputPosition.atTime(time));
    }

    private List<Long> readOutput() {
        return cluster.readValues(OUTPUT_TOPIC, 0);
    }

    private WorkerClient.Answer fetchChangelog(long topologyVersion, long afterTimestampMs) {
        LogRequest request = new LogRequest.FetchChangelog(
                1, CHANGELOG_SHARD, CHANGELOG_TOPIC, 0, topologyVersion, afterTimestampMs, 0, 1 << 20);
        return cluster.sendRequest(CHANGELOG_SHARD, request, Unpooled.EMPTY_BUFFER);
    }

    @Test
    void showsEachRangeOnceItIsAcknowledged() {
        for (long time = 1; time <= 3; time++) {
            assertThat(appendOutput(1, time)).isEmpty();
            assertThat(readOutput()).hasSize((int) time).endsWith(time);
        }
        assertThat(cluster.readAll(OUTPUT_TOPIC, 0))
                .extracting(TestBatches.Batch::baseOffset)
                .containsExactly(0L, 2L, 4L);
    }

    @Test
    void refusesRepeatAndGapWithThePositionAcrossFailover() {
        appendOutput(1, 1);
        cluster.getHost(cluster.getLeader(OUTPUT_SHARD)).restartProcess();
        cluster.awaitHealthy();
        assertThat(appendOutput(1, 1)).containsExactly(createRefusal(2));
        assertThat(appendOutput(1, 3)).containsExactly(createRefusal(2));
        assertThat(readOutput()).containsExactly(1L);
    }

    @Test
    void acceptsTheOtherRangesOfARequestAndSkipsIdleTime() {
        appendOutput(1, 1);
        ByteBuf batch = JobWorkload.createBatch(50, 0);
        int byteCount = batch.readableBytes();
        OutputPosition end = OutputPosition.atTime(60);
        LogRequest.Range overlapping =
                new LogRequest.Range(OUTPUT_TOPIC, 0, OutputPosition.MIN, OutputPosition.atTime(0), end, byteCount);
        LogRequest.Range later =
                new LogRequest.Range(OUTPUT_TOPIC, 1, OutputPosition.MIN, OutputPosition.atTime(50), end, byteCount);
        LogRequest request = new LogRequest.Append(1, OUTPUT_SHARD, 1, List.of(overlapping, later));
        WorkerClient.Answer answer = cluster.sendRequest(OUTPUT_SHARD, request, Unpooled.copiedBuffer(batch, batch));
        assertThat(((LogResponse.Appended) answer.response()).refusals()).containsExactly(createRefusal(2));
        assertThat(readOutput()).containsExactly(1L);
        assertThat(cluster.readValues(OUTPUT_TOPIC, 1)).containsExactly(50L);
    }

    /** Each request has its own connection. */
    @Test
    void linkedPartDoesNotFollowAPartOfAnotherConnection() {
        assertThat(appendPart(0, 7, LogRequest.PartLink.NO_PART)).isEmpty();
        assertThat(appendPart(1, 8, 7)).containsExactly(new LogResponse.Refusal(0, new OutputPosition(10, 1)));
        assertThat(appendPart(1, 9, LogRequest.PartLink.NO_PART)).isEmpty();
    }

    private List<LogResponse.Refusal> appendPart(int partIndex, long partId, long previousPartId) {
        ByteBuf batch = JobWorkload.createBatch(10, 0);
        OutputPosition start = new OutputPosition(10, partIndex);
        LogRequest.Range range = new LogRequest.Range(
                OUTPUT_TOPIC,
                0,
                OutputPosition.MIN,
                start,
                new OutputPosition(10, partIndex + 1),
                batch.readableBytes());
        LogRequest request = new LogRequest.LinkedAppend(
                new LogRequest.Append(1, OUTPUT_SHARD, 1, List.of(range)),
                List.of(new LogRequest.PartLink(0, partId, previousPartId)));
        return ((LogResponse.Appended)
                        cluster.sendRequest(OUTPUT_SHARD, request, batch).response())
                .refusals();
    }

    @Test
    void streamsOfAPartitionHaveTheirOwnPositionsAndShareItsOffsets() {
        assertThat(appendStreams(Map.of(1, 50L, 254, 20L))).isEmpty();
        cluster.getHost(cluster.getLeader(OUTPUT_SHARD)).restartProcess();
        cluster.awaitHealthy();
        assertThat(appendStreams(Map.of(1, 30L, 254, 30L))).containsExactly(createRefusal(51));
        assertThat(readOutput()).containsExactly(50L, 20L, 30L);
        assertThat(cluster.readAll(OUTPUT_TOPIC, 0))
                .extracting(TestBatches.Batch::baseOffset)
                .containsExactly(0L, 2L, 4L);
    }

    /** Appends one batch to each stream of partition 0, in one request. */
    private List<LogResponse.Refusal> appendStreams(Map<Integer, Long> timesByStream) {
        ByteBuf payload = Unpooled.buffer();
        List<LogRequest.Range> ranges = new ArrayList<>();
        new TreeMap<>(timesByStream).forEach((stream, time) -> {
            ByteBuf batch = JobWorkload.createBatch(time, 0);
            OutputPosition start = OutputPosition.atTime(time);
            ranges.add(new LogRequest.Range(
                    OUTPUT_TOPIC,
                    0,
                    stream,
                    OutputPosition.MIN,
                    start,
                    OutputPosition.atTime(time + 1),
                    batch.readableBytes()));
            payload.writeBytes(batch);
        });
        LogRequest request = new LogRequest.Append(1, OUTPUT_SHARD, 1, ranges);
        return ((LogResponse.Appended)
                        cluster.sendRequest(OUTPUT_SHARD, request, payload).response())
                .refusals();
    }

    @Test
    void fenceStopsEarlierWritersAndReportsHowFarTheyCame() {
        for (long time = 1; time <= 12; time++) {
            appendOutput(1, time);
        }
        cluster.getSimulator().scheduleAction(Duration.ofMillis(300), () -> coordinator.setFence(2, false));
        assertThat(appendOutput(2, 12)).containsExactly(createRefusal(13));
        assertThat(appendBatch(OUTPUT_TOPIC, 1, 13).hasCode(LogResponse.Code.FENCED))
                .isTrue();
        cluster.runForMs(200);
        assertThat(coordinator.findReport(cluster.getLeader(OUTPUT_SHARD), OUTPUT_SHARD))
                .returns(2L, ShardReport::fence)
                .returns(20L, ShardReport::endWatermark);
    }

    @Test
    void fenceLowersAPositionToTheStepAfterItsLastRow() {
        ByteBuf batch = JobWorkload.createBatch(20, 0);
        LogRequest.Range range = new LogRequest.Range(
                OUTPUT_TOPIC,
                0,
                OutputPosition.MIN,
                OutputPosition.atTime(20),
                OutputPosition.atTime(86_400_000),
                batch.readableBytes());
        cluster.sendRequest(OUTPUT_SHARD, new LogRequest.Append(1, OUTPUT_SHARD, 1, List.of(range)), batch);
        assertThat(appendOutput(1, 30)).containsExactly(createRefusal(86_400_000));

        coordinator.setFence(2, false);
        cluster.runForMs(500);
        cluster.getHost(cluster.getLeader(OUTPUT_SHARD)).restartProcess();
        cluster.awaitHealthy();

        assertThat(appendOutput(2, 20)).containsExactly(createRefusal(30));
        assertThat(appendOutput(2, 30)).isEmpty();
        assertThat(readOutput()).containsExactly(20L, 30L);
    }

    @Test
    void neitherShowsNorReportsARangeThatNoMajorityHasSynced() {
        appendOutput(1, 1);
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).getDisk().setHung(true));
        List<WorkerClient.Answer> answers = new ArrayList<>();
        for (int count = 0; count < 2; count++) {
            ByteBuf batch = JobWorkload.createBatch(2, 0);
            cluster.getWorker()
                    .sendRequest(
                            cluster.getLeader(OUTPUT_SHARD),
                            JobWorkload.createAppend(OUTPUT_TOPIC, 1, 2, batch),
                            batch,
                            answers::add);
        }
        cluster.runForMs(200);
        assertThat(answers).isEmpty();
        assertThat(readOutput()).containsExactly(1L);
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).cutPower());
        for (String nodeId : cluster.getNodeIds()) {
            cluster.getHost(nodeId).getDisk().setHung(false);
            cluster.getHost(nodeId).restartProcess();
        }
        cluster.runForMs(1_000);
        cluster.awaitHealthy();
        assertThat(appendOutput(1, 2)).isEmpty();
        assertThat(readOutput()).containsExactly(1L, 2L);
    }

    @Test
    void deposedLeaderNeverReportsOffsetOutOfRange() {
        String oldLeader = cluster.getLeader(OUTPUT_SHARD);
        cluster.getSimulator().getNetwork().isolateHost(cluster.getHost(oldLeader));
        coordinator.appointLeader(OUTPUT_SHARD, "log0");
        cluster.runForMs(50);
        appendOutput(1, 1);
        assertThat(readOutput()).hasSize(1);

        cluster.getSimulator()
                .scheduleAction(Duration.ofMillis(500), cluster.getSimulator().getNetwork()::healAllLinks);
        assertThat(cluster.readPartition(oldLeader, OUTPUT_TOPIC, 0, 2).status())
                .isEqualTo(Status.NOT_LEADER);
        assertThat(cluster.readPartition("log0", OUTPUT_TOPIC, 0, 3).status()).isEqualTo(Status.OFFSET_OUT_OF_RANGE);
    }

    @Test
    void leaderWithOlderTopologyThanTheReaderServesNoChangelog() {
        assertThat(fetchChangelog(coordinator.getTopologyVersion() + 1, 0).hasCode(LogResponse.Code.RETRY))
                .isTrue();
        assertThat(fetchChangelog(coordinator.getTopologyVersion(), 0).response())
                .isInstanceOf(LogResponse.Changelog.class);
    }

    @Test
    void trimsChangelogToPinAndKeepsItsPosition() {
        for (long time = 1; time <= 100; time++) {
            appendBatch(CHANGELOG_TOPIC, 1, time);
        }
        coordinator.setPins(FakeCoordinator.createChangelogPin(60));
        cluster.runForMs(2_000);
        assertThat(fetchChangelog(0, 10).hasCode(LogResponse.Code.OUT_OF_RANGE)).isTrue();
        assertThat(TestBatches.parseBatches(fetchChangelog(0, 60).payload()))
                .extracting(TestBatches.Batch::timestampMs)
                .isEqualTo(LongStream.rangeClosed(61, 100).boxed().toList());
        assertThat(coordinator.findReport("log1", CHANGELOG_SHARD).sizeBytes()).isLessThan(70_000);

        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).restartProcess());
        cluster.awaitHealthy();
        assertThat(((LogResponse.Appended) appendBatch(CHANGELOG_TOPIC, 1, 5).response()).refusals())
                .containsExactly(createRefusal(101));
    }

    @Test
    void reportsLossOfEveryReplica() {
        coordinator.stopRecordingPositions();
        appendBatch(CHANGELOG_TOPIC, 1, 1);
        coordinator.setFence(1, true);
        for (String nodeId : cluster.getNodeIds()) {
            cluster.getHost(nodeId).killProcess();
            cluster.getHost(nodeId).getDisk().eraseFiles();
        }
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).restartProcess());
        cluster.awaitHealthy();
        assertThat(fetchChangelog(0, 0).hasCode(LogResponse.Code.OUT_OF_RANGE)).isTrue();
        assertThat(appendBatch(OUTPUT_TOPIC, 1, 2).hasCode(LogResponse.Code.OUT_OF_RANGE))
                .isTrue();
    }
}
