package dev.gangway.log.clock;

import dev.gangway.protocol.cluster.LogNodeInfo;
import dev.gangway.protocol.cluster.LogTopology;
import dev.gangway.protocol.cluster.ShardInfo;
import dev.gangway.runtime.EventLoop;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The median of the log nodes' clocks, so that one wrong clock does not move the log's clock.
 *
 * <p>A ping bounds a peer's clock to an interval as wide as the round trip. If this node's clock lies in the interval,
 * the peer votes for it, so agreeing clocks give exactly the local time. Otherwise the peer votes for the previous
 * median if that lies in the interval, or else for the lower bound, which is never ahead of its clock.
 *
 * <p>The previous median, carried forward on the monotonic clock, votes for each required node that does not answer, so
 * that no fault turns a minority into a majority. It also breaks a tie.
 *
 * <p>After a start, the median is <b>confirmed</b> once most log nodes agree with it, or a peer passes on a confirmed one.
 * If all required nodes have answered and there is no such majority, the earliest clock stands in. Producers may then
 * confirm the median of the nodes that answer.
 */
final class MedianClock {
    private static final long NS_PER_MS = 1_000_000;
    private static final long SAMPLE_EXPIRY_NS = TimeUnit.SECONDS.toNanos(10);
    private static final long SAMPLE_REFRESH_NS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private final SteadyClock localClock;
    private final Map<String, Sample> sampleByPeer = new TreeMap<>();
    private @Nullable Sample previousMedian;
    private Set<String> requiredPeerIds = Set.of();
    private int nodeCount;
    private boolean hasShards;
    private boolean singleNode;
    private boolean confirmed;
    private boolean ready;

    /** A clock that showed at least {@code timeMs}, and at most the uncertainty more, at {@code receivedNs}. */
    private record Sample(long timeMs, long receivedNs, long uncertaintyNs) {
        long getVote(long nowNs, long localMs) {
            return getVote(nowNs, localMs, Long.MIN_VALUE);
        }

        /** The first of the two times that the clock may show now, or else its lower bound. */
        long getVote(long nowNs, long localMs, long fallbackMs) {
            long lowerMs = timeMs + (nowNs - receivedNs) / NS_PER_MS;
            // Both readings and both divisions round down, by less than 1 ms each.
            long upperMs = lowerMs + uncertaintyNs / NS_PER_MS + 3;
            if (localMs >= lowerMs && localMs <= upperMs) {
                return localMs;
            }
            return fallbackMs >= lowerMs && fallbackMs <= upperMs ? fallbackMs : lowerMs;
        }
    }

    MedianClock(EventLoop loop, SteadyClock localClock) {
        this.localClock = localClock;
        this.loop = loop;
    }

    /** A node is required if it is alive or has a copy, unless the operator has abandoned it. */
    void setTopology(LogTopology topology, String localId) {
        nodeCount = topology.nodes().size();
        singleNode = nodeCount <= 1;
        hasShards = !topology.shards().isEmpty();
        List<ShardInfo> shards = topology.shards();
        requiredPeerIds = topology.nodes().stream()
                .filter(node -> node.alive() || shards.stream().anyMatch(shard -> shard.hasCopy(node.id())))
                .filter(node -> shards.stream()
                        .noneMatch(shard -> shard.abandonedReplicas().contains(node.id())))
                .map(LogNodeInfo::id)
                .filter(nodeId -> !nodeId.equals(localId))
                .collect(Collectors.toSet());
    }

    /** Before the first shard, no stored time depends on the clock, so nodes that join may still outvote it. */
    boolean isFinal() {
        return confirmed && hasShards;
    }

    boolean isConfirmed() {
        return confirmed;
    }

    /** Continues from a peer's final clock, which it read after {@code pingSentNs}. */
    void adoptClock(long pingSentNs, long timeMs) {
        sampleByPeer.clear();
        previousMedian = new Sample(timeMs, loop.getNanoTime(), loop.getNanoTime() - pingSentNs);
        confirmed = true;
        ready = true;
    }

