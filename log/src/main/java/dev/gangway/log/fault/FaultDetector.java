package dev.gangway.log.fault;

import static dev.gangway.log.fault.PeerPresence.RECONNECT_THRESHOLD_MS;
import static dev.gangway.log.fault.PeerPresence.SILENCE_THRESHOLD_MS;

import dev.gangway.log.replication.FormerAddresses;
import dev.gangway.log.replication.LocalNode;
import dev.gangway.log.replication.NodeReport;
import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.log.Fault;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the log may be keeping the producers of an input topic waiting. A stock producer that waits for one
 * shard fills its buffer and then blocks for all, so every shard of the topic counts, whichever node leads it. Every silent
 * node counts too, since a client may wait for its metadata or its producer id from any node.
 */
public final class FaultDetector {
    static final long NO_SILENCE = Long.MAX_VALUE;

    /** A stock producer's longest delivery timeout. */
    private static final long VANISHED_MEMORY_MS = 300_000;

    /** For how long slow producers are expected to find out, one by one, that a former leader has ended. */
    private static final long UNSEEN_REFUSAL_PERIOD_MS = 10_000;

    private static final long UNSEEN_REFUSAL_INTERVAL_MS = 500;
    private static final long RELAY_PERIOD_MS = 150;

    /** A shard that is without a leader for longer is not about to get one. */
    private static final long FAILOVER_LIMIT_MS = 3_000;

    private final LocalNode node;
    private final PauseDetector pauses;
    private final ReadBarrier readBarrier;
    private final FormerAddresses formerAddresses;
    private final long startTimeMs;
    private final Map<Integer, InputShard> shardsById = new TreeMap<>();
    private final Map<Integer, TopicFaults> topicsById = new TreeMap<>();
    private final Map<String, PeerPresence> peersById = new TreeMap<>();
    /** The topics with an unavailable shard or a silent node, as of the last tick. */
    private List<Integer> blockedTopicIds = List.of();

    private Runnable rejoinListener = () -> {};
    private long rejoinDeadlineMs = Long.MIN_VALUE;

    private static final class InputShard {
        final int topicId;
        String leader = "";
        /** When the shard was last known to be available, by any report. */
        long availableMs;
        /** When its leader, if that is another node, last reported that to this node. */
        long reportedMs;

        InputShard(int topicId, long nowMs) {
            this.topicId = topicId;
            availableMs = nowMs;
            reportedMs = nowMs - RELAY_PERIOD_MS;
        }
    }

    public FaultDetector(LocalNode node) {
        this.node = node;
        pauses = new PauseDetector(node);
        readBarrier = new ReadBarrier(node.getLoop());
        formerAddresses = new FormerAddresses(node, SILENCE_THRESHOLD_MS, VANISHED_MEMORY_MS);
        startTimeMs = getTimeMs();
    }

    /** {@code storedTopology} is null for a new data directory. */
    public void start(@Nullable LogTopology storedTopology) {
        if (storedTopology != null) {
            formerAddresses.addStoredNodes(storedTopology.nodes());
        }
        pauses.runProbe(() -> readBarrier.awaitReads(() -> {}));
    }

    /** {@code previous} is this node as the coordinators had stored it. */
    public void recordRelocation(LogNodeInfo previous) {
        formerAddresses.addStoredNodes(List.of(previous));
    }

    /** {@code listener} runs when this node has returned from a network partition. */
    public void setRejoinListener(Runnable listener) {
        rejoinListener = listener;
    }

    public void updateTopology() {
        long nowMs = getTimeMs();
        long runningMs = pauses.getRunningTimeMs();
        formerAddresses.updateTopology(peerId -> {
            PeerPresence peer = peersById.get(peerId);
            return peer != null && (peer.hasEnded() || peer.mayHaveVanished(runningMs));
        });
        Set<String> peerIds = node.getTopology().nodes().stream()
                .map(LogNodeInfo::id)
                .filter(nodeId -> !nodeId.equals(node.getId()))
                .collect(Collectors.toSet());
        peersById.forEach((peerId, peer) -> {
            if (!peerIds.contains(peerId)) {
                recordVanishing(peer);
                inheritSilences(peerId);
            }
        });
        peersById.keySet().retainAll(peerIds);
        peerIds.forEach(peerId -> peersById.putIfAbsent(peerId, new PeerPresence(runningMs)));

        Map<Integer, InputShard> previous = new HashMap<>(shardsById);
        shardsById.clear();
        for (TopicInfo topic : node.getTopology().topics()) {
            if (topic.kind() == TopicKind.INPUT) {
                topicsById.putIfAbsent(topic.id(), new TopicFaults());
                for (int shardId : topic.shardIds()) {
                    shardsById.put(shardId, previous.getOrDefault(shardId, new InputShard(topic.id(), nowMs)));
                }
            }
        }
        topicsById
                .keySet()
                .retainAll(
                        shardsById.values().stream().map(shard -> shard.topicId).collect(Collectors.toSet()));
        for (ShardInfo info : node.getTopology().shards()) {
            InputShard shard = shardsById.get(info.id());
            if (shard != null && !shard.leader.equals(info.leader())) {
                if (!shard.leader.isEmpty()) {
                    getTopic(shard.topicId).recordFault(Fault.LEADER_CHANGE, nowMs);
                }
                shard.leader = info.leader();
            }
        }
    }

