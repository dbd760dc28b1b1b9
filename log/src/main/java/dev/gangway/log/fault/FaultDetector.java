package dev.gangway.log.fault;

import static dev.gangway.log.fault.PeerPresence.RECONNECT_THRESHOLD_MS;
import static dev.gangway.log.fault.PeerPresence.SILENCE_THRESHOLD_MS;

import dev.gangway.log.fault.PeerReachability.Contact;
import dev.gangway.log.replication.FormerAddresses;
import dev.gangway.log.replication.LocalNode;
import dev.gangway.log.replication.NodeReport;
import dev.gangway.log.replication.PeerEnd;
import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.protocol.cluster.TopicInfo;
import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.protocol.log.Fault;
import dev.gangway.protocol.log.FaultReport;
import dev.gangway.protocol.wire.VersionRange;
import dev.gangway.runtime.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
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
    static final long UNREACHABLE_HISTORY_MS = 300_000;

    /** For how long slow producers are expected to find out, one by one, that a former leader has ended. */
    static final long UNSEEN_REFUSAL_PERIOD_MS = 10_000;

    /** The defaults of a job's {@code failover_timeout} and {@code reconnect_timeout}. */
    static final long FAILOVER_TIMEOUT_MS = 75_000;

    static final long RECONNECT_TIMEOUT_MS = 12_000;

    private static final long UNSEEN_REFUSAL_INTERVAL_MS = 500;
    private static final long LEADER_RECORD_INTERVAL_MS = 1_000;
    private static final long RELAY_PERIOD_MS = 150;

    /** Above the interval of the pings. A node that has run this long without an answer has read its sockets. */
    private static final long ISOLATION_MS = 75;

    /** A shard that is without a leader for longer is not about to get one. */
    private static final long FAILOVER_LIMIT_MS = 3_000;

    /** Refusals that request a metadata refresh end within the default {@code failover_timeout}, so they add no stall. */
    private static final long MAX_REFRESH_SILENCE_MS = 70_000;

    /** A producer that got its id this recently may not have appended yet. */
    private static final long PRODUCER_START_MS = 1_000;

    private final LocalNode node;
    private final PauseDetector pauses;
    private final ReadBarrier readBarrier;
    private final ClientQueueMonitor clientQueues;
    private final NetworkUptime networkUptime;
    private final FormerAddresses formerAddresses;
    private final FailoverMonitor failovers;
    private final RestartWaits restartWaits;
    private final PendingHandovers handovers = new PendingHandovers(this::recordLeaderChange);
    private final long startTimeMs;
    private final Map<Integer, InputShard> shardsById = new LinkedHashMap<>();
    private final Map<Integer, List<InputShard>> shardsByTopicId = new HashMap<>();
    private final Map<Integer, TopicFaults> topicsById = new TreeMap<>();
    private final Map<String, PeerPresence> peersById = new TreeMap<>();
    /** The topics with an unavailable shard, as of the last tick. A silent node is a fault of every topic anyway. */
    private Set<Integer> blockedTopicIds = Set.of();

    private Runnable rejoinListener = () -> {};
    private long rejoinDeadlineMs = Long.MIN_VALUE;
    private long leadersRecordedMs;
    private long recordedPauseMs;
    private long producerStartMs = Long.MIN_VALUE;

    private static final class InputShard {
        final int topicId;
        String leader = "";
        long leaderEpoch;
        boolean isLeaderNewToTopic;
        /** When the shard was last known to be available, by any report. */
        long availableMs;
        /** When its leader, if that is another node, last reported that to this node. */
        long reportedMs;

        boolean hasBeenAvailable;

        InputShard(int topicId, long nowMs) {
            this.topicId = topicId;
            availableMs = nowMs;
            reportedMs = nowMs - RELAY_PERIOD_MS;
        }
    }

    public FaultDetector(LocalNode node, Disk disk) {
        this.node = node;
        networkUptime = new NetworkUptime(node, disk);
        pauses = new PauseDetector(node);
        readBarrier = new ReadBarrier(node.getLoop());
        clientQueues = new ClientQueueMonitor(node.getLoop());
        formerAddresses =
                new FormerAddresses(node, pauses::getRunningTimeMs, SILENCE_THRESHOLD_MS, UNREACHABLE_HISTORY_MS);
        startTimeMs = getTimeMs();
        restartWaits = new RestartWaits(disk, startTimeMs);
        failovers = new FailoverMonitor(node, pauses::getTimeMs, peersById, restartWaits);
    }

    /** {@code storedTopology} is null for a new data directory. */
    public void start(@Nullable LogTopology storedTopology) throws IOException {
        networkUptime.loadNamespace();
        restartWaits.loadWaits();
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

    /** {@code readTopicIds} are the topics that jobs read. Only their previous leaders forward requests. */
    public void updateTopology(Set<Integer> readTopicIds) {
        networkUptime.storeNamespace();
        failovers.updateTopology();
        recordLeaders();
        long nowMs = getTimeMs();
        boolean hasLostAddress = formerAddresses.updateTopology(
                peerId -> {
                    PeerPresence peer = peersById.get(peerId);
                    boolean wasLeader = findKnownAsLeaderUntilMs(peerId) > pauses.getRunningTimeMs();
                    return peer != null && ((peer.silence.hasEnded() && !wasLeader) || peer.silence.mayBeUnreachable());
                },
                this::findKnownAsLeaderUntilMs);
        Set<String> peerIds = node.getTopology().nodes().stream()
                .map(LogNodeInfo::id)
                .filter(nodeId -> !nodeId.equals(node.getId()))
                .collect(Collectors.toSet());
        peersById.forEach((peerId, peer) -> {
            if (!peerIds.contains(peerId)) {
                recordUnreachability(peer);
                resolveUnobservedEnd(peer, true);
                inheritSilences(peerId);
            }
        });
        peersById.keySet().retainAll(peerIds);
        peerIds.forEach(peerId -> peersById.putIfAbsent(peerId, new PeerPresence(peerId, pauses)));

        Map<Integer, InputShard> previous = new HashMap<>(shardsById);
        shardsById.clear();
        shardsByTopicId.clear();
        for (TopicInfo topic : node.getTopology().topics()) {
            if (topic.kind() == TopicKind.INPUT) {
                topicsById.computeIfAbsent(topic.id(), TopicFaults::new);
                for (int shardId : topic.shardIds()) {
                    shardsById.put(shardId, previous.getOrDefault(shardId, new InputShard(topic.id(), nowMs)));
                }
                shardsByTopicId.put(
                        topic.id(),
                        topic.shardIds().stream().map(shardsById::get).toList());
            }
        }
        topicsById.keySet().retainAll(shardsByTopicId.keySet());
        if (hasLostAddress) {
            // No host may ever answer the clients that use that address.
            topicsById.keySet().forEach(topicId -> restartWaits.recordWait(topicId, ProducerFailover.NEVER, nowMs));
        }
        updateLeaders(readTopicIds, nowMs);
    }

    private void updateLeaders(Set<Integer> readTopicIds, long nowMs) {
        Set<Map.Entry<Integer, String>> previousLeaders = shardsById.values().stream()
                .map(shard -> Map.entry(shard.topicId, shard.leader))
                .collect(Collectors.toSet());
        for (ShardInfo info : node.getTopology().shards()) {
            InputShard shard = shardsById.get(info.id());
            if (shard != null && !shard.leader.equals(info.leader())) {
                if (!shard.leader.isEmpty()) {
                    getTopic(shard.topicId).leaderChangeMs = nowMs;
                    shard.isLeaderNewToTopic = !previousLeaders.contains(Map.entry(shard.topicId, info.leader()));
                    boolean mayBeForwarded = readTopicIds.contains(shard.topicId)
                            && info.leaderEpoch() == shard.leaderEpoch + 1
                            && canForward(shard.leader);
                    handovers.recordLeaderChange(info.id(), info.leaderEpoch(), mayBeForwarded, nowMs);
                }
                shard.leader = info.leader();
                getTopic(shard.topicId).leadingTimesMs.put(shard.leader, leadersRecordedMs);
            }
            if (shard != null) {
                shard.leaderEpoch = info.leaderEpoch();
            }
        }
        handovers.retainShards(shardsById.keySet());
    }

    private boolean canForward(String nodeId) {
        PeerPresence peer = peersById.get(nodeId);
        return node.getTopology().supportsVersion(VersionRange.VERSION_8)
                && node.isAlive(nodeId)
                && (peer == null || peer.isAnswering(pauses.getRunningTimeMs()));
    }

    private void recordLeaderChange(int shardId) {
        InputShard shard = shardsById.get(shardId);
        if (shard != null) {
            getTopic(shard.topicId).recordFault(Fault.LEADER_CHANGE, getTimeMs());
        }
    }

    /** A delay without a duration holds nothing, but explains the backlog of a producer that no reader knows yet. */
    public void recordDelay(int topicId) {
        getTopic(topicId).recordFault(Fault.DELAY, getTimeMs());
    }

    public boolean hasIrregularProducers(int topicId) {
        return getTopic(topicId).getIrregularForMs(getTimeMs()) > 0;
    }

    /** Whether the shard's leader led no shard of the topic before, so that producers may have no connection to it. */
    public boolean isLeaderNewToTopic(int shardId) {
        InputShard shard = shardsById.get(shardId);
        return shard != null && shard.isLeaderNewToTopic;
    }

    public PendingHandovers getHandovers() {
        return handovers;
    }

    /** Also precedes each change of the leaders. */
    private void recordLeaders() {
        leadersRecordedMs = pauses.getRunningTimeMs();
        Long timeMs = leadersRecordedMs;
        shardsById
                .values()
                .forEach(shard -> getTopic(shard.topicId).leadingTimesMs.put(shard.leader, timeMs));
        for (TopicFaults topic : topicsById.values()) {
            topic.leadingTimesMs.values().removeIf(leadingMs -> timeMs - leadingMs > UNREACHABLE_HISTORY_MS);
        }
    }

    /** The running time until which the metadata of clients may name the node as the leader of an input shard. */
    private long findKnownAsLeaderUntilMs(String nodeId) {
        return topicsById.values().stream()
                .filter(topic -> topic.leadingTimesMs.containsKey(nodeId))
                .mapToLong(topic -> topic.leadingTimesMs.getOrDefault(nodeId, 0L) + UNREACHABLE_HISTORY_MS)
                .max()
                .orElse(Long.MIN_VALUE);
    }

    /** {@code availableShardIds} are the input shards that this node leads and that accept batches. */
    public void handleTick(List<Integer> availableShardIds) {
        formerAddresses.pingAddresses();
        handovers.expireHandovers(getTimeMs());
        clientQueues.removeDrainedQueues();
        availableShardIds.forEach(shardId -> markAvailable(shardId, node.getId()));
        blockedTopicIds = topicsById.keySet().stream()
                .filter(topicId -> getUnavailableMs(topicId) > 0)
                .collect(Collectors.toSet());
        long runningMs = pauses.getRunningTimeMs();
        if (runningMs - leadersRecordedMs >= LEADER_RECORD_INTERVAL_MS) {
            recordLeaders();
        }
        networkUptime.setIsolated(!peersById.isEmpty()
                && peersById.values().stream().noneMatch(peer -> peer.hasAnsweredWithin(ISOLATION_MS, runningMs)));
        protectStartingProducer();
        recordUnseenRefusals(runningMs);
        updateSilences();
        topicsById.forEach(this::updateMetadataRefresh);
        recordPause();
        for (TopicFaults topic : topicsById.values()) {
            topic.refusalAges.removeExpiredWaits(getTimeMs());
            topic.updateSilence(findSilenceMs(topic), getTimeMs());
        }
        // A Java client whose connections close while a node is silent may then retry only that node.
        if (findPeerSilenceMs() == NO_SILENCE && runningMs <= rejoinDeadlineMs) {
            rejoinDeadlineMs = Long.MIN_VALUE;
            rejoinListener.run();
        }
    }

    private void updateSilences() {
        long nowMs = getTimeMs();
        failovers.handleTick(isAnyPeerAnswering());
        topicsById.forEach((topicId, topic) -> {
            topic.waitOriginsByStartMs
                    .entrySet()
                    .removeIf(entry -> nowMs - entry.getKey() > UNREACHABLE_HISTORY_MS
                            || failovers.hasEnded(topicId, entry.getKey())
                            || (haveRequestsTimedOut(restartWaits.findWaitMs(topicId, entry.getKey()), entry.getValue())
                                    && !failovers.isAwaitingJavaProducer(topicId, entry.getKey())));
            // The producers that wait for an unknown process are in no roster.
            long unknownMs = findAnyFormerSilenceMs(topic, startMs -> !failovers.isTracked(topicId, startMs));
            failovers.updateTopic(topicId, !blockedTopicIds.contains(topicId) && unknownMs > FAILOVER_TIMEOUT_MS);
        });
    }

    /**
     * A request that a former process has acknowledged times out. Any other is reset at its first retransmission after the host's
     * return. TCP doubles their interval, so that or the timeout follows within half a timeout. {@code waitMs} counts a sporadic
     * producer's timeout twice.
     */
    private boolean haveRequestsTimedOut(long waitMs, long waitOriginMs) {
        long nowMs = getTimeMs();
        if (nowMs - waitOriginMs < waitMs || hasSilentPeer() || formerAddresses.findSilenceMs() != NO_SILENCE) {
            return false;
        }
        long latestReturnMs = nowMs - (waitMs - ProducerRoster.NEXT_SEND_WAIT_MS) / 2;
        return startTimeMs <= latestReturnMs
                && peersById.values().stream().allMatch(peer -> peer.hostUpSinceMs <= latestReturnMs);
    }

    private void recordPause() {
        long pauseMs = getTotalPauseMs() - recordedPauseMs;
        if (pauseMs > 0) {
            recordedPauseMs += pauseMs;
            topicsById.values().forEach(topic -> topic.refusalAges.recordDelay(pauseMs, getTimeMs()));
        }
    }

    /** A producer has requested an id from this node. Its topic is unknown. */
    public void recordProducerStart() {
        producerStartMs = getTimeMs();
    }

    /** Its first batch may wait for a failed leader, and no reader knows it. So it is irregular in each unavailable topic. */
    private void protectStartingProducer() {
        long nowMs = getTimeMs();
        if (producerStartMs > nowMs - PRODUCER_START_MS) {
            for (int topicId : blockedTopicIds) {
                getTopic(topicId).extendIrregularPeriod(nowMs + ProducerMonitor.MIN_IRREGULAR_MEMORY_MS);
            }
        }
    }

    /**
     * The host of a former leader that has ended refuses the clients whose metadata still names it, and no node sees that.
     * Only an irregular producer can go for long without a request to that host.
     */
    private void recordUnseenRefusals(long runningMs) {
        if (peersById.values().stream().noneMatch(peer -> peer.hasEndedWithin(UNSEEN_REFUSAL_PERIOD_MS, runningMs))) {
            return;
        }
        long nowMs = getTimeMs();
        for (TopicFaults topic : topicsById.values()) {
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

    /**
     * A sticky producer keeps its metadata for minutes, and could first use a silent former leader after the hold. A steady
     * producer uses every leader at once. A refresh helps only once each shard has a leader that answers.
     */
    private void updateMetadataRefresh(int topicId, TopicFaults topic) {
        long silenceMs = findSilenceMs(topic);
        boolean followsLeaderChange = topic.updateLeaderRefresh(getTimeMs());
        topic.setMetadataStale(
                (followsLeaderChange || (silenceMs > RECONNECT_THRESHOLD_MS && silenceMs < MAX_REFRESH_SILENCE_MS))
                        && !blockedTopicIds.contains(topicId)
                        && topic.getIrregularForMs(getTimeMs()) > 0);
    }

    /** Whether to refuse a request, so that its client refreshes its metadata. True at most once per connection and silence. */
    public boolean claimMetadataRefresh(int topicId, long connectionId) {
        return getTopic(topicId).claimMetadataRefresh(connectionId);
    }

    /** Only first-hand reports of shards are relayed, so none can circulate. */
    public NodeReport createReport(List<Integer> availableShardIds, boolean includesProducers) {
        long nowMs = getTimeMs();
        return new NodeReport(
                node.getIncarnation(),
                pauses.getRunningTimeMs(),
                nowMs - startTimeMs,
                node.getLoop().getHostUptimeMs(),
                node.getLoop().getNetworkNamespaceId(),
                networkUptime.getFormerIsolationMs(),
                availableShardIds,
                shardsById.entrySet().stream()
                        .filter(entry -> nowMs - entry.getValue().reportedMs < RELAY_PERIOD_MS)
                        .map(Map.Entry::getKey)
                        .toList(),
                peersById.entrySet().stream()
                        .map(entry -> entry.getValue().silence.createState(entry.getKey()))
                        .toList(),
                topicsById.entrySet().stream()
                        .filter(entry -> entry.getValue().written)
                        .map(entry -> new NodeReport.WrittenTopic(
                                entry.getKey(),
                                entry.getValue().getIrregularForMs(nowMs),
                                findFormerSilenceMs(entry.getValue(), createOpenFilter(entry.getKey()))))
                        .toList(),
                includesProducers ? failovers.createReports() : null);
    }

    public void addReport(String peerId, long pingSentNs, NodeReport report) {
        PeerPresence peer = peersById.get(peerId);
        if (peer == null) {
            return;
        }
        if (!peer.isSameProcess(report)) {
            inheritSilences(peerId);
        }
        long pingSentMs = TimeUnit.NANOSECONDS.toMillis(pingSentNs);
        Contact answer = new Contact(pingSentMs, report.incarnation(), report.runningTimeMs(), false, false);
        if (!peer.silence.isSameProcess(answer)) {
            recordUnreachability(peer);
        }
        recordContact(peer, answer, false);
        NetworkIdentity network = NetworkIdentity.createIdentity(node.findAddress(peerId), report, getTimeMs());
        if (peer.unobservedEnd != null) {
            peer.unobservedEnd.recordAnswer(report, network, getTimeMs());
        }
        resolveUnobservedEnd(peer, false);
        peer.network = network;
        peer.hostUpSinceMs = getTimeMs() - report.ageMs();
        peer.recordAnswer(report, pauses.getRunningTimeMs());
        if (report.producers() != null) {
            failovers.addReports(peer, report.producers(), pingSentMs);
        }
        report.peers().forEach(state -> addPeerState(state, pingSentMs));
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
            storeSilence(topic.formerSilenceStartsByReporterMs, peerId, written.formerSilenceMs());
            if (written.irregularForMs() > 0) {
                // Counted from before the report, so that its echo cannot extend the period.
                topic.extendIrregularPeriod(pingSentMs + written.irregularForMs());
            }
        }
    }

    private void addPeerState(NodeReport.PeerState state, long pingSentMs) {
        PeerPresence peer = peersById.get(state.nodeId());
        if (peer == null) {
            return;
        }
        Contact contact = PeerReachability.createRelayedContact(state, pingSentMs);
        if (peer.silence.isNewerContact(contact)) {
            if (peer.silence.isReplacedBy(contact)) {
                recordUnreachability(peer);
            }
            if (!contact.ended()) {
                peer.recordRelayedAnswer();
            }
            recordContact(peer, contact, true);
        }
        peer.silence.mergeSilence(state);
        if (peer.unobservedEnd != null) {
            peer.unobservedEnd.recordClose(state.closedIncarnation());
        }
    }

    private void storeSilence(Map<String, Long> startsByReporterMs, String peerId, long silenceMs) {
        if (silenceMs == NO_SILENCE) {
            startsByReporterMs.remove(peerId);
        } else {
            startsByReporterMs.put(peerId, getTimeMs() - silenceMs);
        }
    }

    /** The process of {@code peerId} can no longer report the silences that only it has observed, nor their end. */
    private void inheritSilences(String peerId) {
        for (TopicFaults topic : topicsById.values()) {
            Long startMs = topic.formerSilenceStartsByReporterMs.remove(peerId);
            if (startMs != null) {
                topic.recordUnreachability(startMs);
            }
        }
    }

    /** Continues a silence that began {@code silenceMs} ago, and whose end this process cannot observe. */
    void continueSilence(TopicFaults topic, long silenceMs) {
        topic.recordUnreachability(getTimeMs() - silenceMs);
    }

    private void recordContact(PeerPresence peer, Contact contact, boolean relayed) {
        boolean wasSilent = peer.silence.isSilent();
        boolean isSameProcess = peer.silence.isSameProcess(contact);
        long unreachableMs = peer.silence.recordContact(contact, relayed);
        if (unreachableMs <= RECONNECT_THRESHOLD_MS) {
            return;
        }
        topicsById.forEach((topicId, topic) -> {
            if ((wasSilent || getUnavailableMs(topicId) > 0) && !failovers.isUnused(topicId, peer.id)) {
                topic.recordReconnect(unreachableMs, getTimeMs());
            }
        });
        if (isSameProcess && !isAnyPeerAnswering()) {
            rejoinDeadlineMs = pauses.getRunningTimeMs() + RECONNECT_THRESHOLD_MS;
        }
    }

    private boolean isAnyPeerAnswering() {
        long runningMs = pauses.getRunningTimeMs();
        return peersById.values().stream().anyMatch(peer -> peer.isAnswering(runningMs));
    }

    /** The peer's host has closed or refused a connection. */
    public void recordPeerEnd(String peerId, PeerEnd end) {
        PeerPresence peer = peersById.get(peerId);
        if (peer == null) {
            return;
        }
        if (peer.silence.isSilent() || peer.hostUpSinceMs == Long.MAX_VALUE) {
            peer.hostUpSinceMs = getTimeMs();
        }
        if (end == PeerEnd.RESET && peer.silence.isSilent()) {
            // The host may have rebooted, and then its clients get no reset. A confirmation, a refusal or an answer
            // follows.
            return;
        }
        boolean refused = end == PeerEnd.REFUSAL;
        if (!peer.isEndContradicted()) {
            if (refused) {
                recordUnreachability(peer);
            }
            recordContact(peer, peer.silence.createEndContact(refused), false);
        }
        inheritSilences(peerId);
        peer.recordEnd(pauses.getRunningTimeMs());
    }

    /**
     * The peer's host neither accepts nor refuses a connection. If its process ended before, that matters only while the
     * metadata of clients may name it as a leader. A node that no peer answers is probably cut off itself.
     */
    public void recordConnectTimeout(String peerId) {
        PeerPresence peer = peersById.get(peerId);
        boolean isLeader = shardsById.values().stream().anyMatch(shard -> shard.leader.equals(peerId));
        boolean wasLeader = topicsById.values().stream().anyMatch(topic -> topic.leadingTimesMs.containsKey(peerId));
        if (peer != null && (isLeader || (wasLeader && isAnyPeerAnswering()))) {
            peer.silence.detectSilence();
        }
    }

    /** The peer's earlier process is gone, or the peer was removed. If its host closed nothing, its silence continues for its clients. */
    private void recordUnreachability(PeerPresence peer) {
        if (peer.silence.mayBeUnreachable()) {
            if (peer.unobservedEnd != null && peer.unobservedEnd.incarnation != peer.silence.getIncarnation()) {
                resolveUnobservedEnd(peer, true);
            }
            if (peer.unobservedEnd == null) {
                peer.unobservedEnd = new UnobservedEnd(peer.silence.getIncarnation(), peer.network);
            }
            failovers.recordFormerProcess(peer.id, peer.silence.findSilenceMs());
            peer.unobservedEnd.recordSilence(getTimeMs() - peer.silence.findSilenceMs());
            peer.unobservedEnd.recordClose(peer.silence.getClosedIncarnation());
        }
    }

    /** With {@code isFinal}, it awaits no further evidence. */
    private void resolveUnobservedEnd(PeerPresence peer, boolean isFinal) {
        UnobservedEnd end = peer.unobservedEnd;
        if (end == null || !(isFinal || end.isDecided(getTimeMs()))) {
            return;
        }
        for (TopicFaults topic : topicsById.values()) {
            if (!end.reachesClients()) {
                topic.recordUnreachability(end.getSilenceStartMs(), end.computeWaitOriginMs());
            } else if (!failovers.isUnused(topic.id, peer.id)) {
                topic.recordReconnect(getTimeMs() - end.getSilenceStartMs(), getTimeMs());
            }
        }
        if (end.reachesClients()) {
            failovers.recordClose(peer.id, end.getSilenceStartMs());
        }
        peer.unobservedEnd = null;
    }

    /**
     * The time since the shard's last entry, which is {@code clockAgeMs} unless the log's clock has stepped back. A shard that has
     * never been available for this process has no entry since its start. If the clock says otherwise, a recent reboot may be hidden too.
     */
    public long correctClockAgeMs(int shardId, long clockAgeMs) {
        InputShard shard = shardsById.get(shardId);
        long processAgeMs = getTimeMs() - startTimeMs;
        if (shard == null || shard.hasBeenAvailable || clockAgeMs >= processAgeMs) {
            return Math.max(0, clockAgeMs);
        }
        long uptimeMs = networkUptime.getUptimeMs();
        return 1 + Math.max(processAgeMs, uptimeMs < FAILOVER_TIMEOUT_MS ? uptimeMs : 0);
    }

    /**
     * If this node has lost its TCP state since a shard's last entry, as at a power loss, no peer may have observed that. A
     * client that has reached its limit of unanswered requests sends nothing, so it gets no reset and waits for its timeout.
     */
    void checkForReboot(TopicFaults topic, long clockAgeMs) {
        if (clockAgeMs > networkUptime.getUptimeMs()) {
            continueSilence(topic, clockAgeMs);
        }
    }

    /** Records a batch that this node refuses, and returns for how long the log may have kept it waiting. */
    public long recordRefusedBatch(int topicId, long connectionId, int partition) {
        recordPause();
        return getTopic(topicId).refusalAges.recordRefusal(connectionId, partition, getTimeMs());
    }

    /**
     * A client will retry a batch without a sequence, possibly after its later ones. So its position shows no reader what it still
     * has to send, and the holds that are in effect must not end early for steady producers.
     */
    public void recordUnorderedRetry(int topicId) {
        getTopic(topicId).extendIrregularPeriod(getTimeMs() + RefusalAges.RETRY_PERIOD_MS);
    }

    /** This node has closed a connection at one of its limits. No reader may know its producer. */
    public void recordOverload(int topicId) {
        getTopic(topicId).overload.recordClose(getTimeMs());
    }

    /** The refusals that are due for {@link #recordOverload}. */
    public List<NodeReport.Refusal> pollOverloadRefusals() {
        long nowMs = getTimeMs();
        List<NodeReport.Refusal> refusals = new ArrayList<>();
        for (TopicFaults topic : topicsById.values()) {
            long ageMs = topic.overload.pollAgeMs(nowMs);
            if (ageMs >= 0) {
                topic.extendIrregularPeriod(nowMs + ProducerMonitor.MIN_IRREGULAR_MEMORY_MS);
                refusals.add(new NodeReport.Refusal(topic.id, false, ageMs));
            }
        }
        return refusals;
    }

    public boolean hasProduced(int topicId, long connectionId) {
        return failovers.hasProduced(topicId, connectionId);
    }

    /** Returns false if an earlier refusal stands for this one. */
    public boolean recordRefusal(NodeReport.Refusal refusal) {
        return getTopic(refusal.topicId()).recordRefusal(refusal.noSpace(), refusal.ageMs(), getTimeMs());
    }

    /**
     * A client has closed its connection. After long or frequent pauses of this node, its request
     * has probably timed out. A producer then retries as after a refusal, with records of any age.
     */
    public void recordClientClose() {
        if (pauses.mayCauseTimeouts()) {
            topicsById.values().forEach(topic -> topic.recordRefusal(false, FaultReport.MAX_DELAY_MS, getTimeMs()));
        }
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
            getTopic(shard.topicId).refusalAges.recordDelay(nowMs - shard.availableMs, nowMs);
        }
        shard.availableMs = nowMs;
        shard.hasBeenAvailable = true;
    }

    /** Whether the topology still names a failed node as a leader of the topic, and will probably change soon. */
    public boolean isFailingOver(int topicId) {
        long runningMs = pauses.getRunningTimeMs();
        for (InputShard shard : shardsByTopicId.getOrDefault(topicId, List.of())) {
            PeerPresence leader = peersById.get(shard.leader);
            if (leader != null && !leader.isAnswering(runningMs)) {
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
        for (InputShard shard : shardsByTopicId.getOrDefault(topicId, List.of())) {
            longestMs = Math.max(longestMs, getUnavailableMs(shard, nowMs, runningMs));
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

    /** The shortest silence that this node or a peer knows, unless the topic's producers have left it, or {@code NO_SILENCE}. */
    long findSilenceMs(TopicFaults topic) {
        return Math.min(
                failovers.findPeerSilenceMs(topic.id), findAnyFormerSilenceMs(topic, createOpenFilter(topic.id)));
    }

    /** Accepts the start of each silence that has not ended for the topic. */
    private LongPredicate createOpenFilter(int topicId) {
        return startMs -> !failovers.hasEnded(topicId, startMs);
    }

    /** Includes the silences that peers report. */
    private long findAnyFormerSilenceMs(TopicFaults topic, LongPredicate startFilter) {
        long shortestMs = findFormerSilenceMs(topic, startFilter);
        for (long startMs : topic.formerSilenceStartsByReporterMs.values()) {
            shortestMs = Math.min(shortestMs, computeSilenceMs(startMs, startFilter));
        }
        return shortestMs;
    }

    /** The shortest silence of a former process or address whose start passes {@code startFilter}. */
    private long findFormerSilenceMs(TopicFaults topic, LongPredicate startFilter) {
        long shortestMs = formerAddresses.findSilenceMs();
        for (long startMs : topic.waitOriginsByStartMs.keySet()) {
            shortestMs = Math.min(shortestMs, computeSilenceMs(startMs, startFilter));
        }
        for (PeerPresence peer : peersById.values()) {
            if (peer.unobservedEnd != null) {
                shortestMs =
                        Math.min(shortestMs, computeSilenceMs(peer.unobservedEnd.getSilenceStartMs(), startFilter));
            }
        }
        return shortestMs;
    }

    private long computeSilenceMs(long startMs, LongPredicate startFilter) {
        long nowMs = getTimeMs();
        return startMs > nowMs - UNREACHABLE_HISTORY_MS && startFilter.test(startMs) ? nowMs - startMs : NO_SILENCE;
    }

    public boolean hasSilentPeer() {
        return findPeerSilenceMs() != NO_SILENCE;
    }

    private long findPeerSilenceMs() {
        long shortestMs = NO_SILENCE;
        for (PeerPresence peer : peersById.values()) {
            shortestMs = Math.min(shortestMs, peer.silence.findSilenceMs());
        }
        return shortestMs;
    }

    /** What is recorded for an unknown topic is discarded. */
    TopicFaults getTopic(int topicId) {
        TopicFaults topic = topicsById.get(topicId);
        return topic == null ? new TopicFaults(topicId) : topic;
    }

    public FailoverMonitor getFailovers() {
        return failovers;
    }

    public ReadBarrier getReadBarrier() {
        return readBarrier;
    }

    public ClientQueueMonitor getClientQueues() {
        return clientQueues;
    }

    long getTotalPauseMs() {
        return pauses.getTotalPauseMs();
    }

    /** Monotonic. */
    long getTimeMs() {
        return pauses.getTimeMs();
    }

    long getStartTimeMs() {
        return startTimeMs;
    }
}
