package dev.gangway.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.fixtures.ProtocolChecker;
import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.simulatedruntime.SimulatedHost;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CoordinatorFailoverTest {
    enum Fault {
        KILL,
        POWER_LOSS,
        PAUSE,
        SHORT_PAUSE_OF_ALL,
        PARTITION_FROM_NODES,
        DRAIN
    }

    @ParameterizedTest
    @EnumSource(Fault.class)
    void failoverRestartsNoGroupAndMovesNoShardLeader(Fault fault) {
        for (long seed = 0; seed < 5; seed++) {
            SimulatedCluster cluster = new SimulatedCluster(seed, 5, 4, 3);
            cluster.submitJob("job", 4);
            cluster.runForMs(500 + cluster.simulator.getRandom().nextInt(200));
            JobStatus before = cluster.getJob("job");
            SimulatedHost leader = cluster.getLeaderHost();
            injectFault(cluster, leader, fault);
            cluster.runForMs(3_000);
            JobStatus after = cluster.waitUntilRunning("job", job -> true, 1);
            assertThat(after.committedWatermark()).isGreaterThan(before.committedWatermark());

            if (leader.isPaused()) {
                leader.resumeProcess();
            }
            cluster.runForMs(5_000);
            assertThat(cluster.waitUntilRunning("job", job -> true, 1).attempt())
                    .isEqualTo(1);
            assertThat(cluster.getClusterStatus().shards()).allMatch(shard -> shard.leaderEpoch() == 1);
        }
    }

    private static void injectFault(SimulatedCluster cluster, SimulatedHost leader, Fault fault) {
        switch (fault) {
            case KILL -> leader.killProcess();
            case POWER_LOSS -> leader.cutPower();
            case PAUSE -> leader.pauseProcess();
            case SHORT_PAUSE_OF_ALL -> {
                SimulatedCluster.COORDINATOR_IDS.forEach(
                        id -> cluster.getHost(id).pauseProcess());
                cluster.runForMs(1_500);
                SimulatedCluster.COORDINATOR_IDS.forEach(
                        id -> cluster.getHost(id).resumeProcess());
            }
            case PARTITION_FROM_NODES -> cluster.simulator.getNetwork().isolateHost(leader);
            case DRAIN -> {
                cluster.changeNode(leader.getName(), AdminService::drainNode);
                cluster.waitUntil(() -> cluster.getNode(leader.getName()).safeToStop(), 1);
            }
        }
    }

    @Test
    void drainOfTheLeaderTakesEffectWhenItsPeersHaveReturned() {
        SimulatedCluster cluster = new SimulatedCluster(1, 1, 4, 3);
        String leaderId = cluster.consensus.getLeaderId();
        cluster.consensus.setTransfersPossible(false);
        cluster.changeNode(leaderId, AdminService::drainNode);
        cluster.runForMs(2_000);
        assertThat(cluster.getNode(leaderId).safeToStop()).isFalse();

        cluster.consensus.setTransfersPossible(true);
        cluster.waitUntil(() -> cluster.getNode(leaderId).safeToStop(), 2);
    }

    @Test
    void drainOfTheLeaderOutlastsItsReelection() {
        int reelectionCount = 0;
        for (long seed = 0; seed < 10; seed++) {
            SimulatedCluster cluster = new SimulatedCluster(seed, 1, 4, 3);
            String leaderId = cluster.consensus.getLeaderId();
            cluster.consensus.setTransfersPossible(false);
            cluster.changeNode(leaderId, AdminService::drainNode);
            for (boolean isolated : List.of(true, false)) {
                SimulatedCluster.COORDINATOR_IDS.forEach(id -> cluster.consensus.setIsolated(id, isolated));
                cluster.runForMs(3_000);
            }
            reelectionCount += leaderId.equals(cluster.consensus.getLeaderId()) ? 1 : 0;

            cluster.consensus.setTransfersPossible(true);
            cluster.waitUntil(() -> cluster.getNode(leaderId).safeToStop(), 2);
        }
        assertThat(reelectionCount).isPositive();
    }

    @Test
    void secondDrainedCoordinatorIsNotSafeToStopUntilTheFirstIsUndrained() {
        SimulatedCluster cluster = new SimulatedCluster(1, 1, 4, 3);
        String firstId = cluster.consensus.getLeaderId();
        cluster.changeNode(firstId, AdminService::drainNode);
        cluster.waitUntil(() -> cluster.getNode(firstId).safeToStop(), 2);
        cluster.getHost(firstId).restartProcess();
        String secondId = SimulatedCluster.COORDINATOR_IDS.stream()
                .filter(id -> !id.equals(firstId) && !id.equals(cluster.consensus.getLeaderId()))
                .findFirst()
                .orElseThrow();

        cluster.changeNode(secondId, AdminService::drainNode);
        cluster.runForMs(5_000);
        assertThat(cluster.getNode(secondId).safeToStop()).isFalse();
        assertThat(cluster.getNode(secondId).detail()).endsWith("without the drained " + firstId);

        cluster.changeNode(firstId, AdminService::undrainNode);
        assertThat(cluster.getNode(secondId).safeToStop()).isTrue();
    }

    @Test
    void drainedCoordinatorThatIsDownDegradesTheCluster() {
        SimulatedCluster cluster = new SimulatedCluster(1, 1, 4, 3);
        String drainedId = cluster.consensus.getLeaderId();
        cluster.changeNode(drainedId, AdminService::drainNode);
        cluster.waitUntil(() -> cluster.getNode(drainedId).safeToStop(), 2);
        cluster.runForMs(2_000);
        assertThat(cluster.getClusterStatus().degradations()).isEmpty();

        cluster.getHost(drainedId).killProcess();
        cluster.runForMs(2_000);

        assertThat(cluster.getClusterStatus().degradations())
                .singleElement()
                .matches(degradation -> degradation.formatDetail().equals(drainedId + " is drained and down"));
    }

    @Test
    void statusWithOneCoordinatorDownSaysThatTheOthersAreNotSafeToStop() {
        SimulatedCluster cluster = new SimulatedCluster(1, 1, 4, 3);
        cluster.getLeaderHost().killProcess();
        cluster.runForMs(2_000);
        assertThat(cluster.getNode(cluster.consensus.getLeaderId()).detail()).startsWith("not safe to stop");
    }

    @Test
    void workerThatDiesWithTheLeaderIsReplacedAfterTheGracePeriod() {
        SimulatedCluster cluster = new SimulatedCluster(1, 5, 4, 3);
        String failedWorkerId = cluster.submitJob("job", 4).workers().get(0);
        cluster.getLeaderHost().killProcess();
        cluster.getHost(failedWorkerId).killProcess();
        JobStatus job = cluster.waitUntilRunning("job", status -> status.attempt() == 2, 5);
        assertThat(job.recentRestarts()).extracting(JobStatus.Restart::node).containsExactly(failedWorkerId);
    }

    @Test
    void hostsThatArePartitionedWithTheLeaderAreLostSoonerThanTheGracePeriod() {
        SimulatedCluster cluster = startJobOnHosts(4, 2);
        SimulatedHost leader = cluster.getLeaderHost();
        leader.cutPower();
        List<String> lostIds = List.of("worker-0", "worker-1", "log-0");
        lostIds.forEach(id -> cluster.simulator.getNetwork().isolateHost(cluster.getHost(id)));
        cluster.simulator.runUntil(() -> cluster.checker.listDeployments("job").size() == 2, Duration.ofMillis(2_500));
        assertThat(cluster.waitUntilRunning("job", job -> job.attempt() == 2, 1).workers())
                .doesNotContainAnyElementsOf(lostIds);
    }

    @ParameterizedTest
    @ValueSource(strings = {"worker-0", "log-0"})
    void newLeaderWaitsForANodeWhoseFirstConnectionIsReset(String nodeId) {
        SimulatedCluster cluster = startJobOnHosts(4, 1);
        cluster.getLeaderHost().killProcess();
        cluster.runForMs(1_500);

        cluster.simulator.getNetwork().resetConnections(cluster.getLeaderHost(), cluster.getHost(nodeId));
        cluster.runForMs(5_000);

        assertThat(cluster.waitUntilRunning("job", job -> true, 1).attempt()).isEqualTo(1);
        assertThat(cluster.getClusterStatus().shards()).allMatch(shard -> shard.leaderEpoch() == 1);
    }

    @Test
    void failoverWaitsForAHostThatTriesTheFormerLeaderOnceMore() {
        SimulatedCluster cluster = startJobOnHosts(4, 1);
        cluster.getLeaderHost().cutPower();
        cluster.runForMs(700);
        pauseNode(cluster, "worker-0", 1_000);
        cluster.runForMs(6_000);
        assertThat(cluster.waitUntilRunning("job", job -> true, 1).attempt()).isEqualTo(1);
    }

    @Test
    void failoverWaitsLongerForAHostWhileOthersAnswerSlowly() {
        SimulatedCluster cluster = startJobOnHosts(4, 1);
        cluster.throttleHost("worker-1", 150, 10);
        cluster.getLeaderHost().killProcess();
        pauseNode(cluster, "worker-0", 2_400);
        cluster.runForMs(4_000);
        assertThat(cluster.waitUntilRunning("job", job -> true, 1).attempt()).isEqualTo(1);
    }

    @Test
    void failoverWaitsForTheSlowestOf150WorkersOnABusyHost() {
        SimulatedCluster cluster = startJobOnHosts(1, 150);
        cluster.getLeaderHost().killProcess();
        for (int index = 0; index < 149; index++) {
            pauseNode(cluster, "worker-" + index, 10L * index);
        }
        pauseNode(cluster, "worker-149", 3_700);
        cluster.runForMs(6_000);
        assertThat(cluster.waitUntilRunning("job", job -> true, 1).attempt()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_500, 15_000})
    void pauseOfAllWorkersMovesNoLeadership(int pauseMs) {
        SimulatedCluster cluster = startJobOnHosts(4, 2);
        String leaderId = cluster.consensus.getLeaderId();
        cluster.workers.keySet().forEach(id -> pauseNode(cluster, id, pauseMs));
        for (int elapsedMs = 0; elapsedMs < pauseMs + 5_000; elapsedMs += 100) {
            cluster.runForMs(100);
            assertThat(cluster.consensus.getLeaderId()).isEqualTo(leaderId);
        }
        JobStatus job = cluster.waitUntilRunning("job", status -> status.parallelism() == 8, 1);
        assertThat(job.restartCount()).isEqualTo(pauseMs < 2_500 ? 0 : 1);
        assertThat(cluster.getClusterStatus().nodes()).noneMatch(node -> node.state() == NodeStatus.State.EXCLUDED);
    }

    @Test
    void leaderThatOnlyTheWorkersCannotReachIsReplacedWithoutARestart() {
        SimulatedCluster cluster = startJobOnHosts(4, 2);
        SimulatedHost leader = cluster.getLeaderHost();
        cluster.workers.keySet().forEach(id -> cluster.simulator.getNetwork().cutLink(leader, cluster.getHost(id)));
        cluster.runForMs(3_000);
        assertThat(cluster.getLeaderHost()).isNotSameAs(leader);
        assertThat(cluster.waitUntilRunning("job", job -> true, 1).attempt()).isEqualTo(1);
    }

    @Test
    void leaderThatNoWorkerCanReachIsReplacedAlsoIfLogNodesAreTheMajority() {
        SimulatedCluster cluster = new SimulatedCluster(1, 3, 4, 3);
        cluster.submitJob("job", 3);
        SimulatedHost leader = cluster.getLeaderHost();
        cluster.workers.keySet().forEach(id -> cluster.simulator.getNetwork().cutLink(leader, cluster.getHost(id)));

        cluster.runForMs(10_000);

        assertThat(cluster.getLeaderHost()).isNotSameAs(leader);
        cluster.waitUntilRunning("job", job -> job.parallelism() == 3, 5);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void leaderIsReplacedIfMostLogNodesCannotReachIt(int cutCount) {
        SimulatedCluster cluster = new SimulatedCluster(1, 5, 4, 3);
        cluster.submitJob("job", 3);
        SimulatedHost leader = cluster.getLeaderHost();
        for (int index = 0; index < cutCount; index++) {
            cluster.simulator.getNetwork().cutLink(leader, cluster.getHost("log-" + index));
        }

        cluster.runForMs(10_000);

        assertThat(cluster.getLeaderHost().equals(leader)).isEqualTo(cutCount == 1);
        assertThat(cluster.getClusterStatus().shards()).allMatch(shard -> shard.available());
    }

    @Test
    void drainsDoNotLeaveLeadershipWithACoordinatorThatNoLogNodeReaches() {
        SimulatedCluster cluster = new SimulatedCluster(1, 5, 4, 3);
        cluster.submitJob("job", 3);
        SimulatedHost isolated = cluster.getLeaderHost();
        for (int index = 0; index < 3; index++) {
            cluster.simulator.getNetwork().cutLink(isolated, cluster.getHost("log-" + index));
        }
        cluster.runForMs(10_000);

        for (int drainCount = 0; drainCount < 2; drainCount++) {
            cluster.changeNode(cluster.getLeaderHost().getName(), AdminService::drainNode);
            cluster.runForMs(10_000);
            assertThat(cluster.getLeaderHost()).isNotEqualTo(isolated);
        }
    }

    /** The job uses every worker, and has warmed up unless it is large. */
    private static SimulatedCluster startJobOnHosts(int hostCount, int workersPerHost) {
        SimulatedCluster cluster = SimulatedCluster.createWithHosts(hostCount, workersPerHost);
        cluster.submitJob("job", hostCount * workersPerHost);
        cluster.runForMs(workersPerHost < 100 ? 21_000 : 500);
        return cluster;
    }

    private static void pauseNode(SimulatedCluster cluster, String nodeId, long durationMs) {
        SimulatedHost host = cluster.getHost(nodeId);
        host.pauseProcess();
        cluster.simulator.scheduleAction(Duration.ofMillis(durationMs), host::resumeProcess);
    }

    @Test
    void jobResumesAtFullParallelismAfterAPowerLossOfTheCluster() {
        SimulatedCluster cluster = new SimulatedCluster(1, 8, 4, 3);
        cluster.submitJob("job", 8);
        cluster.runForMs(1_000);
        long epoch = cluster.getJob("job").committedEpoch();
        cluster.simulator.getHosts().forEach(SimulatedHost::cutPower);
        for (SimulatedHost host : cluster.simulator.getHosts()) {
            host.restartProcess();
            cluster.runForMs(500);
        }
        JobStatus job = cluster.waitUntilRunning("job", status -> true, 10);
        assertThat(job.parallelism()).isEqualTo(8);
        assertThat(job.attempt()).isEqualTo(2);
        assertThat(cluster.checker.getLastDeployment("job").base().epoch()).isGreaterThanOrEqualTo(epoch);
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("coordinator.seeds", 12));
    }

    /** The {@link ProtocolChecker} checks safety throughout. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void jobsReturnToFullParallelismAfterRandomFaults(long seed) {
        SimulatedCluster cluster = new SimulatedCluster(seed, 8, 3 + (int) (seed % 4), 4);
        cluster.submitJob("first", 4);
        cluster.submitJob("second", 2);
        RandomGenerator random = cluster.simulator.getRandom();
        List<SimulatedHost> hosts = cluster.simulator.getHosts();
        for (int step = 0; step < 40; step++) {
            SimulatedHost host =
                    random.nextInt(6) == 0 ? cluster.getLeaderHost() : hosts.get(random.nextInt(hosts.size()));
            switch (random.nextInt(12)) {
                case 0 -> host.killProcess();
                case 1 -> host.cutPower();
                case 2 -> host.pauseProcess();
                case 3 -> host.restartProcess();
                case 4 -> cluster.simulator.getNetwork().isolateHost(host);
                case 5 -> cluster.simulator.getNetwork().resetConnections(host);
                case 6 ->
                    cluster.simulator
                            .getNetwork()
                            .cutOneWay(
                                    host,
                                    hosts.get((hosts.indexOf(host) + 1 + random.nextInt(hosts.size() - 1))
                                            % hosts.size()));
                case 7 -> cluster.consensus.setIsolated(cluster.consensus.getLeaderId(), true);
                default -> endFaults(cluster);
            }
            cluster.runForMs(random.nextBoolean() ? random.nextInt(10) : random.nextInt(3_000));
        }
        endFaults(cluster);
        cluster.runForMs(5_000);
        cluster.waitUntilRunning("first", job -> true, 15);
        cluster.waitUntilRunning("second", job -> true, 15);
        cluster.waitUntilRunning("first", job -> job.parallelism() == 4, 330);
        cluster.waitUntilRunning("second", job -> job.parallelism() == 2, 330);
        cluster.waitUntil(() -> cluster.countRunningTasks() == 24, 1);
        assertThat(cluster.getClusterStatus().unavailableShardCount()).isZero();
    }

    private static void endFaults(SimulatedCluster cluster) {
        cluster.simulator.getNetwork().healAllLinks();
        SimulatedCluster.COORDINATOR_IDS.forEach(id -> cluster.consensus.setIsolated(id, false));
        for (SimulatedHost host : cluster.simulator.getHosts()) {
            if (host.isPaused()) {
                host.resumeProcess();
            } else if (!host.isRunning()) {
                host.restartProcess();
            }
        }
    }
}
