package dev.gangway.log;

import static dev.gangway.log.fixture.FakeCoordinator.INPUT_TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.protocol.cluster.ShardReport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shard 1, led by log0, is dormant: no job reads it, and it has been idle for seconds. */
class DormantShardTest {
    private final LogCluster cluster = new LogCluster(1);

    @BeforeEach
    void waitUntilDormant() {
        cluster.produceBatches(0, 3);
        cluster.runForMs(5_000);
    }

    private ShardReport getReport(String nodeId) {
        return cluster.getCoordinator().findReport(nodeId, 1);
    }

    @Test
    void appendIsReportedWithTheNextHeartbeats() {
        long previousPosition = getReport("log0").recovery().committed().position();
        assertThat(getReport("log0").progress().inSyncReplicas()).hasSize(3);

        cluster.produceBatches(0, 1);
        cluster.runForMs(250);

        for (String nodeId : cluster.getNodeIds()) {
            assertThat(getReport(nodeId).recovery().committed().position()).isGreaterThan(previousPosition);
        }
        assertThat(getReport("log0").progress().inSyncReplicas()).hasSize(3);
    }

    @Test
    void silentFollowerLeavesTheInSyncReplicas() {
        cluster.getHost("log1").cutPower();
        cluster.runForMs(1_700);

        assertThat(getReport("log0").progress().inSyncReplicas()).containsExactlyInAnyOrder("log0", "log2");
    }

    @Test
    void leaderWithoutAMajorityRefusesClients() {
        cluster.getHost("log1").cutPower();
        cluster.getHost("log2").cutPower();
        cluster.runForMs(2_200);

        assertThat(cluster.getOffsetRange(INPUT_TOPIC, 0).status()).isEqualTo(Status.NOT_LEADER);
    }

    @Test
    void successorServesWithoutWaitingForItsDormantTick() {
        cluster.getHost("log0").cutPower();
        cluster.getCoordinator().listAsDead("log0");
        cluster.getCoordinator().appointLeader(1, "log2");
        cluster.runForMs(200);

        assertThat(getReport("log2").state()).isEqualTo(ShardReport.State.LEADING);
        assertThat(cluster.readValues(INPUT_TOPIC, 0)).containsExactly(0L, 1L, 2L);
    }
}
