package dev.gangway.cli.cluster;

import static dev.gangway.protocol.admin.AdminClient.createRequestId;

import dev.gangway.cli.command.Output;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.protocol.admin.AdminClient;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.admin.NodeStatus.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/** Restarts the nodes of a local cluster one at a time, each after its drain, with the installation of this process. */
final class RollingRestart {
    private static final int MIN_REPLICA_COUNT = 3;

    private final LocalCluster cluster;
    private final AdminClient client;
    private final Output output;

    RollingRestart(LocalCluster cluster, AdminClient client, Output output) {
        this.cluster = cluster;
        this.client = client;
        this.output = output;
    }

    /** Returns the ids of the nodes, in the order of their restarts. One that the operator has drained stays so. */
    List<String> restartNodes(Duration drainTimeout) throws IOException {
        for (NodeStatus node : client.getClusterStatus().nodes()) {
            if (node.state() != NodeStatus.State.REMOVED && Files.exists(cluster.getRestartMarkerFile(node.id()))) {
                output.printProgress("Returning " + node.id() + " to service after an interrupted restart.");
                startNode(node.id());
            }
        }
        List<NodeStatus> nodes = client.getClusterStatus().nodes().stream()
                .filter(node -> cluster.findProcess(node.id()).isPresent() && node.state() != NodeStatus.State.REMOVED)
                // The active coordinator is the last one, so that it hands over only once.
                .sorted(Comparator.comparing(NodeStatus::role).thenComparing(NodeStatus::leader))
                .toList();
        for (NodeRole role : List.of(NodeRole.COORDINATOR, NodeRole.LOG)) {
            long count = nodes.stream().filter(node -> node.role() == role).count();
            if (count < MIN_REPLICA_COUNT) {
                throw CommandException.createUsageError("a rolling restart needs " + MIN_REPLICA_COUNT
                        + " running coordinators and log nodes each, but found " + count + " with role=" + role
                        + "; use `cluster stop` and `cluster start`");
            }
        }
        for (NodeStatus node : nodes) {
            output.printProgress("Restarting " + node.id() + ".");
            if (node.state() != NodeStatus.State.DRAINED) {
                Files.write(cluster.getRestartMarkerFile(node.id()), new byte[0]);
            }
            NodeStatus drained = client.drainNode(new AdminRequest.ChangeNode(createRequestId(), node.id()));
            new DrainMonitor(client, drained, output).waitUntilSafeToStop(drainTimeout);
            cluster.findProcess(node.id()).ifPresent(ProcessHandle::destroyForcibly);
            startNode(node.id());
        }
        return nodes.stream().map(NodeStatus::id).toList();
    }

    /** Also ends the node's drain, if a restart has begun it. */
    private void startNode(String nodeId) throws IOException {
        cluster.startNode(nodeId);
        Path markerFile = cluster.getRestartMarkerFile(nodeId);
        if (Files.exists(markerFile)) {
            client.undrainNode(new AdminRequest.ChangeNode(createRequestId(), nodeId));
            Files.delete(markerFile);
        }
    }
}
