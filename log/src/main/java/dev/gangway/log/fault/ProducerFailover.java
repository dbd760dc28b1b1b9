package dev.gangway.log.fault;

import static dev.gangway.log.fault.ProducerRoster.ANONYMOUS;

import dev.gangway.log.fault.ProducerClient.Kind;
import dev.gangway.log.replication.NodeReport;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The evidence that the producers of one topic have left the nodes of one silence. It begins once those nodes lead nothing.
 * Each node collects its own, and merges that of its peers. All waits count from the start of the silence.
 *
 * <ul>
 *   <li>A redirected producer has left once a live node has answered it. Anonymous ones can only be counted, so a
 *       connection counts only if its producer is among those that the silent nodes reported: it wrote steadily to this
 *       node before the silence, and now writes steadily to their shards. If others are not idle, all
 *       connections of the silent nodes are counted, and one also matches if it has long spread its batches over this node.
 *   <li>A Java producer has left one request timeout after a refusal, or after the arrival of a batch for a moved shard. It
 *       has refreshed its metadata by then, and later closed any connection with an unanswered request. It has also left once it
 *       has continued its sequence in every moved partition. A batch's timestamp is no evidence, since applications set it.
 *   <li>Nothing shows that another client has left, or that no client is bootstrapping from a silent node. So a new
 *       producer that follows no redirect prevents the end, like its unseen successors.
 * </ul>
 */
final class ProducerFailover {
    static final long NEVER = Long.MAX_VALUE;

    /** A node also keeps evidence that it does not need, since its peers' copies of a roster may be older or newer. */
    private static final int MAX_EVIDENCE_COUNT = 2 * ProducerRoster.MAX_PRODUCER_COUNT;

    private final long startMs;
    /** Those for which a client may take a silent node for the leader. */
    private final BitSet movedPartitions = new BitSet();
    /** Those that moved during the silence, so that a batch for one shows a refresh of its client's metadata. */
    private final BitSet failedOverPartitions = new BitSet();
    /** The moved partitions in which a Java producer may still have a batch waiting, by its id. */
    private final Map<Long, BitSet> pendingPartitionsByProducerId = new HashMap<>();
    /** The waits without evidence, by producer id. */
    private final Map<Long, Long> expectedWaitsMs = new HashMap<>();

    private final Map<Long, Long> observedWaitsMs = new HashMap<>();
    /** The batches for moved shards, of each connection that was steady before the silence and is not yet counted. */
    private final Map<Long, ActivityHistory> movedBatchesByConnectionId = new HashMap<>();

    private final Set<Long> spreadConnectionIds = new HashSet<>();
    private final Set<Long> matchedConnectionIds = new HashSet<>();

    private long expectedTotalCount;
    private long returnedTotalCount;
    private long returnedConnectionCount;
    private long expectedAnonymousCount;
    private long returnedAnonymousCount;

    /** {@code startMs} is the monotonic time at which the silence began. */
    ProducerFailover(long startMs) {
        this.startMs = startMs;
    }

    long getStartMs() {
        return startMs;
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

    void addRoster(NodeReport.Roster roster, boolean isSilent) {
        roster.waitsByProducerIdMs().forEach((id, waitMs) -> expectedWaitsMs.merge(id, waitMs, Math::max));
        expectedAnonymousCount += isSilent ? roster.anonymousCount() : 0;
        expectedTotalCount += isSilent ? roster.totalAnonymousCount() : 0;
    }

    /** {@code isRefused} is whether the client must refresh its metadata. */
    void recordBatch(
            long connectionId, ProducerClient client, long producerId, int partition, boolean isRefused, long nowMs) {
        if (client.kind() == Kind.REDIRECTED) {
            if (producerId != ANONYMOUS) {
                recordWait(producerId, 0);
            } else if (movedPartitions.get(partition)) {
                recordMovedBatch(connectionId, nowMs);
            }
        } else if (client.kind() != Kind.JAVA || producerId == ANONYMOUS || !expectedWaitsMs.containsKey(producerId)) {
            recordWait(ANONYMOUS, NEVER);
        } else if (failedOverPartitions.get(partition) || isRefused) {
            recordWait(producerId, nowMs - startMs + client.requestTimeoutMs());
        }
    }

    /** The batch's sequence proves that no earlier one of its producer is missing in the partition. */
    void recordNextBatch(ProducerClient client, long producerId, int partition, long nowMs) {
        if (client.kind() != Kind.JAVA || !movedPartitions.get(partition) || !expectedWaitsMs.containsKey(producerId)) {
            return;
        }
        BitSet pendingPartitions =
                pendingPartitionsByProducerId.computeIfAbsent(producerId, unused -> (BitSet) movedPartitions.clone());
        pendingPartitions.clear(partition);
        if (pendingPartitions.isEmpty()) {
            // A request that the silent node has stored leaves no gap, and can block a retry until its timeout.
            recordWait(producerId, Math.max(nowMs - startMs, client.requestTimeoutMs()));
        }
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
        returnedAnonymousCount = Math.max(returnedAnonymousCount, evidence.anonymousCount());
        returnedTotalCount = Math.max(returnedTotalCount, evidence.totalAnonymousCount());
    }

    /** A topic without a known producer has no evidence, since its first one may be waiting. */
    boolean isComplete(long nowMs) {
        return (!expectedWaitsMs.isEmpty() || expectedAnonymousCount > 0)
                && (returnedAnonymousCount >= expectedAnonymousCount || returnedTotalCount >= expectedTotalCount)
                && expectedWaitsMs.entrySet().stream()
                        .allMatch(entry ->
                                observedWaitsMs.getOrDefault(entry.getKey(), entry.getValue()) <= nowMs - startMs);
    }
}
