package dev.gangway.cli.node;

import static dev.gangway.cli.node.NodeConfig.addPortOffset;
import static java.util.Objects.requireNonNull;

import dev.gangway.cli.command.NativeLibraries;
import dev.gangway.commandsupport.CommandException;
import dev.gangway.coordinator.Coordinator;
import dev.gangway.coordinator.CoordinatorConfig;
import dev.gangway.coordinator.consensus.ConsensusConfig;
import dev.gangway.coordinator.consensus.RatisMetadataLog;
import dev.gangway.coordinator.http.AdminHttpConfig;
import dev.gangway.coordinator.http.AdminHttpServer;
import dev.gangway.log.LogNode;
import dev.gangway.log.kafka.KafkaEndpoint;
import dev.gangway.log.node.LogNodeConfig;
import dev.gangway.protocol.job.ByteSize;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.memory.HeapPrefaulter;
import dev.gangway.runtime.memory.NativeHeapTrimmer;
import dev.gangway.runtime.netty.NettyRuntime;
import dev.gangway.runtime.tls.TlsCredentials;
import dev.gangway.worker.Worker;
import dev.gangway.worker.WorkerConfig;
import dev.gangway.worker.lookup.LookupRouter;
import dev.gangway.worker.lookup.server.LookupServer;
import dev.gangway.worker.task.TaskPolicy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Connects one node's components to real threads, sockets and files. They run until the process ends. */
public final class NodeAssembly {
    /** The remainder of a worker's heap is for the young generation, buffers and garbage. */
    private static final double STATE_HEAP_SHARE = 0.7;

    /** The libraries, the young generation and the buffers of one batch need this much, however small the heap is. */
    private static final long MIN_HEAP_RESERVE_BYTES = 48 << 20;

    private static final int MAX_LOG_TLS_THREADS = 4;

    /**
     * About two seconds of a node's share of 2M events/s. A reader that is further behind needs a system call per
     * batch.
     */
    private static final long MAX_LOG_CACHE_BYTES = 256 << 20;

    private static final Duration HEALTH_LOOP_TIMEOUT = Duration.ofSeconds(2);

    private final NodeConfig config;
    private final Path baseDirectory;
    private final @Nullable TlsCredentials credentials;
    private final NettyRuntime runtime;
    private final NodeHealth health = new NodeHealth(HEALTH_LOOP_TIMEOUT);

    /** {@code config.dataDir()} is relative to {@code baseDirectory}. With {@code credentials}, every port uses TLS. */
    public NodeAssembly(NodeConfig config, Path baseDirectory, @Nullable TlsCredentials credentials) {
        this.config = config;
        this.baseDirectory = baseDirectory;
        this.credentials = credentials;
        if (!NativeLibraries.selectDirectory(
                baseDirectory.resolve(Objects.requireNonNullElse(config.dataDir(), "")), baseDirectory)) {
            LoggerFactory.getLogger(NodeAssembly.class)
                    .error(
                            "No writable directory allows execution, so zstd and snappy are unavailable; set java.io.tmpdir to one");
        }
        runtime = new NettyRuntime(credentials);
    }

    public void startNode() throws IOException {
        if (config.healthAddress() != null) {
            HealthServer.startServer(config.healthAddress(), health);
        }
        switch (config.role()) {
            case COORDINATOR -> startCoordinator();
            case LOG -> startLogNode();
            case WORKER -> startWorker();
        }
        NativeHeapTrimmer.startThread();
    }

    private void startCoordinator() {
        Environment environment = createEnvironment("coordinator", 0);
        var consensusConfig = new ConsensusConfig(
                        config.id(),
                        config.mapCoordinatorAddresses(NodeConfig.RAFT_PORT_OFFSET),
                        getDataDirectory(),
                        credentials)
                .withListenAddress(addPortOffset(config.getBindAddress(), NodeConfig.RAFT_PORT_OFFSET));
        var coordinatorConfig = new CoordinatorConfig(
                config.id(),
                config.mapCoordinatorAddresses(NodeConfig.CONTROL_PORT_OFFSET),
                config.epochIntervalMs() == null
                        ? CoordinatorConfig.AUTOMATIC_EPOCH_INTERVAL
                        : config.epochIntervalMs(),
                CoordinatorConfig.DEFAULT_REPLICA_REBUILD_DELAY_MS);
        runOnLoop(environment, () -> {
            var metadataLog = new RatisMetadataLog(consensusConfig, environment.loop());
            var coordinator = new Coordinator(coordinatorConfig, environment, metadataLog);
            coordinator.start();
            var httpConfig =
                    new AdminHttpConfig(config.id(), config.coordinators(), config.getBindAddress(), credentials);
            new AdminHttpServer(httpConfig, coordinator.getAdminService(), metadataLog).start();
            health.completeStartup(environment.loop(), metadataLog::getRecoveryStatus);
        });
    }

