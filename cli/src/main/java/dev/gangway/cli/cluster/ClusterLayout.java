package dev.gangway.cli.cluster;

import dev.gangway.cli.node.NodeConfig;
import dev.gangway.cli.tls.TlsFiles;
import dev.gangway.protocol.admin.NodeStatus.NodeRole;
import dev.gangway.runtime.Address;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The ids and loopback addresses of a local cluster's nodes. Relative to the base port, coordinators begin at 0, log
 * nodes at 30 and workers at 100.
 */
public record ClusterLayout(ClusterSettings settings) {
    static final int PORT_COUNT = 1000;
    static final int MAX_COORDINATORS = 9;
    static final int MAX_LOG_NODES = 35;
    static final int MAX_WORKERS = 900;

    private static final String HOST = "127.0.0.1";

    private static final int MAX_PORT_SEARCH_ATTEMPTS = 100;
    private static final int MIN_TEMPORARY_BASE_PORT = 30000;
    /**
     * From here Linux allocates the ports of outgoing connections, which could take a port before its node binds it.
     */
    private static final int FIRST_EPHEMERAL_PORT = 32768;

    private static final int FIRST_LOG_PORT_OFFSET = 30;
    private static final int FIRST_WORKER_PORT_OFFSET = 100;

    static int countPortsPerWorker(ClusterSettings settings) {
        return Math.min(NodeConfig.MAX_DATA_LOOPS, (PORT_COUNT - FIRST_WORKER_PORT_OFFSET) / settings.workerCount());
    }

    /** Returns the settings of a small, temporary cluster, with a random base port at which its ports are free now. */
    public static ClusterSettings findFreePorts(IntFunction<ClusterSettings> settingsForBasePort) throws IOException {
        for (int attempt = 0; attempt < MAX_PORT_SEARCH_ATTEMPTS; attempt++) {
            ClusterSettings settings = settingsForBasePort.apply(
                    ThreadLocalRandom.current().nextInt(MIN_TEMPORARY_BASE_PORT, FIRST_EPHEMERAL_PORT - PORT_COUNT));
            if (Ports.findUsedPort(new ClusterLayout(settings).listNodes(countPortsPerWorker(settings)))
                    .isEmpty()) {
                return settings;
            }
        }
        throw new IOException("no range of loopback ports from " + MIN_TEMPORARY_BASE_PORT + " is free");
    }

    /** The coordinators' HTTP addresses. */
    public List<Address> listAdminAddresses() {
        return listAddresses(NodeRole.COORDINATOR);
    }

    public String getBootstrapServers() {
        return joinAddresses(listAddresses(NodeRole.LOG));
    }

    static String joinAddresses(List<Address> addresses) {
        return addresses.stream().map(Address::toString).collect(Collectors.joining(","));
    }

    /** Coordinators, then log nodes, then workers. Paths are relative to the cluster's {@code config} directory. */
    public List<NodeConfig> listNodes(int dataLoopCount) {
        return listNodes(dataLoopCount, null);
    }

    List<NodeConfig> listNodes(int dataLoopCount, @Nullable TlsFiles tls) {
        Map<String, Address> coordinators = new LinkedHashMap<>();
        for (Address address : listAdminAddresses()) {
            coordinators.put(formatNodeId(NodeRole.COORDINATOR, coordinators.size()), address);
        }
        List<NodeConfig> nodes = new ArrayList<>();
        for (NodeRole role : NodeRole.values()) {
            List<Address> addresses = listAddresses(role);
            for (int index = 0; index < addresses.size(); index++) {
                String id = formatNodeId(role, index);
                nodes.add(new NodeConfig(
                        id,
                        role,
                        addresses.get(index),
                        null,
                        null,
                        role == NodeRole.WORKER ? findLookupAddress(addresses.get(index), dataLoopCount) : null,
                        null,
                        settings.zoneCount() == null ? null : "zone-" + index % settings.zoneCount(),
                        "../data/" + id,
                        coordinators,
                        role == NodeRole.WORKER ? settings.slotsPerWorker() : null,
                        role == NodeRole.WORKER ? dataLoopCount : null,
                        null,
                        role == NodeRole.LOG ? settings.logDiskLimit() : null,
                        role == NodeRole.COORDINATOR ? settings.epochIntervalMs() : null,
                        tls,
                        false));
            }
        }
        return nodes;
    }

    /** The last of the worker's ports, unless its data loops need all of them. */
    private @Nullable Address findLookupAddress(Address worker, int dataLoopCount) {
        int portCount = countPortsPerWorker(settings);
        return dataLoopCount < portCount ? new Address(HOST, worker.port() + portCount - 1) : null;
    }

    static String formatRole(NodeRole role) {
        return role.name().toLowerCase(Locale.ROOT);
    }

    static int parseNodeIndex(String nodeId) {
        return Integer.parseInt(nodeId.substring(nodeId.lastIndexOf('-') + 1));
    }

    private static String formatNodeId(NodeRole role, int index) {
        return formatRole(role) + "-" + index;
    }

    private List<Address> listAddresses(NodeRole role) {
        return switch (role) {
            case COORDINATOR -> listAddresses(settings.coordinatorCount(), 0, NodeConfig.COORDINATOR_PORT_COUNT);
            case LOG -> listAddresses(settings.logNodeCount(), FIRST_LOG_PORT_OFFSET, NodeConfig.LOG_PORT_COUNT);
            case WORKER ->
                listAddresses(settings.workerCount(), FIRST_WORKER_PORT_OFFSET, countPortsPerWorker(settings));
        };
    }

    private List<Address> listAddresses(int nodeCount, int firstPortOffset, int portsPerNode) {
        return IntStream.range(0, nodeCount)
                .mapToObj(index -> new Address(HOST, settings.basePort() + firstPortOffset + index * portsPerNode))
                .toList();
    }
}
