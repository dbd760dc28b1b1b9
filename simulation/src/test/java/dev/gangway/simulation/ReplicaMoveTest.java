package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.admin.ShardStatus;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.simulatedruntime.SimulatedDisk;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Drains, removals, abandoned nodes, zones and new nodes, with production coordinators and log nodes. */
class ReplicaMoveTest {
    private static final String SPARE_ID = "log-3";

    /** The longest gap between acknowledgements that counts as no stall, in simulated time. */
    private static final long MAX_GAP_MS = 100;

    enum Lag {
        BROKEN_LINK,
        SLOW_DISK
    }

    /** The steps of a move, by the state that each produces. */
    enum Step {
        LEARNER_ADDED(0),
        PROMOTED(1),
        DEMOTED(2);

        private final long replicaSetVersion;

        Step(long replicaSetVersion) {
            this.replicaSetVersion = replicaSetVersion;
        }

        boolean isReached(ShardInfo shard) {
            return shard.hasCopy(SPARE_ID) && shard.replicaSetVersion() >= replicaSetVersion;
        }
    }

    enum Victim {
        LEADER,
        FOLLOWER,
        NEW_NODE,
        OLD_NODE
    }

    private static String makeFollowerLag(LogWorkload log, Lag lag) {
        String laggingId = log.listFollowers().get(0);
        if (lag == Lag.BROKEN_LINK) {
            log.simulator.getNetwork().cutLink(log.getHost(log.getShard().leader()), log.getHost(laggingId));
        } else {
            log.getHost(laggingId).getDisk().setLatency(Duration.ofMillis(30), Duration.ofMillis(40));
            log.setBytesPerSecond(2 << 20);
        }
        log.runForMs(5_000);
        return laggingId;
    }

    private static void replaceDisk(SimulatedHost host) {
        host.killProcess();
        host.getDisk().eraseFiles();
        host.restartProcess();
    }

    @ParameterizedTest
    @EnumSource(Lag.class)
    void drainWaitsForAFollowerThatAnswersButLags(Lag lag) {
        LogWorkload log = new LogWorkload(3);
        String laggingId = makeFollowerLag(log, lag);
        String drainedId = log.listFollowers().get(1);
        log.changeNode(drainedId, AdminService::drainNode);
        log.runForMs(500);

        assertThat(log.getStatus().shards().get(0).healthyReplicas()).doesNotContain(laggingId);
        assertThat(log.getNodeStatus(drainedId).safeToStop()).isFalse();
        assertThat(log.getNodeStatus(drainedId).detail()).contains(laggingId + " is not in sync");

        log.simulator.getNetwork().healAllLinks();
        log.getHost(laggingId).getDisk().clearFaults();
        log.waitUntil(() -> log.getNodeStatus(drainedId).safeToStop());
        log.resetStall();
        log.getHost(drainedId).killProcess();
        log.runForMs(2_000);
        assertThat(log.getStallMs()).isLessThan(MAX_GAP_MS);
    }

    @Test
    void shardWhoseOnlyFollowerLagsIsReportedUnavailable() {
        LogWorkload log = new LogWorkload(3);
        makeFollowerLag(log, Lag.BROKEN_LINK);
        log.getHost(log.listFollowers().get(1)).killProcess();
        log.runForMs(1_000);
        assertThat(log.getStatus().unavailableShardCount()).isOne();
    }

    @Test
    void removalKeepsTheCopyWhileAnotherReplicaLags() {
        LogWorkload log = new LogWorkload(4);
        SimulatedHost leader = log.getHost(log.getShard().leader());
        log.simulator.getNetwork().cutLink(leader, log.getHost(SPARE_ID));
        makeFollowerLag(log, Lag.BROKEN_LINK);
        String removedId = log.listFollowers().get(1);
        log.changeNode(removedId, AdminService::removeNode);
        log.runForMs(5_000);
        assertThat(log.getNodeStatus(removedId).safeToStop()).isFalse();

        replaceDisk(leader);
        log.simulator.getNetwork().healAllLinks();
        log.assertAcknowledgedRecordsReadable();
        log.waitUntil(() -> log.getNodeStatus(removedId).safeToStop());
    }

