package dev.gangway.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.gangway.cli.cluster.ClusterLayout;
import dev.gangway.cli.cluster.ClusterSettings;
import dev.gangway.cli.command.ErrorReporter;
import dev.gangway.cli.command.Polling;
import dev.gangway.cli.demo.ExampleJob;
import dev.gangway.cli.node.NodeAssembly;
import dev.gangway.cli.node.NodeConfig;
import dev.gangway.cli.node.NodeConfigFile;
import dev.gangway.cli.node.WarmUpThread;
import dev.gangway.protocol.admin.AdminClient;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.runtime.Address;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The run from which {@code bin/gangway} records its class data archive: one node of each role and the common commands,
 * all in this JVM. The archive holds whichever classes were loaded, so a failure here only makes later starts slower.
 */
public final class ClassArchiveTraining {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int SLOT_COUNT = 8;

    private ClassArchiveTraining() {}

    /** The only argument is an empty directory, which the caller deletes. */
    public static void main(String[] arguments) {
        CompletableFuture.delayedExecutor(TIMEOUT.toSeconds(), TimeUnit.SECONDS).execute(() -> System.exit(0));
        try {
            runTraining(Path.of(arguments[0]));
        } catch (IOException | RuntimeException error) {
            ErrorReporter.reportError(error);
        }
        System.exit(0);
    }

    private static void runTraining(Path directory) throws IOException {
        // The warm-up loads the classes of the data path, so it runs here on a small host too.
        System.setProperty(WarmUpThread.WORKER_DURATION_PROPERTY, Long.toString(TIMEOUT.toMillis()));
        ClusterLayout layout = new ClusterLayout(
                ClusterLayout.findFreePorts(basePort -> ClusterSettings.createUntuned(1, SLOT_COUNT, 1, 1, basePort)));
        Path configFile = Files.createDirectory(directory.resolve("config")).resolve("node.yaml");
        List<NodeConfig> nodes = layout.listNodes(1);
        for (NodeConfig node : nodes) {
            NodeConfigFile.writeConfig(configFile, node);
            new NodeAssembly(NodeConfigFile.readConfig(configFile), configFile.resolveSibling(""), null).startNode();
        }
        AdminClient client = new AdminClient(layout.listAdminAddresses());
        Polling.waitUntil(
                () -> client.getClusterStatus().nodes().stream()
                                .filter(NodeStatus::alive)
                                .count()
                        == nodes.size(),
                TIMEOUT);

        String target = "--connect=" + layout.listAdminAddresses().get(0);
        runCommand("topic", "create", target, ExampleJob.INPUT_TOPIC, "--partitions=2");
        runCommand(
                "job",
                "submit",
                target,
                ExampleJob.writeJobFile(directory, SLOT_COUNT).toString());
        runCommand(
                "job", "submit", target, ExampleJob.writeJobFile(directory, 1).toString());
        runCommand("job", "status", target, ExampleJob.NAME, "--json");
        runCommand("cluster", "status", target, "--json");
        runCommand("job", "query", target, ExampleJob.NAME, "card-counts", "1", "--json");
        Address lookupServer = Address.parseAddress(client.getClusterStatus().lookupServers());
        try (Socket socket = new Socket(lookupServer.host(), lookupServer.port())) {
            socket.getOutputStream()
                    .write("*2\r\n$7\r\nHGETALL\r\n$13\r\ncard-counts:1\r\nQUIT\r\n".getBytes(US_ASCII));
            socket.getInputStream().readAllBytes();
        }
    }

    private static void runCommand(String... arguments) {
        GangwayMain.createCommandLine(arguments).execute(arguments);
    }
}
