package dev.gangway.log.fault;

import static dev.gangway.log.fault.ProducerRoster.ANONYMOUS;
import static dev.gangway.protocol.log.FaultReport.SILENCE_START_TOLERANCE_MS;

import dev.gangway.log.fault.ProducerClient.Kind;
import dev.gangway.log.replication.NodeReport;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * The evidence that the producers of one topic have left one silent node. It begins once that node leads no shard of the topic, and
 * is valid until it does again. Each node collects its own, and merges that of its peers. All waits count from the start of the silence.
 *
 * <ul>
 *   <li>A redirected producer has left once a live node has answered it. Anonymous ones can only be counted, so a
 *       connection counts only if its producer is among those that the silent node reported: it wrote steadily to this
 *       node before the silence, and now writes steadily to that node's shards. If others are not idle, all
 *       connections of the silent node are counted, and one also matches if it has long spread its batches over this node.
 *   <li>A Java producer's requests to the node are overdue one request timeout after a refusal, or after the arrival of a batch for a
 *       moved shard, since it has refreshed its metadata by then. They are also overdue once it has continued its sequence in every
 *       moved partition, or after a {@linkplain #recordRetry retry}. It has left once it has {@linkplain #hasProducerLeft noticed that}.
 *   <li>Nothing shows that another client has left, or that no client is bootstrapping from a silent node. So a new
 *       producer that follows no redirect prevents the end, like its unseen successors.
 * </ul>
 */
final class ProducerFailover {
    static final long NEVER = Long.MAX_VALUE;

    /** A node also keeps evidence that it does not need, since its peers' copies of a roster may be older or newer. */
    private static final int MAX_EVIDENCE_COUNT = 2 * ProducerRoster.MAX_PRODUCER_COUNT;

    /** Four intervals of the peers' reports. */
    private static final long EVIDENCE_DELAY_MS = 1_000;

    /** The default of {@code socket.timeout.ms}. */
    private static final long LIBRDKAFKA_TIMEOUT_MS = 60_000;

    private final long firstStartMs;
    private long startMs;
    /** Those for which a client may take a silent node for the leader. */
    private final BitSet movedPartitions = new BitSet();
    /** Those that moved during the silence, so that a batch for one shows a refresh of its client's metadata. */
    private final BitSet failedOverPartitions = new BitSet();
    /** The moved partitions in which a Java producer may still have a batch waiting, by its id. */
    private final Map<Long, BitSet> pendingPartitionsByProducerId = new HashMap<>();
    /** The waits without evidence, by producer id. */
    private final Map<Long, Long> expectedWaitsMs = new HashMap<>();

    private final Map<Long, Long> observedWaitsMs = new HashMap<>();
    /** The Java producers that were not idle before the silence. */
    private final Set<Long> activeProducerIds = new HashSet<>();

    /** The monotonic time of each Java producer's last batch on any node. Empty before cluster version 8. */
    private final Map<Long, Long> lastBatchTimesMs = new HashMap<>();

    private final Map<Long, Retry> retriesByProducerId = new HashMap<>();
    /** The batches for moved shards, of each connection that was steady before the silence and is not yet counted. */
    private final Map<Long, ActivityHistory> movedBatchesByConnectionId = new HashMap<>();

    private final Set<Long> spreadConnectionIds = new HashSet<>();
    private final Set<Long> matchedConnectionIds = new HashSet<>();

    private long expectedTotalCount;
    private long returnedTotalCount;
    private long returnedConnectionCount;
    private long expectedAnonymousCount;
    private long returnedAnonymousCount;
    private boolean hasOtherAnonymousProducers;
    private boolean isKnownAsLeader = true;

    /** The first request of a Java producer, after a whole request timeout in which it reached no live node. Times are monotonic. */
    static final class Retry {
        private final long producerId;
        private final int partition;
        private final long arrivalMs;
        private final long requestTimeoutMs;
        /** When the producer's requests are overdue; {@link #NEVER} until the batch is appended. */
        private long endMs = NEVER;

        private Retry(long producerId, int partition, long arrivalMs, long requestTimeoutMs) {
            this.producerId = producerId;
            this.partition = partition;
            this.arrivalMs = arrivalMs;
            this.requestTimeoutMs = requestTimeoutMs;
        }
    }

    /** {@code startMs} is the monotonic time at which the silence began. */
    ProducerFailover(long startMs) {
        this.startMs = startMs;
        firstStartMs = startMs;
    }

    /** Keeps the evidence for the node's next silence. The caller adds the current rosters with {@link #addRoster}. */
    void restartWaits(long newStartMs) {
        long elapsedMs = newStartMs - startMs;
        startMs = newStartMs;
        observedWaitsMs.remove(ANONYMOUS);
        observedWaitsMs.replaceAll((id, waitMs) -> waitMs - elapsedMs);
        expectedWaitsMs.clear();
        activeProducerIds.clear();
        retriesByProducerId.clear();
        if (startMs - firstStartMs > LIBRDKAFKA_TIMEOUT_MS) {
            // The node has answered in between, so each request to it has had a response or has timed out.
            expectedAnonymousCount = 0;
            expectedTotalCount = 0;
            isKnownAsLeader = false;
        }
    }

    /** No client that is not idle can take the node for a leader. */
    void markUnused() {
        isKnownAsLeader = false;
    }

    void addMovedPartition(int partition, boolean isDuringSilence) {
        movedPartitions.set(partition);
        if (isDuringSilence) {
            failedOverPartitions.set(partition);
        }
    }

    void addSteadyConnection(long connectionId) {
        movedBatchesByConnectionId.put(connectionId, new ActivityHistory());
    }

    void addSpreadConnection(long connectionId) {
        spreadConnectionIds.add(connectionId);
    }

    /** {@code reportMs} is the monotonic time of the roster. */
    void addRoster(NodeReport.Roster roster, long reportMs) {
        roster.waitsByProducerIdMs().forEach((id, waitMs) -> expectedWaitsMs.merge(id, waitMs, Math::max));
        if (roster.idleTimesByProducerIdMs() != null) {
            roster.idleTimesByProducerIdMs().forEach((id, idleMs) -> {
                lastBatchTimesMs.merge(id, reportMs - idleMs, Math::max);
                if (idleMs < ProducerRoster.NEXT_SEND_WAIT_MS) {
                    activeProducerIds.add(id);
                }
            });
        }
        hasOtherAnonymousProducers |= roster.totalAnonymousCount() > 0;
    }

    /** {@code roster} is a peer's current one, from no earlier than {@code reportMs}. */
    void recordBatchTimes(NodeReport.Roster roster, long reportMs) {
        if (roster.idleTimesByProducerIdMs() != null) {
            roster.idleTimesByProducerIdMs().forEach((id, idleMs) -> recordBatchTime(id, reportMs - idleMs));
        }
    }

    private void recordBatchTime(long producerId, long timeMs) {
        lastBatchTimesMs.computeIfPresent(producerId, (unused, lastMs) -> Math.max(lastMs, timeMs));
    }

    /** {@code roster} is that of the silent node. */
    void expectAnonymousProducers(NodeReport.Roster roster) {
        expectedAnonymousCount = roster.anonymousCount();
        expectedTotalCount = roster.totalAnonymousCount();
    }

    /** {@code isRefreshed} is whether the response has a redirect, or makes another client refresh its metadata. */
    void recordBatch(
            long connectionId, ProducerClient client, long producerId, int partition, boolean isRefreshed, long nowMs) {
        recordBatchTime(producerId, nowMs);
        if (client.kind() == Kind.REDIRECTED) {
            if (isRefreshed && producerId != ANONYMOUS) {
                recordWait(producerId, 0);
            } else if (isRefreshed && movedPartitions.get(partition)) {
                recordMovedBatch(connectionId, nowMs);
            }
        } else if (client.kind() != Kind.JAVA || producerId == ANONYMOUS || !expectedWaitsMs.containsKey(producerId)) {
            recordWait(ANONYMOUS, NEVER);
        } else if (failedOverPartitions.get(partition) || isRefreshed) {
            if (failedOverPartitions.get(partition)
                    && nowMs - startMs >= client.requestTimeoutMs() - SILENCE_START_TOLERANCE_MS
                    && activeProducerIds.contains(producerId)
                    && !observedWaitsMs.containsKey(producerId)) {
                retriesByProducerId.put(producerId, new Retry(producerId, partition, nowMs, client.requestTimeoutMs()));
            }
            recordWait(producerId, nowMs - startMs + client.requestTimeoutMs());
        }
    }

    /** The sequence of a new batch proves that no earlier one of its producer is missing in the partition. */
    void recordSequence(AcceptedBatch batch, long nowMs) {
        long producerId = batch.producerId();
        if (batch.client().kind() != Kind.JAVA
                || !movedPartitions.get(batch.partition())
                || !expectedWaitsMs.containsKey(producerId)) {
            return;
        }
        recordBatchTime(producerId, nowMs);
        recordRetry(batch, nowMs);
        if (batch.isDuplicate()) {
            return;
        }
        BitSet pendingPartitions =
                pendingPartitionsByProducerId.computeIfAbsent(producerId, unused -> (BitSet) movedPartitions.clone());
        pendingPartitions.clear(batch.partition());
        if (pendingPartitions.isEmpty()) {
            // A request that the silent node has stored leaves no gap, and can block a retry until its timeout.
            recordWait(producerId, Math.max(nowMs - startMs, batch.client().requestTimeoutMs()));
        }
    }

    /**
     * A producer that was active until the failure, reached no live node for a whole request timeout, and then continues in a
     * moved partition, has timed out. That has closed its only connection to the silent node. A sticky producer that changes its
     * partition may have left a request in the former one. The batch's timestamp can only prolong the wait.
     */
    private void recordRetry(AcceptedBatch batch, long nowMs) {
        Retry retry = retriesByProducerId.get(batch.producerId());
        if (retry == null || retry.partition != batch.partition() || retry.endMs != NEVER) {
            return;
        }
        if (batch.changesPartition()) {
            retriesByProducerId.remove(batch.producerId());
            return;
        }
        retry.endMs = Math.max(nowMs + EVIDENCE_DELAY_MS, nowMs - batch.ageMs() + retry.requestTimeoutMs);
    }

    /** Removes the retries that no peer has contradicted in time. */
    List<Retry> pollRetries(long nowMs) {
        List<Retry> retries = retriesByProducerId.values().stream()
                .filter(retry -> retry.endMs <= nowMs)
                .toList();
        retries.forEach(retry -> retriesByProducerId.remove(retry.producerId));
        return retries;
    }

    /** {@code retry} may be from the failover of another node, unless this one {@link #hasMovedPartitions}. */
    void acceptRetry(Retry retry) {
        if (retry.arrivalMs >= startMs) {
            long endMs = Math.max(retry.endMs, startMs + ProducerRoster.NEXT_SEND_WAIT_MS + retry.requestTimeoutMs);
            recordWait(retry.producerId, endMs - startMs);
        }
    }

    boolean hasMovedPartitions() {
        return !movedPartitions.isEmpty();
    }

    private void recordMovedBatch(long connectionId, long nowMs) {
        if (spreadConnectionIds.contains(connectionId)) {
            matchConnection(connectionId);
        }
        ActivityHistory movedBatches = movedBatchesByConnectionId.get(connectionId);
        if (movedBatches == null) {
            return;
        }
        movedBatches.recordBatch(nowMs);
        if (movedBatches.isSteady(nowMs)) {
            movedBatchesByConnectionId.remove(connectionId);
            returnedAnonymousCount = Math.max(returnedAnonymousCount, ++returnedConnectionCount);
            matchConnection(connectionId);
        }
    }

    private void matchConnection(long connectionId) {
        matchedConnectionIds.add(connectionId);
        returnedTotalCount = Math.max(returnedTotalCount, matchedConnectionIds.size());
    }

    private void recordWait(long producerId, long waitMs) {
        if (observedWaitsMs.size() < MAX_EVIDENCE_COUNT || expectedWaitsMs.containsKey(producerId)) {
            observedWaitsMs.merge(producerId, waitMs, Math::min);
        }
        if (producerId == ANONYMOUS) {
            expectedWaitsMs.put(ANONYMOUS, NEVER);
        }
    }

    NodeReport.Roster createEvidence() {
        return new NodeReport.Roster(new HashMap<>(observedWaitsMs), returnedAnonymousCount, returnedTotalCount);
    }

    /** A producer may return to several nodes, so their counts do not add up. */
    void addEvidence(NodeReport.Roster evidence) {
        evidence.waitsByProducerIdMs().forEach(this::recordWait);
        // A peer's refusal shortly before the request explains the refresh without a timeout.
        retriesByProducerId.values().removeIf(retry -> {
            long waitMs = evidence.waitsByProducerIdMs().getOrDefault(retry.producerId, NEVER);
            long earlierMs = retry.arrivalMs - startMs + retry.requestTimeoutMs - waitMs;
            return waitMs != NEVER && earlierMs > 0 && earlierMs < 2 * EVIDENCE_DELAY_MS;
        });
        returnedAnonymousCount = Math.max(returnedAnonymousCount, evidence.anonymousCount());
        returnedTotalCount = Math.max(returnedTotalCount, evidence.totalAnonymousCount());
    }

    /** Whether every producer has left, or has been awaited for as long as its roster says. */
    boolean isComplete(long nowMs) {
        return hasLeft(nowMs, Map.Entry::getValue);
    }

    /** Whether a known Java producer may still wait for a request, even if the node's host accepts connections again. */
    boolean isAwaitingJavaProducer(long nowMs) {
        return expectedWaitsMs.entrySet().stream()
                .anyMatch(entry ->
                        entry.getValue() != NEVER && !hasProducerLeft(entry.getKey(), entry.getValue(), nowMs));
    }

    /** Whether every producer has been observed to leave. */
    boolean isConfirmed(long nowMs) {
        return hasLeft(nowMs, unused -> NEVER);
    }

    /** A topic without a known producer has no evidence, since its first one may be waiting. */
    private boolean hasLeft(long nowMs, Function<Map.Entry<Long, Long>, Long> defaultWaitMs) {
        boolean isTotalComplete = returnedTotalCount >= expectedTotalCount;
        boolean hasKnownProducer = !expectedWaitsMs.isEmpty()
                || expectedAnonymousCount > 0
                || (expectedTotalCount > 0 && isTotalComplete)
                || (hasOtherAnonymousProducers && !isKnownAsLeader);
        return hasKnownProducer
                && (returnedAnonymousCount >= expectedAnonymousCount || isTotalComplete)
                && expectedWaitsMs.entrySet().stream()
                        .allMatch(entry -> hasProducerLeft(entry.getKey(), defaultWaitMs.apply(entry), nowMs));
    }

    /**
     * Java checks its timeouts only when {@code NetworkClient.poll} returns: at a response or a new batch, or else after a whole
     * request timeout. So it has closed the connection of an overdue request after its next batch on a live node, or one more timeout.
     */
    private boolean hasProducerLeft(long producerId, long defaultWaitMs, long nowMs) {
        long waitMs = observedWaitsMs.getOrDefault(producerId, defaultWaitMs);
        if (waitMs > nowMs - startMs) {
            return false;
        }
        Long lastBatchMs = lastBatchTimesMs.get(producerId);
        if (lastBatchMs == null || lastBatchMs >= startMs + waitMs) {
            return true;
        }
        boolean isLongIdle =
                !observedWaitsMs.containsKey(producerId) && startMs - lastBatchMs >= ProducerRoster.LONG_IDLE_MS;
        long requestTimeoutMs = expectedWaitsMs.getOrDefault(producerId, NEVER) - ProducerRoster.FIRST_SEND_WAIT_MS;
        return isLongIdle || nowMs - startMs - waitMs >= requestTimeoutMs;
    }
}
