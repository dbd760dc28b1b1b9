package dev.gangway.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.fixture.FakeCoordinator;
import dev.gangway.log.fixture.LogCluster;
import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.node.LogNodeConfig;
import dev.gangway.log.node.PartitionService;
import dev.gangway.log.node.PartitionService.ProduceResult;
import dev.gangway.log.node.PartitionService.ReadResult;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.netty.NettyRuntime;
import dev.gangway.testsupport.TestPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Covers what the simulation replaces: pooled buffers, sockets and files. */
class LogOnNettyRuntimeTest {
    private static final int BATCH_COUNT = 200;

    private final Map<String, NettyRuntime> runtimes = new TreeMap<>();
    private final Map<String, Address> addresses = new HashMap<>();
    private final Map<String, Consumer<Consumer<PartitionService>>> services = new HashMap<>();
    private final Queue<Throwable> fatalErrors = new ConcurrentLinkedQueue<>();

    @TempDir
    Path directory;

    private Environment control;
    private FakeCoordinator coordinator;

    @AfterEach
    void closeRuntimes() {
        runtimes.values().forEach(NettyRuntime::close);
        assertThat(fatalErrors).isEmpty();
    }

    private Environment createEnvironment(String name) throws IOException {
        addresses.computeIfAbsent(name, unused -> new Address("127.0.0.1", TestPorts.allocatePort()));
        runtimes.put(name, new NettyRuntime(null, fatalErrors::add));
        return runtimes.get(name).createEnvironment(name, 1);
    }

    private void startNode(String id, String directoryName) throws Exception {
        Environment environment = createEnvironment(id);
        LogNodeConfig config = new LogNodeConfig(
                        id, id, addresses.get(id), addresses.get(id), List.of(addresses.get("control")))
                .withSegmentBytes(64 << 10)
                .withCacheBytes(64 << 10);
        LogNode node = new LogNode(
                config, environment, runtimes.get(id).openDisk(directory.resolve(directoryName), environment.loop()));
        CompletableFuture.runAsync(node::start, environment.loop()::executeTask).get();
        services.put(id, action -> environment.loop().executeTask(() -> action.accept(node.getPartitionService())));
    }

    private <T> T callCoordinator(Supplier<T> call) {
        return CompletableFuture.supplyAsync(call, control.loop()::executeTask).join();
    }

    private void awaitHealthy() {
        Awaitility.await().atMost(LogCluster.TIMEOUT).until(() -> callCoordinator(coordinator::isHealthy));
    }

    /** Returns null after a timeout. */
    private <T> T callLeader(BiConsumer<PartitionService, Consumer<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        services.get(callCoordinator(() -> coordinator.getShard(1).leader()))
                .accept(service -> call.accept(service, result::complete));
        return result.completeOnTimeout(null, 2, TimeUnit.SECONDS).join();
    }

    private <T> T retryOnLeader(BiConsumer<PartitionService, Consumer<T>> call, Predicate<T> succeeded) {
        return Awaitility.await()
                .atMost(LogCluster.TIMEOUT)
                .pollInSameThread()
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(1))
                .until(() -> callLeader(call), result -> result != null && succeeded.test(result));
    }

    private void produceBatches(int from, int to) {
        for (int value = from; value < to; value++) {
            int sequence = value;
            ProduceResult result = retryOnLeader(
                    (service, callback) -> TestBatches.appendBatch(
                            service,
                            1,
                            FakeCoordinator.INPUT_TOPIC,
                            0,
                            TestBatches.createBatch(1, 0, sequence, 1, 0, sequence, 2_000),
                            callback),
                    (ProduceResult candidate) -> candidate.status() == Status.OK);
            assertThat(result.baseOffset()).isEqualTo(value);
        }
    }

    private List<Long> readValues() {
        List<Long> values = new ArrayList<>();
        while (values.size() < BATCH_COUNT) {
            long offset = values.size();
            ReadResult result = retryOnLeader(
                    (service, callback) ->
                            service.readPartition(FakeCoordinator.INPUT_TOPIC, 0, offset, 200_000, callback),
                    (ReadResult candidate) -> candidate.status() == Status.OK);
            assertThat(result.batches().isReadable()).isTrue();
            TestBatches.parseBatches(result.batches()).forEach(batch -> values.add(batch.value()));
            result.batches().release();
        }
        return values;
    }

    @Test
    void survivesRestartAndEmptyDisk() throws Exception {
        control = createEnvironment("control");
        coordinator = callCoordinator(() -> new FakeCoordinator(control, addresses.get("control"), 3));
        for (String id : List.of("log0", "log1", "log2")) {
            startNode(id, id);
        }
        awaitHealthy();
        produceBatches(0, BATCH_COUNT / 2);

        runtimes.remove("log0").close();
        produceBatches(BATCH_COUNT / 2, BATCH_COUNT);
        startNode("log0", "empty");
        awaitHealthy();
        runtimes.remove("log1").close();
        startNode("log1", "log1");
        awaitHealthy();

        for (String id : List.of("log0", "log1", "log2")) {
            callCoordinator(() -> {
                coordinator.appointLeader(1, id);
                return id;
            });
            assertThat(readValues())
                    .isEqualTo(LongStream.range(0, BATCH_COUNT).boxed().toList());
        }
    }
}
