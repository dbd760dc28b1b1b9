package dev.gangway.log.fault;

import static dev.gangway.log.fault.FaultDetector.NO_SILENCE;

import dev.gangway.log.fault.TopicSilences.ReportedRoster;
import dev.gangway.log.fault.TopicSilences.Silence;
import dev.gangway.log.partition.ProducerTable;
import dev.gangway.log.replication.LocalNode;
import dev.gangway.log.replication.NodeReport;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.log.RecordBatches;
import dev.gangway.protocol.wire.VersionRange;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * Ends the silence of a node for each topic whose producers have left it; see {@link ProducerFailover}. Leaders then report it as
 * ended, so readers need no rule for it.
 */
public final class FailoverMonitor {
    /** A peer's rosters must be from at most this long before the silence. */
    private static final long MAX_ROSTER_AGE_MS = 1_000;

    private static final long RESTART_WAIT_INTERVAL_MS = 250;

    private final LocalNode node;
    private final LongSupplier clockMs;
    private final Map<String, PeerPresence> peersById;
    private final RestartWaits restartWaits;
    private final Map<Integer, Topic> topicsById = new TreeMap<>();
    private final Map<Integer, String> leadersByShardId = new HashMap<>();
    /** When each node that has led a shard was last replaced, by its id. */
    private final Map<Integer, Map<String, Long>> leaderEndsByShardIdMs = new HashMap<>();

    private final Set<String> inputLeaderIds = new HashSet<>();
    private final Set<String> deadNodeIds = new HashSet<>();
    private Set<String> unusableNodeIds = Set.of();
    private long nextRestartWaitMs = Long.MIN_VALUE;

    private static final class Topic {
        final ProducerRoster roster;
        final TopicInfo info;
        final TopicSilences silences = new TopicSilences();
        final Set<String> leaderIds = new HashSet<>();
        boolean canBegin;
        /** That of this node's own producers. */
        long restartWaitMs;

        Topic(TopicInfo info) {
            roster = new ProducerRoster(info);
            this.info = info;
        }
    }

    FailoverMonitor(
            LocalNode node, LongSupplier clockMs, Map<String, PeerPresence> peersById, RestartWaits restartWaits) {
        this.node = node;
        this.clockMs = clockMs;
        this.peersById = peersById;
        this.restartWaits = restartWaits;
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
        inputLeaderIds.clear();
        for (Topic topic : topicsById.values()) {
            topic.leaderIds.clear();
            topic.info.shardIds().forEach(shardId -> topic.leaderIds.add(leadersByShardId.getOrDefault(shardId, "")));
            inputLeaderIds.addAll(topic.leaderIds);
            for (Silence silence : topic.silences.getSilences()) {
                silence.hasLedSince |= silence.failover != null && topic.leaderIds.contains(silence.nodeId);
            }
        }
        deadNodeIds.clear();
        node.getTopology().nodes().stream().filter(info -> !info.alive()).forEach(info -> deadNodeIds.add(info.id()));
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
        for (Silence silence : topic.silences.getSilences()) {
            ProducerFailover failover = silence.findOpenFailover();
            if (failover != null) {
                boolean isRefreshed = client.kind() == ProducerClient.Kind.REDIRECTED
                        ? isRedirected(silence.nodeId)
                        : isRefreshRequested;
                failover.recordBatch(connectionId, client, producerId, partition, isRefreshed, nowMs);
            }
        }
    }

    boolean isCollectingEvidence(int topicId) {
        Topic topic = topicsById.get(topicId);
        return topic != null && !topic.silences.getSilences().isEmpty();
    }

    void recordSequence(int topicId, AcceptedBatch batch) {
        for (Silence silence : listSilences(topicId)) {
            ProducerFailover failover = silence.findOpenFailover();
            if (failover != null) {
                failover.recordSequence(batch, clockMs.getAsLong());
            }
        }
    }

    private List<Silence> listSilences(int topicId) {
        Topic topic = topicsById.get(topicId);
        return topic == null ? List.of() : topic.silences.getSilences();
    }

    boolean hasProduced(int topicId, long connectionId) {
        Topic topic = topicsById.get(topicId);
        return topic != null && topic.roster.containsConnection(connectionId);
    }

    /** A node that is isolated, or has been, closes the connections of producers that continue elsewhere. */
    public void removeConnection(long connectionId, boolean isOrderly, boolean isIsolated) {
        for (Topic topic : topicsById.values()) {
            boolean mayHaveEnded = isOrderly || (!isIsolated && topic.leaderIds.contains(node.getId()));
            topic.roster.removeConnection(connectionId, mayHaveEnded, clockMs.getAsLong());
        }
    }

