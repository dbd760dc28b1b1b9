package dev.gangway.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.fixtures.FakeLogNode;
import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.cluster.TopicKind;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SlowNodeTest {
    private static SimulatedCluster startJob() {
        SimulatedCluster cluster = new SimulatedCluster(1, 3, 4, 4);
        cluster.submitJob("job", 3);
        cluster.runForMs(3_000);
        return cluster;
    }

    private static void waitUntilLeadersLeave(SimulatedCluster cluster, String nodeId, double timeoutSeconds) {
        assertThat(cluster.getNode(nodeId).ledShardCount()).isPositive();
        cluster.waitUntil(() -> cluster.getNode(nodeId).ledShardCount() == 0, timeoutSeconds);
    }

    private static long sumLeaderEpochs(SimulatedCluster cluster) {
        return cluster.getClusterStatus().shards().stream()
                .mapToLong(shard -> shard.leaderEpoch())
                .sum();
    }

    @ParameterizedTest
    @CsvSource({"30, 12000", "60, 6000", "120, 3000", "240, 1500"})
    void delayMustLastUntilItHasCostMoreThanAMove(long delayMs, long periodMs) {
        SimulatedCluster cluster = startJob();
        cluster.runForMs(12_000);
        long leaderEpochSum = sumLeaderEpochs(cluster);
        cluster.logNodes.get("log-1").stalledMs = delayMs;
        cluster.runForMs(periodMs / 2);
        cluster.logNodes.get("log-1").stalledMs = 0;
        cluster.runForMs(12_000);
        assertThat(sumLeaderEpochs(cluster)).isEqualTo(leaderEpochSum);

        cluster.logNodes.get("log-1").stalledMs = delayMs;
        waitUntilLeadersLeave(cluster, "log-1", (2 * periodMs / 3 + 500) / 1000.0);
    }

    @Test
    void oneOfThreeInputShardsReturnsSoonAlthoughTheOtherShardsAreMany() {
        SimulatedCluster cluster = new SimulatedCluster(1, 3, 4, 3);
        cluster.runForMs(1_000);
        cluster.changeNode("log-1", AdminService::drainNode);
        waitUntilLeadersLeave(cluster, "log-1", 2);
        cluster.changeNode("log-1", AdminService::undrainNode);
        cluster.submitJob("job", 3);
        cluster.waitUntil(
                () -> cluster.getClusterStatus().shards().stream()
                        .anyMatch(shard -> shard.kind() == TopicKind.INPUT
                                && shard.leader().equals("log-1")),
                30);
    }

    @Test
    void displacedShardsReturnSoonOnlyIfTheyAreMany() {
        SimulatedCluster cluster = new SimulatedCluster(1, 3, 4, 18);
        cluster.callAdmin(
                admin -> admin.createTopic(new AdminRequest.CreateTopic("create-wide", "wide", 72, null, null, null)));
        cluster.submitJob("job", 3);
        cluster.runForMs(5_000);
        cluster.changeNode("log-1", AdminService::drainNode);
        cluster.waitUntil(() -> cluster.getNode("log-1").ledShardCount() == 0, 2);
        cluster.changeNode("log-1", AdminService::undrainNode);
        cluster.runForMs(60_000);
        assertThat(cluster.getNode("log-1").ledShardCount()).isZero();

        List<String> otherIds = List.of("log-4", "log-7", "log-10");
        otherIds.forEach(id -> cluster.changeNode(id, AdminService::drainNode));
        cluster.waitUntil(() -> cluster.getNode("log-1").ledShardCount() > 0, 12);
    }

    @Test
    void leadersLeaveASlowLogNodeAndReturnOnlyWhenItAnswersLikeItsPeers() {
        SimulatedCluster cluster = startJob();
        cluster.throttleHost("log-1", 90, 7);
        waitUntilLeadersLeave(cluster, "log-1", 12.5);
        long leaderEpochSum = sumLeaderEpochs(cluster);

        // Without its leaders' load the node is far less slow.
        cluster.throttleHost("log-1", 23, 10);
        cluster.runForMs(30_000);
        cluster.getLeaderHost().killProcess();
        cluster.runForMs(70_000);
        assertThat(cluster.getNode("log-1").state()).isEqualTo(NodeStatus.State.EXCLUDED);
        assertThat(sumLeaderEpochs(cluster)).isEqualTo(leaderEpochSum);

        cluster.throttleHost("log-1", 0, 0);
        cluster.waitUntil(() -> cluster.getNode("log-1").ledShardCount() > 0, 30);
        cluster.waitUntilRunning("job", job -> job.attempt() == 1, 1);
    }

    @Test
    void leadersLeaveALogNodeWithSlowWritesAndUndrainEndsItsExclusion() {
        SimulatedCluster cluster = startJob();
        cluster.logNodes.get("log-1").stalledMs = 240;
        waitUntilLeadersLeave(cluster, "log-1", 2);

        cluster.runForMs(500);
        cluster.changeNode("log-1", AdminService::undrainNode);
        cluster.getLeaderHost().killProcess();
        cluster.waitUntil(() -> cluster.getNode("log-1").state() == NodeStatus.State.UP, 3);
    }

    @Test
    void excludedLeaderIsNotReplacedByANodeThatHasJustResumed() {
        SimulatedCluster cluster = startJob();
        cluster.changeNode("log-0", AdminService::drainNode);
        cluster.changeNode("log-2", AdminService::drainNode);
        cluster.runForMs(1_000);
        cluster.getHost("log-3").pauseProcess();
        cluster.runForMs(3_000);
        cluster.logNodes.get("log-1").stalledMs = 240;
        cluster.runForMs(6_000);
        assertThat(cluster.getNode("log-1").state()).isEqualTo(NodeStatus.State.EXCLUDED);
        int ledShardCount = cluster.getNode("log-1").ledShardCount();

        cluster.getHost("log-3").resumeProcess();
        cluster.runForMs(4_000);
        assertThat(cluster.getNode("log-1").ledShardCount()).isEqualTo(ledShardCount);
        cluster.waitUntil(() -> cluster.getNode("log-1").ledShardCount() < ledShardCount, 2);
    }

    @Test
    void loadThatSlowsEveryLeaderInTurnExcludesOneNode() {
        SimulatedCluster cluster = startJob();
        cluster.logNodes.get("log-1").stalledMs = 240;
        waitUntilLeadersLeave(cluster, "log-1", 2);
        long leaderEpochSum = sumLeaderEpochs(cluster);

        cluster.logNodes.get("log-1").stalledMs = 0;
        cluster.logNodes.get("log-2").stalledMs = 240;
        cluster.runForMs(20_000);
        assertThat(sumLeaderEpochs(cluster)).isEqualTo(leaderEpochSum);
    }

    @Test
    void leaderIsExcludedForItsCommitDelayOnlyIfItsFollowersAreFast() {
        SimulatedCluster cluster = new SimulatedCluster(1, 3, 4, 8);
        cluster.submitJob("job", 3);
        cluster.runForMs(5_000);
        long leaderEpochSum = sumLeaderEpochs(cluster);
        List<FakeLogNode> followers = cluster.getClusterStatus().shards().stream()
                .filter(shard -> shard.leader().equals("log-1"))
                .flatMap(shard -> shard.replicas().stream())
                .filter(nodeId -> !nodeId.equals("log-1"))
                .distinct()
                .limit(2)
                .map(cluster.logNodes::get)
                .toList();

        followers.forEach(follower -> follower.stalledMs = 20);
        cluster.logNodes.get("log-1").commitDelayMs = 80;
        cluster.runForMs(10_000);
        assertThat(sumLeaderEpochs(cluster)).isEqualTo(leaderEpochSum);

        followers.forEach(follower -> follower.stalledMs = 0);
        waitUntilLeadersLeave(cluster, "log-1", 4.5);
    }

    @Test
    void leaderWithASlowDiskIsExcludedAlthoughAFollowerIsSlowToo() {
        SimulatedCluster cluster = new SimulatedCluster(1, 3, 4, 8);
        cluster.submitJob("job", 3);
        cluster.runForMs(5_000);
        cluster.logNodes.get("log-1").stalledMs = 240;
        cluster.logNodes.get("log-2").stalledMs = 120;
        waitUntilLeadersLeave(cluster, "log-1", 2);
    }

    @Test
    void logNodeThatIsBusyWithABacklogIsExcludedOnlyIfItsDelayOutlastsTheBacklog() {
        SimulatedCluster cluster = startJobWithBacklog(4);
        long leaderEpochSum = sumLeaderEpochs(cluster);
        cluster.logNodes.get("log-1").stalledMs = 120;
        cluster.waitUntil(() -> cluster.getJob("job").committedWatermark() >= 2 * cluster.behavior.backlogEndMs, 20);
        assertThat(sumLeaderEpochs(cluster)).isEqualTo(leaderEpochSum);
        cluster.waitUntil(() -> cluster.getNode("log-1").ledShardCount() == 0, 5.5);
    }

    @Test
    void verySlowLogNodeIsExcludedDuringABacklog() {
        SimulatedCluster cluster = startJobWithBacklog(4);
        cluster.logNodes.get("log-1").stalledMs = 240;
        waitUntilLeadersLeave(cluster, "log-1", 2);
    }

    /** The delay equals that of {@link #verySlowLogNodeIsExcludedDuringABacklog}, whose node stores no more than usual. */
    @ParameterizedTest
    @ValueSource(longs = {240, 450})
    void logNodesWhoseQueuesEndWithTheBacklogAreNotExcluded(long delayMs) {
        SimulatedCluster cluster = new SimulatedCluster(1, 3, 4, 8);
        cluster.behavior.backlogEndMs = 30_000;
        cluster.submitJob("job", 3);
        cluster.runForMs(20_000);
        long leaderEpochSum = sumLeaderEpochs(cluster);
        List<FakeLogNode> saturated = List.of(cluster.logNodes.get("log-1"), cluster.logNodes.get("log-2"));
        cluster.logNodes.values().forEach(node -> node.bytesPerHeartbeat *= 2);
        saturated.forEach(node -> node.stalledMs = delayMs);
        cluster.runForMs(10_000);

        cluster.logNodes.values().forEach(node -> node.bytesPerHeartbeat /= 2);
        saturated.forEach(node -> node.stalledMs = 0);
        cluster.runForMs(15_000);
        assertThat(sumLeaderEpochs(cluster)).isEqualTo(leaderEpochSum);
    }

    @ParameterizedTest(name = "backlog={0}")
    @ValueSource(booleans = {true, false})
    void readsExplainTheDelayOfALogNodeOnlyDuringABacklog(boolean backlog) {
        SimulatedCluster cluster = new SimulatedCluster(1, 3, 4, 8);
        cluster.behavior.backlogEndMs = backlog ? 60_000 : 0;
        cluster.submitJob("job", 3);
        cluster.runForMs(20_000);
        cluster.logNodes.get("log-1").readBytesPerHeartbeat *= 3;
        cluster.logNodes.get("log-1").stalledMs = 240;
        cluster.runForMs(8_000);
        assertThat(cluster.getNode("log-1").state())
                .isEqualTo(backlog ? NodeStatus.State.UP : NodeStatus.State.EXCLUDED);
    }

    @Test
    void newCoordinatorKnowsThatALogNodeIsSaturated() {
        SimulatedCluster cluster = startJob();
        cluster.runForMs(30_000);
        cluster.logNodes.get("log-1").bytesPerHeartbeat *= 3;
        cluster.logNodes.get("log-1").stalledMs = 240;
        cluster.runForMs(2_000);
        cluster.getLeaderHost().killProcess();
        cluster.runForMs(12_000);
        assertThat(cluster.getNode("log-1").state()).isEqualTo(NodeStatus.State.UP);
    }

    @Test
    void saturatedLeaderWithALongQueueStaysOnlyWhileItsShardsCommit() {
        SimulatedCluster cluster = startJob();
        FakeLogNode node = cluster.logNodes.get("log-1");
        node.reportsCommits = true;
        cluster.runForMs(20_000);
        long leaderEpochSum = sumLeaderEpochs(cluster);
        node.bytesPerHeartbeat *= 3;
        node.stalledMs = 900;
        cluster.runForMs(8_000);
        assertThat(sumLeaderEpochs(cluster)).isEqualTo(leaderEpochSum);

        node.reportsCommits = false;
        waitUntilLeadersLeave(cluster, "log-1", 2);
    }

    @Test
    void logNodeWhoseDelayOutlastsItsSaturationIsExcluded() {
        SimulatedCluster cluster = startJob();
        FakeLogNode node = cluster.logNodes.get("log-1");
        cluster.runForMs(20_000);
        node.bytesPerHeartbeat *= 5;
        node.stalledMs = 240;
        cluster.runForMs(10_000);
        assertThat(cluster.getNode("log-1").state()).isEqualTo(NodeStatus.State.UP);

        node.bytesPerHeartbeat /= 5;
        waitUntilLeadersLeave(cluster, "log-1", 2);
    }

    private static SimulatedCluster startJobWithBacklog(int logNodeCount) {
        SimulatedCluster cluster = new SimulatedCluster(1, 3, 4, logNodeCount);
        cluster.behavior.backlogEndMs = 15_000;
        cluster.submitJob("job", 3);
        cluster.runForMs(3_000);
        return cluster;
    }

    @Test
    void overloadedClusterMovesNothing() {
        SimulatedCluster cluster = startJob();
        cluster.runForMs(20_000);
        long leaderEpochSum = sumLeaderEpochs(cluster);
        cluster.logNodes.keySet().forEach(id -> cluster.throttleHost(id, id.equals("log-1") ? 390 : 130, 7));
        cluster.workers.keySet().forEach(id -> cluster.throttleHost(id, id.equals("worker-1") ? 390 : 130, 7));
        cluster.runForMs(20_000);
        assertThat(sumLeaderEpochs(cluster)).isEqualTo(leaderEpochSum);
        cluster.waitUntilRunning("job", job -> job.attempt() == 1, 1);
    }

    @Test
    void slowHostLosesAllItsTasksInOneRestartUntilItIsFastAgain() {
        SimulatedCluster cluster = SimulatedCluster.createWithHosts(4, 2);
        cluster.submitJob("job", 8);
        cluster.runForMs(21_000);
        List<String> slowIds = List.of("worker-2", "worker-3");
        slowIds.forEach(id -> cluster.throttleHost(id, 250, 30));
        JobStatus job = cluster.waitUntilRunning("job", status -> status.attempt() == 2, 2);
        assertThat(job.workers()).hasSize(6).doesNotContainAnyElementsOf(slowIds);

        cluster.runForMs(60_000);
        assertThat(cluster.getJob("job").workers()).doesNotContainAnyElementsOf(slowIds);
        slowIds.forEach(id -> cluster.throttleHost(id, 0, 0));
        cluster.waitUntilRunning("job", status -> status.parallelism() == 8, 20);
    }

    @ParameterizedTest(name = "pauseMs={0} runMs={1} durationMs={2}")
    @CsvSource({"250, 30, 800", "90, 7, 5000", "200, 800, 30000"})
    void workerThatIsSlowOnlyBrieflyMildlyOrRarelyKeepsItsTasks(int pauseMs, int runMs, int durationMs) {
        SimulatedCluster cluster = SimulatedCluster.createWithHosts(4, 2);
        cluster.submitJob("job", 8);
        cluster.runForMs(21_000);
        cluster.throttleHost("worker-2", pauseMs, runMs);
        cluster.runForMs(durationMs);
        cluster.throttleHost("worker-2", 0, 0);
        cluster.runForMs(15_000);
        assertThat(cluster.getJob("job").restartCount()).isZero();
    }

    @Test
    void unevenlySlowWorkersOfOneHostCauseOneRestart() {
        SimulatedCluster cluster = SimulatedCluster.createWithHosts(4, 4);
        cluster.submitJob("job", 16);
        cluster.runForMs(21_000);
        for (int index = 0; index < 4; index++) {
            cluster.throttleHost("worker-" + index, 230 + 40 * index, 30);
        }
        cluster.runForMs(20_000);
        assertThat(cluster.getJob("job").restartCount()).isEqualTo(1);
        assertThat(cluster.getJob("job").workers()).hasSize(12);
    }

    @Test
    void slowestLogNodeStaysWhileTheMedianIsSlowToo() {
        SimulatedCluster cluster = startJob();
        long leaderEpochSum = sumLeaderEpochs(cluster);
        cluster.logNodes.values().forEach(node -> node.stalledMs = 30);
        cluster.runForMs(2_000);
        cluster.logNodes.get("log-1").stalledMs = 200;
        cluster.runForMs(5_000);
        assertThat(sumLeaderEpochs(cluster)).isEqualTo(leaderEpochSum);
    }

    @Test
    void slowHostDoesNotDelayTheDetectionOfAPauseOnAnother() {
        SimulatedCluster cluster = startJob();
        cluster.throttleHost("log-1", 550, 30);
        cluster.runForMs(20_000);
        cluster.getHost("worker-1").pauseProcess();
        cluster.waitUntil(() -> cluster.getJob("job").attempt() == 2, 0.7);
    }
}
