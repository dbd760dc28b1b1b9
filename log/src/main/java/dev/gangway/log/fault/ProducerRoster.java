package dev.gangway.log.fault;

import static dev.gangway.log.fault.ProducerFailover.NEVER;

import dev.gangway.log.fault.ProducerClient.Kind;
import dev.gangway.log.replication.NodeReport;
import dev.gangway.protocol.cluster.TopicInfo;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/**
 * The producers of one topic that are connected to this node. The peers keep a copy, so that they know whom to expect if
 * this node falls silent. Times are monotonic.
 */
final class ProducerRoster {
    /** The id of every producer that is not idempotent. No node can tell which of its connections belong together. */
    static final long ANONYMOUS = -1;

    /** Above {@link ActivityHistory#WINDOW_MS} plus the age of a report, so a steady producer is in every report. */
    private static final long IDLE_MS = 10_000;

    /** An idle Java producer that sends to a silent node this early returns within the promised 60 s. */
    static final long FIRST_SEND_WAIT_MS = 25_000;

    /** The same for a Java producer that was not idle. */
    static final long NEXT_SEND_WAIT_MS = 15_000;

    /** A Java producer without a batch for this long is not expected to send several records to a silent node alone. */
    static final long LONG_IDLE_MS = 60_000;

    /** For how long a producer that has ended is expected to be replaced. */
    private static final long REPLACEMENT_WAIT_MS = 60_000;

    /** A partitioner that has spread this many batches over this node has missed another node with a probability of 2^-8. */
    private static final int MIN_SPREAD_BATCH_COUNT = 8;

    /** The default of {@code socket.connection.setup.timeout.max.ms}. */
    private static final long JAVA_CONNECT_TIMEOUT_MS = 30_000;

    static final int MAX_PRODUCER_COUNT = 4096;

    private final int partitionsPerShard;
    private final Map<Long, Producer> producersByConnectionId = new LinkedHashMap<>();
    private long replacementDeadlineMs = Long.MIN_VALUE;

    /** The longest wait of the producers that have closed since the last {@link #pollRestartWaitMs}. */
    private long closedRestartWaitMs;

    private static final class Producer {
        final BitSet partitions = new BitSet();
        final ActivityHistory activity = new ActivityHistory();
        ProducerClient client = ProducerClient.UNKNOWN;
        long id;
        long batchCount;
        long lastBatchMs;
        long spreadSinceMs = NEVER;
    }

    ProducerRoster(TopicInfo topic) {
        partitionsPerShard = topic.partitionCount() / topic.shardIds().size();
    }

    void recordBatch(long connectionId, ProducerClient client, long producerId, int partition, long nowMs) {
        Producer producer = producersByConnectionId.computeIfAbsent(connectionId, unused -> new Producer());
        producer.client = client;
        producer.id = producerId;
        producer.partitions.set(partition);
        producer.activity.recordBatch(nowMs);
        producer.batchCount++;
        producer.lastBatchMs = nowMs;
        if (producer.spreadSinceMs == NEVER
                && producer.batchCount >= MIN_SPREAD_BATCH_COUNT
                && 2 * producer.partitions.cardinality() > Math.min(partitionsPerShard, MIN_SPREAD_BATCH_COUNT)) {
            producer.spreadSinceMs = nowMs;
        }
    }

    /** A client that follows no redirect also tries one bootstrap server at a time, so its successor may wait unseen. */
    void removeConnection(long connectionId, boolean mayHaveEnded, long nowMs) {
        Producer producer = producersByConnectionId.remove(connectionId);
        if (producer == null) {
            return;
        }
        closedRestartWaitMs = Math.max(closedRestartWaitMs, computeRestartWaitMs(producer, nowMs));
        if (mayHaveEnded && producer.client.kind() != Kind.REDIRECTED && nowMs - producer.lastBatchMs < IDLE_MS) {
            replacementDeadlineMs = nowMs + REPLACEMENT_WAIT_MS;
        }
    }

    boolean containsConnection(long connectionId) {
        return producersByConnectionId.containsKey(connectionId);
    }

    boolean isEmpty(long nowMs) {
        return producersByConnectionId.isEmpty() && nowMs >= replacementDeadlineMs;
    }

