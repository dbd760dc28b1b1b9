package dev.gangway.coordinator;

import static dev.gangway.coordinator.fixtures.SimulatedCluster.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.fixtures.FakeLogNode;
import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.Incident;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.admin.ShardStatus;
import dev.gangway.protocol.cluster.TopicKind;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardSupervisionTest {
    private static SimulatedCluster startJob(int logNodeCount) {
        SimulatedCluster cluster = new SimulatedCluster(1, 3, 4, logNodeCount);
        cluster.submitJob("job", 2);
        return cluster;
    }

    private static List<ShardStatus> listShards(SimulatedCluster cluster) {
        return cluster.getClusterStatus().shards();
    }

    private static List<String> listLeaders(SimulatedCluster cluster, TopicKind kind) {
        return listShards(cluster).stream()
                .filter(shard -> shard.kind() == kind)
                .map(ShardStatus::leader)
                .toList();
    }

    private static void waitUntilLeadersLeave(SimulatedCluster cluster, String nodeId, double timeoutSeconds) {
        cluster.waitUntil(
                () -> listShards(cluster).stream()
                        .allMatch(shard -> shard.available() && !shard.leader().equals(nodeId)),
                timeoutSeconds);
        assertThat(listLeaders(cluster, TopicKind.CHANGELOG)).isEqualTo(listLeaders(cluster, TopicKind.OUTPUT));
        cluster.waitUntilRunning("job", job -> job.attempt() == 1, 1);
    }

    @Test
    void leadersAreBalancedAndReturnAfterAFailover() {
        SimulatedCluster cluster = startJob(3);
        List<String> leaders = listLeaders(cluster, TopicKind.OUTPUT);
        assertThat(leaders).containsExactlyInAnyOrder("log-0", "log-1", "log-2");
        assertThat(listLeaders(cluster, TopicKind.INPUT)).containsExactlyInAnyOrderElementsOf(leaders);

        cluster.getHost("log-1").killProcess();
        waitUntilLeadersLeave(cluster, "log-1", 0.1);
        cluster.getHost("log-1").restartProcess();
        cluster.runForMs(10_000);
        assertThat(listLeaders(cluster, TopicKind.OUTPUT)).doesNotContain("log-1");
        cluster.waitUntil(() -> listLeaders(cluster, TopicKind.OUTPUT).equals(leaders), 20);
    }

    @Test
    void restartCauseNamesTheRoleOfABlockingLogNode() {
        SimulatedCluster cluster = startJob(3);
        cluster.behavior.reportsZeroStall = true;
        cluster.workers.keySet().forEach(id -> cluster.behavior.unreachableLogNodes.put(id, Set.of("log-0")));
        cluster.waitUntil(() -> cluster.getJob("job").restartCount() > 0, 20);
        assertThat(cluster.getJob("job").recentRestarts().get(0).cause()).startsWith("log node log-0 blocked the job");
    }

    @Test
    void silentLeaderIsReplaced() {
        SimulatedCluster cluster = startJob(3);
        cluster.getHost("log-0").pauseProcess();
        waitUntilLeadersLeave(cluster, "log-0", 1.5);
    }

    @Test
    void stalledLeaderIsReplacedUnlessAllReplicasStall() {
        SimulatedCluster cluster = startJob(3);
        cluster.logNodes.values().forEach(node -> node.stalledMs = 2_000);
        cluster.runForMs(5_000);
        assertThat(listShards(cluster)).allMatch(shard -> shard.leaderEpoch() == 1);
        cluster.logNodes.values().forEach(node -> node.stalledMs = 0);
        cluster.runForMs(500);
        cluster.logNodes.get("log-2").stalledMs = 2_000;
        waitUntilLeadersLeave(cluster, "log-2", 1.5);
    }

    @Test
    void sharedDiskThatStallsEachNodeInTurnChangesNoLeader() {
        SimulatedCluster cluster = startJob(3);
        cluster.logNodes.get("log-0").stalledMs = 2_000;
        for (int step = 0; step < 40; step++) {
            cluster.logNodes.get("log-1").stalledMs = step % 2 == 0 ? 400 : 0;
            cluster.logNodes.get("log-2").stalledMs = step % 3 == 0 ? 400 : 0;
            cluster.runForMs(400);
        }
        assertThat(listShards(cluster)).allMatch(shard -> shard.leaderEpoch() == 1);
    }

    @Test
    void logThatIsSlowForAllWorkersExcludesNoNode() {
        SimulatedCluster cluster = startJob(3);
        cluster.workers.keySet().forEach(id -> cluster.behavior.unreachableLogNodes.put(id, cluster.logNodes.keySet()));
        cluster.runForMs(12_000);
        cluster.behavior.unreachableLogNodes.clear();
        cluster.waitUntilRunning("job", job -> job.attempt() == 1, 1);
        assertThat(listShards(cluster)).allMatch(shard -> shard.leaderEpoch() == 1);
    }

    @Test
    void leaderThatAWorkerCannotReachIsReplacedWithoutARestart() {
        SimulatedCluster cluster = startJob(3);
        cluster.behavior.unreachableLogNodes.put("worker-0", Set.of("log-1"));
        waitUntilLeadersLeave(cluster, "log-1", 4);
    }

    @Test
    void leadersLeaveAnExcludedNodeWithoutWaitingForAPeriodicCheck() {
        SimulatedCluster cluster = startJob(3);
        cluster.behavior.unreachableLogNodes.put("worker-0", Set.of("log-1"));
        for (int count = 0; count < 4_000 && cluster.getNode("log-1").state() != NodeStatus.State.EXCLUDED; count++) {
            cluster.runForMs(1);
        }
        cluster.runForMs(10);
        assertThat(cluster.getNode("log-1").ledShardCount()).isZero();
    }

    @Test
    void workerThatReachesNoLogNodeIsExcluded() {
        SimulatedCluster cluster = startJob(3);
        cluster.behavior.unreachableLogNodes.put("worker-0", cluster.logNodes.keySet());
        cluster.waitUntilRunning("job", job -> !job.workers().contains("worker-0"), 4);
        assertThat(listShards(cluster)).allMatch(shard -> shard.leaderEpoch() == 1);
    }

    @Test
    void workerThatReachesNoLogNodeIsExcludedAfterTheLastBarrier() {
        SimulatedCluster cluster = startJob(3);
        cluster.behavior.emitLagMs = 1_000;
        cluster.behavior.inputEnded = true;
        cluster.runForMs(20_000);
        assertThat(cluster.getJob("job").attempt()).isEqualTo(1);

        cluster.behavior.unreachableLogNodes.put("worker-0", cluster.logNodes.keySet());
        cluster.waitUntilRunning("job", job -> !job.workers().contains("worker-0"), 4);
    }

    @Test
    void logNodesThatNoWorkerReachesAreExcludedForAJobWithOneWorker() {
        SimulatedCluster cluster = new SimulatedCluster(1, 3, 4, 3);
        cluster.submitJob("job", 1);
        cluster.runForMs(1_000);
        cluster.workers.keySet().forEach(id -> cluster.behavior.unreachableLogNodes.put(id, Set.of("log-0", "log-1")));
        cluster.waitUntil(
                () -> listShards(cluster).stream()
                        .allMatch(shard -> shard.leader().equals("log-2")),
                28);
    }

    @Test
    void onlyWorkerOfAJobThatReachesNoLogNodeIsExcluded() {
        SimulatedCluster cluster = new SimulatedCluster(1, 3, 4, 3);
        String workerId = cluster.submitJob("job", 1).workers().get(0);
        cluster.runForMs(1_000);
        cluster.behavior.unreachableLogNodes.put(workerId, cluster.logNodes.keySet());
        cluster.waitUntilRunning("job", job -> !job.workers().contains(workerId), 4);
        assertThat(listShards(cluster)).allMatch(shard -> shard.leaderEpoch() == 1);
    }

    @Test
    void failedReplicaIsRebuiltOnAnotherNodeAndIsNoLongerAFounder() {
        SimulatedCluster cluster = startJob(4);
        FakeLogNode failed = cluster.logNodes.get("log-0");
        failed.diskFailed = true;
        waitUntilLeadersLeave(cluster, "log-0", 0.5);
        assertThat(cluster.getClusterStatus().underReplicatedShardCount()).isPositive();
        cluster.waitUntil(
                () -> cluster.getClusterStatus().underReplicatedShardCount() == 0
                        && failed.getAssignment().topology().shards().stream()
                                .noneMatch(shard -> shard.hasCopy("log-0")),
                8);
        assertThat(failed.getAssignment().topology().shards()).allSatisfy(shard -> {
            assertThat(shard.replicas()).containsExactlyInAnyOrder("log-1", "log-2", "log-3");
            assertThat(shard.foundingIncarnations()).doesNotContain(failed.getIncarnation());
        });
    }

    /** On a full disk each reload succeeds, and the next append fails. */
    @Test
    void replicaThatAlternatesBetweenFailedAndRecoveringIsRebuilt() {
        SimulatedCluster cluster = startJob(4);
        FakeLogNode failed = cluster.logNodes.get("log-0");
        failed.recovering = true;
        for (int second = 0; second < 15; second++) {
            failed.diskFailed = !failed.diskFailed;
            cluster.runForMs(1_000);
        }
        assertThat(listShards(cluster)).noneMatch(shard -> shard.replicas().contains("log-0"));
    }

    @Test
    void noReplicaIsReplacedWhileAnotherIsDown() {
        SimulatedCluster cluster = startJob(3);
        cluster.addLogNode();
        cluster.getHost("log-0").killProcess();
        cluster.getHost("log-1").killProcess();
        cluster.runForMs(10_000);
        assertThat(listShards(cluster)).allMatch(shard -> !shard.replicas().contains("log-3"));
        assertThat(listShards(cluster).get(0).detail()).contains("log-0 is down", "log-1 is down");

        assertRefused(
                () -> cluster.changeNode("log-2", AdminService::abandonReplicas), AdminError.Kind.CONFLICT, "alive");
        cluster.changeNode("log-0", AdminService::abandonReplicas);
        cluster.runForMs(10);
        assertThat(cluster.logNodes.get("log-2").getAssignment().topology().shards())
                .allMatch(shard -> shard.abandonedReplicas().equals(List.of("log-0")));
    }

    @Test
    void drainIsSafeOnlyWhileTheOtherReplicasAreAMajority() {
        SimulatedCluster cluster = startJob(3);
        cluster.getHost("log-2").killProcess();
        cluster.changeNode("log-0", AdminService::drainNode);
        cluster.runForMs(3_000);
        assertThat(cluster.getNode("log-0").safeToStop()).isFalse();
        cluster.getHost("log-2").restartProcess();
        cluster.waitUntil(() -> cluster.getNode("log-0").safeToStop(), 3);
        assertThat(cluster.getNode("log-0").ledShardCount()).isZero();
    }

    @Test
    void removalNeedsASpareNodeAndCompletesAfterTheRebuild() {
        SimulatedCluster cluster = startJob(3);
        assertRefused(
                () -> cluster.changeNode("log-0", AdminService::removeNode), AdminError.Kind.CONFLICT, "new log node");
        cluster.addLogNode();
        cluster.runForMs(500);
        cluster.changeNode("log-0", AdminService::removeNode);
        assertRefused(
                () -> cluster.changeNode("log-1", AdminService::removeNode), AdminError.Kind.CONFLICT, "new log node");
        cluster.waitUntil(() -> cluster.getNode("log-0").safeToStop(), 5);
        assertThat(listShards(cluster))
                .allMatch(shard ->
                        shard.healthyReplicas().size() == 3 && !shard.replicas().contains("log-0"));
        cluster.getHost("log-0").killProcess();
        cluster.waitUntil(() -> cluster.getNode("log-0") == null, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"log-0", "worker-0"})
    void removedProcessStaysRemovedAfterAPauseButANewOneIsActive(String nodeId) {
        SimulatedCluster cluster = startJob(4);
        cluster.changeNode(nodeId, AdminService::removeNode);
        cluster.waitUntil(() -> cluster.getNode(nodeId).safeToStop(), 5);
        cluster.getHost(nodeId).pauseProcess();
        cluster.waitUntil(() -> cluster.getNode(nodeId) == null, 60);
        cluster.getLeaderHost().restartProcess();

        cluster.getHost(nodeId).resumeProcess();
        cluster.runForMs(5_000);
        assertThat(cluster.getNode(nodeId).state()).isEqualTo(NodeStatus.State.REMOVED);

        cluster.getHost(nodeId).killProcess();
        cluster.waitUntil(() -> cluster.getNode(nodeId) == null, 60);
        cluster.getHost(nodeId).restartProcess();
        cluster.runForMs(5_000);
        assertThat(cluster.getNode(nodeId).state()).isEqualTo(NodeStatus.State.UP);
    }

    /** After a failover, the removing coordinator has had no session with the paused worker. */
    @ParameterizedTest(name = "hasFailover={0}")
    @ValueSource(booleans = {false, true})
    void workerThatIsRemovedDuringItsPauseStaysRemoved(boolean hasFailover) throws Exception {
        SimulatedCluster cluster = startJob(4);
        cluster.getHost("worker-0").pauseProcess();
        if (hasFailover) {
            cluster.getLeaderHost().restartProcess();
        }
        cluster.runForMs(10_000);
        cluster.changeNode("worker-0", AdminService::removeNode);
        cluster.waitUntil(() -> cluster.getNode("worker-0") == null, 60);

        cluster.getHost("worker-0").resumeProcess();
        cluster.runForMs(5_000);

        assertThat(cluster.getNode("worker-0").state()).isEqualTo(NodeStatus.State.REMOVED);
    }

    @Test
    void shardsGainReplicasWhenLogNodesJoin() {
        SimulatedCluster cluster = startJob(1);
        cluster.addLogNode();
        cluster.addLogNode();
        cluster.waitUntil(
                () -> listShards(cluster).stream()
                        .allMatch(shard -> shard.healthyReplicas().size() == 3),
                6);
    }

    @Test
    void statusWarnsOfStandbyCopiesInTheirOwnersZone() {
        SimulatedCluster cluster = new SimulatedCluster(1, 0, 4, 3);
        cluster.behavior.zonesByWorkerId.putAll(Map.of("worker-0", "a", "worker-1", "a", "worker-2", "b"));
        cluster.addWorker(4);
        cluster.addWorker(4);
        cluster.runForMs(500);
        cluster.submitJob("job", 2);
        assertThat(cluster.getClusterStatus().warnings())
                .singleElement()
                .asString()
                .contains("job job has standby copies");

        cluster.addWorker(4);
        cluster.runForMs(500);
        cluster.changeNode("worker-1", AdminService::drainNode);
        cluster.waitUntilRunning("job", job -> job.workers().contains("worker-2"), 10);
        assertThat(cluster.getClusterStatus().warnings()).isEmpty();
    }

    @Test
    void logNodeOfAnotherClusterGetsNoAssignment() {
        SimulatedCluster cluster = startJob(1);
        FakeLogNode foreign = cluster.logNodes.get(cluster.addLogNode());
        foreign.clusterId = "another-cluster";
        cluster.runForMs(3_000);
        assertThat(foreign.getAssignment()).isNull();
        assertThat(cluster.getNode("log-1")).isNull();
    }

    @Test
    void newShardHasNoDeadReplicaWhileThreeNodesAreAlive() {
        SimulatedCluster cluster = new SimulatedCluster(1, 3, 4, 4);
        cluster.getHost("log-3").killProcess();
        cluster.runForMs(2_000);
        cluster.submitJob("job", 2);

        assertThat(listShards(cluster))
                .filteredOn(shard -> shard.kind() != TopicKind.INPUT)
                .isNotEmpty()
                .allSatisfy(shard -> assertThat(shard.replicas()).containsExactlyInAnyOrder("log-0", "log-1", "log-2"));
    }

    @Test
    void firstElectionsOfSuccessiveTopicsAreNoOutage() {
        SimulatedCluster cluster = startJob(3);
        cluster.logNodes.values().forEach(node -> node.onlyPeriodicHeartbeats = true);
        for (int index = 0; index < 150; index++) {
            AdminRequest.CreateTopic request =
                    new AdminRequest.CreateTopic(cluster.createRequestId(), "topic-" + index, 2, null, null, null);
            cluster.callAdmin(service -> service.createTopic(request));
            cluster.runForMs(5);
        }

        assertThat(cluster.getJob("job").incidents())
                .extracting(Incident::kind)
                .doesNotContain(Incident.Kind.LOG_OUTAGE);
    }
}
