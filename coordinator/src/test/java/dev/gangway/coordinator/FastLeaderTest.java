package dev.gangway.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.fixtures.JobSpecs;
import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.admin.ShardStatus;
import dev.gangway.protocol.cluster.HandoverCost;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each of three log nodes leads one shard of each kind. No delay here is sustained, so none excludes a node. */
class FastLeaderTest {
    private SimulatedCluster cluster = createCluster(50);

    private static SimulatedCluster createCluster(long disorderMs) {
        SimulatedCluster cluster = new SimulatedCluster(1, 3, 4, 3);
        JobSpec spec = JobSpecs.createSpec("job", 3);
        cluster.submitJob(spec.replaceSource(new SourceBuilder(spec.source())
                .setMaxOutOfOrdernessMs(disorderMs)
                .buildSource()));
        return cluster;
    }

    @Test
    void leadersLeaveANodeWithRarePausesAndDoNotReturnWhenItIsFastAsAFollower() {
        cluster.throttleHost("log-1", 120, 900);
        cluster.waitUntil(() -> countLeaders("log-1") == 0, 25);
        assertThat(cluster.getNode("log-1").state()).isEqualTo(NodeStatus.State.UP);
        assertThat(List.of(countLeaders("log-0"), countLeaders("log-2"))).containsExactlyInAnyOrder(4, 5);
        List<Long> epochs = listLeaderEpochs();

        cluster.throttleHost("log-1", 0, 0);
        cluster.runForMs(90_000);
        assertThat(listLeaderEpochs()).isEqualTo(epochs);

        cluster.setUsage("log-0", 0, 0.9);
        cluster.setUsage("log-2", 0, 0.9);
        cluster.waitUntil(() -> countLeaders("log-1") == 3, 40);
    }

    @Test
    void leadersLeaveWithinTwoSecondsOfANodeTurningSlow() {
        cluster.runForMs(21_000);
        cluster.throttleHost("log-1", 40, 50);
        cluster.waitUntil(() -> countLeaders("log-1") == 0, 2);
    }

    @Test
    void stealMovesLeadersToTheFastestReplicaUpToTwiceItsShare() {
        cluster.setUsage("log-0", 0.7, 0.3);
        cluster.setUsage("log-1", 0.6, 0.3);
        cluster.runForMs(90_000);

        assertThat(cluster.getClusterStatus().shards())
                .filteredOn(shard -> shard.kind() == TopicKind.INPUT)
                .extracting(ShardStatus::leader)
                .containsExactlyInAnyOrder("log-1", "log-2", "log-2");
        assertThat(countLeaders("log-0")).isZero();
    }

    @Test
    void busyOrDrainedNodesGetNoShard() {
        cluster.changeNode("log-2", AdminService::drainNode);
        cluster.setUsage("log-0", 0, 0.75);
        cluster.setUsage("log-1", 0.7, 0.3);
        cluster.runForMs(2_000);
        List<Long> epochs = listLeaderEpochs();
        cluster.runForMs(40_000);
        assertThat(listLeaderEpochs()).isEqualTo(epochs);
    }

    @Test
    void shortSmallAndCommonDelaysMoveNothing() {
        List<Long> epochs = listLeaderEpochs();
        cluster.setUsage("log-0", 0.2, 0.3);
        cluster.runForMs(20_000);
        cluster.throttleHost("log-1", 300, 5_000);
        cluster.runForMs(8_000);
        cluster.throttleHost("log-1", 0, 0);
        cluster.runForMs(20_000);
        cluster.logNodes.keySet().forEach(id -> cluster.setUsage(id, id.equals("log-0") ? 0.7 : 0.65, 0.3));
        cluster.runForMs(30_000);
        assertThat(listLeaderEpochs()).isEqualTo(epochs);
    }