    /** The replica would fit on the disk, but its topic would then be refused. */
    @Test
    void rebuildWaitsAndRemovalIsRefusedUntilANodeHasSpace() {
        LogWorkload log = new LogWorkload(4);
        log.produceHistory(8);
        String lostId = log.listFollowers().get(0);
        log.getHost(SPARE_ID).getDisk().setTotalBytes(log.getUsedBytes(lostId) * 11 / 10);
        log.runForMs(500);

        CompletableFuture<NodeStatus> removal =
                log.cluster.chooseAdminEndpoint().service().removeNode(new AdminRequest.ChangeNode("remove", lostId));
        log.waitUntil(removal::isDone);
        assertThatThrownBy(removal::join).hasMessageContaining("no other log node has the disk space");
        log.getHost(lostId).killProcess();
        log.runForMs(2 * LogWorkload.REBUILD_DELAY_MS);

        assertThat(log.getShard().hasCopy(SPARE_ID)).isFalse();
        assertThat(log.getStatus().warnings()).anyMatch(warning -> warning.contains("shards [1] on " + lostId));
        log.getHost(SPARE_ID).getDisk().setTotalBytes(1L << 30);
        log.waitUntil(() -> log.getShard().replicas().contains(SPARE_ID));
    }

    @Test
    void copyToASmallerDiskStopsAtTheReserve() {
        LogWorkload log = new LogWorkload(3);
        log.produceHistory(64);
        String followerId = log.listFollowers().get(0);
        SimulatedDisk disk = log.getHost(followerId).getDisk();
        disk.setLatency(Duration.ofMillis(1), Duration.ofMillis(2));
        replaceDisk(log.getHost(followerId));
        long totalBytes = 60 << 20;
        disk.setTotalBytes(totalBytes);

        log.waitUntil(() -> disk.getUsedBytes() > totalBytes * 95 / 100);
        log.runForMs(3_000);

        assertThat(disk.getUsedBytes()).isLessThan(totalBytes * 98 / 100);
        disk.setTotalBytes(1L << 30);
        log.waitUntilSettled();
    }

    @Test
    void removalDeletesTheCopyOnlyAfterItsReplacementIsComplete() {
        LogWorkload log = new LogWorkload(4);
        log.produceHistory(8);
        String removedId = log.listFollowers().get(0);
        long historyBytes = log.getUsedBytes(removedId);
        long leaderEpoch = log.getShard().leaderEpoch();
        log.changeNode(removedId, AdminService::removeNode);

        log.simulator.runUntil(() -> !log.getShard().replicas().contains(removedId), Duration.ofSeconds(60));
        assertThat(log.getUsedBytes(SPARE_ID)).isGreaterThanOrEqualTo(historyBytes);
        log.waitUntil(
                () -> log.getNodeStatus(removedId).safeToStop() && log.getUsedBytes(removedId) < historyBytes / 100);
        assertThat(log.getShard().leaderEpoch()).isEqualTo(leaderEpoch);
        assertThat(log.getStallMs()).isLessThan(MAX_GAP_MS);
        log.assertAcknowledgedRecordsReadable();
    }

