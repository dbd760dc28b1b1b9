package dev.gangway.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.ShardStatus;
import dev.gangway.protocol.cluster.RecoveryReport;
import dev.gangway.protocol.cluster.TopicKind;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterReportTest {
    @Test
    void shardsWithTheSameDetailShareALine() {
        List<ShardStatus> shards = List.of(
                createShard(1, "log-1 is down"),
                createShard(2, null),
                createShard(3, "moving to log-3"),
                createShard(4, "log-1 is down"));

        assertThat(ClusterReport.formatShardDetails(shards))
                .isEqualTo("\nshards 1, 4: log-1 is down\nshard 3: moving to log-3");
    }

    private static ShardStatus createShard(int id, String detail) {
        return new ShardStatus(
                id, TopicKind.INPUT, "log-0", 1, true, List.of(), List.of(), 0, RecoveryReport.Wait.NONE, detail);
    }
}
