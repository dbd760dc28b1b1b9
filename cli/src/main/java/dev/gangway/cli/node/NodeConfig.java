package dev.gangway.cli.node;

import dev.gangway.cli.tls.TlsFiles;
import dev.gangway.protocol.admin.NodeStatus.NodeRole;
import dev.gangway.protocol.job.ByteSize;
import dev.gangway.runtime.Address;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The content of a node's configuration file.
 *
 * <p>Other nodes reach a node at consecutive ports from {@code address}. Coordinator: HTTP, control, Raft. Log node: Kafka,
 * internal. Worker: one for each data loop.
 *
 * @param listenAddress the first of the local ports at which those arrive; by default {@code address}
 * @param kafkaAddress at which clients reach a log node's Kafka port; by default {@code address}
 * @param lookupAddress at which clients reach a worker's lookups. It binds that port on the host of {@code listenAddress}
 * @param healthAddress local; serves liveness and readiness over plain HTTP
 * @param zone names the nodes that may fail together, such as those of one rack or availability zone
 * @param dataDir relative to the file; a worker needs none
 * @param coordinators the {@code address} of each coordinator by id, equal in the files of all nodes
 * @param slots of a worker
 * @param dataLoops of a worker; by default one
 * @param memoryLimit of a worker's state; by default a share of the heap
 * @param diskLimit of a log node; by default its file system's size
 * @param epochIntervalMs of a coordinator; by default chosen for each job
 * @param tls relative to the file; turns on mutual TLS for every port
 * @param insecure permits an address beyond loopback without TLS
 */
public record NodeConfig(
        String id,
        NodeRole role,
        Address address,
        @Nullable Address listenAddress,
        @Nullable Address kafkaAddress,
        @Nullable Address lookupAddress,
        @Nullable Address healthAddress,
        @Nullable String zone,
        @Nullable String dataDir,
        Map<String, Address> coordinators,
        @Nullable Integer slots,
        @Nullable Integer dataLoops,
        @Nullable ByteSize memoryLimit,
        @Nullable ByteSize diskLimit,
        @Nullable Integer epochIntervalMs,
        @Nullable TlsFiles tls,
        boolean insecure) {
    public static final int COORDINATOR_PORT_COUNT = 3;
    public static final int LOG_PORT_COUNT = 2;
    public static final int MAX_DATA_LOOPS = 64;
    public static final int MAX_PORT = 65535;

    static final int CONTROL_PORT_OFFSET = 1;
    static final int RAFT_PORT_OFFSET = 2;
    static final int LOG_INTERNAL_PORT_OFFSET = 1;

    private static final Pattern ID_SYNTAX = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

    /** Every address at which other nodes reach this one. */
    public List<Address> listAddresses() {
        int portCount =
                switch (role) {
                    case COORDINATOR -> COORDINATOR_PORT_COUNT;
                    case LOG -> LOG_PORT_COUNT;
                    case WORKER -> dataLoops == null ? 1 : dataLoops;
                };
        return IntStream.range(0, portCount)
                .mapToObj(offset -> addPortOffset(address, offset))
                .toList();
    }

    Address getBindAddress() {
        return listenAddress == null ? address : listenAddress;
    }

    /** Maps an element of {@link #listAddresses} to its local address. */
    Address toBindAddress(Address advertised) {
        return addPortOffset(getBindAddress(), advertised.port() - address.port());
    }

    List<Address> listControlAddresses() {
        return List.copyOf(mapCoordinatorAddresses(CONTROL_PORT_OFFSET).values());
    }

    Map<String, Address> mapCoordinatorAddresses(int portOffset) {
        Map<String, Address> addresses = new TreeMap<>();
        coordinators.forEach((peerId, peer) -> addresses.put(peerId, addPortOffset(peer, portOffset)));
        return addresses;
    }

    static Address addPortOffset(Address address, int offset) {
        return new Address(address.host(), address.port() + offset);
    }

    /** Throws {@link IllegalArgumentException} with the name of the first invalid field. */
    void validateFields() {
        requireCondition(id != null, "id is missing");
        requireCondition(role != null, "role is missing");
        requireCondition(address != null, "address is missing");
        requireCondition(coordinators != null && !coordinators.isEmpty(), "coordinators is missing");
        requireCondition(ID_SYNTAX.matcher(id).matches(), "id=" + id + " must match " + ID_SYNTAX);
        requireCondition(
                zone == null || ID_SYNTAX.matcher(zone).matches(), "zone=" + zone + " must match " + ID_SYNTAX);
        coordinators.forEach(
                (peerId, peer) -> requireCondition(peer != null, "coordinators." + peerId + " has no address"));
        requireCondition(role == NodeRole.WORKER || dataDir != null, "data_dir is missing");
        requireCondition(role != NodeRole.WORKER || slots != null, "slots is missing");
        requireCondition(tls == null || tls.ca() != null, "tls.ca is missing");
        requireCondition(tls == null || tls.certificate() != null, "tls.certificate is missing");
        requireRole(NodeRole.WORKER, "slots", slots);
        requireRole(NodeRole.WORKER, "data_loops", dataLoops);
        requireRole(NodeRole.WORKER, "memory_limit", memoryLimit);
        requireRole(NodeRole.WORKER, "lookup_address", lookupAddress);
        requireRole(NodeRole.LOG, "kafka_address", kafkaAddress);
        requireRole(NodeRole.LOG, "disk_limit", diskLimit);
        requireRole(NodeRole.COORDINATOR, "epoch_interval_ms", epochIntervalMs);
        requireCondition(slots == null || slots > 0, "slots=" + slots + " must be positive");
        requireCondition(
                dataLoops == null || (dataLoops > 0 && dataLoops <= MAX_DATA_LOOPS),
                "data_loops=" + dataLoops + " must be from 1 to " + MAX_DATA_LOOPS);
        requireCondition(
                epochIntervalMs == null || epochIntervalMs > 0,
                "epoch_interval_ms=" + epochIntervalMs + " must be positive");
        requireCondition(
                role != NodeRole.COORDINATOR || address.equals(coordinators.get(id)),
                "coordinators must list this node as " + id + ": " + address);
        int portCount = listAddresses().size();
        requirePorts("address", address, portCount);
        requirePorts("listen_address", listenAddress, portCount);
        requirePorts("kafka_address", kafkaAddress, 1);
        requirePorts("lookup_address", lookupAddress, 1);
        requirePorts("health_address", healthAddress, 1);
    }

    private static void requirePorts(String field, @Nullable Address first, int portCount) {
        requireCondition(
                first == null || (first.port() > 0 && first.port() + portCount - 1 <= MAX_PORT),
                field + "=" + first + " must be " + (portCount == 1 ? "a port" : "the first of " + portCount + " ports")
                        + " from 1 to " + MAX_PORT);
    }

    private void requireRole(NodeRole expectedRole, String field, @Nullable Object value) {
        requireCondition(value == null || role == expectedRole, field + " does not apply to this role");
    }

    private static void requireCondition(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}
