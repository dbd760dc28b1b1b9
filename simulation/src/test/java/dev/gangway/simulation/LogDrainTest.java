package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.NodeStatus;
import org.junit.jupiter.api.Test;

class LogDrainTest {
    private final RecoveryFixture fixture = new RecoveryFixture(3);

    /** The manual drains every node of a host before it stops them. */
    @Test
    void twoDrainedReplicasOfAShardAreNotBothSafeToStop() {
        fixture.callAdmin((service, id) -> service.drainNode(new AdminRequest.ChangeNode(id, "log-0")));
        fixture.waitUntil(status -> getNode("log-0").safeToStop());

        fixture.callAdmin((service, id) -> service.drainNode(new AdminRequest.ChangeNode(id, "log-1")));
        fixture.runForSeconds(5);

        assertThat(getNode("log-1").safeToStop()).isFalse();
        assertThat(getNode("log-1").toString()).contains("log-0, which is drained too");
        fixture.callAdmin((service, id) -> service.undrainNode(new AdminRequest.ChangeNode(id, "log-0")));
        fixture.waitUntil(status -> getNode("log-1").safeToStop());
    }

    private NodeStatus getNode(String nodeId) {
        return fixture.getStatus().nodes().stream()
                .filter(node -> node.id().equals(nodeId))
                .findFirst()
                .orElseThrow();
    }
}