    /** {@code availableShardIds} are the input shards that this node leads and that accept batches. */
    public void handleTick(List<Integer> availableShardIds) {
        formerAddresses.pingAddresses();
        availableShardIds.forEach(shardId -> markAvailable(shardId, node.getId()));
        blockedTopicIds = topicsById.keySet().stream()
                .filter(topicId -> getUnavailableMs(topicId) > 0 || findSilenceMs(getTopic(topicId)) != NO_SILENCE)
                .toList();
        long runningMs = pauses.getRunningTimeMs();
        recordUnseenRefusals(runningMs);
        // A Java client whose connections close while a node is silent may then retry only that node.
        if (runningMs <= rejoinDeadlineMs && peersById.values().stream().noneMatch(peer -> peer.isSilent(runningMs))) {
            rejoinDeadlineMs = Long.MIN_VALUE;
            rejoinListener.run();
        }
    }

    /**
     * The host of a former leader that has ended refuses the clients whose metadata still names it, and no node sees that.
     * Only an irregular producer can go for long without a request to that host.
     */
    private void recordUnseenRefusals(long runningMs) {
        long nowMs = getTimeMs();
        for (InputShard shard : shardsById.values()) {
            getTopic(shard.topicId).leadingTimesMs.put(shard.leader, runningMs);
        }
        for (TopicFaults topic : topicsById.values()) {
            topic.leadingTimesMs.values().removeIf(timeMs -> runningMs - timeMs > VANISHED_MEMORY_MS);
            boolean refuses = topic.leadingTimesMs.keySet().stream()
                    .map(peersById::get)
                    .anyMatch(peer -> peer != null && peer.hasEndedWithin(UNSEEN_REFUSAL_PERIOD_MS, runningMs));
            if (refuses
                    && topic.getIrregularForMs(nowMs) > 0
                    && !topic.hasOccurredSince(Fault.REFUSAL, nowMs - UNSEEN_REFUSAL_INTERVAL_MS)) {
                topic.recordRefusal(false, 0, nowMs);
            }
        }
    }

    /** Only first-hand reports are relayed, so none can circulate. */
    public NodeReport createReport(List<Integer> availableShardIds) {
        long nowMs = getTimeMs();
        return new NodeReport(
                node.getIncarnation(),
                pauses.getRunningTimeMs(),
                availableShardIds,
                shardsById.entrySet().stream()
                        .filter(entry -> nowMs - entry.getValue().reportedMs < RELAY_PERIOD_MS)
                        .map(Map.Entry::getKey)
                        .toList(),
                topicsById.entrySet().stream()
                        .filter(entry -> entry.getValue().written)
                        .map(entry -> new NodeReport.WrittenTopic(
                                entry.getKey(),
                                entry.getValue().getIrregularForMs(nowMs),
                                findObservedSilenceMs(entry.getValue()),
                                findFormerSilenceMs(entry.getValue())))
                        .toList());
    }

    public void addReport(String peerId, long pingSentNs, NodeReport report) {
        PeerPresence peer = peersById.get(peerId);
        if (peer == null) {
            return;
        }
        if (!peer.isSameProcess(report)) {
            recordVanishing(peer);
            inheritSilences(peerId);
        }
        recordAnswer(peer, report);
        // The stored topology may be of any age. A peer that started earlier reports the silences that still matter.
        if (report.runningTimeMs() > pauses.getRunningTimeMs() + RECONNECT_THRESHOLD_MS) {
            formerAddresses.removeStoredAddresses();
        }
        report.availableShardIds().forEach(shardId -> markAvailable(shardId, peerId));
        for (int shardId : report.relayedShardIds()) {
            InputShard shard = shardsById.get(shardId);
            if (shard != null && !shard.leader.equals(node.getId())) {
                markAvailable(shard);
            }
        }
        for (NodeReport.WrittenTopic written : report.writtenTopics()) {
            TopicFaults topic = getTopic(written.topicId());
            topic.written = true;
            storeSilence(topic.silenceStartsByReporterMs, peerId, written.silenceMs());
            storeSilence(topic.formerSilenceStartsByReporterMs, peerId, written.formerSilenceMs());
            if (written.irregularForMs() > 0) {
                // Counted from before the report, so that its echo cannot extend the period.
                topic.extendIrregularPeriod(TimeUnit.NANOSECONDS.toMillis(pingSentNs) + written.irregularForMs());
            }
        }
    }