    @Test
    void moveWithAStallWaitsUntilTheSlowLeaderHasCostAsMuch() {
        cluster = createCluster(500);
        setHandoverCost(TopicKind.INPUT, HandoverCost.RETRY_TIMEOUT);
        setHandoverCost(TopicKind.OUTPUT, HandoverCost.BACKOFF);
        cluster.throttleHost("log-1", 120, 900);
        cluster.runForMs(60_000);
        assertThat(countLeaders("log-1")).isEqualTo(3);

        cluster.waitUntil(() -> countLeaders("log-1") == 1, 30);
        cluster.runForMs(160_000);
        assertThat(countLeaders("log-1")).isEqualTo(1);
        cluster.waitUntil(() -> countLeaders("log-1") == 0, 120);
    }

    /** The output shard has the same cost, and moves. With 50 ms of disorder, a pause of the input's former leader would make records late. */
    @Test
    void inputShardWithAStallLeavesASlowLeaderAtASmallDisorder() throws Exception {
        setHandoverCost(TopicKind.INPUT, HandoverCost.BACKOFF);
        setHandoverCost(TopicKind.OUTPUT, HandoverCost.BACKOFF);
        cluster.throttleHost("log-1", 120, 900);
        cluster.waitUntil(() -> countLeaders("log-1") <= 1, 90);
        cluster.runForMs(10_000);

        KnownIssue.expectFailure(
                "former-leader-pause-late",
                "led shards",
                () -> assertThat(countLeaders("log-1")).as("led shards").isZero());
    }

    @Test
    void shardWithAnUnfinishedHandoverStays() {
        cluster.logNodes.get("log-1").handoverCostsByKind.put(TopicKind.INPUT, HandoverCost.UNFINISHED_HANDOVER);
        cluster.setUsage("log-1", 0.7, 0.3);
        cluster.runForMs(30_000);
        assertThat(countLeaders("log-1")).isEqualTo(1);

        setHandoverCost(TopicKind.INPUT, HandoverCost.NONE);
        cluster.waitUntil(() -> countLeaders("log-1") == 0, 2);
    }

    /** As on one overloaded machine whose nodes have different addresses. No move can help. */
    @ParameterizedTest(name = "meanPauseMs={0} meanRunMs={1} cost={2}")
    @CsvSource({"20, 100, NONE, 15", "50, 1000, BACKOFF, 0"})
    void equalRandomPausesRarelyMoveAShard(int meanPauseMs, int meanRunMs, HandoverCost cost, long maxMoveCount) {
        // A smaller disorder would forbid a costly move of an input shard anyway.
        cluster = createCluster(500);
        setHandoverCost(TopicKind.INPUT, cost);
        setHandoverCost(TopicKind.OUTPUT, cost);
        cluster.logNodes.keySet().forEach(id -> pauseRandomly(cluster.getHost(id), meanPauseMs, meanRunMs));
        List<Long> epochs = listLeaderEpochs();
        cluster.runForMs(100_000);

        long moveCount = listLeaderEpochs().stream().mapToLong(Long::longValue).sum()
                - epochs.stream().mapToLong(Long::longValue).sum();
        assertThat(moveCount).isLessThanOrEqualTo(maxMoveCount);
    }

    private void pauseRandomly(SimulatedHost host, int meanPauseMs, int meanRunMs) {
        host.pauseProcess();
        cluster.simulator.scheduleAction(drawDuration(meanPauseMs), () -> {
            host.resumeProcess();
            cluster.simulator.scheduleAction(
                    drawDuration(meanRunMs), () -> pauseRandomly(host, meanPauseMs, meanRunMs));
        });
    }

    private Duration drawDuration(int meanMs) {
        return Duration.ofNanos(
                (long) (1e6 * meanMs * cluster.simulator.getRandom().nextExponential()));
    }

    private void setHandoverCost(TopicKind kind, HandoverCost cost) {
        cluster.logNodes.values().forEach(node -> node.handoverCostsByKind.put(kind, cost));
    }

    private int countLeaders(String nodeId) {
        return cluster.getNode(nodeId).ledShardCount();
    }

    private List<Long> listLeaderEpochs() {
        return cluster.getClusterStatus().shards().stream()
                .map(ShardStatus::leaderEpoch)
                .toList();
    }
}
