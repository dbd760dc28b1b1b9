package dev.gangway.log;

import static dev.gangway.log.fixture.FakeCoordinator.INPUT_TOPIC;
import static dev.gangway.log.fixture.FakeCoordinator.OUTPUT_SHARD;
import static dev.gangway.log.fixture.FakeCoordinator.OUTPUT_TOPIC;

import dev.gangway.log.fixture.FakeCoordinator;
import dev.gangway.log.fixture.TestBatches;
import dev.gangway.log.node.LogNodeConfig;
import dev.gangway.log.node.PartitionService;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.protocol.log.LogRequest;
import dev.gangway.protocol.log.LogResponse;
import dev.gangway.protocol.log.OutputPosition;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.runtime.Address;
import dev.gangway.runtime.Connection;
import dev.gangway.runtime.Environment;
import dev.gangway.runtime.netty.NettyRuntime;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Runs three log nodes in one process on real sockets and files, under an open-loop load, and prints the
 * acknowledgement latency and the CPU time of each event loop. Half of the bytes are producers' batches and half are
 * workers' appends of 12 batches, all of 2.3 KB. Arguments: data directory, first port, MB/s, seconds.
 */
public final class LogBenchmark {
    private static final int PADDING_BYTES = 2_250;
    private static final int BATCHES_PER_APPEND = 12;
    private static final int MAX_IN_FLIGHT_BATCHES = 10_000;
    private static final long MS = 1_000_000;

    private final List<Environment> environments = new ArrayList<>();
    private final List<PartitionService> services = new ArrayList<>();
    private final Queue<Long> produceLatenciesNs = new ConcurrentLinkedQueue<>();
    private final Queue<Long> appendLatenciesNs = new ConcurrentLinkedQueue<>();
    private final double batchesPerShardAndNs;
    private final long startNs = System.nanoTime() + 3_000 * MS;
    private final long measureNs = startNs + 4_000 * MS;
    private final long endNs;

    private LogBenchmark(double megabytesPerSecond, long seconds) {
        batchesPerShardAndNs = megabytesPerSecond / 1e3 / 4 / (PADDING_BYTES + 69);
        endNs = measureNs + seconds * 1_000 * MS;
    }

    public static void main(String[] arguments) throws Exception {
        try (NettyRuntime runtime = new NettyRuntime()) {
            new LogBenchmark(Double.parseDouble(arguments[2]), Long.parseLong(arguments[3]))
                    .run(runtime, Path.of(arguments[0]), Integer.parseInt(arguments[1]));
        }
    }

    private void run(NettyRuntime runtime, Path directory, int port) throws Exception {
        Environment client = runtime.createEnvironment("client", 1);
        Address coordinatorAddress = new Address("127.0.0.1", port + 3);
        for (int index = 0; index < 3; index++) {
            Environment environment = runtime.createEnvironment("log" + index, 2);
            Address address = new Address("127.0.0.1", port + index);
            LogNode node = new LogNode(
                    new LogNodeConfig("log" + index, "host", address, address, List.of(coordinatorAddress)),
                    environment,
                    runtime.openDisk(directory.resolve("log" + index), environment.loop()));
            environment.loop().executeTask(node::start);
            environments.add(environment);
            services.add(node.getPartitionService());
        }
        client.loop().executeTask(() -> {
            FakeCoordinator coordinator = new FakeCoordinator(client, coordinatorAddress, 3);
            coordinator.setRetention(Duration.ofDays(1), 300 << 20);
            coordinator.setPins();
            client.loop()
                    .scheduleTask(
                            endNs - System.nanoTime(),
                            () -> System.out.println(
                                    "leader epoch: " + coordinator.getShard(1).leaderEpoch()));
            client.loop().scheduleTask(startNs - System.nanoTime(), () -> {
                startAppends(client, new Address("127.0.0.1", port + 2), OUTPUT_TOPIC);
                environments.get(0).loop().executeTask(() -> produceBatches(0, new Load()));
                environments.get(1).loop().executeTask(() -> produceBatches(1, new Load()));
            });
        });
        TimeUnit.NANOSECONDS.sleep(measureNs - System.nanoTime());
        long[] cpuNs = readLoopCpuNs();
        TimeUnit.NANOSECONDS.sleep(endNs - System.nanoTime());
        long[] endCpuNs = readLoopCpuNs();
        Thread.sleep(1_000);
        printLatency("produce", produceLatenciesNs);
        printLatency("append", appendLatenciesNs);
        for (int index = 0; index < cpuNs.length; index++) {
            System.out.printf(
                    "loop log%d: %.2f cores%n", index, (double) (endCpuNs[index] - cpuNs[index]) / (endNs - measureNs));
        }
    }