    private void storeSilence(Map<String, Long> startsByReporterMs, String peerId, long silenceMs) {
        if (silenceMs == NO_SILENCE) {
            startsByReporterMs.remove(peerId);
        } else {
            startsByReporterMs.put(peerId, pauses.getRunningTimeMs() - silenceMs);
        }
    }

    /** The process of {@code peerId} can no longer report the silences that only it has observed, nor their end. */
    private void inheritSilences(String peerId) {
        for (TopicFaults topic : topicsById.values()) {
            Long startMs = topic.formerSilenceStartsByReporterMs.remove(peerId);
            if (startMs != null) {
                topic.recordVanishing(startMs);
            }
        }
    }

    /** Continues a silence that began {@code silenceMs} ago, and whose end this process cannot observe. */
    void continueSilence(TopicFaults topic, long silenceMs) {
        topic.recordVanishing(pauses.getRunningTimeMs() - silenceMs);
    }

    private void recordAnswer(PeerPresence peer, NodeReport report) {
        long runningMs = pauses.getRunningTimeMs();
        if (peer.getSilenceMs(runningMs) <= RECONNECT_THRESHOLD_MS) {
            peer.recordAnswer(report, runningMs);
            return;
        }
        boolean isolated = peer.isSameProcess(report)
                && peersById.values().stream().noneMatch(other -> other.isAnswering(runningMs));
        List<Integer> waitingTopicIds = topicsById.keySet().stream()
                .filter(topicId -> getUnavailableMs(topicId) > 0 || peer.isSilent(runningMs))
                .toList();
        if (peer.recordAnswer(report, runningMs) > RECONNECT_THRESHOLD_MS) {
            waitingTopicIds.forEach(topicId -> getTopic(topicId).recordFault(Fault.RECONNECT, getTimeMs()));
            rejoinDeadlineMs = isolated ? runningMs + RECONNECT_THRESHOLD_MS : rejoinDeadlineMs;
        }
    }

    /** The peer's host has closed or refused a connection. */
    public void recordPeerEnd(String peerId, boolean refused) {
        PeerPresence peer = peersById.get(peerId);
        if (peer == null) {
            return;
        }
        if (refused) {
            recordVanishing(peer);
        }
        inheritSilences(peerId);
        peer.recordEnd(pauses.getRunningTimeMs());
    }

    /**
     * The peer's host neither accepts nor refuses a connection. If its process ended before, that matters only while the
     * topology sends retrying clients to it. So the shutdown of a host that leads nothing is no fault.
     */
    public void recordConnectTimeout(String peerId) {
        PeerPresence peer = peersById.get(peerId);
        if (peer != null
                && peer.hasEnded()
                && shardsById.values().stream().anyMatch(shard -> shard.leader.equals(peerId))) {
            peer.beginSilence(pauses.getRunningTimeMs());
        }
    }

    /** The peer's earlier process is gone, or the peer was removed. If its host closed nothing, its silence continues for its clients. */
    private void recordVanishing(PeerPresence peer) {
        long runningMs = pauses.getRunningTimeMs();
        if (peer.mayHaveVanished(runningMs)) {
            topicsById.values().forEach(topic -> continueSilence(topic, peer.getSilenceMs(runningMs)));
        }
    }

    /**
     * If this host has booted since a shard's last entry, it may have lost power, with no peer left to observe that. A client
     * that has reached its limit of unanswered requests sends nothing, so it gets no reset and waits for its timeout.
     */
    void checkForReboot(TopicFaults topic, long clockAgeMs) {
        if (clockAgeMs > node.getLoop().getHostUptimeMs()) {
            continueSilence(topic, clockAgeMs);
        }
    }

    /** Returns false if an earlier refusal stands for this one. */
    public boolean recordRefusal(NodeReport.Refusal refusal) {
        return getTopic(refusal.topicId()).recordRefusal(refusal.noSpace(), refusal.ageMs(), getTimeMs());
    }

    private void markAvailable(int shardId, String senderId) {
        InputShard shard = shardsById.get(shardId);
        if (shard != null && shard.leader.equals(senderId)) {
            markAvailable(shard);
            shard.reportedMs = senderId.equals(node.getId()) ? shard.reportedMs : shard.availableMs;
        }
    }

