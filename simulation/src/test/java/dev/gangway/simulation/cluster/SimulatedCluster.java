package dev.gangway.simulation.cluster;

import dev.gangway.coordinator.Coordinator;
import dev.gangway.coordinator.CoordinatorConfig;
import dev.gangway.log.LogNode;
import dev.gangway.log.kafka.KafkaEndpoint;
import dev.gangway.log.node.LogNodeConfig;
import dev.gangway.log.node.PartitionService;
import dev.gangway.log.storage.MetadataExcerptFile;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Environment;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.SimulatedProcess;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.scenario.Choices;
import dev.gangway.simulation.scenario.ClusterShape;
import dev.gangway.simulation.scenario.Experiments;
import dev.gangway.worker.Worker;
import dev.gangway.worker.WorkerConfig;
import dev.gangway.worker.lookup.LookupRouter;
import dev.gangway.worker.task.TaskPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The production coordinators, log nodes and workers, each on a simulated host that has the node's id as its name. */
public final class SimulatedCluster {
    private static final LogTopology NO_TOPOLOGY = new LogTopology("", -1, List.of(), List.of(), List.of());
    public final SimulatedSchemaRegistry schemaRegistry = new SimulatedSchemaRegistry();
    public final LossApprovals lossApprovals = new LossApprovals();

    private static final int NODE_PORT = 1;
    private static final int KAFKA_PORT = 2;

    private final Simulator simulator;
    private final ClusterShape shape;
    private final int workersPerHost;
    private final String hostPrefix;
    private final ConsensusGroup consensus;
    private final List<SimulatedHost> coordinators;
    private final List<SimulatedHost> logNodes;
    private final List<SimulatedHost> workers;
    private final Map<String, Address> coordinatorAddresses = new TreeMap<>();
    private final Map<String, Endpoint<AdminService>> adminEndpoints = new TreeMap<>();
    private final Map<String, Endpoint<PartitionService>> logEndpoints = new TreeMap<>();
    private final Map<String, Endpoint<LookupRouter>> lookupEndpoints = new TreeMap<>();
    private final Map<String, Environment> logEnvironments = new TreeMap<>();
    private final Map<String, LogNodeStart> logNodeStarts = new TreeMap<>();
    private final Map<String, String> zonesByNodeId = new TreeMap<>();
    private LogTopology topology = NO_TOPOLOGY;
    private long loopMemoryBytes;
    private long logHeapBytes = LogNodeConfig.DEFAULT_HEAP_BYTES;
    private Experiments experiments;
    private @Nullable TaskPolicy workerPolicy;

    private record LogNodeStart(long incarnation, long diskErrorCount) {}

    public SimulatedCluster(Simulator simulator, ClusterShape shape) {
        this(simulator, shape, 1);
    }

    /** Each {@code workersPerHost} consecutive workers use one host name. Faults still apply to each by itself. */
    public SimulatedCluster(Simulator simulator, ClusterShape shape, int workersPerHost) {
        this(simulator, shape, workersPerHost, "");
    }

    /** A second cluster in one simulator has a {@code hostPrefix}. Its log nodes' ids omit it. */
    public SimulatedCluster(Simulator simulator, ClusterShape shape, int workersPerHost, String hostPrefix) {
        this.hostPrefix = hostPrefix;
        this.workersPerHost = workersPerHost;
        this.simulator = simulator;
        this.shape = shape;
        loopMemoryBytes = shape.loopMemoryBytes();
        experiments = shape.experiments();
        consensus =
                new ConsensusGroup(simulator, shape.coordinatorCount(), hostPrefix + "cluster-" + simulator.getSeed());
        coordinators = addHosts("coordinator-", shape.coordinatorCount());
        logNodes = new ArrayList<>(addHosts("log-", shape.logNodeCount()));
        workers = addHosts("worker-", shape.workerCount());
        coordinators.forEach(host -> coordinatorAddresses.put(host.getName(), new Address(host.getName(), NODE_PORT)));
        coordinators.forEach(host -> host.start(this::runCoordinator));
        logNodes.forEach(host -> startLogNode(host, host.getName().substring(hostPrefix.length())));
        workers.forEach(host -> host.start(this::runWorker));
    }

