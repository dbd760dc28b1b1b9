package dev.gangway.log.fault;

import static dev.gangway.log.fault.FaultDetector.NO_SILENCE;
import static dev.gangway.protocol.log.FaultReport.SILENCE_START_TOLERANCE_MS;

import dev.gangway.log.partition.ProducerTable;
import dev.gangway.log.replication.LocalNode;
import dev.gangway.log.replication.NodeReport;
import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.log.RecordBatches;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Ends a silence for each topic whose producers have left the silent nodes; see {@link ProducerFailover}. Leaders then
 * report it as ended, so readers need no rule for it. A silence that begins before an earlier one has ended never ends so.
 */
public final class FailoverMonitor {
    private static final long NONE = Long.MIN_VALUE;

    /** A peer's rosters must be from at most this long before the silence. */
    private static final long MAX_ROSTER_AGE_MS = 1_000;

    private final LocalNode node;
    private final LongSupplier clockMs;
    private final Map<String, PeerPresence> peersById;
    private final Map<Integer, Topic> topicsById = new TreeMap<>();
    private final Map<Integer, String> leadersByShardId = new HashMap<>();
    /** When each node that has led a shard was last replaced, by its id. */
    private final Map<Integer, Map<String, Long>> leaderEndsByShardIdMs = new HashMap<>();

    private static final class Topic {
        final ProducerRoster roster;
        final TopicInfo info;

        @Nullable
        ProducerFailover failover;

        /** The start of the earliest silence that has not ended. */
        long openStartMs = NONE;
        /** The silences that began up to this time have ended. */
        long endedStartMs = NONE;

        Topic(TopicInfo info) {
            roster = new ProducerRoster(info);
            this.info = info;
        }
    }

    FailoverMonitor(LocalNode node, LongSupplier clockMs, Map<String, PeerPresence> peersById) {
        this.node = node;
        this.clockMs = clockMs;
        this.peersById = peersById;
    }

    void updateTopology() {
        Set<Integer> topicIds = new HashSet<>();
        for (TopicInfo info : node.getTopology().topics()) {
            if (info.kind() == TopicKind.INPUT) {
                topicIds.add(info.id());
                topicsById.computeIfAbsent(info.id(), unused -> new Topic(info));
            }
        }
        topicsById.keySet().retainAll(topicIds);
        Map<Integer, String> previousLeaders = Map.copyOf(leadersByShardId);
        leadersByShardId.clear();
        for (ShardInfo shard : node.getTopology().shards()) {
            leadersByShardId.put(shard.id(), shard.leader());
            String previous = previousLeaders.getOrDefault(shard.id(), "");
            if (!previous.isEmpty() && !previous.equals(shard.leader())) {
                leaderEndsByShardIdMs
                        .computeIfAbsent(shard.id(), unused -> new HashMap<>())
                        .put(previous, clockMs.getAsLong());
            }
        }
        leaderEndsByShardIdMs.keySet().retainAll(leadersByShardId.keySet());
    }

    /** {@code isRefreshRequested} tells whether the batch is refused so that its client refreshes its metadata. */
    public void recordBatch(
            long connectionId,
            ProducerClient client,
            int topicId,
            int partition,
            ByteBuf batch,
            boolean isRefreshRequested) {
        Topic topic = topicsById.get(topicId);
        if (topic == null) {
            return;
        }
        int index = batch.readerIndex();
        long nowMs = clockMs.getAsLong();
        long producerId = ProducerTable.hasSequence(batch, index)
                ? batch.getLong(index + RecordBatches.PRODUCER_ID_OFFSET)
                : ProducerRoster.ANONYMOUS;
        topic.roster.recordBatch(connectionId, client, producerId, partition, nowMs);
        if (topic.failover != null) {
            topic.failover.recordBatch(connectionId, client, producerId, partition, isRefreshRequested, nowMs);
        }
    }

    /** Records a batch whose sequence follows that of its producer's last one in the partition. */
    void recordNextBatch(int topicId, ProducerClient client, long producerId, int partition) {
        Topic topic = topicsById.get(topicId);
        if (topic != null && topic.failover != null) {
            topic.failover.recordNextBatch(client, producerId, partition, clockMs.getAsLong());
        }
    }

    boolean hasProduced(int topicId, long connectionId) {
        Topic topic = topicsById.get(topicId);
        return topic != null && topic.roster.containsConnection(connectionId);
    }

    public void removeConnection(long connectionId) {
        topicsById.values().forEach(topic -> topic.roster.removeConnection(connectionId, clockMs.getAsLong()));
    }

    /** A node keeps its evidence after the end, since its peers may need it for longer. */
    List<NodeReport.TopicProducers> createReports() {
        long nowMs = clockMs.getAsLong();
        return topicsById.entrySet().stream()
                .filter(entry -> !entry.getValue().roster.isEmpty(nowMs) || entry.getValue().failover != null)
                .map(entry -> {
                    ProducerFailover failover = entry.getValue().failover;
                    return new NodeReport.TopicProducers(
                            entry.getKey(),
                            entry.getValue().roster.createReport(nowMs),
                            failover == null ? null : failover.createEvidence(),
                            failover == null ? 0 : nowMs - failover.getStartMs());
                })
                .toList();
    }