    private void startLogNode() throws IOException {
        // Without TLS, an I/O thread costs more in wake-ups than it takes from the event loop.
        int ioThreadCount =
                credentials == null ? 0 : Math.min(Runtime.getRuntime().availableProcessors() / 2, MAX_LOG_TLS_THREADS);
        Environment environment = createEnvironment("log", ioThreadCount);
        var logConfig = new LogNodeConfig(
                        config.id(),
                        config.address().host(),
                        addPortOffset(config.address(), NodeConfig.LOG_INTERNAL_PORT_OFFSET),
                        Objects.requireNonNullElse(config.kafkaAddress(), config.address()),
                        config.listControlAddresses())
                .withZone(config.zone())
                .withCacheBytes(Math.max(
                        LogNodeConfig.DEFAULT_CACHE_BYTES,
                        Math.min(Runtime.getRuntime().maxMemory() / 8, MAX_LOG_CACHE_BYTES)))
                .withHeapBytes(Runtime.getRuntime().maxMemory())
                .withDiskLimitBytes(
                        config.diskLimit() == null
                                ? LogNodeConfig.NO_DISK_LIMIT
                                : config.diskLimit().bytes());
        var disk = runtime.openDisk(getDataDirectory(), environment.loop());
        runOnLoop(environment, () -> {
            var logNode = new LogNode(logConfig, environment, disk);
            var endpoint = new KafkaEndpoint(config.id(), config.address(), environment, logNode.getPartitionService());
            logNode.start();
            endpoint.start();
            health.completeStartup(environment.loop(), logNode::findReadinessFailure);
        });
        WarmUpThread.startLogWarmUp();
        HeapPrefaulter.startThread();
    }

    private void startWorker() {
        List<Address> loopAddresses = config.listAddresses();
        var workerConfig = new WorkerConfig(
                config.id(),
                config.address().host(),
                config.zone(),
                requireNonNull(config.slots()),
                loopAddresses,
                config.lookupAddress(),
                config.listControlAddresses(),
                computeMemoryLimitBytes(),
                Boolean.parseBoolean(System.getProperty("gangway.standbyCopies", "true")),
                TaskPolicy.DEFAULT);
        List<Environment> dataLoops = IntStream.range(0, loopAddresses.size())
                .mapToObj(index -> createEnvironment("data-" + index, 0))
                .toList();
        Environment control = createEnvironment("control", 0);
        var worker = new Worker(
                workerConfig, control, dataLoops, WarmUpThread.createWorkerWarmUp(workerConfig.memoryLimitBytes()));
        Address lookupAddress = config.lookupAddress();
        if (lookupAddress != null) {
            LookupRouter router = worker.createLookupRouter(createEnvironment("lookup", 0));
            try {
                new LookupServer(router, credentials)
                        .start(new Address(config.getBindAddress().host(), lookupAddress.port()));
            } catch (UncheckedIOException error) {
                throw CommandException.createFailure(String.valueOf(error.getMessage()));
            }
        }
        worker.start();
        health.completeStartup(control.loop(), worker::findReadinessFailure);
        HeapPrefaulter.startThread();
    }

    private Environment createEnvironment(String name, int ioThreadCount) {
        Environment environment = runtime.createEnvironment(name, ioThreadCount);
        health.addLoop(name, environment.loop());
        return new Environment(
                environment.loop(), new BindMappingNetwork(environment.network(), config::toBindAddress));
    }

    private long computeMemoryLimitBytes() {
        long heapBytes = Runtime.getRuntime().maxMemory();
        long largestLimitBytes = Math.max(
                heapBytes / 4, Math.min((long) (heapBytes * STATE_HEAP_SHARE), heapBytes - MIN_HEAP_RESERVE_BYTES));
        ByteSize limit = config.memoryLimit();
        if (limit != null && limit.bytes() > largestLimitBytes) {
            throw CommandException.createUsageError("memory_limit=" + limit + " exceeds the "
                    + ByteSize.formatBytes(largestLimitBytes) + " that a heap of " + ByteSize.formatBytes(heapBytes)
                    + " permits; raise -Xmx in GANGWAY_JAVA_OPTIONS");
        }
        return limit == null ? largestLimitBytes : limit.bytes();
    }

    private Path getDataDirectory() {
        return baseDirectory.resolve(requireNonNull(config.dataDir())).normalize();
    }

    /** Waits for {@code startup}, so that a port in use or a bad data directory is reported as the command's error. */
    private static void runOnLoop(Environment environment, Runnable startup) {
        try {
            CompletableFuture.runAsync(startup, environment.loop()::executeTask).join();
        } catch (CompletionException error) {
            if (error.getCause() instanceof UncheckedIOException || error.getCause() instanceof IllegalStateException) {
                throw CommandException.createFailure(
                        String.valueOf(error.getCause().getMessage()));
            }
            throw error;
        }
    }
}