    private List<SimulatedHost> addHosts(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> simulator.addHost(hostPrefix + prefix + index))
                .toList();
    }

    /** Starts a log node with an empty disk, and returns its id. */
    public String addLogNode() {
        SimulatedHost host = simulator.addHost("log-" + logNodes.size());
        logNodes.add(host);
        startLogNode(host, host.getName());
        return host.getName();
    }

    /** Whether the last process of {@code nodeId} has run since the creation of {@code shard}, without a disk error. */
    public boolean isIntactFounder(String nodeId, ShardInfo shard) {
        LogNodeStart start = logNodeStarts.get(nodeId);
        return start != null
                && shard.foundingIncarnations().contains(start.incarnation())
                && simulator.getHost(nodeId).getDisk().getErrorCount() == start.diskErrorCount();
    }

    /** Takes effect at the node's next start. */
    public void setZone(String nodeId, String zone) {
        zonesByNodeId.put(nodeId, zone);
    }

    /** Takes effect at each log node's next start. */
    public void setLogHeapBytes(long byteCount) {
        logHeapBytes = byteCount;
    }

    private void runCoordinator(SimulatedProcess process) {
        String nodeId = process.getHost().getName();
        Environment environment = process.createEnvironment();
        var config = new CoordinatorConfig(
                nodeId, coordinatorAddresses, shape.epochIntervalMs(), shape.replicaRebuildDelayMs());
        var coordinator = new Coordinator(
                config, environment, consensus.createReplica(process, environment.loop()), schemaRegistry);
        coordinator.start();
        adminEndpoints.put(
                nodeId, new Endpoint<>(simulator, process, environment.loop(), coordinator.getAdminService()));
    }

    /** Runs {@code cluster restore} on a log node's host, and leaves the node stopped. */
    public void assignClusterId(SimulatedHost host, String clusterId) {
        var result = MetadataExcerptFile.assignClusterId(host.start().getDisk(), clusterId);
        simulator.runUntil(result::isDone, Duration.ofSeconds(5));
        result.join();
        startLogNode(host, host.getName().substring(hostPrefix.length()));
        host.killProcess();
    }

    /** Starts a log node of this cluster on any host. */
    public void startLogNode(SimulatedHost host, String nodeId) {
        host.start(process -> runLogNode(process, nodeId));
    }

    private void runLogNode(SimulatedProcess process, String nodeId) {
        String hostName = process.getHost().getName();
        Environment environment = process.createEnvironment();
        var config = new LogNodeConfig(
                        nodeId,
                        hostName,
                        new Address(hostName, NODE_PORT),
                        new Address(hostName, KAFKA_PORT),
                        List.copyOf(coordinatorAddresses.values()))
                .withZone(zonesByNodeId.get(nodeId))
                .withSegmentBytes(shape.segmentBytes())
                .withHeapBytes(logHeapBytes)
                .withCacheBytes(shape.cacheBytes());
        var logNode = new LogNode(config, environment, process.getDisk());
        logNodeStarts.put(
                hostName,
                new LogNodeStart(
                        logNode.getIncarnation(), process.getHost().getDisk().getErrorCount()));
        logNode.start();
        logEnvironments.put(hostName, environment);
        // The previous process may be the only one that has seen the newest topology.
        refreshTopology();
        logEndpoints.put(
                hostName, new Endpoint<>(simulator, process, environment.loop(), logNode.getPartitionService()));
    }

    /** Serves the Kafka protocol on the running process of {@code host}, and returns the address. */
    public Address startKafkaEndpoint(SimulatedHost host) {
        Endpoint<PartitionService> node = logEndpoints.get(host.getName());
        Address address = new Address(host.getName(), KAFKA_PORT);
        Environment environment = logEnvironments.get(host.getName());
        node.loop().executeTask(new KafkaEndpoint(host.getName(), address, environment, node.service())::start);
        return address;
    }

    /** Replaces the experiments in the workers that start from now on. */
    public void setWorkerPolicy(TaskPolicy policy) {
        workerPolicy = policy;
    }

    private void runWorker(SimulatedProcess process) {
        String nodeId = process.getHost().getName();
        int workerIndex = workers.indexOf(process.getHost());
        String hostName =
                workers.get(workerIndex - workerIndex % workersPerHost).getName();
        int firstPort = NODE_PORT + workerIndex % workersPerHost * shape.dataLoopCount();
        List<Address> addresses = IntStream.range(0, shape.dataLoopCount())
                .mapToObj(index -> new Address(hostName, firstPort + index))
                .toList();
        var config = new WorkerConfig(
                nodeId,
                hostName,
                zonesByNodeId.get(nodeId),
                shape.slotsPerWorker(),
                addresses,
                null,
                List.copyOf(coordinatorAddresses.values()),
                loopMemoryBytes * addresses.size(),
                shape.standbyCopies(),
                workerPolicy == null ? experiments : workerPolicy);
        var worker = new Worker(
                config,
                process.createEnvironment(),
                addresses.stream().map(address -> process.createEnvironment()).toList(),
                null);
        worker.start();
        Environment lookups = process.createEnvironment();
        lookupEndpoints.put(
                nodeId, new Endpoint<>(simulator, process, lookups.loop(), worker.createLookupRouter(lookups)));
    }

    /** Of the newest process on {@code host}. */
    public Endpoint<LookupRouter> getLookupEndpoint(SimulatedHost host) {
        return lookupEndpoints.get(host.getName());
    }

    /** Restarts the running workers with an ample memory limit, unless they have it. */
    public void raiseMemoryLimit() {
        if (loopMemoryBytes < ClusterShape.AMPLE_MEMORY_BYTES) {
            setMemoryLimit(ClusterShape.AMPLE_MEMORY_BYTES);
        }
    }

    /** Restarts the running workers with that limit for each loop. */
    public void setMemoryLimit(long byteCount) {
        loopMemoryBytes = byteCount;
        restartWorkers();
    }

    /** Restarts the running workers without the slow key group, if they have one. */
    public void removeSlowKeyGroup() {
        if (experiments.slowKeyGroup() != null) {
            setSlowKeyGroup(null);
        }
    }

    /** Restarts the running workers with that slow key group, or none. */
    public void setSlowKeyGroup(Experiments.@Nullable SlowKeyGroup slowKeyGroup) {
        experiments = new Experiments(
                experiments.combineCounts(),
                experiments.maxCellSize(),
                slowKeyGroup,
                experiments.maxRangeBytes(),
                experiments.spillPolicy());
        restartWorkers();
    }

    private void restartWorkers() {
        workers.stream().filter(SimulatedHost::isRunning).forEach(SimulatedHost::restartProcess);
    }

    /** Returns the newest topology that any log node has had. */
    public LogTopology refreshTopology() {
        for (Endpoint<PartitionService> endpoint : logEndpoints.values()) {
            LogTopology known = endpoint.service().getTopology();
            if (known != null && known.version() > topology.version()) {
                topology = known;
            }
        }
        return topology;
    }

    /** For log nodes that have restarted on older disks, and so use topology versions again. */
    public void forgetTopology() {
        topology = NO_TOPOLOGY;
    }

    public TopicInfo getTopic(String name) {
        return refreshTopology().topics().stream()
                .filter(topic -> topic.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    public ShardInfo getShard(TopicInfo topic, int partition) {
        int shardId = topic.findShardId(partition);
        return refreshTopology().shards().stream()
                .filter(shard -> shard.id() == shardId)
                .findFirst()
                .orElseThrow();
    }

    /** The newest process on the host that the topology names for {@code nodeId}. */
    public Endpoint<PartitionService> getLogEndpoint(String nodeId) {
        return topology.nodes().stream()
                .filter(node -> node.id().equals(nodeId)
                        && logEndpoints.containsKey(node.address().host()))
                .map(node -> logEndpoints.get(node.address().host()))
                .findFirst()
                .orElse(logEndpoints.getOrDefault(hostPrefix + nodeId, logEndpoints.get(nodeId)));
    }

    /** A coordinator that believes that it leads, or else any. */
    public Endpoint<AdminService> chooseAdminEndpoint() {
        List<SimulatedHost> leaders = consensus.listLeadingHosts();
        return getAdminEndpoint(
                Choices.chooseElement(simulator.getRandom(), leaders.isEmpty() ? coordinators : leaders));
    }

    public Endpoint<AdminService> getAdminEndpoint(SimulatedHost host) {
        return adminEndpoints.get(host.getName());
    }

    public Simulator getSimulator() {
        return simulator;
    }

    public ConsensusGroup getConsensus() {
        return consensus;
    }

    public List<SimulatedHost> getCoordinators() {
        return coordinators;
    }

    public List<SimulatedHost> getLogNodes() {
        return logNodes;
    }

    public List<SimulatedHost> getWorkers() {
        return workers;
    }
}
