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
import dev.gangway.log.service.PartitionService.Status;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobShardTest {
    private final LogCluster cluster = new LogCluster(3);
    private final FakeCoordinator coordinator = cluster.getCoordinator();

    private WorkerClient.Answer appendBatch(int topicId, long attempt, long epoch, long sequence) {
        LogRequest.Append request = JobWorkload.createAppend(topicId, attempt, epoch, sequence);
        return cluster.sendRequest(request.shardId(), request, JobWorkload.createBatch(attempt, epoch, 1_000));
    }

    private void appendOutput(long attempt, long epoch, long sequence) {
        assertThat(appendBatch(OUTPUT_TOPIC, attempt, epoch, sequence).response())
                .isInstanceOf(LogResponse.Appended.class);
    }

    private List<Long> readOutput() {
        cluster.runForMs(50);
        return cluster.readValues(OUTPUT_TOPIC, 0);
    }

    private long getReportedOutputEpoch() {
        return coordinator
                .findReport(cluster.getLeader(OUTPUT_SHARD), OUTPUT_SHARD)
                .visibleEpoch();
    }

    private String disconnectLeaderFromFollowers(int shardId) {
        String leader = cluster.getLeader(shardId);
        cluster.getNodeIds().stream()
                .filter(nodeId -> !nodeId.equals(leader))
                .forEach(nodeId ->
                        cluster.getSimulator().getNetwork().cutLink(cluster.getHost(leader), cluster.getHost(nodeId)));
        return leader;
    }

    private static LogRequest createChangelogFetch(long attempt, long epoch, long afterTimestampMs) {
        return new LogRequest.FetchChangelog(
                1, CHANGELOG_SHARD, CHANGELOG_TOPIC, 0, attempt, epoch, afterTimestampMs, 1 << 20);
    }

    @Test
    void showsOnlyCommittedEpochsAndDiscardsOthersAtFence() {
        for (int epoch = 1; epoch <= 3; epoch++) {
            appendOutput(1, epoch, epoch - 1);
        }
        assertThat(readOutput()).isEmpty();
        coordinator.commitEpoch(1);
        assertThat(readOutput()).containsExactly(1_000_001L);

        coordinator.startAttempt(2);
        appendOutput(2, 3, 0);
        assertThat(appendBatch(OUTPUT_TOPIC, 1, 4, 3).hasCode(LogResponse.Code.FENCED))
                .isTrue();
        coordinator.commitEpoch(3);

        assertThat(readOutput()).containsExactly(1_000_001L, 1_000_002L, 2_000_003L);
        assertThat(cluster.readAll(OUTPUT_TOPIC, 0))
                .extracting(TestBatches.Batch::baseOffset)
                .containsExactly(0L, 2L, 4L);
    }

    @Test
    void appendsRepeatedSequenceOnceAcrossFailover() {
        appendOutput(1, 1, 0);
        cluster.getHost(cluster.getLeader(OUTPUT_SHARD)).restartProcess();
        cluster.awaitHealthy();
        appendOutput(1, 1, 0);
        assertThat(appendBatch(OUTPUT_TOPIC, 1, 3, 2).hasCode(LogResponse.Code.RETRY))
                .isTrue();
        coordinator.commitEpoch(3);

        assertThat(readOutput()).containsExactly(1_000_001L);
    }

    @Test
    void refusesEpochsOutOfOrderInOnePartition() {
        appendOutput(1, 2, 0);
        assertThat(appendBatch(OUTPUT_TOPIC, 1, 1, 1).hasCode(LogResponse.Code.RETRY))
                .isTrue();
        coordinator.commitEpoch(1);
        assertThat(readOutput()).isEmpty();
    }

    @Test
    void holdsAppendAndChangelogReadUntilFence() {
        appendBatch(CHANGELOG_TOPIC, 1, 1, 0);
        cluster.getSimulator().scheduleAction(Duration.ofMillis(300), () -> coordinator.startAttempt(1));
        WorkerClient.Answer answer =
                cluster.sendRequest(CHANGELOG_SHARD, createChangelogFetch(2, 1, 0), Unpooled.EMPTY_BUFFER);
        assertThat(TestBatches.parseBatches(answer.payload()))
                .extracting(TestBatches.Batch::value)
                .containsExactly(1_000_001L);

        cluster.getSimulator().scheduleAction(Duration.ofMillis(300), () -> coordinator.startAttempt(1));
        appendOutput(3, 2, 0);
    }

    @Test
    void deposedLeaderNeverReportsOffsetOutOfRange() {
        String oldLeader = cluster.getLeader(OUTPUT_SHARD);
        cluster.getSimulator().getNetwork().isolateHost(cluster.getHost(oldLeader));
        coordinator.appointLeader(OUTPUT_SHARD, "log0");
        cluster.runForMs(50);
        appendOutput(1, 1, 0);
        coordinator.commitEpoch(1);
        assertThat(readOutput()).hasSize(1);

        cluster.getSimulator()
                .scheduleAction(Duration.ofMillis(500), cluster.getSimulator().getNetwork()::healAllLinks);
        assertThat(cluster.readPartition(oldLeader, OUTPUT_TOPIC, 0, 2).status())
                .isEqualTo(Status.NOT_LEADER);
        assertThat(cluster.readPartition("log0", OUTPUT_TOPIC, 0, 3).status()).isEqualTo(Status.OFFSET_OUT_OF_RANGE);
    }

    @Test
    void showsRowsBeforeTheirCommitIsReplicatedAndKeepsTheirOffsetsValid() {
        appendOutput(1, 1, 0);
        String oldLeader = disconnectLeaderFromFollowers(OUTPUT_SHARD);
        coordinator.announceCommit(oldLeader, 1);
        assertThat(readOutput()).containsExactly(1_000_001L);

        cluster.getHost(oldLeader).killProcess();
        cluster.runForMs(1_000);

        String newLeader = cluster.getLeader(OUTPUT_SHARD);
        assertThat(readOutput()).isEmpty();
        assertThat(cluster.readPartition(newLeader, OUTPUT_TOPIC, 0, 2).status())
                .isEqualTo(Status.NOT_LEADER);
        assertThat(cluster.readPartition(newLeader, OUTPUT_TOPIC, 0, 3).status())
                .isEqualTo(Status.OFFSET_OUT_OF_RANGE);
        coordinator.commitEpoch(1);
        assertThat(readOutput()).containsExactly(1_000_001L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shownRowsSurvivePowerLossBeforeTheirCommitIsSynced(boolean startsAttempt) {
        appendOutput(1, 1, 0);
        appendOutput(1, 2, 1);
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).getDisk().setHung(true));
        coordinator.commitEpoch(1);
        assertThat(readOutput()).containsExactly(1_000_001L);
        cluster.runForMs(500);
        assertThat(getReportedOutputEpoch()).isZero();

        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).cutPower());
        if (startsAttempt) {
            coordinator.startAttempt(1);
        }
        for (String nodeId : cluster.getNodeIds()) {
            cluster.getHost(nodeId).getDisk().setHung(false);
            cluster.getHost(nodeId).restartProcess();
        }
        cluster.runForMs(1_000);
        cluster.awaitHealthy();

        assertThat(readOutput()).containsExactly(1_000_001L);
        cluster.runForMs(500);
        assertThat(getReportedOutputEpoch()).isEqualTo(1);
    }

    @Test
    void deposedLeaderShowsNoDiscardedRowWhenItHasMissedAFence() {
        appendOutput(1, 1, 0);
        String oldLeader = disconnectLeaderFromFollowers(OUTPUT_SHARD);
        // As if an attempt that this leader has missed had committed epoch 1 with other rows.
        coordinator.startAttempt(1);
        coordinator.announceCommit(oldLeader, 2);
        assertThat(readOutput()).isEmpty();
    }

    @Test
    void leaderWithoutQuorumDoesNotServeChangelogOfNewEpoch() {
        coordinator.announceCommit(disconnectLeaderFromFollowers(CHANGELOG_SHARD), 1);

        assertThat(cluster.sendRequest(CHANGELOG_SHARD, createChangelogFetch(1, 1, 0), Unpooled.EMPTY_BUFFER)
                        .hasCode(LogResponse.Code.RETRY))
                .isTrue();
    }

    @Test
    void trimsChangelogToPinAndKeepsBatchesDecidedInLaterSegment() {
        for (int epoch = 1; epoch <= 100; epoch++) {
            appendBatch(CHANGELOG_TOPIC, 1, epoch, epoch - 1);
            if (epoch % 20 == 0) {
                coordinator.commitEpoch(epoch);
            }
        }
        coordinator.setPins(FakeCoordinator.createChangelogPin(60));
        cluster.runForMs(2_000);

        assertThat(cluster.sendRequest(CHANGELOG_SHARD, createChangelogFetch(1, 100, 10), Unpooled.EMPTY_BUFFER)
                        .hasCode(LogResponse.Code.OUT_OF_RANGE))
                .isTrue();
        WorkerClient.Answer answer =
                cluster.sendRequest(CHANGELOG_SHARD, createChangelogFetch(1, 100, 60), Unpooled.EMPTY_BUFFER);
        assertThat(TestBatches.parseBatches(answer.payload()))
                .extracting(TestBatches.Batch::timestampMs)
                .isEqualTo(LongStream.rangeClosed(61, 100).boxed().toList());
        assertThat(coordinator.findReport("log1", CHANGELOG_SHARD).sizeBytes()).isLessThan(70_000);
    }

    @Test
    void reportsLossOfEveryReplica() {
        coordinator.stopRecordingPositions();
        appendBatch(CHANGELOG_TOPIC, 1, 1, 0);
        coordinator.commitEpoch(1);
        for (String nodeId : cluster.getNodeIds()) {
            cluster.getHost(nodeId).killProcess();
            cluster.getHost(nodeId).getDisk().eraseFiles();
        }
        cluster.getNodeIds().forEach(nodeId -> cluster.getHost(nodeId).restartProcess());
        cluster.awaitHealthy();
        coordinator.startAttempt(1);

        assertThat(cluster.sendRequest(CHANGELOG_SHARD, createChangelogFetch(2, 1, 0), Unpooled.EMPTY_BUFFER)
                        .hasCode(LogResponse.Code.OUT_OF_RANGE))
                .isTrue();
        assertThat(appendBatch(OUTPUT_TOPIC, 2, 2, 0).hasCode(LogResponse.Code.OUT_OF_RANGE))
                .isTrue();
    }
}