    @ParameterizedTest
    @CsvSource({
        "LEARNER_ADDED,LEADER", "LEARNER_ADDED,NEW_NODE", "PROMOTED,LEADER", "PROMOTED,FOLLOWER",
        "PROMOTED,NEW_NODE", "PROMOTED,OLD_NODE", "DEMOTED,LEADER", "DEMOTED,NEW_NODE"
    })
    void moveSurvivesTheLossOfADiskAtEveryStep(Step step, Victim victim) {
        LogWorkload log = new LogWorkload(4);
        List<String> followerIds = log.listFollowers();
        String removedId = followerIds.get(0);
        log.changeNode(removedId, AdminService::removeNode);
        log.simulator.runUntil(() -> step.isReached(log.getShard()), Duration.ofSeconds(10));
        SimulatedHost host = log.getHost(
                switch (victim) {
                    case LEADER -> log.getShard().leader();
                    case FOLLOWER -> followerIds.get(1);
                    case NEW_NODE -> SPARE_ID;
                    case OLD_NODE -> removedId;
                });
        host.killProcess();
        host.getDisk().eraseFiles();
        log.runForMs(500);

        log.assertAcknowledgedRecordsReadable();
        host.restartProcess();
        log.waitUntilSettled();
        assertThat(log.getShard().replicas()).doesNotContain(removedId);
        log.assertAcknowledgedRecordsReadable();
    }

    @Test
    void replacementAmongTwoNodesKeepsEveryRecordOnBothThatStay() {
        LogWorkload log = new LogWorkload(2);
        SimulatedHost leader = log.getHost(log.getShard().leader());
        String removedId = log.listFollowers().get(0);
        SimulatedHost newHost = log.getHost(log.cluster.addLogNode());
        log.runForMs(100);
        log.changeNode(removedId, AdminService::removeNode);
        log.simulator.runUntil(() -> log.getShard().replicas().size() == 3, Duration.ofSeconds(10));
        log.runForMs(20);
        newHost.getDisk().setHung(true);
        log.runForMs(300);

        log.getHost(removedId).killProcess();
        newHost.cutPower();
        newHost.getDisk().clearFaults();
        newHost.restartProcess();
        replaceDisk(leader);
        log.runForMs(2_000);
        log.getHost(removedId).restartProcess();
        log.assertAcknowledgedRecordsReadable();
    }

    /** After {@code delayMs} of 100 the new node has no replica yet, and after 5,000 it is a second voter. */
    @ParameterizedTest
    @CsvSource({"100", "600", "5000"})
    void onlyLogNodeIsReplaced(int delayMs) {
        LogWorkload log = new LogWorkload(1);
        log.produceHistory(8);
        String removedId = log.getShard().leader();
        String addedId = log.cluster.addLogNode();
        log.runForMs(delayMs);

        log.changeNode(removedId, AdminService::removeNode);
        log.waitUntil(() -> log.getNodeStatus(removedId).safeToStop());
        log.getHost(removedId).killProcess();
        log.runForMs(1_000);

        assertThat(log.getShard().listReplicaNodes()).containsExactly(addedId);
        log.assertAcknowledgedRecordsReadable();
    }

    @Test
    void remainingNodeStaysAVoterIfBothFailWhileTwoReplicasShrinkToOne() {
        LogWorkload log = new LogWorkload(1);
        log.produceHistory(8);
        String removedId = log.getShard().leader();
        String addedId = log.cluster.addLogNode();
        log.runForMs(5_000);
        log.changeNode(removedId, AdminService::removeNode);
        log.simulator.runUntil(() -> log.getShard().hasExcessVoter(), Duration.ofSeconds(10));
        assertThat(log.getShard().leader()).isEqualTo(removedId);

        log.getHost(addedId).killProcess();
        replaceDisk(log.getHost(removedId));
        log.runForMs(5_000);
        log.getHost(addedId).restartProcess();

        log.waitUntil(() -> log.getNodeStatus(removedId).safeToStop());
        log.assertAcknowledgedRecordsReadable();
    }

    @Test
    void removalThatWouldReduceThreeReplicasIsRefused() throws Exception {
        LogWorkload log = new LogWorkload(2);
        AdminRequest.ChangeNode request =
                new AdminRequest.ChangeNode("remove", log.getShard().leader());
        log.cluster.addLogNode();
        log.waitUntilSettled();

        CompletableFuture<NodeStatus> removal =
                log.cluster.chooseAdminEndpoint().service().removeNode(request);
        log.waitUntil(removal::isDone);

        assertThatCode(removal::join).hasMessageContaining("start a new log node first");
        log.assertAcknowledgedRecordsReadable();
        KnownIssue.expectFailure(
                "two-node-replacement",
                "start a new log node first",
                () -> assertThatCode(removal::join).doesNotThrowAnyException());
    }