    /** The nodes that the topology lists as alive, although producers may be waiting for them. Each change yields a new set. */
    public Set<String> getUnusableNodeIds() {
        return unusableNodeIds;
    }

    private boolean isRedirected(String nodeId) {
        return deadNodeIds.contains(nodeId) || unusableNodeIds.contains(nodeId);
    }

    List<NodeReport.TopicProducers> createReports() {
        long nowMs = clockMs.getAsLong();
        boolean isVersion8 = node.getTopology().supportsVersion(VersionRange.VERSION_8);
        List<NodeReport.TopicProducers> reports = new ArrayList<>();
        topicsById.forEach((topicId, topic) -> {
            List<NodeReport.NodeEvidence> evidence = topic.silences.createEvidence(nowMs);
            long restartWaitMs = Math.max(topic.restartWaitMs, restartWaits.getLoadedWaitMs(topicId, nowMs));
            if (topic.roster.isEmpty(nowMs) && evidence.isEmpty() && restartWaitMs == 0) {
                return;
            }
            NodeReport.Roster roster = topic.roster.createReport(nowMs, isVersion8);
            NodeReport.NodeEvidence last = evidence.isEmpty() ? null : evidence.get(evidence.size() - 1);
            if (isVersion8) {
                reports.add(new NodeReport.TopicProducers(topicId, roster, null, 0, evidence, restartWaitMs));
            } else if (last != null && topic.silences.findOnlyNodeId(nowMs - last.silenceMs()) != null) {
                reports.add(new NodeReport.TopicProducers(topicId, roster, last.evidence(), last.silenceMs(), null, 0));
            } else {
                reports.add(new NodeReport.TopicProducers(topicId, roster, null, 0, null, 0));
            }
        });
        return reports;
    }

    void addReports(PeerPresence peer, List<NodeReport.TopicProducers> reports, long pingSentMs) {
        long nowMs = clockMs.getAsLong();
        peer.rosterTimeMs = nowMs;
        peer.rostersByTopicId.clear();
        for (NodeReport.TopicProducers report : reports) {
            peer.rostersByTopicId.put(report.topicId(), report.roster());
            restartWaits.recordWait(report.topicId(), report.restartWaitMs(), nowMs);
            Topic topic = topicsById.get(report.topicId());
            if (topic == null) {
                continue;
            }
            topic.silences.recordBatchTimes(report.roster(), pingSentMs);
            if (report.evidenceByNode() != null) {
                report.evidenceByNode().forEach(evidence -> topic.silences.addEvidence(evidence, nowMs));
            } else if (report.evidence() != null) {
                String nodeId = topic.silences.findOnlyNodeId(nowMs - report.silenceMs());
                if (nodeId != null) {
                    topic.silences.addEvidence(
                            new NodeReport.NodeEvidence(nodeId, report.silenceMs(), report.evidence()), nowMs);
                }
            }
        }
    }

    /** The shortest silence of a peer that the topic's producers have not left, or {@code NO_SILENCE}. */
    long findPeerSilenceMs(int topicId) {
        Topic topic = topicsById.get(topicId);
        long shortestMs = NO_SILENCE;
        for (Map.Entry<String, PeerPresence> entry : peersById.entrySet()) {
            long silenceMs = entry.getValue().silence.findSilenceMs();
            if (silenceMs < shortestMs
                    && (topic == null || !trackSilence(topic, entry.getKey(), silenceMs).haveProducersLeft)) {
                shortestMs = silenceMs;
            }
        }
        return shortestMs;
    }

    /** Evaluates inherited evidence at once, since a report of the silence would hold for {@code retry_timeout}. */
    private Silence trackSilence(Topic topic, String nodeId, long silenceMs) {
        long nowMs = clockMs.getAsLong();
        Silence silence = topic.silences.recordSilence(nodeId, nowMs - silenceMs, nowMs);
        if (silence.isInherited) {
            updateSilence(topic, silence, nowMs);
        }
        return silence;
    }

    /** The silent process of {@code nodeId} is gone, and no node saw it close its connections. */
    void recordFormerProcess(String nodeId, long silenceMs) {
        PeerPresence peer = Objects.requireNonNull(peersById.get(nodeId));
        for (Topic topic : topicsById.values()) {
            Silence silence = trackSilence(topic, nodeId, silenceMs);
            silence.isFormer = true;
            if (silence.formerRoster == null) {
                silence.formerRoster = getRoster(topic, peer);
            }
        }
    }

    private static ReportedRoster getRoster(Topic topic, PeerPresence peer) {
        return new ReportedRoster(
                peer.rostersByTopicId.get(topic.info.id()), peer.rosterTimeMs, peer.silence.hasClosed());
    }

