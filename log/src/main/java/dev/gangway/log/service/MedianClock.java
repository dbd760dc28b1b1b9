package dev.gangway.log.service;

import dev.gangway.runtime.EventLoop;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The median of the log nodes' clocks, so that one wrong clock does not move the log's clock.
 *
 * <p>A ping bounds a peer's clock to an interval as wide as the round trip. If this node's clock lies in the interval,
 * the peer votes for it, so agreeing clocks give exactly the local time. Otherwise the peer votes for the previous
 * median if that lies in the interval, or else for the lower bound, which is never ahead of its clock.
 *
 * <p>If an even number of nodes answers, or no peer does, the previous median, carried forward on the monotonic clock,
 * votes too. Before the first median, the coordinator's clock substitutes for it.
 */
final class MedianClock {
    private static final long NS_PER_MS = 1_000_000;
    private static final long SAMPLE_EXPIRY_NS = TimeUnit.SECONDS.toNanos(10);
    private static final long SAMPLE_REFRESH_NS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private final SteadyClock localClock;
    private final Map<String, Sample> sampleByPeer = new TreeMap<>();
    private @Nullable Sample previousMedian;
    private @Nullable Sample coordinatorSample;
    private boolean singleNode;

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

    void setNodeCount(int nodeCount) {
        singleNode = nodeCount <= 1;
    }

    void setCoordinatorTime(long timeMs) {
        coordinatorSample = new Sample(timeMs, loop.getNanoTime(), 0);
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
        if (previousMedian == null) {
            updateOffset();
        }
    }

    void updateOffset() {
        long nowNs = loop.getNanoTime();
        sampleByPeer.values().removeIf(sample -> nowNs - sample.receivedNs > SAMPLE_EXPIRY_NS);
        if (singleNode || !sampleByPeer.isEmpty()) {
            long timeMs = getTimeMs();
            // Storing the same vote again would lose the fraction of a millisecond on every tick.
            if (previousMedian == null || timeMs != previousMedian.getVote(nowNs, Long.MIN_VALUE)) {
                previousMedian = new Sample(timeMs, loop.getNanoTime(), 0);
            }
        }
    }

    /** False until a second node's clock is known, if there is one. */
    boolean isReady() {
        return previousMedian != null;
    }

    /** May decrease; the shard's writer keeps the maximum. */
    long getTimeMs() {
        long nowNs = loop.getNanoTime();
        long localMs = localClock.getTimeMs(nowNs);
        if (singleNode) {
            return localMs;
        }
        Sample tieBreaker = previousMedian != null ? previousMedian : coordinatorSample;
        long fallbackMs = tieBreaker == null ? Long.MIN_VALUE : tieBreaker.getVote(nowNs, Long.MIN_VALUE);
        long[] votes = new long[sampleByPeer.size() + 2];
        int voteCount = 0;
        votes[voteCount++] = localMs;
        for (Sample sample : sampleByPeer.values()) {
            votes[voteCount++] = sample.getVote(nowNs, localMs, fallbackMs);
        }

        if (previousMedian != null && voteCount == 1) {
            return previousMedian.getVote(nowNs, localMs);
        } else if (tieBreaker != null && voteCount % 2 == 0) {
            votes[voteCount++] = tieBreaker.getVote(nowNs, localMs);
        }
        Arrays.sort(votes, 0, voteCount);
        return votes[(voteCount - 1) / 2];
    }
}
