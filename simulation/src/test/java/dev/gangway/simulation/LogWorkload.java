package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.log.node.PartitionService;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.ClusterStatus;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.client.AdminSession;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.simulation.scenario.ClusterShape;
import dev.gangway.simulation.scenario.Experiments;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.Record;
import org.apache.kafka.common.record.SimpleRecord;

/** Production coordinators and log nodes with one input topic, no job, and an open-loop producer on partition 0. */
final class LogWorkload {
    static final long REBUILD_DELAY_MS = 3_000;

    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int BATCHES_PER_SECOND = 100;
    private static final long SEGMENT_BYTES = 256 << 10;

    final Simulator simulator;
    final SimulatedCluster cluster;

    private final AdminSession admin;
    private final TopicInfo topic;
    private final Map<Long, Long> acknowledgedValuesByOffset = new HashMap<>();
    private long bytesPerSecond = 100 << 10;
    private long nextValue;
    private long lastAcknowledgementMs;
    private long longestStallMs;

    LogWorkload(int logNodeCount) {
        this(logNodeCount, 1, SEGMENT_BYTES, Duration.ofDays(1));
    }

    LogWorkload(int logNodeCount, int partitionCount) {
        this(logNodeCount, partitionCount, SEGMENT_BYTES, Duration.ofDays(1));
    }

    LogWorkload(int logNodeCount, int partitionCount, long segmentBytes, Duration retention) {
        simulator = new Simulator(1);
        simulator.getNetwork().setLatency(Duration.ofMillis(1), Duration.ofMillis(2));
        cluster = new SimulatedCluster(
                simulator,
                new ClusterShape(
                        3,
                        logNodeCount,
                        0,
                        1,
                        1,
                        ClusterShape.AMPLE_MEMORY_BYTES,
                        segmentBytes,
                        1 << 20,
                        0,
                        REBUILD_DELAY_MS,
                        true,
                        Experiments.NONE));
        admin = new AdminSession(cluster, "admin");
        waitUntil(() -> getStatus().nodes().size() == simulator.getHosts().size());
        admin.awaitResult(
                (service, requestId) -> service.createTopic(new AdminRequest.CreateTopic(
                        requestId, "input", partitionCount, retention.toMillis(), null, null)),
                TIMEOUT);
        topic = cluster.getTopic("input");
        produceNextBatch();
        runForMs(1_000);
        resetStall();
    }

