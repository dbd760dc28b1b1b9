package dev.gangway.simulation.fault;

import static dev.gangway.simulation.scenario.Choices.chooseElement;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.client.AdminSession;
import dev.gangway.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.random.RandomGenerator;

/** The operator's actions that move log replicas: new nodes, removals, drains and zones. */
final class LogNodeActions {
    private static final int MAX_LOG_NODE_COUNT = 6;
    private static final int ZONE_COUNT = 3;
    private static final Duration REGISTRATION_DELAY = Duration.ofMillis(300);

    private final SimulatedCluster cluster;
    private final AdminSession session;
    private final RandomGenerator random;

    LogNodeActions(SimulatedCluster cluster, AdminSession session) {
        this.cluster = cluster;
        this.session = session;
        random = cluster.getSimulator().getRandom();
    }

    void runRandomAction() {
        SimulatedHost host = chooseElement(random, cluster.getLogNodes());
        String nodeId = host.getName();
        switch (random.nextInt(5)) {
            case 0 -> tryAddNode();
            case 1, 2 -> {
                if (tryAddNode()) {
                    cluster.getSimulator().scheduleAction(REGISTRATION_DELAY, () -> removeNode(nodeId));
                }
            }
            case 3 ->
                session.submitCommand(
                        "drain " + nodeId,
                        (service, requestId) -> service.drainNode(new AdminRequest.ChangeNode(requestId, nodeId)));
            default -> {
                cluster.setZone(nodeId, "zone-" + random.nextInt(ZONE_COUNT));
                if (host.isRunning()) {
                    host.restartProcess();
                }
            }
        }
    }

    private boolean tryAddNode() {
        if (cluster.getLogNodes().size() >= MAX_LOG_NODE_COUNT) {
            return false;
        }
        cluster.addLogNode();
        return true;
    }

    private void removeNode(String nodeId) {
        session.submitCommand(
                "remove " + nodeId,
                (service, requestId) -> service.removeNode(new AdminRequest.ChangeNode(requestId, nodeId)));
    }
}
