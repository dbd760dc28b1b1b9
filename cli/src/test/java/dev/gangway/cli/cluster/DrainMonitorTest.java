package dev.gangway.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.NodeStatus;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DrainMonitorTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            COORDINATOR | UP      |                  | still the active coordinator
            COORDINATOR | UP      | no majority      | no majority
            LOG         | UP      |                  | `node undrain` has returned it to service
            WORKER      | UP      |                  | `node undrain` has returned it to service
            LOG         | DRAINED | it leads shard 1 | it leads shard 1; the drain continues
            """)
    void timeoutNamesItsReason(NodeStatus.NodeRole role, NodeStatus.State state, String detail, String expectedReason) {
        NodeStatus status = new NodeStatus(
                "node", role, "host", state, true, false, false, detail, 0, 0, 0, 0, 0, 0, 0, 0, 0, null, 0, null, null,
                null);
        assertThat(DrainMonitor.explainTimeout(status)).contains(expectedReason).doesNotContain("null");
    }
}
