package dev.gangway.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Execution(ExecutionMode.CONCURRENT) // The tests mostly wait for timeouts.
class RatisMetadataLogTest {
    @TempDir
    Path directory;

    private TestCluster cluster;

    enum DiskState {
        INTACT,
        EMPTY,
        OLD
    }

    private void startCluster(int replicaCount) {
        cluster = new TestCluster(directory, replicaCount);
        cluster.startAll();
        cluster.commitValues(10);
        cluster.waitUntilConverged();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void singleReplicaKeepsItsCommandsAndPurgesItsLog() throws IOException {
        startCluster(1);
        for (int restartCount = 0; restartCount < 2; restartCount++) {
            cluster.commitValues(3000);
            cluster.commitValues(TestCluster.SNAPSHOT_INTERVAL_ENTRIES);
            cluster.commitValues(5);
            cluster.stopAll();
            try (Stream<Path> paths = Files.walk(directory)) {
                assertThat(paths.mapToLong(path -> path.toFile().length()).sum())
                        .isLessThan(3000 * 200 / 2);
            }
            cluster.startAll();
            cluster.waitUntilConverged();
        }
    }

    @Test
    void everyReplicaRestartsInTurnWithAnotherDiskState() throws IOException {
        startCluster(3);
        for (String nodeId : cluster.getNodeIds()) {
            cluster.saveDisk(nodeId);
        }
        for (DiskState diskState : DiskState.values()) {
            String leaderId = cluster.waitForLeader().getNodeId();
            cluster.stopReplica(leaderId);
            cluster.commitValues(100);
            switch (diskState) {
                case EMPTY -> cluster.eraseDisk(leaderId);
                case OLD -> cluster.restoreDisk(leaderId);
                case INTACT -> {}
            }
            cluster.startReplica(leaderId);
            cluster.commitValues(5);
            cluster.waitUntilConverged();
        }
    }

    /** The case in which plain Raft loses commits: one holder is down, and the other has lost them. */
    @ParameterizedTest
    @EnumSource(names = {"EMPTY", "OLD"})
    void replicasThatLackCommitsWaitForTheOneThatHasThem(DiskState diskState) throws IOException {
        startCluster(3);
        String holderId = "coordinator-0";
        String laggingId = "coordinator-1";
        String resetId = "coordinator-2";
        cluster.saveDisk(resetId);
        cluster.stopReplica(laggingId);
        cluster.commitValues(100);
        cluster.stopAll();
        if (diskState == DiskState.OLD) {
            cluster.restoreDisk(resetId);
        } else {
            cluster.eraseDisk(resetId);
        }

        cluster.startReplica(laggingId);
        cluster.startReplica(resetId);
        cluster.assertBlockedOn(resetId, holderId);

        cluster.startReplica(holderId);
        cluster.commitValues(1);
        cluster.waitUntilConverged();
    }

    @Test
    void restartedReplicaDoesNotVoteForItsPreviousIncarnation() throws IOException {
        startCluster(3);
        String leaderId = cluster.waitForLeader().getNodeId();
        String restartedId = cluster.findOtherNodeId(leaderId);
        cluster.stopReplica(restartedId);
        cluster.commitValues(5);
        cluster.stopReplica(leaderId);

        cluster.startReplica(restartedId);
        cluster.assertBlockedOn(restartedId, leaderId);

        cluster.eraseDisk(leaderId);
        cluster.startReplica(leaderId);
        cluster.commitValues(1);
        cluster.waitUntilConverged();
    }

    @Test
    void forcedRecoveryContinuesWithoutAReplicaThatLaterRejoins() throws IOException {
        startCluster(3);
        RatisMetadataLog healthyLog = cluster.waitForLeader().getLog();
        assertThatThrownBy(() ->
                        healthyLog.approveDataLoss(DataLossApproval.DATA_LOSS).join())
                .hasMessageContaining("have a leader");
        cluster.stopAll();
        cluster.startReplica("coordinator-0");
        RatisMetadataLog log = cluster.getReplica("coordinator-0").getLog();
        assertThatThrownBy(() -> log.approveDataLoss(DataLossApproval.DATA_LOSS).join())
                .hasMessageContaining("needs 2 of 3");
        cluster.startReplica("coordinator-1");
        cluster.assertBlockedOn("coordinator-0", "coordinator-2");

        log.approveDataLoss(DataLossApproval.DATA_LOSS).join();
        cluster.commitValues(5);
        cluster.startReplica("coordinator-2");
        cluster.waitUntilConverged();
    }

    @Test
    void fiveReplicasSurviveRepeatedCrashesDuringRejoins() throws IOException, InterruptedException {
        startCluster(5);
        String leaderId = cluster.waitForLeader().getNodeId();
        List<String> restartedIds = List.of(leaderId, cluster.findOtherNodeId(leaderId));
        for (int uptimeMs : new int[] {0, 120, 250}) {
            for (String nodeId : restartedIds) {
                cluster.stopReplica(nodeId);
            }
            cluster.commitValues(40);
            cluster.startAll();
            Thread.sleep(uptimeMs);
        }
        cluster.waitUntilConverged();
    }

    @Test
    void replicaThatEndsDuringItsAdmissionRejoinsUnderLoad() throws IOException, InterruptedException {
        startCluster(3);
        String nodeId = cluster.findOtherNodeId(cluster.waitForLeader().getNodeId());
        TestReplica leader = cluster.waitForLeader();
        cluster.stopReplica(nodeId);
        TestReplica follower = cluster.getNodeIds().stream()
                .filter(id -> !id.equals(nodeId) && !id.equals(leader.getNodeId()))
                .map(cluster::getReplica)
                .findFirst()
                .orElseThrow();
        ScheduledExecutorService load = Executors.newSingleThreadScheduledExecutor();
        try {
            var unused = load.scheduleWithFixedDelay(
                    () -> List.of(leader, follower).forEach(TestReplica::proposeZero), 0, 20, TimeUnit.MILLISECONDS);
            cluster.runUnresponsiveCandidate(nodeId);
            cluster.startReplica(nodeId);
            TestCluster.createWait()
                    .until(() -> cluster.getReplica(nodeId).getLog().getRecoveryStatus() == null);
        } finally {
            load.shutdownNow();
        }
        assertThat(cluster.getReplica(nodeId).getValues()).startsWith(0L, 1L, 2L);
    }

    @Test
    void leaderThatLosesItsMajorityUnderLoadStepsDownSoThatTheGroupRecovers() {
        startCluster(3);
        TestReplica leader = cluster.waitForLeader();
        List<String> followerIds = cluster.getNodeIds().stream()
                .filter(nodeId -> !nodeId.equals(leader.getNodeId()))
                .toList();
        ScheduledExecutorService load = Executors.newSingleThreadScheduledExecutor();
        try {
            var unused = load.scheduleWithFixedDelay(leader::proposeZero, 0, 50, TimeUnit.MILLISECONDS);
            followerIds.forEach(cluster::stopReplica);
            cluster.startAll();
            TestCluster.createWait()
                    .until(() -> followerIds.stream()
                            .allMatch(nodeId ->
                                    cluster.getReplica(nodeId).getLog().getRecoveryStatus() == null));
        } finally {
            load.shutdownNow();
        }
        assertThat(cluster.waitForLeader().getValues()).startsWith(0L, 1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L);
    }

    @Test
    void leadershipTransferKeepsProposalOrder() {
        startCluster(3);
        TestReplica leader = cluster.waitForLeader();
        leader.getLog().transferLeadership();
        leader.proposeUpTo(500);
        TestCluster.createWait().until(() -> {
            leader.getLog().transferLeadership();
            return cluster.findLeader().filter(next -> !next.equals(leader)).isPresent();
        });
        cluster.commitValues(1000);
        cluster.waitUntilConverged();
    }

    @Test
    void leadershipTransfersReachEveryReplica() {
        startCluster(3);
        Set<TestReplica> leaders = new HashSet<>();
        // Three transfers suffice, unless an election intervenes.
        for (int transferCount = 0; transferCount < 9 && leaders.size() < 3; transferCount++) {
            TestReplica leader = cluster.waitForLeader();
            TestCluster.createWait().until(() -> {
                if (leader.getLog().getHealthyReplicas().size() == 3) {
                    leader.getLog().transferLeadership();
                }
                return cluster.findLeader().filter(next -> !next.equals(leader)).isPresent();
            });
            leaders.add(cluster.waitForLeader());
        }
        assertThat(leaders).hasSize(3);
    }
}
