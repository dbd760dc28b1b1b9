package dev.gangway.bridge;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.record.RecordBatch;
import org.jspecify.annotations.Nullable;

/** Probes the end offsets of a Kafka topic on its own thread, across sessions. */
public final class SourceMonitor implements AutoCloseable {
    /** Every record that reached Kafka before the monotonic time {@code progressMs} is below {@code endOffsets}. */
    record Probe(Uuid topicId, Map<Integer, Long> endOffsets, long progressMs) {
        /** {@code position} may cover only some of the partitions. */
        boolean isReached(SourcePosition position) {
            return position.nextOffsets().keySet().stream()
                    .allMatch(index -> position.getOffset(index) >= endOffsets.getOrDefault(index, 0L));
        }

        /** Whether a partition was truncated after the probe {@code earlier}. */
        boolean hasEndBelow(Probe earlier) {
            return endOffsets.entrySet().stream()
                    .anyMatch(end -> end.getValue() < earlier.endOffsets.getOrDefault(end.getKey(), 0L));
        }
    }

    /** The distance between two barriers of a job. */
    private static final long MIN_INTERVAL_MS = 10;

    private static final int BROKER_TIMEOUT_MS = 2_000;

    private final Endpoint source;
    private final long maxIntervalMs;
    private final RetryHolds holds;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private final LogEndReader logEnds;
    private final OutOfSyncReplicas outOfSyncReplicas;
    private final InSyncReplicas inSyncReplicas;
    private final TransactionCoordinators coordinators;
    private Map<Integer, Optional<Integer>> leaderEpochs = Map.of();
    private List<TopicPartitionInfo> partitions = List.of();
    private boolean failed;
    /** When the first probe after the last successful one was due. */
    private long dueMs;

    private long previousStartMs;
    private long previousOffsetSum;
    private volatile @Nullable Probe latestProbe;

    public SourceMonitor(Endpoint endpoint, Duration maxInterval, Duration retryTimeout) {
        // The admin client waits for a dead leader until a call times out, which would lengthen the outage and its
        // hold.
        source = endpoint.copyWithTimeout(LogEndReader.MAX_REQUEST_TIMEOUT_MS);
        maxIntervalMs = maxInterval.toMillis();
        holds = new RetryHolds(retryTimeout.toMillis());
        logEnds = new LogEndReader(source);
        outOfSyncReplicas = new OutOfSyncReplicas(source);
        inSyncReplicas = new InSyncReplicas(source);
        coordinators = new TransactionCoordinators(source);
        scheduleProbe(0);
    }

    /**
     * Each probe costs a record in every partition that has no other, so there is about one for each record of a partition.
     *
     * @param recordCount how many the topic has received within {@code elapsedMs}
     */
    static long computeDelayMs(long elapsedMs, long recordCount, int partitionCount, long maxIntervalMs) {
        return recordCount <= 0
                ? maxIntervalMs
                : Math.min(maxIntervalMs, Math.max(MIN_INTERVAL_MS, elapsedMs * partitionCount / recordCount));
    }

    private void scheduleProbe(long delayMs) {
        if (!failed) {
            dueMs = getMonotonicTimeMs() + delayMs;
        }
        var unused = executor.schedule(() -> scheduleProbe(probeSource()), delayMs, TimeUnit.MILLISECONDS);
    }

    static long getMonotonicTimeMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    /** Null until the first hold has ended. */
    @Nullable
    Probe getLatestProbe() {
        return latestProbe;
    }

