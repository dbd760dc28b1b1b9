package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.runtime.ProcessUsage;
import java.util.Collection;
import java.util.Locale;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the {@link TailDelay} of every log node. */
public final class TailDelays {
    private static final Logger LOG = LoggerFactory.getLogger(TailDelays.class);
    private static final long LOG_INTERVAL_MS = 10_000;
    private static final double MIN_LOGGED_JITTER_MS = 10;

    private final Collection<LogSession> logNodes;
    private long newestProbeTimeNs = Long.MIN_VALUE;
    private long firstRoundTripNs;

    /** {@code logNodes} is a live view. */
    TailDelays(LeaderClock clock, Collection<LogSession> logNodes) {
        this.logNodes = logNodes;
        clock.schedulePeriodicTask(TailDelay.INTERVAL_MS, this::endIntervals);
        clock.schedulePeriodicTask(LOG_INTERVAL_MS, this::logDelays);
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

    /** Formats the figures that decide which nodes lead. */
    public static String formatFigures(LogSession node) {
        ProcessUsage usage = node.getUsage();
        return String.format(
                Locale.ROOT,
                "%s jitterMs=%.0f stealRatio=%.2f busyRatio=%.2f",
                node.getNodeId(),
                node.getTailDelay().computeJitterMs(),
                node.getTailDelay().computeStealRatio(),
                usage == null ? 0 : usage.busiestThreadRatio());
    }

    private void endIntervals() {
        for (LogSession node : logNodes) {
            ProcessUsage usage = node.getUsage();
            node.getTailDelay().endInterval(usage == null ? 0 : usage.stealRatio());
        }
    }

    private void logDelays() {
        if (logNodes.stream().anyMatch(node -> node.getTailDelay().computeJitterMs() >= MIN_LOGGED_JITTER_MS)) {
            LOG.info(
                    "Tail delays: {}",
                    logNodes.stream().map(TailDelays::formatFigures).collect(Collectors.joining(", ")));
        }
    }
}
