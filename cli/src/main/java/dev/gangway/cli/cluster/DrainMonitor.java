package dev.gangway.cli.cluster;

import dev.gangway.cli.command.Output;
import dev.gangway.cli.command.Polling;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.protocol.admin.AdminClient;
import dev.gangway.protocol.admin.NodeStatus;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Follows the drain or removal of one node, and reports each new reason for waiting. */
final class DrainMonitor {
    private final AdminClient client;
    private final Output output;
    private NodeStatus status;
    private @Nullable String reportedDetail;

    DrainMonitor(AdminClient client, NodeStatus initialStatus, Output output) {
        this.client = client;
        this.output = output;
        status = initialStatus;
    }

    NodeStatus waitUntilSafeToStop(Duration timeout) {
        if (!Polling.waitUntil(this::checkSafeToStop, timeout)) {
            throw CommandException.createFailure(status.id() + " is not safe to stop after " + timeout.toSeconds()
                    + " s: " + explainTimeout(status));
        }
        return status;
    }

    static String explainTimeout(NodeStatus status) {
        if (status.role() == NodeStatus.NodeRole.COORDINATOR) {
            return Objects.requireNonNullElse(
                    status.detail(), "it is still the active coordinator; repeat `node drain`");
        } else if (status.state() != NodeStatus.State.DRAINED && status.state() != NodeStatus.State.REMOVED) {
            return "`node undrain` has returned it to service";
        }
        return status.detail() + "; the drain continues until `node undrain`";
    }

    private boolean checkSafeToStop() {
        Optional<NodeStatus> listedStatus = client.getClusterStatus().nodes().stream()
                .filter(node -> node.id().equals(status.id()))
                .findFirst();
        if (listedStatus.isEmpty()) {
            // A removed node leaves the list once it is stopped.
            return true;
        }
        status = listedStatus.get();
        if (!status.safeToStop() && status.detail() != null && !status.detail().equals(reportedDetail)) {
            reportedDetail = status.detail();
            output.printProgress("Waiting: " + reportedDetail);
        }
        return status.safeToStop();
    }
}
