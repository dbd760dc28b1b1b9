package dev.gangway.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.FakeCoordinator;
import dev.gangway.log.fixture.LogCluster;
import dev.gangway.protocol.cluster.ShardReport;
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
        long longestStallMs = 0;
        for (int step = 0; step < 200; step++) {
            cluster.runForMs(20);
            for (ShardReport report :
                    cluster.getCoordinator().getHeartbeat(leaderId).shards()) {
                if (report.shardId() == FakeCoordinator.CHANGELOG_SHARD) {
                    longestStallMs = Math.max(longestStallMs, report.stalledMs());
                }
            }
        }

        assertThat(longestStallMs).isGreaterThanOrEqualTo(2_000);
    }
}