    void addReports(PeerPresence peer, List<NodeReport.TopicProducers> reports) {
        peer.rosterTimeMs = clockMs.getAsLong();
        peer.rostersByTopicId.clear();
        for (NodeReport.TopicProducers report : reports) {
            peer.rostersByTopicId.put(report.topicId(), report.roster());
            Topic topic = topicsById.get(report.topicId());
            ProducerFailover failover = topic == null ? null : topic.failover;
            if (failover != null
                    && report.evidence() != null
                    && isSameSilence(failover.getStartMs(), report.silenceMs())) {
                failover.addEvidence(report.evidence());
            }
        }
    }

    private boolean isSameSilence(long startMs, long silenceMs) {
        return Math.abs(clockMs.getAsLong() - silenceMs - startMs) <= SILENCE_START_TOLERANCE_MS;
    }

    /** Returns {@code NO_SILENCE} if the silence with this duration has ended for the topic. */
    long filterSilenceMs(int topicId, long silenceMs) {
        Topic topic = topicsById.get(topicId);
        return topic == null || silenceMs == NO_SILENCE || clockMs.getAsLong() - silenceMs > topic.endedStartMs
                ? silenceMs
                : NO_SILENCE;
    }

    /**
     * @param silenceMs the topic's shortest silence that has not ended
     * @param canBegin whether every shard of the topic is available, and no former process or address is silent
     */
    void updateTopic(int topicId, long silenceMs, boolean canBegin) {
        Topic topic = topicsById.get(topicId);
        long nowMs = clockMs.getAsLong();
        if (topic == null) {
            return;
        }
        if (topic.failover != null && nowMs - topic.failover.getStartMs() > FaultDetector.UNREACHABLE_HISTORY_MS) {
            topic.failover = null;
        }
        if (silenceMs == NO_SILENCE) {
            topic.openStartMs = NONE;
        } else if (topic.openStartMs == NONE) {
            topic.openStartMs = nowMs - silenceMs;
            topic.failover = null;
        } else if (isSameSilence(topic.openStartMs, silenceMs) && silenceMs < FaultDetector.UNREACHABLE_HISTORY_MS) {
            if (topic.failover == null && canBegin) {
                topic.failover = beginFailover(topicId, topic);
            } else if (topic.failover != null && topic.failover.isComplete(nowMs)) {
                topic.endedStartMs = topic.openStartMs + SILENCE_START_TOLERANCE_MS;
            }
        }
    }

    /** Null until the topology lists the silent nodes as dead, which redirects need, and if a peer's roster is unknown. */
    private @Nullable ProducerFailover beginFailover(int topicId, Topic topic) {
        ProducerFailover failover = new ProducerFailover(topic.openStartMs);
        failover.addRoster(topic.roster.createReport(clockMs.getAsLong()), false);
        topic.roster
                .findSteadyConnectionIds(topic.openStartMs - MAX_ROSTER_AGE_MS)
                .forEach(failover::addSteadyConnection);
        long rosterTimeMs = topic.openStartMs;
        for (LogNodeInfo info : node.getTopology().nodes()) {
            PeerPresence peer = peersById.get(info.id());
            if (peer == null) {
                continue;
            }
            boolean isSilent = filterSilenceMs(topicId, peer.silence.findSilenceMs()) != NO_SILENCE;
            boolean hasClients = !peer.silence.hasClosed() && (isSilent || !peer.silence.isSilent());
            if ((isSilent && info.alive())
                    || (hasClients && peer.rosterTimeMs < topic.openStartMs - MAX_ROSTER_AGE_MS)) {
                return null;
            }
            NodeReport.Roster roster = peer.rostersByTopicId.get(topicId);
            if (hasClients && roster != null) {
                failover.addRoster(roster, isSilent);
                rosterTimeMs = Math.min(rosterTimeMs, peer.rosterTimeMs);
            }
            if (isSilent) {
                addFormerPartitions(failover, topic.info, info.id());
            }
        }
        topic.roster.findSpreadConnectionIds(rosterTimeMs).forEach(failover::addSpreadConnection);
        return failover;
    }

    /** Adds the partitions for which the metadata of a client may name the node as the leader. */
    private void addFormerPartitions(ProducerFailover failover, TopicInfo topic, String nodeId) {
        for (int partition = 0; partition < topic.partitionCount(); partition++) {
            Long endMs = leaderEndsByShardIdMs
                    .getOrDefault(topic.findShardId(partition), Map.of())
                    .get(nodeId);
            if (endMs != null && failover.getStartMs() - endMs < TopicFaults.MAX_METADATA_AGE_MS) {
                failover.addMovedPartition(partition, endMs >= failover.getStartMs());
            }
        }
    }
}