    private void markAvailable(InputShard shard) {
        long nowMs = getTimeMs();
        if (nowMs - shard.availableMs > SILENCE_THRESHOLD_MS) {
            getTopic(shard.topicId).recordFault(Fault.UNAVAILABLE, nowMs);
            getTopic(shard.topicId).unavailableMs = nowMs - shard.availableMs;
        }
        shard.availableMs = nowMs;
    }

    /** Whether the topology still names a failed node as a leader of the topic, and will probably change soon. */
    public boolean isFailingOver(int topicId) {
        long runningMs = pauses.getRunningTimeMs();
        for (InputShard shard : shardsById.values()) {
            PeerPresence leader = peersById.get(shard.leader);
            if (shard.topicId == topicId && leader != null && !leader.isAnswering(runningMs)) {
                long unavailableMs = getUnavailableMs(shard, getTimeMs(), runningMs);
                if (unavailableMs > 0 && unavailableMs < FAILOVER_LIMIT_MS) {
                    return true;
                }
            }
        }
        return false;
    }

    boolean isOtherTopicBlocked(int topicId) {
        return blockedTopicIds.size() > (blockedTopicIds.contains(topicId) ? 1 : 0);
    }

    /** The longest current unavailability of a shard of the topic, or 0. */
    long getUnavailableMs(int topicId) {
        long nowMs = getTimeMs();
        long runningMs = pauses.getRunningTimeMs();
        long longestMs = 0;
        for (InputShard shard : shardsById.values()) {
            if (shard.topicId == topicId) {
                longestMs = Math.max(longestMs, getUnavailableMs(shard, nowMs, runningMs));
            }
        }
        return longestMs;
    }

    private long getUnavailableMs(InputShard shard, long nowMs, long runningMs) {
        PeerPresence leader = peersById.get(shard.leader);
        long elapsedMs = nowMs - shard.availableMs;
        return elapsedMs > SILENCE_THRESHOLD_MS || (leader != null && leader.hasJustEnded(runningMs))
                ? Math.max(1, elapsedMs)
                : 0;
    }

    /** The shortest silence of a node that this node or a peer knows, or {@code NO_SILENCE}. */
    long findSilenceMs(TopicFaults topic) {
        long runningMs = pauses.getRunningTimeMs();
        long shortestMs = findObservedSilenceMs(topic);
        for (Map.Entry<String, Long> entry : topic.silenceStartsByReporterMs.entrySet()) {
            PeerPresence reporter = peersById.get(entry.getKey());
            if (reporter != null && reporter.isAnswering(runningMs)) {
                shortestMs = Math.min(shortestMs, runningMs - entry.getValue());
            }
        }
        return shortestMs;
    }

    private long findFormerSilenceMs(TopicFaults topic) {
        long runningMs = pauses.getRunningTimeMs();
        long silenceMs = topic.vanishedMs > runningMs - VANISHED_MEMORY_MS ? runningMs - topic.vanishedMs : NO_SILENCE;
        return Math.min(silenceMs, formerAddresses.findSilenceMs());
    }

    private long findObservedSilenceMs(TopicFaults topic) {
        long runningMs = pauses.getRunningTimeMs();
        long shortestMs = findFormerSilenceMs(topic);
        for (Map.Entry<String, PeerPresence> peer : peersById.entrySet()) {
            if (peer.getValue().isSilent(runningMs) && !leadsAvailableShard(peer.getKey(), runningMs)) {
                shortestMs = Math.min(shortestMs, peer.getValue().getSilenceMs(runningMs));
            }
        }
        return shortestMs;
    }

    /** If other nodes still hear a silent peer, only the link to it is broken. */
    private boolean leadsAvailableShard(String peerId, long runningMs) {
        return shardsById.values().stream()
                .anyMatch(shard -> shard.leader.equals(peerId) && getUnavailableMs(shard, getTimeMs(), runningMs) == 0);
    }

    /** What is recorded for an unknown topic is discarded. */
    TopicFaults getTopic(int topicId) {
        TopicFaults topic = topicsById.get(topicId);
        return topic == null ? new TopicFaults() : topic;
    }

    public ReadBarrier getReadBarrier() {
        return readBarrier;
    }

    long getTotalPauseMs() {
        return pauses.getTotalPauseMs();
    }

    /** Monotonic. */
    long getTimeMs() {
        return TimeUnit.NANOSECONDS.toMillis(node.getNanoTime());
    }

    long getStartTimeMs() {
        return startTimeMs;
    }
}