    /** Returns the delay until the next probe. */
    private long probeSource() {
        long startMs = getMonotonicTimeMs();
        try {
            TopicDescription topic = source.describeTopic();
            LogEndReader.LogEnds ends = logEnds.readReplicatedEnds(topic);
            outOfSyncReplicas.checkLeaderEpochs(topic, ends.leaderEpochs());
            Map<Integer, Long> endOffsets = ends.offsets();
            coordinators.checkBrokers(topic, startMs);
            inSyncReplicas.checkSource(topic, endOffsets, startMs);
            boolean afterFault = failed
                    || !ends.leaderEpochs().equals(leaderEpochs)
                    || !coordinators.getRemovedBrokers().isEmpty();
            coordinators.checkTransactionLog(topic, afterFault, startMs);
            if (partitions.isEmpty()) {
                if (hasSilentOutOfSyncReplica(topic, ends) || hasSilentCoordinator(topic, listFencedBrokers())) {
                    Sessions.printStatus(
                            "results wait for the producers of a silent replica or coordinator of " + source);
                    holds.observeInitialSilence(startMs);
                }
            } else if (afterFault
                    && (hasSilentFormerLeader(ends) || hasSilentCoordinator(topic, coordinators.getRemovedBrokers()))) {
                Sessions.printStatus(
                        "results wait for the producers of a silent former leader or coordinator of " + source);
                holds.observeSilence();
            }
            coordinators.clearRemovedBrokers();
            partitions = topic.partitions();
            leaderEpochs = ends.leaderEpochs();
            failed = false;
            long progressMs = holds.observeProbe(dueMs, startMs, getMonotonicTimeMs(), afterFault);
            if (progressMs != RetryHolds.NO_PROGRESS) {
                latestProbe = new Probe(topic.topicId(), endOffsets, progressMs);
            }
            long offsetSum =
                    endOffsets.values().stream().mapToLong(Long::longValue).sum();
            long delayMs = computeDelayMs(
                    startMs - previousStartMs, offsetSum - previousOffsetSum, endOffsets.size(), maxIntervalMs);
            previousStartMs = startMs;
            previousOffsetSum = offsetSum;
            return delayMs;
        } catch (RuntimeException error) {
            if (!failed && !executor.isShutdown()) {
                Sessions.printStatus("results wait for " + source + ": " + Sessions.describeError(error));
            }
            failed = true;
            return maxIntervalMs;
        }
    }

    private boolean hasSilentFormerLeader(LogEndReader.LogEnds ends) {
        Map<Node, List<OffsetForLeaderPartition>> queriesByLeader = new HashMap<>();
        for (TopicPartitionInfo info : partitions) {
            Node leader = info.leader();
            Optional<Integer> epoch = leaderEpochs.getOrDefault(info.partition(), Optional.empty());
            if (leader != null
                    && !leader.isEmpty()
                    && epoch.isPresent()
                    && !epoch.equals(ends.leaderEpochs().get(info.partition()))) {
                queriesByLeader
                        .computeIfAbsent(leader, node -> new ArrayList<>())
                        .add(LogEndReader.createQuery(info.partition(), epoch.get(), epoch.get()));
            }
        }
        return hasSilentBroker(queriesByLeader);
    }

    /**
     * At the first probe, any replica of a partition with an earlier leader epoch may be its former leader. Those in the ISR
     * have answered the probe. One without an address counts as silent.
     */
    private boolean hasSilentOutOfSyncReplica(TopicDescription topic, LogEndReader.LogEnds ends) {
        Map<Node, List<OffsetForLeaderPartition>> queriesByReplica = new HashMap<>();
        for (TopicPartitionInfo info : topic.partitions()) {
            int epoch = ends.leaderEpochs()
                    .getOrDefault(info.partition(), Optional.empty())
                    .orElse(0);
            for (Node replica : info.replicas()) {
                if (epoch > 0 && !info.isr().contains(replica)) {
                    queriesByReplica
                            .computeIfAbsent(replica, node -> new ArrayList<>())
                            .add(LogEndReader.createQuery(
                                    info.partition(), RecordBatch.NO_PARTITION_LEADER_EPOCH, epoch));
                }
            }
        }
        if (queriesByReplica.keySet().stream().anyMatch(Node::isEmpty)) {
            for (Node broker : source.fetchRegisteredBrokers()) {
                List<OffsetForLeaderPartition> queries = queriesByReplica.remove(new Node(broker.id(), "", -1));
                if (queries != null) {
                    queriesByReplica.put(broker, queries);
                }
            }
        }
        return hasSilentBroker(queriesByReplica);
    }

    private Collection<Node> listFencedBrokers() {
        return source.fetchRegisteredBrokers().stream().filter(Node::isFenced).toList();
    }

    private boolean hasSilentCoordinator(TopicDescription topic, Collection<Node> formerBrokers) {
        return !formerBrokers.isEmpty()
                && source.mayHaveTransactionalProducer(topic)
                && formerBrokers.stream().anyMatch(broker -> hasSilentBroker(Map.of(broker, List.of())));
    }

    private boolean hasSilentBroker(Map<Node, List<OffsetForLeaderPartition>> queriesByBroker) {
        return queriesByBroker.entrySet().stream()
                .anyMatch(entry -> entry.getKey().isEmpty()
                        || BrokerSilence.isSilent(entry.getKey(), BROKER_TIMEOUT_MS)
                        || !BrokerSilence.awaitResignation(
                                source, entry.getKey(), entry.getValue(), BROKER_TIMEOUT_MS));
    }

    /** The process then exits, which closes the connections of the probes. */
    @Override
    public void close() {
        executor.shutdownNow();
        source.close();
    }
}