    private long[] readLoopCpuNs() {
        return environments.stream()
                .mapToLong(environment -> CompletableFuture.supplyAsync(
                                ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime,
                                environment.loop()::executeTask)
                        .join())
                .toArray();
    }

    /** Sends the batches that are due. Those beyond the in-flight limit are skipped, which lowers the reported rate. */
    private void produceBatches(int nodeIndex, Load load) {
        ByteBuf batch = TestBatches.createBatch(1, 0, 0, 1, 0, 0, PADDING_BYTES);
        for (long count = load.takeDueCount(batchesPerShardAndNs, 1); count > 0; count--) {
            long sentNs = System.nanoTime();
            int sequence = load.nextSequence++;
            batch.setInt(RecordBatches.BASE_SEQUENCE_OFFSET, sequence / 2);
            TestBatches.appendBatch(
                    services.get(nodeIndex),
                    1,
                    INPUT_TOPIC,
                    nodeIndex * 2 + sequence % 2,
                    batch.retainedSlice(),
                    result -> {
                        load.acknowledgedCount++;
                        if (result.status() == Status.OK && sentNs > measureNs) {
                            produceLatenciesNs.add(System.nanoTime() - sentNs);
                        }
                    });
        }
        if (System.nanoTime() < endNs) {
            environments.get(nodeIndex).loop().scheduleTask(MS, () -> produceBatches(nodeIndex, load));
        }
    }

    private final class Load {
        int nextSequence;
        int acknowledgedCount;
        long dueCount;

        long takeDueCount(double batchesPerNs, int batchesPerRequest) {
            long previousCount = dueCount;
            dueCount = (long) ((System.nanoTime() - startNs) * batchesPerNs / batchesPerRequest);
            return Math.min(
                    dueCount - previousCount,
                    MAX_IN_FLIGHT_BATCHES / batchesPerRequest - (nextSequence - acknowledgedCount));
        }
    }

    /** The request id is the send time.  */
    private void startAppends(Environment client, Address leader, int topicId) {
        Load load = new Load();
        Connection connection = client.network().connect(leader, new Connection.Listener() {
            @Override
            public void onFrame(ByteBuf frame) {
                if (LogResponse.CODEC.decodeMessage(frame) instanceof LogResponse.Appended appended) {
                    load.acknowledgedCount++;
                    if (appended.requestId() > measureNs) {
                        appendLatenciesNs.add(System.nanoTime() - appended.requestId());
                    }
                }
            }

            @Override
            public void onClose() {}
        });
        ByteBuf payload = Unpooled.directBuffer();
        for (int index = 0; index < BATCHES_PER_APPEND; index++) {
            payload.writeBytes(TestBatches.createBatch(-1, -1, -1, 1, 0, 0, PADDING_BYTES));
        }
        appendBatch(client, connection, topicId, payload, load);
    }

    private void appendBatch(Environment client, Connection connection, int topicId, ByteBuf payload, Load load) {
        for (long count = load.takeDueCount(2 * batchesPerShardAndNs, BATCHES_PER_APPEND); count > 0; count--) {
            long nowNs = System.nanoTime();
            OutputPosition start = OutputPosition.atTime(load.nextSequence++);
            OutputPosition end = OutputPosition.atTime(load.nextSequence);
            List<LogRequest.Range> ranges = IntStream.range(0, 2)
                    .mapToObj(partition -> new LogRequest.Range(
                            topicId, partition, OutputPosition.MIN, start, end, payload.readableBytes() / 2))
                    .toList();
            LogRequest request = new LogRequest.Append(nowNs, OUTPUT_SHARD, 1, ranges);
            connection.sendFrame(LogRequest.CODEC
                    .encodeMessage(client.network().getAllocator(), request, payload.readableBytes())
                    .writeBytes(payload.slice()));
        }
        if (System.nanoTime() < endNs) {
            client.loop().scheduleTask(MS, () -> appendBatch(client, connection, topicId, payload, load));
        }
    }

    private void printLatency(String name, Collection<Long> latenciesNs) {
        double[] sortedMs = latenciesNs.stream()
                .mapToDouble(latencyNs -> (double) latencyNs / MS)
                .sorted()
                .toArray();
        int count = sortedMs.length;
        if (count == 0) {
            System.out.println(name + ": nothing acknowledged; the load does not follow a leader change");
            return;
        }
        System.out.printf(
                "%s: %.0f acknowledged/s, P50 %.1f ms, P99 %.1f ms, max %.1f ms%n",
                name,
                count * 1e9 / (endNs - measureNs),
                sortedMs[count / 2],
                sortedMs[count * 99 / 100],
                sortedMs[count - 1]);
    }
}