    @Test
    void removalOfTheOnlyLiveLogNodeIsRefused() {
        LogWorkload log = new LogWorkload(2);
        AdminRequest.ChangeNode request =
                new AdminRequest.ChangeNode("remove", log.getShard().leader());
        log.getHost(log.listFollowers().get(0)).killProcess();
        log.runForMs(1_000);

        CompletableFuture<NodeStatus> removal =
                log.cluster.chooseAdminEndpoint().service().removeNode(request);
        log.waitUntil(removal::isDone);

        assertThatThrownBy(removal::join).hasMessageContaining("start a new log node first");
    }

    @Test
    void failoverSkipsAFollowerThatIsFarBehind() {
        LogWorkload log = new LogWorkload(3);
        List<String> followerIds = log.listFollowers();
        SimulatedHost leader = log.getHost(log.getShard().leader());
        log.simulator.getNetwork().cutLink(leader, log.getHost(followerIds.get(0)));
        log.produceHistory(40);
        leader.killProcess();
        log.simulator.runUntil(() -> !log.getShard().leader().equals(leader.getName()), Duration.ofSeconds(10));
        assertThat(log.getShard().leader()).isEqualTo(followerIds.get(1));
        log.assertAcknowledgedRecordsReadable();
    }

    @Test
    void drainedNodeIsNotReplacedWhileItIsDown() {
        LogWorkload log = new LogWorkload(4);
        String drainedId = log.listFollowers().get(0);
        log.changeNode(drainedId, AdminService::drainNode);
        log.waitUntil(() -> log.getNodeStatus(drainedId).safeToStop());
        log.getHost(drainedId).killProcess();
        log.runForMs(3 * LogWorkload.REBUILD_DELAY_MS);
        assertThat(log.getShard().listReplicaNodes()).contains(drainedId).doesNotContain(SPARE_ID);

        log.getHost(drainedId).restartProcess();
        log.changeNode(drainedId, AdminService::undrainNode);
        log.waitUntilSettled();
        assertThat(log.getShard().replicaSetVersion()).isZero();
    }

    @Test
    void shardRecoversOnSparesAfterTwoOfItsNodesAreAbandoned() {
        LogWorkload log = new LogWorkload(3);
        String survivorId = log.listFollowers().get(0);
        List<String> lostIds =
                List.of(log.getShard().leader(), log.listFollowers().get(1));
        // The survivor then is in the quorum of every acknowledged record.
        log.getHost(lostIds.get(1)).cutPower();
        log.runForMs(500);
        log.getHost(lostIds.get(0)).cutPower();
        log.runForMs(2_000);
        lostIds.forEach(nodeId -> log.changeNode(nodeId, AdminService::abandonReplicas));
        log.runForMs(1_000);
        assertThat(log.getStatus().shards().get(0).detail()).contains("waiting for a new log node");

        List<String> expectedIds = List.of(survivorId, log.cluster.addLogNode(), log.cluster.addLogNode());
        log.waitUntilSettled();
        assertThat(log.getShard().replicas()).containsExactlyInAnyOrderElementsOf(expectedIds);
        log.assertAcknowledgedRecordsReadable();
    }

    @Test
    void abandoningTwoNodesIsApprovalToContinueFromASurvivorThatLags() {
        LogWorkload log = new LogWorkload(5);
        String survivorId = makeFollowerLag(log, Lag.BROKEN_LINK);
        List<String> lostIds =
                List.of(log.getShard().leader(), log.listFollowers().get(1));
        lostIds.forEach(nodeId -> log.getHost(nodeId).cutPower());
        log.runForMs(2 * LogWorkload.REBUILD_DELAY_MS);
        assertThat(log.getStatus().unavailableShardCount()).isOne();
        assertThat(log.getShard().replicas()).containsAll(lostIds);

        log.forgetAcknowledgements();
        lostIds.forEach(nodeId -> log.changeNode(nodeId, AdminService::abandonReplicas));
        log.waitUntilSettled();
        assertThat(log.getShard().replicas()).containsExactlyInAnyOrder(survivorId, SPARE_ID, "log-4");
        log.assertAcknowledgedRecordsReadable();
    }

