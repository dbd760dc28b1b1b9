package dev.gangway.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.FakeCoordinator;
import dev.gangway.log.fixture.LogCluster;
import org.junit.jupiter.api.Test;

class LeaderReportTest {
    @Test
    void idleLeaderWithoutAMajorityReportsAStall() {
        LogCluster cluster = new LogCluster(1);
        cluster.runForMs(2_000);
        String leaderId = cluster.getLeader(FakeCoordinator.CHANGELOG_SHARD);
        cluster.getNodeIds().stream()
                .filter(nodeId -> !nodeId.equals(leaderId))
                .forEach(nodeId -> cluster.getSimulator()
                        .getNetwork()
                        .cutLink(cluster.getHost(leaderId), cluster.getHost(nodeId)));
        cluster.runForMs(4_000);

        assertThat(cluster.getCoordinator().getHeartbeat(leaderId).shards())
                .filteredOn(report -> report.shardId() == FakeCoordinator.CHANGELOG_SHARD)
                .singleElement()
                .satisfies(report -> assertThat(report.stalledMs()).isGreaterThan(3_000));
    }
}
