package dev.gangway.cli.cluster;

import static dev.gangway.cli.command.Help.EXAMPLE;

import dev.gangway.cli.command.DataLossOption;
import dev.gangway.cli.command.DataLossText;
import dev.gangway.cli.command.Output;
import dev.gangway.coordinator.consensus.MetadataBackup;
import dev.gangway.protocol.admin.AdminClient;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.CoordinatorStatus;
import dev.gangway.protocol.admin.DataLossReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code cluster} commands. */
@Command(
        name = "cluster",
        subcommands = RestoreCommand.class,
        description = "Start, inspect and stop a cluster on this host.",
        footer = EXAMPLE + "cluster start --dir /tmp/gangway")
public final class ClusterCommand {
    /** The option that names a local cluster. */
    static final class DirectoryOption {
        @Option(names = "--dir", paramLabel = "DIR", required = true, description = "The cluster's directory.")
        private Path root;
    }

    @Command(
            name = "start",
            description = {
                "Start one process per node, and return when the cluster is ready.",
                "On an existing DIR, start the nodes that are not running. Options keep their stored values, and jobs"
                        + " resume."
            },
            footer = EXAMPLE + "cluster start --dir /tmp/gangway --workers 8 --slots 75")
    void startCluster(
            @Mixin DirectoryOption directory,
            @Mixin ClusterSettingsOptions options,
            @Option(names = "--tls", description = "Use mutual TLS, with test certificates in DIR/tls.") boolean tls,
            @Mixin Output output)
            throws IOException {
        ClusterSettings settings = options.applyTo(
                ClusterDirectory.hasSettings(directory.root)
                        ? ClusterDirectory.openExisting(directory.root).readSettings()
                        : null);
        if (tls) {
            ClusterDirectory.openOrCreate(directory.root).enableTls();
        }
        LocalCluster cluster = LocalCluster.configureCluster(directory.root, settings);
        cluster.startCluster();
        ClusterReport report = cluster.createReport();
        output.printResult(report.toJson(), () -> "The cluster is ready.\n" + report.formatSummary());
    }

    @Command(
            name = "status",
            description = "Show the addresses, slots and nodes.",
            footer = EXAMPLE + "cluster status --dir /tmp/gangway --json")
    void printStatus(@Mixin ClusterTarget target, @Mixin Output output) throws IOException {
        ClusterReport report = target.createReport();
        output.printResult(report.toJson(), report::formatDetails);
    }

    @Command(
            name = "start-node",
            description = "Start one stopped node. Its data directory may be intact, empty or old.",
            footer = EXAMPLE + "cluster start-node --dir /tmp/gangway worker-2")
    void startNode(
            @Mixin DirectoryOption directory,
            @Parameters(paramLabel = "ID", description = "The node's id.") String nodeId,
            @Mixin Output output)
            throws IOException {
        LocalCluster cluster = LocalCluster.openCluster(directory.root);
        long pid = cluster.startNode(nodeId);
        output.printResult(Map.of("id", nodeId, "pid", pid), () -> nodeId + " is running with pid " + pid + ".");
    }

    @Command(
            name = "restart",
            description =
                    "Drain and restart one node after another, with this installation. Jobs and clients continue.",
            footer = EXAMPLE + "cluster restart --dir /tmp/gangway")
    void restartCluster(@Mixin DirectoryOption directory, @Mixin NodeCommand.WaitOption wait, @Mixin Output output)
            throws IOException {
        LocalCluster cluster = LocalCluster.openCluster(directory.root);
        List<String> nodeIds = new RollingRestart(cluster, cluster.createClient(), output).restartNodes(wait.timeout);
        output.printResult(Map.of("restarted", nodeIds), () -> "Restarted " + nodeIds.size() + " nodes.");
    }