    @Test
    void shardsThatPredateTheZonesSurviveTheLossOfAnyZone() {
        LogWorkload log = new LogWorkload(6, 12);
        List<SimulatedHost> hosts = log.cluster.getLogNodes();
        Predicate<ShardStatus> spansThreeZones = shard -> shard.replicas().stream()
                        .map(nodeId -> hosts.indexOf(log.getHost(nodeId)) / 2)
                        .distinct()
                        .count()
                == 3;
        assertThat(log.getStatus().shards()).anyMatch(spansThreeZones.negate());
        for (SimulatedHost host : hosts) {
            log.cluster.setZone(host.getName(), "zone-" + hosts.indexOf(host) / 2);
            host.restartProcess();
            log.waitUntilSettled();
        }
        log.waitUntil(() -> log.getStatus().shards().stream().allMatch(spansThreeZones));
        log.waitUntil(() -> log.getStatus().warnings().isEmpty());

        for (int zone = 0; zone < 3; zone++) {
            log.waitUntilSettled();
            List<SimulatedHost> zoneHosts = hosts.subList(2 * zone, 2 * zone + 2);
            zoneHosts.forEach(SimulatedHost::cutPower);
            log.runForMs(2_500);
            assertThat(log.getStatus().unavailableShardCount()).isZero();
            zoneHosts.forEach(SimulatedHost::restartProcess);
        }
        log.assertAcknowledgedRecordsReadable();
    }

    @Test
    void statusWarnsUntilThereAreThreeZones() {
        LogWorkload log = new LogWorkload(3);
        assertThat(log.getStatus().warnings()).isEmpty();
        for (int index = 0; index < 3; index++) {
            log.cluster.setZone("log-" + index, "zone-" + index / 2);
            log.getHost("log-" + index).restartProcess();
            log.waitUntilSettled();
            if (index == 0) {
                assertThat(log.getStatus().warnings())
                        .singleElement()
                        .asString()
                        .contains("not log-1, log-2");
            }
        }
        assertThat(log.getStatus().warnings())
                .singleElement()
                .asString()
                .contains("1 of 1 shards would be unavailable");

        log.cluster.setZone(SPARE_ID, "zone-2");
        log.cluster.addLogNode();
        log.waitUntil(() -> log.getStatus().warnings().isEmpty());
        assertThat(log.getShard().replicas()).contains("log-2", SPARE_ID);
    }

    @Test
    void joiningNodeTakesItsShareWithoutAStall() {
        LogWorkload log = new LogWorkload(3, 6);
        log.produceHistory(8);
        log.cluster.addLogNode();
        log.runForMs(1_000);
        log.waitUntil(() -> log.getNodeStatus(SPARE_ID).replicaCount() == 2);
        log.waitUntilSettled();
        long topologyVersion = log.cluster.refreshTopology().version();
        log.runForMs(5_000);

        assertThat(log.cluster.refreshTopology().version()).isEqualTo(topologyVersion);
        assertThat(log.getStatus().nodes())
                .filteredOn(node -> node.role() == NodeStatus.NodeRole.LOG)
                .extracting(NodeStatus::replicaCount)
                .containsExactlyInAnyOrder(2, 2, 2, 3);
        assertThat(log.getStatus().shards()).allMatch(shard -> shard.leaderEpoch() == 1);
        assertThat(log.getStallMs()).isLessThan(MAX_GAP_MS);
        log.assertAcknowledgedRecordsReadable();
    }
}