    /** Keeps the sample with the shorter round trip, unless it is old. */
    void addSample(String peerId, long pingSentNs, long peerTimeMs) {
        long nowNs = loop.getNanoTime();
        Sample sample = new Sample(peerTimeMs, nowNs, nowNs - pingSentNs);
        sampleByPeer.merge(
                peerId,
                sample,
                (old, latest) -> latest.uncertaintyNs <= old.uncertaintyNs || nowNs - old.receivedNs > SAMPLE_REFRESH_NS
                        ? latest
                        : old);
        if (!confirmed) {
            updateOffset();
        }
    }

    void updateOffset() {
        long nowNs = loop.getNanoTime();
        if (confirmed) {
            sampleByPeer.values().removeIf(sample -> nowNs - sample.receivedNs > SAMPLE_EXPIRY_NS);
        }
        if (singleNode || !sampleByPeer.isEmpty()) {
            confirmed = isFinal() || hasAgreement(nowNs, nodeCount);
            ready |= confirmed || sampleByPeer.keySet().containsAll(requiredPeerIds);
            long timeMs = getTimeMs();
            // Storing the same vote again would lose the fraction of a millisecond on every tick.
            if (previousMedian == null || timeMs != previousMedian.getVote(nowNs, Long.MIN_VALUE)) {
                previousMedian = new Sample(timeMs, loop.getNanoTime(), 0);
            }
        }
    }

    /** The median, if most of the nodes that have answered agree with it. They may be a minority of the topology. */
    @Nullable
    Long findAgreedTimeMs() {
        long nowNs = loop.getNanoTime();
        return hasAgreement(nowNs, sampleByPeer.size() + 1)
                ? Long.valueOf(findMedianMs(nowNs, localClock.getTimeMs(nowNs)))
                : null;
    }

    /** Confirms the result of {@link #findAgreedTimeMs}. */
    void confirmAgreedTime() {
        confirmed = true;
        updateOffset();
    }

    private boolean hasAgreement(long nowNs, int voterCount) {
        long localMs = localClock.getTimeMs(nowNs);
        long medianMs = findMedianMs(nowNs, localMs);
        Set<String> agreeingIds = new HashSet<>(sampleByPeer.keySet());
        sampleByPeer.forEach((peerId, sample) -> {
            if (SteadyClock.isStep(sample.getVote(nowNs, localMs) - medianMs)) {
                agreeingIds.remove(peerId);
            }
        });
        boolean agreesLocally = !SteadyClock.isStep(localMs - medianMs);
        return 2 * (agreeingIds.size() + (agreesLocally ? 1 : 0)) > voterCount;
    }

    /** False until the median is confirmed, or every required node's clock is known. */
    boolean isReady() {
        return ready;
    }

    /** May decrease; the shard's writer keeps the maximum. */
    long getTimeMs() {
        long nowNs = loop.getNanoTime();
        long localMs = localClock.getTimeMs(nowNs);
        return confirmed
                ? findMedianMs(nowNs, localMs)
                : sampleByPeer.values().stream()
                        .mapToLong(sample -> sample.getVote(nowNs, localMs))
                        .reduce(localMs, Math::min);
    }

    private long findMedianMs(long nowNs, long localMs) {
        if (singleNode) {
            return localMs;
        }
        long fallbackMs = previousMedian == null ? Long.MIN_VALUE : previousMedian.getVote(nowNs, Long.MIN_VALUE);
        int voterCount = 1 + Math.max(sampleByPeer.size(), isFinal() ? requiredPeerIds.size() : 0);
        long[] votes = new long[Math.max(3, voterCount | 1)];
        int voteCount = 0;
        votes[voteCount++] = localMs;
        for (Sample sample : sampleByPeer.values()) {
            votes[voteCount++] = sample.getVote(nowNs, localMs, fallbackMs);
        }
        while (previousMedian != null && voteCount < votes.length) {
            votes[voteCount++] = previousMedian.getVote(nowNs, localMs);
        }
        Arrays.sort(votes, 0, voteCount);
        return votes[(voteCount - 1) / 2];
    }
}
