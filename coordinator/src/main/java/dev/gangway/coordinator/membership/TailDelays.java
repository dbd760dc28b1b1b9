package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.runtime.ProcessUsage;
import java.util.Collection;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Estimates the tail delay that each log node adds, or would add, to the shards that it leads. Its disk does not count, since a
 * shard commits on its two fastest disks whichever replica leads. See journal/decisions/fast-leaders.md.
 */
public final class TailDelays {
    /** The estimates change at this interval. */
    public static final long INTERVAL_MS = TailDelay.INTERVAL_MS;

    /** For this long a node counts as {@linkplain #isDemoted demoted}. */
    private static final long DEMOTION_PERIOD_MS = 600_000;

    /** Hosts stay slow for one to a few minutes. */
    private static final double DEMOTION_HALF_LIFE_MS = 60_000;

    /** The tail delay on a host that waits for its hypervisor as long as it runs. */
    private static final double STEAL_DELAY_MS = 30;

    private static final Logger LOG = LoggerFactory.getLogger(TailDelays.class);
    private static final long LOG_INTERVAL_MS = 20_000;
    private static final double MIN_LOGGED_DELAY_MS = 20;

    /** A node has lost shards at {@code timeMs} because of its tail delay {@code delayMs}. */
    private record Demotion(long timeMs, double delayMs) {}

    private final LeaderClock clock;
    private final Collection<LogSession> logNodes;
    private final Map<String, Demotion> demotionsByNodeId = new HashMap<>();
    private long newestProbeTimeNs = Long.MIN_VALUE;
    private long firstRoundTripNs;

    /** On one host, a short delay comes from the shared cores, and hits another node next. */
    private boolean hasSeveralHosts;

    /** {@code logNodes} is a live view. */
    TailDelays(LeaderClock clock, Collection<LogSession> logNodes) {
        this.clock = clock;
        this.logNodes = logNodes;
        clock.schedulePeriodicTask(INTERVAL_MS, this::endIntervals);
        clock.schedulePeriodicTask(LOG_INTERVAL_MS, this::logDelays);
    }

    /** The delay with the node's present load. NaN, which satisfies no comparison, in a session's first 20 s. */
    public double computeDelayMs(LogSession node) {
        TailDelay delay = node.getTailDelay();
        double jitterMs = Math.max(delay.getLastingJitterMs(), hasSeveralHosts ? delay.getRecentJitterMs() : 0);
        return Math.max(jitterMs, STEAL_DELAY_MS * StarvedHosts.computeWaitFactor(readStealRatio(node)));
    }

    /** The delay with a further shard, or NaN. A node can be slow as a leader and fast as a follower, so its last demotion counts too. */
    public double predictDelayMs(LogSession node) {
        Demotion demotion = demotionsByNodeId.get(node.getNodeId());
        double formerDelayMs = demotion == null
                ? 0
                : demotion.delayMs() * Math.pow(0.5, (clock.getTimeMs() - demotion.timeMs()) / DEMOTION_HALF_LIFE_MS);
        return Math.max(computeDelayMs(node), formerDelayMs);
    }

    public void recordDemotion(LogSession node, double delayMs) {
        demotionsByNodeId.put(node.getNodeId(), new Demotion(clock.getTimeMs(), delayMs));
    }

    /** Whether the node has recently lost shards because it was slow. */
    public boolean isDemoted(String nodeId) {
        return demotionsByNodeId.containsKey(nodeId);
    }

    /** Formats the figures that decide which nodes lead. */
    public static String formatFigures(LogSession node) {
        return String.format(
                Locale.ROOT,
                "%s jitterMs=%.0f recentJitterMs=%.0f stealRatio=%.2f busyRatio=%.2f",
                node.getNodeId(),
                node.getTailDelay().getLastingJitterMs(),
                node.getTailDelay().getRecentJitterMs(),
                readStealRatio(node),
                node.getBusiestThreadRatio());
    }

    /** All log nodes get a probe at once, so the round trip of its first reply contains the coordinator's own delay. */
    void recordProbeReply(LogSession node, long probeTimeNs, long roundTripNs) {
        if (probeTimeNs > newestProbeTimeNs) {
            newestProbeTimeNs = probeTimeNs;
            firstRoundTripNs = roundTripNs;
        }
        long commonNs = probeTimeNs == newestProbeTimeNs ? firstRoundTripNs : 0;
        node.getTailDelay().addRoundTrip((double) (roundTripNs - commonNs) / 1e6);
    }

    private void endIntervals() {
        demotionsByNodeId.values().removeIf(demotion -> clock.getTimeMs() - demotion.timeMs() >= DEMOTION_PERIOD_MS);
        hasSeveralHosts = logNodes.stream().map(Session::getHost).distinct().count() > 1;
        logNodes.forEach(node -> node.getTailDelay().endInterval());
    }

    private static double readStealRatio(LogSession node) {
        ProcessUsage usage = node.getUsage();
        return usage == null ? 0 : usage.stealRatio();
    }

    private void logDelays() {
        if (logNodes.stream().anyMatch(node -> computeDelayMs(node) >= MIN_LOGGED_DELAY_MS)) {
            LOG.info(
                    "Tail delays: {}",
                    logNodes.stream().map(TailDelays::formatFigures).collect(Collectors.joining(", ")));
        }
    }
}