    private void produceNextBatch() {
        simulator.scheduleAction(Duration.ofSeconds(1).dividedBy(BATCHES_PER_SECOND), this::produceNextBatch);
        long value = nextValue++;
        byte[] paddedValue = ByteBuffer.allocate((int) (bytesPerSecond / BATCHES_PER_SECOND))
                .putLong(value)
                .array();
        ByteBuf batch =
                Unpooled.wrappedBuffer(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(0, paddedValue))
                        .buffer());
        cluster.getLogEndpoint(getShard().leader())
                .<PartitionService.ProduceResult>sendRequest(
                        1_000,
                        (service, reply) -> service.appendBatches(
                                1, topic.id(), List.of(new PartitionService.ProducedBatch(0, batch, reply))),
                        response -> response.filter(result -> result.status() == PartitionService.Status.OK)
                                .ifPresent(result -> recordAcknowledgement(result.baseOffset(), value)));
    }

    private void recordAcknowledgement(long offset, long value) {
        assertThat(acknowledgedValuesByOffset.put(offset, value))
                .as("an earlier value acknowledged at offset=%d", offset)
                .isNull();
        longestStallMs = getStallMs();
        lastAcknowledgementMs = simulator.getCurrentTimeMs();
    }

    /** For a loss that the operator has accepted. */
    void forgetAcknowledgements() {
        acknowledgedValuesByOffset.clear();
    }

    void setBytesPerSecond(long rate) {
        bytesPerSecond = rate;
    }

    /** Appends about {@code mebibyteCount} MiB, then returns to the previous rate. */
    void produceHistory(int mebibyteCount) {
        long previousRate = bytesPerSecond;
        bytesPerSecond = 8 << 20;
        runForMs(mebibyteCount * 1_000L / 8);
        bytesPerSecond = previousRate;
        runForMs(200);
        resetStall();
    }

    void resetStall() {
        lastAcknowledgementMs = simulator.getCurrentTimeMs();
        longestStallMs = 0;
    }

    /** The longest time without an acknowledgement since {@link #resetStall}. */
    long getStallMs() {
        return Math.max(longestStallMs, simulator.getCurrentTimeMs() - lastAcknowledgementMs);
    }

    /** Waits for a new acknowledgement, then reads the partition from offset 0. */
    void assertAcknowledgedRecordsReadable() {
        int previousCount = acknowledgedValuesByOffset.size();
        waitUntil(() -> acknowledgedValuesByOffset.size() > previousCount);
        Map<Long, Long> unreadValues = new HashMap<>(acknowledgedValuesByOffset);
        long[] nextOffset = {0};
        waitUntil(() -> {
            for (Record record : readRecords(nextOffset[0]).records()) {
                nextOffset[0] = record.offset() + 1;
                Long expected = unreadValues.remove(record.offset());
                if (expected != null) {
                    assertThat(record.value().getLong()).isEqualTo(expected);
                }
            }
            return unreadValues.isEmpty();
        });
    }

    /** Empty if the leader does not serve {@code offset}. */
    private MemoryRecords readRecords(long offset) {
        List<Optional<byte[]>> responses = new ArrayList<>();
        cluster.getLogEndpoint(getShard().leader())
                .<byte[]>sendRequest(
                        1_000,
                        (service, reply) -> service.readPartition(topic.id(), 0, offset, 8 << 20, result -> {
                            reply.accept(ByteBufUtil.getBytes(result.batches()));
                            result.batches().release();
                        }),
                        responses::add);
        simulator.runUntil(() -> !responses.isEmpty(), TIMEOUT);
        return MemoryRecords.readableRecords(ByteBuffer.wrap(responses.get(0).orElse(new byte[0])));
    }

    ShardInfo getShard() {
        return cluster.getShard(topic, 0);
    }

    List<String> listFollowers() {
        ShardInfo shard = getShard();
        return shard.replicas().stream()
                .filter(id -> !id.equals(shard.leader()))
                .toList();
    }

    SimulatedHost getHost(String nodeId) {
        return simulator.getHost(nodeId);
    }

    long getUsedBytes(String nodeId) {
        return getHost(nodeId).getDisk().getUsedBytes();
    }

    ClusterStatus getStatus() {
        return admin.awaitResult((service, requestId) -> service.getClusterStatus(), TIMEOUT);
    }

    NodeStatus getNodeStatus(String nodeId) {
        return getStatus().nodes().stream()
                .filter(node -> node.id().equals(nodeId))
                .findFirst()
                .orElseThrow();
    }

    void changeNode(
            String nodeId, BiFunction<AdminService, AdminRequest.ChangeNode, CompletableFuture<NodeStatus>> command) {
        admin.awaitResult(
                (service, requestId) -> command.apply(service, new AdminRequest.ChangeNode(requestId, nodeId)),
                TIMEOUT);
    }

    /** Waits until every shard has three complete replicas and no move. */
    void waitUntilSettled() {
        runForMs(1_000);
        waitUntil(() -> getStatus().shards().stream()
                        .allMatch(shard ->
                                shard.available() && shard.healthyReplicas().size() == 3 && shard.detail() == null)
                && cluster.refreshTopology().shards().stream()
                        .allMatch(shard -> shard.listReplicaNodes().size() == 3));
    }

    /** Polls {@code condition}, which may call the cluster. */
    void waitUntil(BooleanSupplier condition) {
        long deadlineNs = simulator.getElapsedNs() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(simulator.getElapsedNs())
                    .as(() -> "timeout; seed=" + simulator.getSeed() + " shards="
                            + getStatus().shards())
                    .isLessThan(deadlineNs);
            runForMs(50);
        }
    }

    void runForMs(long durationMs) {
        simulator.runFor(Duration.ofMillis(durationMs));
    }
}