    /** The clients of the process that fell silent at {@code startMs} get a close after all. */
    void recordClose(String nodeId, long startMs) {
        for (Topic topic : topicsById.values()) {
            for (Silence silence : topic.silences.getSilences()) {
                silence.isFormer &= !(silence.nodeId.equals(nodeId) && silence.hasStartAt(startMs));
            }
        }
    }

    /** Whether the producers have left the nodes that fell silent at {@code startMs}. */
    boolean hasEnded(int topicId, long startMs) {
        Topic topic = topicsById.get(topicId);
        return topic != null && topic.silences.hasEnded(startMs);
    }

    boolean isAwaitingJavaProducer(int topicId, long startMs) {
        Topic topic = topicsById.get(topicId);
        return topic != null && topic.silences.isAwaitingJavaProducer(startMs, clockMs.getAsLong());
    }

    /** Whether this node has observed a peer's silence that began at {@code startMs}. */
    boolean isTracked(int topicId, long startMs) {
        Topic topic = topicsById.get(topicId);
        return topic != null && topic.silences.containsStart(startMs);
    }

    /** Whether no producer of the topic has a reason to reconnect to the node, which has just returned. */
    boolean isUnused(int topicId, String nodeId) {
        Topic topic = topicsById.get(topicId);
        Silence silence = topic == null ? null : topic.silences.findLatest(nodeId);
        ProducerFailover failover = silence == null || silence.hasLedSince ? null : silence.findOpenFailover();
        return failover != null && failover.isConfirmed(clockMs.getAsLong());
    }

    /** Call in each tick, before {@link #updateTopic}. A node that no peer answers may be cut off itself. */
    void handleTick(boolean isAnyPeerAnswering) {
        long nowMs = clockMs.getAsLong();
        Set<String> nodeIds = new TreeSet<>();
        peersById.forEach((nodeId, peer) -> {
            if (peer.silence.isSilent()) {
                nodeIds.add(nodeId);
            }
        });
        for (Topic topic : topicsById.values()) {
            for (Silence silence : topic.silences.getSilences()) {
                if (silence.isFormer
                        && silence.isAwaited()
                        && nowMs - silence.startMs < FaultDetector.FAILOVER_TIMEOUT_MS) {
                    nodeIds.add(silence.nodeId);
                }
            }
        }
        nodeIds.removeIf(
                nodeId -> !isAnyPeerAnswering || inputLeaderIds.contains(nodeId) || deadNodeIds.contains(nodeId));
        unusableNodeIds = nodeIds.equals(unusableNodeIds) ? unusableNodeIds : nodeIds;
        if (nowMs >= nextRestartWaitMs && node.getTopology().supportsVersion(VersionRange.VERSION_8)) {
            nextRestartWaitMs = nowMs + RESTART_WAIT_INTERVAL_MS;
            topicsById.forEach((topicId, topic) -> {
                topic.restartWaitMs = topic.roster.pollRestartWaitMs(nowMs, id -> findPeerIdleMs(topicId, id, nowMs));
                restartWaits.recordWait(topicId, topic.restartWaitMs, nowMs);
            });
            restartWaits.storeWaits(topicsById.keySet(), nowMs);
        }
    }

    /** The time since the producer's last batch on any peer, or {@link Long#MAX_VALUE}. */
    private long findPeerIdleMs(int topicId, long producerId, long nowMs) {
        long shortestMs = Long.MAX_VALUE;
        for (PeerPresence peer : peersById.values()) {
            NodeReport.Roster roster = peer.rostersByTopicId.get(topicId);
            Map<Long, Long> idleTimesMs = roster == null ? null : roster.idleTimesByProducerIdMs();
            Long idleMs = idleTimesMs == null ? null : idleTimesMs.get(producerId);
            if (idleMs != null) {
                shortestMs = Math.min(shortestMs, idleMs + nowMs - peer.rosterTimeMs);
            }
        }
        return shortestMs;
    }

    /** @param canBegin whether every shard of the topic is available, and its rosters can be complete */
    void updateTopic(int topicId, boolean canBegin) {
        Topic topic = topicsById.get(topicId);
        if (topic == null) {
            return;
        }
        long nowMs = clockMs.getAsLong();
        topic.canBegin = canBegin;
        topic.silences.getSilences().forEach(silence -> silence.isOngoing = false);
        peersById.forEach((nodeId, peer) -> {
            if (peer.silence.isSilent()) {
                topic.silences.recordSilence(nodeId, nowMs - peer.silence.findSilenceMs(), nowMs);
            }
        });
        topic.silences.removeExpired(nowMs);
        topic.silences.confirmRetries(nowMs);
        topic.silences.getSilences().forEach(silence -> updateSilence(topic, silence, nowMs));
    }

