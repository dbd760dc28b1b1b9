package dev.gangway.cli.cluster;

import dev.gangway.cli.cluster.ClusterReadiness.CoordinatorProbe;
import dev.gangway.cli.cluster.NodeProcesses.StartedNode;
import dev.gangway.cli.command.Polling;
import dev.gangway.cli.node.NodeConfig;
import dev.gangway.cli.tls.TlsFiles;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.protocol.admin.AdminClient;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.runtime.Role;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A cluster on this host, with one detached process per node. */
public final class LocalCluster {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration START_TIMEOUT_PER_NODE = Duration.ofSeconds(2);
    private static final Duration REGISTRATION_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(60);
    /** A killed process keeps its ports until the kernel has freed its memory. */
    private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(5);

    private final ClusterDirectory directory;
    private final ClusterSettings settings;
    private final ClusterLayout layout;
    private final ClusterSizing sizing;
    private final List<NodeConfig> nodes;
    private final NodeProcesses processes;
    private final @Nullable SSLContext sslContext;
    private final ClusterReadiness readiness;

    private LocalCluster(ClusterDirectory directory, ClusterSettings settings) {
        this.directory = directory;
        this.settings = settings;
        layout = new ClusterLayout(settings);
        sizing = new ClusterSizing(settings, HostResources.detectResources());
        nodes = layout.listNodes(sizing.countDataLoops(), directory.findTlsFiles(Role.NODE));
        TlsFiles adminFiles = directory.findTlsFiles(Role.ADMIN);
        sslContext = adminFiles == null ? null : adminFiles.createClientContext();
        processes = new NodeProcesses(directory);
        readiness = new ClusterReadiness(layout.listAdminAddresses(), sslContext, nodes);
    }

    /** Creates {@code root} if needed. The settings are stored by {@link #startCluster}. */
    public static LocalCluster configureCluster(Path root, ClusterSettings settings) throws IOException {
        ClusterDirectory directory = ClusterDirectory.openOrCreate(root);
        return new LocalCluster(
                directory,
                settings.withDefaultDiskLimit(Files.getFileStore(root).getUsableSpace()));
    }

    static LocalCluster openCluster(Path root) throws IOException {
        ClusterDirectory directory = ClusterDirectory.openExisting(root);
        return new LocalCluster(directory, directory.readSettings());
    }

    AdminClient createClient() {
        return new AdminClient(layout.listAdminAddresses(), AdminClient.DEFAULT_LEADER_TIMEOUT, sslContext);
    }

    public ClusterLayout getLayout() {
        return layout;
    }

    /**
     * Stores the settings, starts every node that is not running, and waits until the cluster is ready. On a failure it
     * stops the nodes that it started, unless the cluster waits for lost data, for which the operator needs them.
     */
    public void startCluster() throws IOException {
        List<StartedNode> startedNodes;
        try (Closeable lock = directory.acquireLock()) {
            waitUntilKilledNodesExit();
            Set<String> runningIds = processes.findProcesses().keySet();
            if (!runningIds.isEmpty() && !settings.equals(directory.readSettings())) {
                throw CommandException.createUsageError(
                        "the options differ from those of the running cluster; run `cluster stop` first");
            }
            List<NodeConfig> stoppedNodes = nodes.stream()
                    .filter(node -> !runningIds.contains(node.id()))
                    .toList();
            requireFreePorts(stoppedNodes);
            directory.writeSettings(settings);
            startedNodes = startProcesses(stoppedNodes);
        }
        try {
            waitUntilReady(startedNodes);
        } catch (RuntimeException error) {
            startedNodes.forEach(node -> node.process().destroyForcibly());
            throw error;
        }
        Optional<String> wait = readiness.findWaitForLostData();
        if (wait.isPresent()) {
            throw CommandException.createFailure("the nodes are running, but " + wait.get());
        }
    }

    /**
     * Starts one node unless it is running, waits until it listens, and returns its pid. If a coordinator is active, it
     * also waits briefly for the node to register; a replica may need longer to catch up.
     */
    public long startNode(String nodeId) throws IOException {
        NodeConfig node = getNode(nodeId);
        List<StartedNode> startedNodes;
        try (Closeable lock = directory.acquireLock()) {
            waitUntilKilledNodesExit();
            Optional<ProcessHandle> running = findProcess(nodeId);
            if (running.isPresent()) {
                return running.get().pid();
            }
            requireFreePorts(List.of(node));
            startedNodes = startProcesses(List.of(node));
        }
        if (!waitWhileRunning(startedNodes, () -> Ports.isListening(node.address()), START_TIMEOUT)) {
            throw CommandException.createFailure(
                    nodeId + " does not listen on " + node.address() + "; see " + directory.getLogFile(nodeId));
        }
        waitWhileRunning(startedNodes, () -> !readiness.isAwaitingRegistration(nodeId), REGISTRATION_TIMEOUT);
        return startedNodes.get(0).process().pid();
    }

    /** Starts the process of a node that has exited, without waiting for it to listen. */
    public ProcessHandle spawnNode(String nodeId) throws IOException {
        return startProcesses(List.of(getNode(nodeId))).get(0).process().toHandle();
    }

    public Path getDataDirectory(String nodeId) {
        return directory.getDataDirectory(nodeId);
    }

    Path getRestartMarkerFile(String nodeId) {
        return directory.getRestartMarkerFile(nodeId);
    }