    @Command(
            name = "finalize-upgrade",
            description =
                    "Enable the formats and features of the release that all nodes run. No node can go back afterwards.",
            footer = EXAMPLE + "cluster finalize-upgrade --dir /tmp/gangway")
    void finalizeUpgrade(@Mixin ClusterTarget target, @Mixin Output output) throws IOException {
        int version = target.createClient()
                .finalizeUpgrade(new AdminRequest.FinalizeUpgrade(AdminClient.createRequestId()))
                .clusterVersion();
        output.printResult(Map.of("cluster_version", version), () -> "The cluster has version " + version + ".");
    }

    @Command(
            name = "force-recovery",
            description =
                    "End a wait for missing data that `cluster status` names: for coordinators, for newer"
                            + " metadata, for the choice of a history, or for the replicas of a shard. Prints what is lost, and the affected jobs.",
            footer = EXAMPLE + "cluster force-recovery --connect host-1:7000,host-2:7000 --accept-data-loss")
    void forceRecovery(
            @Mixin ClusterTarget target,
            @Mixin DataLossOption approval,
            @Option(
                            names = "--missing-nodes",
                            split = ",",
                            paramLabel = "ID",
                            description =
                                    "Log nodes that will not return. Topics, jobs and settings that only they have recorded are lost.")
                    @Nullable
                    List<String> missingNodes,
            @Option(
                            names = "--keep-history",
                            paramLabel = "ID",
                            description = "After a fork, the history that continues. `cluster status` names them.")
                    @Nullable
                    String keptHistoryId,
            @Mixin Output output)
            throws IOException {
        AdminClient client = target.createClient();
        List<CoordinatorStatus> coordinators = client.getCoordinatorStatuses();
        if (coordinators.stream().anyMatch(CoordinatorStatus::leader)) {
            DataLossReport report = client.acceptDataLoss(
                    new AdminRequest.AcceptDataLoss(AdminClient.createRequestId(), missingNodes, keptHistoryId));
            output.printResult(report, () -> DataLossText.formatReport(report));
        } else {
            client.forceRecovery();
            List<String> causes = coordinators.stream()
                    .map(CoordinatorStatus::recoveryStatus)
                    .filter(Objects::nonNull)
                    .map(reason -> reason.split("; ", 2)[0])
                    .distinct()
                    .toList();
            output.printResult(
                    Map.of("recovering", true, "causes", causes),
                    () -> "The coordinators continue, and may lose metadata. Their status was: "
                            + String.join("; ", causes)
                            + ".\n`cluster status` shows the end of the recovery, or what else the cluster waits for.");
        }
    }

    @Command(
            name = "accept-coordinators",
            description = "After coordinators were moved or added in the node files, continue as the same cluster.",
            footer = EXAMPLE + "cluster accept-coordinators --connect host-1:7000,host-2:7000,host-4:7000")
    void acceptCoordinators(@Mixin ClusterTarget target, @Mixin Output output) throws IOException {
        AdminClient client = target.createClient();
        client.acceptCoordinators();
        client.getClusterStatus();
        output.printResult(Map.of("accepted", true), () -> "The cluster continues with the new coordinators.");
    }

    @Command(
            name = "backup",
            description = "Save the coordinators' metadata to a file, while the cluster runs. It has no records.",
            footer = EXAMPLE + "cluster backup --dir /tmp/gangway metadata.backup")
    void saveBackup(
            @Mixin ClusterTarget target,
            @Parameters(paramLabel = "FILE", description = "The file to create or replace.") Path file,
            @Mixin Output output)
            throws IOException {
        byte[] backup = target.createClient().createBackup();
        MetadataBackup.saveBackup(backup, file);
        output.printResult(
                Map.of("file", file.toString(), "bytes", backup.length), () -> "Saved the metadata to " + file + ".");
    }

    @Command(
            name = "stop",
            description = "End every node, paused ones too. The data stays.",
            footer = EXAMPLE + "cluster stop --dir /tmp/gangway")
    void stopCluster(@Mixin DirectoryOption directory, @Mixin Output output) throws IOException {
        int nodeCount = LocalCluster.openCluster(directory.root).stopCluster();
        output.printResult(Map.of("stopped_node_count", nodeCount), () -> "Stopped " + nodeCount + " nodes.");
    }
}
