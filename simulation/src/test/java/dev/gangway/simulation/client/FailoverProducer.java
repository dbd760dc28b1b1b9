package dev.gangway.simulation.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.log.fault.ProducerClient;
import dev.gangway.log.kafka.topology.ClientView;
import dev.gangway.log.kafka.topology.ClusterView;
import dev.gangway.log.kafka.topology.ClusterViewCache;
import dev.gangway.log.node.PartitionService;
import dev.gangway.log.node.PartitionService.ProducedBatch;
import dev.gangway.log.node.PartitionService.Status;
import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.cluster.Endpoint;
import dev.gangway.simulation.cluster.SimulatedCluster;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.record.MemoryRecords;
import org.apache.kafka.common.record.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * A stock producer with its own metadata and one connection to each log node. It leaves a node only after a close, a redirect or
 * its request timeout. A host that has lost power resets a connection only in response to a new request. Java checks timeouts only
 * when its poll returns: at a new record, a request, a response or a close, or after a whole timeout without one.
 */
public final class FailoverProducer {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
    private static final long RETRY_BACKOFF_MS = 100;

    /** How the application chooses partitions, and whether it waits for each acknowledgement. */
    public enum Pattern {
        KEYED,
        STICKY,
        BLOCKING,
        /** Sends only at {@link #sendRecord}. */
        SPORADIC
    }

    /** {@code timestampOffsetMs} is added to each record's timestamp, but not to its event time. */
    public record Settings(
            int index,
            boolean isJava,
            boolean isIdempotent,
            int requestTimeoutMs,
            Pattern pattern,
            int intervalMs,
            long timestampOffsetMs) {}

    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final Settings settings;
    private final TopicInfo topic;
    private final Set<SimulatedHost> unreachableHosts;
    private final List<Partition> partitions = new ArrayList<>();
    private final Map<String, Connection> connectionsByNodeId = new TreeMap<>();
    private final int stickyPartition;
    private long connectionCount;
    private long nextEventMs;
    private long lastPollMs;
    private boolean isWakeupPending;

    private static final class Partition {
        final int index;
        final List<Long> eventTimesMs = new ArrayList<>();
        String leaderId = "";
        int sequence;
        /** A retry repeats the same records. 0 without a batch. */
        int batchRecordCount;

        long retryMs;
        long sentMs;
        boolean isDelivered;

        @Nullable
        Connection connection;

        Partition(int index) {
            this.index = index;
        }
    }

    private record Connection(long id, String nodeId, Endpoint<PartitionService> endpoint, ClientView view) {}

    /** Requests to {@code unreachableHosts} arrive once the caller has removed the host from that set. */
    public FailoverProducer(
            SimulatedCluster cluster, String topicName, Settings settings, Set<SimulatedHost> unreachableHosts) {
        this.cluster = cluster;
        this.settings = settings;
        this.unreachableHosts = unreachableHosts;
        simulator = cluster.getSimulator();
        topic = cluster.getTopic(topicName);
        for (int index = 0; index < topic.partitionCount(); index++) {
            partitions.add(new Partition(index));
        }
        stickyPartition = simulator.getRandom().nextInt(topic.partitionCount());
        refreshMetadata();
        pollRequests();
    }

    /** The age of the oldest record without an acknowledgement, or 0. */
    public long findWaitMs() {
        return partitions.stream()
                .filter(partition -> !partition.eventTimesMs.isEmpty())
                .mapToLong(partition -> simulator.getCurrentTimeMs() - partition.eventTimesMs.get(0))
                .max()
                .orElse(0);
    }

    public void sendRecord(int partitionIndex) {
        partitions.get(partitionIndex).eventTimesMs.add(simulator.getCurrentTimeMs());
        isWakeupPending = true;
    }

    private void refreshMetadata() {
        cluster.refreshTopology();
        partitions.forEach(partition ->
                partition.leaderId = cluster.getShard(topic, partition.index).leader());
    }

    private void pollRequests() {
        simulator.scheduleAction(POLL_INTERVAL, this::pollRequests);
        long nowMs = simulator.getCurrentTimeMs();
        if (nowMs >= nextEventMs
                && settings.pattern != Pattern.SPORADIC
                && (settings.pattern != Pattern.BLOCKING || findWaitMs() == 0)) {
            nextEventMs = nowMs + settings.intervalMs;
            int index = settings.pattern == Pattern.STICKY
                    ? stickyPartition
                    : simulator.getRandom().nextInt(partitions.size());
            sendRecord(index);
        }
        boolean checksTimeouts = !settings.isJava || isWakeupPending || nowMs - lastPollMs >= settings.requestTimeoutMs;
        lastPollMs = checksTimeouts ? nowMs : lastPollMs;
        isWakeupPending = false;
        for (Connection connection : List.copyOf(connectionsByNodeId.values())) {
            if (connection.endpoint.process().hasClosedConnections()
                    && isReachable(connection.endpoint.process().getHost())) {
                closeConnection(connection);
            }
        }
        for (Partition partition : partitions) {
            if (partition.connection == null && !partition.eventTimesMs.isEmpty() && nowMs >= partition.retryMs) {
                sendBatch(partition);
            }
            Connection connection = partition.connection;
            if (connection != null && checksTimeouts && nowMs - partition.sentMs >= settings.requestTimeoutMs) {
                closeConnection(connection);
            } else if (connection != null
                    && !partition.isDelivered
                    && isReachable(connection.endpoint.process().getHost())) {
                deliverBatch(partition, connection);
            }
        }
    }