    List<Path> listDataDirectories(NodeStatus.NodeRole role) {
        return nodes.stream()
                .filter(node -> node.role() == role)
                .map(node -> getDataDirectory(node.id()))
                .toList();
    }

    boolean hasRunningNode() {
        return !processes.findProcesses().isEmpty();
    }

    /**
     * Kills every node and returns their number. Nodes have no shutdown procedure: all that they have acknowledged is
     * durable. Coordinators go first, so that they record no failure of the other nodes.
     */
    public int stopCluster() throws IOException {
        try (Closeable lock = directory.acquireLock()) {
            Map<String, ProcessHandle> running = processes.findProcesses();
            List<NodeConfig> runningNodes = nodes.stream()
                    .filter(node -> running.containsKey(node.id()))
                    .toList();
            runningNodes.stream().map(node -> running.get(node.id())).forEach(ProcessHandle::destroyForcibly);
            if (!Polling.waitUntil(() -> processes.findProcesses().isEmpty(), STOP_TIMEOUT)) {
                throw CommandException.createFailure("still running after SIGKILL: "
                        + processes.findProcesses().keySet());
            }
            Polling.waitUntil(() -> Ports.findUsedPort(runningNodes).isEmpty(), PORT_RELEASE_TIMEOUT);
            return runningNodes.size();
        }
    }

    /** Works without an active coordinator, and then reports only the processes. */
    public ClusterReport createReport() {
        CoordinatorProbe probe = processes.hasCoordinator()
                ? readiness.probeCoordinators()
                : new CoordinatorProbe(null, "no coordinator is running");
        Map<String, ProcessHandle> running = processes.findProcesses();
        List<ClusterReport.LocalNode> localNodes = new ArrayList<>();
        for (NodeConfig node : nodes) {
            ProcessHandle process = running.get(node.id());
            localNodes.add(new ClusterReport.LocalNode(
                    node.id(),
                    node.role(),
                    process == null ? null : process.pid(),
                    node.address().toString(),
                    Objects.toString(node.lookupAddress(), null),
                    directory.getDataDirectory(node.id()).toString(),
                    directory.getLogFile(node.id()).toString()));
        }
        return new ClusterReport(
                layout.getBootstrapServers(),
                layout.listAdminAddresses(),
                nodes.stream()
                        .filter(node -> probe.status() != null
                                && node.id().equals(probe.status().leaderId()))
                        .map(NodeConfig::address)
                        .findFirst()
                        .orElse(null),
                sslContext != null,
                localNodes,
                probe.status(),
                probe.error());
    }

    public Optional<ProcessHandle> findProcess(String nodeId) {
        return Optional.ofNullable(processes.findProcesses().get(nodeId));
    }

    private NodeConfig getNode(String nodeId) {
        return nodes.stream()
                .filter(node -> node.id().equals(nodeId))
                .findFirst()
                .orElseThrow(() -> CommandException.createUsageError(
                        "node id=" + nodeId + " is not in this cluster; `cluster status` lists the ids"));
    }

    /** Otherwise a start that directly follows {@code kill -9} could take the killed node for a running one. */
    private void waitUntilKilledNodesExit() {
        if (!Polling.waitUntil(() -> !processes.hasKilledProcess(), STOP_TIMEOUT)) {
            throw CommandException.createFailure(
                    "a node is still running " + STOP_TIMEOUT.toSeconds() + " s after SIGKILL");
        }
    }

    private List<StartedNode> startProcesses(List<NodeConfig> stoppedNodes) throws IOException {
        List<StartedNode> startedNodes = new ArrayList<>();
        try {
            for (NodeConfig node : stoppedNodes) {
                startedNodes.add(processes.startProcess(
                        node, sizing.listJvmOptions(node.role()), sizing.isOversubscribedWorker(node.role())));
            }
        } catch (IOException error) {
            startedNodes.forEach(node -> node.process().destroyForcibly());
            throw error;
        }
        return startedNodes;
    }

    private void waitUntilReady(List<StartedNode> startedNodes) {
        Duration timeout = START_TIMEOUT.plus(START_TIMEOUT_PER_NODE.multipliedBy(nodes.size()));
        if (!waitWhileRunning(
                startedNodes,
                () -> readiness.findUnreadyReason().isEmpty()
                        || readiness.findWaitForLostData().isPresent(),
                timeout)) {
            throw CommandException.createFailure("the cluster is not ready after " + timeout.toSeconds() + " s: "
                    + readiness.findUnreadyReason().orElse("") + "; see the logs in " + directory.getRoot());
        }
    }

    /** Like {@link Polling#waitUntil}, but fails as soon as one of {@code startedNodes} exits. */
    private static boolean waitWhileRunning(
            List<StartedNode> startedNodes, BooleanSupplier condition, Duration timeout) {
        return Polling.waitUntil(
                () -> {
                    startedNodes.forEach(StartedNode::requireRunning);
                    return condition.getAsBoolean();
                },
                timeout);
    }

    private static void requireFreePorts(List<NodeConfig> stoppedNodes) {
        Polling.waitUntil(() -> Ports.findUsedPort(stoppedNodes).isEmpty(), PORT_RELEASE_TIMEOUT);
        Ports.findUsedPort(stoppedNodes).ifPresent(address -> {
            throw CommandException.createFailure(
                    "cannot listen on " + address + "; free that port, or give a new cluster another --base-port");
        });
    }
}