    List<Long> findSteadyConnectionIds(long endMs) {
        return producersByConnectionId.entrySet().stream()
                .filter(entry -> entry.getValue().activity.isSteady(endMs))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** The connections that had spread enough batches by {@code endMs} to have one to every leader, at whatever rate. */
    List<Long> findSpreadConnectionIds(long endMs) {
        return producersByConnectionId.entrySet().stream()
                .filter(entry -> entry.getValue().spreadSinceMs <= endMs)
                .map(Map.Entry::getKey)
                .toList();
    }

    NodeReport.Roster createReport(long nowMs, boolean includesIdleTimes) {
        if (producersByConnectionId.size() > MAX_PRODUCER_COUNT) {
            return new NodeReport.Roster(Map.of(ANONYMOUS, NEVER), 0, 0);
        }
        Map<Long, Long> waitsMs = new HashMap<>();
        if (nowMs < replacementDeadlineMs) {
            waitsMs.put(ANONYMOUS, NEVER);
        }
        Map<Long, Long> idleTimesMs = new HashMap<>();
        long anonymousCount = 0;
        for (Producer producer : producersByConnectionId.values()) {
            ProducerClient client = producer.client;
            if (client.kind() != Kind.REDIRECTED) {
                boolean isBounded = client.kind() == Kind.JAVA && producer.id != ANONYMOUS;
                waitsMs.put(producer.id, isBounded ? FIRST_SEND_WAIT_MS + client.requestTimeoutMs() : NEVER);
                if (isBounded) {
                    idleTimesMs.merge(producer.id, nowMs - producer.lastBatchMs, Math::min);
                }
            } else if (nowMs - producer.lastBatchMs < IDLE_MS || isDedicated(producer)) {
                if (producer.id != ANONYMOUS) {
                    waitsMs.put(producer.id, NEVER);
                } else {
                    anonymousCount++;
                }
            }
        }
        long totalAnonymousCount = producersByConnectionId.values().stream()
                .filter(producer -> producer.client.kind() == Kind.REDIRECTED && producer.id == ANONYMOUS)
                .count();
        return new NodeReport.Roster(
                waitsMs, anonymousCount, totalAnonymousCount, includesIdleTimes ? idleTimesMs : null);
    }

    /** See {@link RestartWaits}. 0 without a producer. {@code findPeerIdleMs} gives a producer's least idle time on another node. */
    long pollRestartWaitMs(long nowMs, LongUnaryOperator findPeerIdleMs) {
        long waitMs = closedRestartWaitMs;
        closedRestartWaitMs = 0;
        for (Producer producer : producersByConnectionId.values()) {
            waitMs = Math.max(waitMs, computeRestartWaitMs(producer, nowMs));
            long idleMs = nowMs - producer.lastBatchMs;
            idleMs = idleMs < IDLE_MS ? idleMs : Math.min(idleMs, findPeerIdleMs.applyAsLong(producer.id));
            if (idleMs >= IDLE_MS && idleMs < LONG_IDLE_MS) {
                // A sporadic producer may notice a timeout only after a second one.
                waitMs = Math.max(waitMs, NEXT_SEND_WAIT_MS + 2L * producer.client.requestTimeoutMs());
            }
        }
        return waitMs;
    }

    /** Only Java's requests have its timeout, and it waits up to the default one for a connection too. */
    private static long computeRestartWaitMs(Producer producer, long nowMs) {
        return producer.client.kind() != Kind.JAVA
                ? NEVER
                : Math.max(producer.client.requestTimeoutMs(), JAVA_CONNECT_TIMEOUT_MS)
                        + (nowMs - producer.lastBatchMs < IDLE_MS ? NEXT_SEND_WAIT_MS : FIRST_SEND_WAIT_MS);
    }

    /** Whether it uses too few partitions for a partitioner that spreads its records, so that it may use no other node. */
    private boolean isDedicated(Producer producer) {
        int partitionCount = producer.partitions.cardinality();
        return 2 * partitionCount <= partitionsPerShard && producer.batchCount >= 16 + 4L * partitionCount;
    }
}
