package dev.gangway.cli.cluster;

import static dev.gangway.cli.command.Help.EXAMPLE;
import static dev.gangway.protocol.admin.AdminClient.createRequestId;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.gangway.cli.command.DataLossOption;
import dev.gangway.cli.command.DataLossText;
import dev.gangway.cli.command.Output;
import dev.gangway.cli.node.NodeMain;
import dev.gangway.protocol.admin.AdminClient;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.DataLossReport;
import dev.gangway.protocol.admin.NodeStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code node} commands. */
@Command(
        name = "node",
        description = "Run one node, or take one out of service.",
        footer = EXAMPLE + "node drain --dir /tmp/gangway log-1")
public final class NodeCommand {
    /** The arguments that name a node of a cluster. */
    static final class NodeTarget {
        @Mixin
        private ClusterTarget cluster;

        @Parameters(paramLabel = "ID", description = "The node's id.")
        private String id;

        AdminRequest.ChangeNode createRequest() {
            return new AdminRequest.ChangeNode(createRequestId(), id);
        }
    }

    /** How long to wait until a node is safe to stop. */
    static final class WaitOption {
        @Option(names = "--timeout", paramLabel = "DURATION", description = "Fail after this long (default: 30m).")
        Duration timeout = Duration.ofMinutes(30);
    }

    @Command(
            name = "run",
            description = "Run one node in the foreground.",
            footer = EXAMPLE + "node run --config /etc/gangway/node.yaml")
    void runNode(
            @Option(names = "--config", paramLabel = "FILE", required = true, description = "The node's YAML file.")
                    Path configFile,
            @Option(names = "--insecure", description = "Listen beyond loopback without TLS.") boolean insecure)
            throws IOException, InterruptedException {
        NodeMain.runNode(configFile, insecure);
    }

    @Command(
            name = "drain",
            description = "Move tasks and leaders off a node. Returns when stopping it restarts no job and keeps every"
                    + " quorum.",
            footer = EXAMPLE + "node drain --dir /tmp/gangway worker-2")
    void drainNode(@Mixin NodeTarget node, @Mixin WaitOption wait, @Mixin Output output) throws IOException {
        AdminClient client = node.cluster.createClient();
        NodeStatus status = new DrainMonitor(client, client.drainNode(node.createRequest()), output)
                .waitUntilSafeToStop(wait.timeout);
        output.printResult(status, () -> node.id + " is safe to stop. `node undrain` returns it to service.");
    }

    @Command(
            name = "undrain",
            description = "Return a drained node to service.",
            footer = EXAMPLE + "node undrain --dir /tmp/gangway worker-2")
    void undrainNode(@Mixin NodeTarget node, @Mixin Output output) throws IOException {
        NodeStatus status = node.cluster.createClient().undrainNode(node.createRequest());
        output.printResult(status, () -> node.id + " is " + status.state() + ".");
    }

    @Command(
            name = "remove",
            description =
                    "Take a worker or log node out of the cluster. Returns when its replicas are rebuilt elsewhere.",
            footer = EXAMPLE + "node remove --dir /tmp/gangway log-3")
    void removeNode(@Mixin NodeTarget node, @Mixin WaitOption wait, @Mixin Output output) throws IOException {
        AdminClient client = node.cluster.createClient();
        NodeStatus status = new DrainMonitor(client, client.removeNode(node.createRequest()), output)
                .waitUntilSafeToStop(wait.timeout);
        output.printResult(status, () -> node.id + " is removed and safe to stop.");
    }

    @Command(
            name = "abandon",
            description = "Stop waiting for a log node that will not return. Records that only it holds are lost.",
            footer = EXAMPLE + "node abandon --dir /tmp/gangway log-2 --accept-data-loss")
    void abandonNode(@Mixin NodeTarget node, @Mixin DataLossOption approval, @Mixin Output output) throws IOException {
        AdminClient client = node.cluster.createClient();
        DataLossReport previous = client.getClusterStatus().lastDataLoss();
        NodeStatus status = client.abandonReplicas(node.createRequest());
        DataLossReport report = client.getClusterStatus().lastDataLoss();
        DataLossReport loss = report == null || report.equals(previous) ? null : report;
        output.printResult(
                new Abandonment(status, loss),
                () -> "Elections no longer wait for " + node.id + "."
                        + (loss == null ? "" : "\n" + DataLossText.formatReport(loss)));
    }

    record Abandonment(
            @JsonUnwrapped NodeStatus node, @Nullable DataLossReport dataLoss) {}
}