    private void updateSilence(Topic topic, Silence silence, long nowMs) {
        if (!silence.isAwaited() || nowMs - silence.startMs > FaultDetector.UNREACHABLE_HISTORY_MS) {
            return;
        }
        if (silence.isOngoing && silence.hasLedSince) {
            silence.failover = null;
        }
        if (silence.findOpenFailover() == null && topic.canBegin && !topic.leaderIds.contains(silence.nodeId)) {
            beginFailover(topic, silence);
        }
        ProducerFailover failover = silence.findOpenFailover();
        if (failover != null) {
            silence.haveProducersLeft = failover.isComplete(nowMs);
        }
    }

    /** New evidence needs redirects, and the rosters of all peers. The node's host may already have rebooted. */
    private void beginFailover(Topic topic, Silence silence) {
        ProducerFailover inherited = silence.failover;
        PeerPresence silentPeer = peersById.get(silence.nodeId);
        if (silentPeer == null || (inherited == null && !isRedirected(silence.nodeId))) {
            return;
        }
        ReportedRoster silentRoster =
                silence.formerRoster != null ? silence.formerRoster : getRoster(topic, silentPeer);
        List<Map.Entry<NodeReport.Roster, Long>> rosters = new ArrayList<>();
        long rosterTimeMs = silence.startMs;
        for (Map.Entry<String, PeerPresence> entry : peersById.entrySet()) {
            PeerPresence peer = entry.getValue();
            Silence other = topic.silences.findLatest(entry.getKey());
            ReportedRoster reported = peer == silentPeer ? silentRoster : getRoster(topic, peer);
            if (reported.hasClosed()) {
                continue;
            }
            long neededMs = silence.startMs;
            if (other != null && peer != silentPeer && other.isOngoing) {
                if (other.haveProducersLeft || silence.startMs - other.startMs > FaultDetector.FAILOVER_TIMEOUT_MS) {
                    continue;
                }
                neededMs = Math.min(neededMs, other.startMs);
            }
            if (reported.timeMs() < neededMs - MAX_ROSTER_AGE_MS && (inherited == null || peer != silentPeer)) {
                return;
            }
            if (reported.roster() != null) {
                rosters.add(Map.entry(reported.roster(), reported.timeMs()));
                rosterTimeMs = Math.min(rosterTimeMs, reported.timeMs());
            }
        }
        ProducerFailover failover =
                inherited != null ? inherited : createFailover(topic, silence, silentRoster, rosterTimeMs);
        failover.restartWaits(silence.startMs);
        long nowMs = clockMs.getAsLong();
        boolean isVersion8 = node.getTopology().supportsVersion(VersionRange.VERSION_8);
        failover.addRoster(topic.roster.createReport(nowMs, isVersion8), nowMs);
        rosters.forEach(entry -> failover.addRoster(entry.getKey(), entry.getValue()));
        silence.failover = failover;
        silence.isInherited = false;
        silence.hasLedSince = false;
    }

    private ProducerFailover createFailover(
            Topic topic, Silence silence, ReportedRoster silentRoster, long rosterTimeMs) {
        ProducerFailover failover = new ProducerFailover(silence.startMs);
        topic.roster
                .findSteadyConnectionIds(silence.startMs - MAX_ROSTER_AGE_MS)
                .forEach(failover::addSteadyConnection);
        topic.roster.findSpreadConnectionIds(rosterTimeMs).forEach(failover::addSpreadConnection);
        if (silentRoster.roster() != null && !silentRoster.hasClosed()) {
            failover.expectAnonymousProducers(silentRoster.roster());
        }
        // The metadata of a client may name the node as the leader of these partitions.
        long lastEndMs = Long.MIN_VALUE;
        for (int partition = 0; partition < topic.info.partitionCount(); partition++) {
            Long endMs = leaderEndsByShardIdMs
                    .getOrDefault(topic.info.findShardId(partition), Map.of())
                    .get(silence.nodeId);
            if (endMs != null && silence.startMs - endMs < TopicFaults.MAX_METADATA_AGE_MS) {
                failover.addMovedPartition(partition, endMs >= silence.startMs);
                lastEndMs = Math.max(lastEndMs, endMs);
            }
        }
        // A client refreshes its metadata when a connection closes.
        if (lastEndMs == Long.MIN_VALUE || (silentRoster.hasClosed() && lastEndMs < silence.startMs)) {
            failover.markUnused();
        }
        return failover;
    }
}