    private boolean isReachable(SimulatedHost host) {
        return host.isPoweredOn() && !unreachableHosts.contains(host);
    }

    private void sendBatch(Partition partition) {
        isWakeupPending = true;
        if (partition.batchRecordCount > 0 || partition.leaderId.isEmpty()) {
            refreshMetadata();
        }
        if (!partition.leaderId.isEmpty()) {
            partition.connection = connectionsByNodeId.computeIfAbsent(partition.leaderId, this::openConnection);
            partition.batchRecordCount =
                    partition.batchRecordCount > 0 ? partition.batchRecordCount : partition.eventTimesMs.size();
            partition.sentMs = simulator.getCurrentTimeMs();
            partition.isDelivered = false;
        }
    }

    private Connection openConnection(String nodeId) {
        ClientView view = new ClientView();
        view.setSoftware(settings.isJava ? "apache-kafka-java" : "librdkafka", "");
        return new Connection(
                1_000_000L * settings.index + connectionCount++, nodeId, cluster.getLogEndpoint(nodeId), view);
    }

    private void closeConnection(Connection connection) {
        if (!connectionsByNodeId.remove(connection.nodeId, connection)) {
            return;
        }
        isWakeupPending = true;
        partitions.stream()
                .filter(partition -> connection.equals(partition.connection))
                .forEach(this::scheduleRetry);
        connection.endpoint.loop().executeTask(() -> {
            connection.endpoint.service().closeProducerConnection(connection.id, false);
        });
        refreshMetadata();
    }

    private void scheduleRetry(Partition partition) {
        partition.connection = null;
        partition.retryMs = simulator.getCurrentTimeMs() + RETRY_BACKOFF_MS;
    }

    private void deliverBatch(Partition partition, Connection connection) {
        partition.isDelivered = true;
        if (!connection.endpoint.process().isRunning()) {
            closeConnection(connection);
            return;
        }
        MemoryRecords records = createRecords(partition);
        PartitionService service = connection.endpoint.service();
        connection.endpoint.loop().executeTask(() -> {
            if (service.getTopology() == null || service.isIsolated()) {
                simulator.scheduleAction(Duration.ZERO, () -> closeConnection(connection));
                return;
            }
            ClusterViewCache views = new ClusterViewCache(connection.nodeId, service);
            connection.view.recordRequest(views.getView(), true);
            connection.view.recordProduce(0, new ProduceRequestData(), service.getUnusableNodeIds());
            var client = new ProducerClient(connection.view.classifyProducer(), settings.requestTimeoutMs, 1);
            var batch = new ProducedBatch(partition.index, Unpooled.wrappedBuffer(records.buffer()), result -> {
                List<String> redirectedIds = pollRedirectedIds(connection, views.getView(), partition);
                simulator.scheduleAction(
                        Duration.ZERO, () -> handleResponse(partition, connection, result.status(), redirectedIds));
            });
            service.appendBatches(connection.id, client, topic.id(), List.of(batch));
        });
    }

    private MemoryRecords createRecords(Partition partition) {
        SimpleRecord[] records = partition.eventTimesMs.subList(0, partition.batchRecordCount).stream()
                .map(timeMs -> new SimpleRecord(
                        timeMs + settings.timestampOffsetMs,
                        "{\"id\":\"%d-%d-%d\",\"time\":%d}"
                                .formatted(settings.index, partition.index, timeMs, timeMs)
                                .getBytes(UTF_8)))
                .toArray(SimpleRecord[]::new);
        return settings.isIdempotent
                ? MemoryRecords.withIdempotentRecords(
                        Compression.NONE, settings.index, (short) 0, partition.sequence, records)
                : MemoryRecords.withRecords(Compression.NONE, records);
    }

    private List<String> pollRedirectedIds(Connection connection, ClusterView view, Partition partition) {
        ClientView.LeaderHint hint = connection.view.pollHint(view, topic.findShardId(partition.index), (short) 0);
        return hint == null
                ? List.of()
                : cluster.getLogNodes().stream()
                        .map(SimulatedHost::getName)
                        .filter(nodeId -> {
                            LogNodeInfo node = view.findNode(nodeId);
                            return node != null
                                    && !view.isLocal(node)
                                    && !nodeId.equals(view.findShard(topic.findShardId(partition.index))
                                            .leader())
                                    && hint.addressesByBrokerId().containsKey(node.brokerId());
                        })
                        .toList();
    }

    private void handleResponse(Partition partition, Connection connection, Status status, List<String> redirectedIds) {
        if (!connection.equals(partition.connection)) {
            return;
        }
        isWakeupPending = true;
        if (status == Status.OK || status == Status.DUPLICATE_SEQUENCE) {
            partition.eventTimesMs.subList(0, partition.batchRecordCount).clear();
            partition.sequence += partition.batchRecordCount;
            partition.batchRecordCount = 0;
            partition.connection = null;
        } else {
            scheduleRetry(partition);
        }
        for (String nodeId : redirectedIds) {
            Connection redirected = connectionsByNodeId.get(nodeId);
            if (redirected != null) {
                closeConnection(redirected);
            }
            refreshMetadata();
        }
    }
}
