package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.clock.RecentMaximum;
import dev.gangway.protocol.control.CoordinatorSession;
import dev.gangway.runtime.ReachabilityCheck;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides when silence is a failure.
 *
 * <p>The timeout is {@link #BASE_TIMEOUT_MS} on a lightly loaded cluster. It grows with the longest recent gap between
 * the messages of a node that stayed alive: on the same host, or on a quarter of all hosts, so that one slow host does
 * not delay detection on the others. It also grows with this process's own pauses. A node that has just begun to work
 * is compiling, like the others on its host, and gets a longer timeout. Load does not keep a host from
 * accepting connections, so none of this applies to a node that a worker cannot reach either.
 */
final class FailureDetector {
    static final long BASE_TIMEOUT_MS = 600;

    private static final long MAX_ADAPTIVE_TIMEOUT_MS = 3_000;
    private static final int GAP_FACTOR = 3;
    private static final long GAP_PERIOD_MS = 5_000;
    private static final long IDLE_TIMEOUT_MS = 4_000;
    private static final long WARM_UP_TIMEOUT_MS = 1_200;
    private static final long WARM_UP_TIMEOUT_PER_NODE_MS = 25;

    /** The live sessions past two thirds of their timeout, and whether any of them has reached it. */
    record Suspects(List<Session> sessions, boolean anyTimedOut) {
        /** All suspects are lost with the first, so that a host or a partition causes one restart. */
        List<Session> listSilent() {
            return anyTimedOut ? sessions : List.of();
        }
    }

    private final LeaderClock clock;
    private final Map<String, RecentMaximum> gapsMsByHost = new TreeMap<>();

    FailureDetector(LeaderClock clock) {
        this.clock = clock;
        clock.schedulePeriodicTask(
                GAP_PERIOD_MS, () -> gapsMsByHost.values().removeIf(gapsMs -> gapsMs.getMaximum() == 0));
    }

    void recordMessage(Session session) {
        long nowMs = clock.getTimeMs();
        Liveness liveness = session.getLiveness();
        long gapMs = nowMs - liveness.lastReceivedMs;
        if (liveness.alive
                && liveness.lastReceivedMs - CoordinatorSession.IDLE_HEARTBEAT_INTERVAL_MS >= liveness.busySinceMs) {
            gapsMsByHost
                    .computeIfAbsent(session.getHost(), host -> new RecentMaximum(clock, GAP_PERIOD_MS))
                    .addValue(gapMs);
        }
        liveness.lastReceivedMs = nowMs;
    }

    /** The timeout of a busy node that has warmed up, on the host with the longest gaps. */
    long getLongestTimeoutMs() {
        return computeTimeoutMs(findGapQuantileMs(1));
    }

    /** The timeout of a busy node on {@code host} that has warmed up. */
    long getTimeoutMs(String host) {
        RecentMaximum gapsMs = gapsMsByHost.get(host);
        return computeTimeoutMs(Math.max(gapsMs == null ? 0 : gapsMs.getMaximum(), findGapQuantileMs(0.75)));
    }

    Suspects findSuspects(Collection<Session> sessions) {
        long nowMs = clock.getTimeMs();
        List<Session> suspects = new ArrayList<>();
        boolean anyTimedOut = false;
        for (Session session : sessions) {
            Liveness liveness = session.getLiveness();
            liveness.trackBusyPeriod(session.isBusy(), nowMs);
            long silenceMs = liveness.measureSilenceMs(nowMs);
            if (!liveness.alive || 3 * silenceMs < 2 * (session.isBusy() ? BASE_TIMEOUT_MS : IDLE_TIMEOUT_MS)) {
                continue;
            }
            long timeoutMs = liveness.unreachableMs > liveness.lastReceivedMs + ReachabilityCheck.DURATION_MS
                    ? BASE_TIMEOUT_MS
                    : Math.max(getTimeoutMs(session.getHost()), findMinimumTimeoutMs(session, sessions, nowMs));
            if (3 * silenceMs >= 2 * timeoutMs) {
                suspects.add(session);
                anyTimedOut |= silenceMs >= timeoutMs;
            }
        }
        return new Suspects(suspects, anyTimedOut);
    }

    private long findGapQuantileMs(double quantile) {
        long[] gapsMs = gapsMsByHost.values().stream()
                .mapToLong(RecentMaximum::getMaximum)
                .sorted()
                .toArray();
        return gapsMs.length == 0 ? 0 : gapsMs[(int) (quantile * (gapsMs.length - 1))];
    }

    private long computeTimeoutMs(long gapMs) {
        long delayMs = Math.max(gapMs, clock.getRecentPauseMs(GAP_PERIOD_MS));
        return Math.min(MAX_ADAPTIVE_TIMEOUT_MS, Math.max(BASE_TIMEOUT_MS, GAP_FACTOR * delayMs));
    }

    private static long findMinimumTimeoutMs(Session session, Collection<Session> sessions, long nowMs) {
        if (session.isBusy() && !session.getLiveness().isWarmingUp(nowMs)) {
            return 0;
        }
        long hostNodeCount = sessions.stream()
                .filter(other -> other.getHost().equals(session.getHost()))
                .count();
        return computeWarmUpTimeoutMs(hostNodeCount) + (session.isBusy() ? 0 : IDLE_TIMEOUT_MS - WARM_UP_TIMEOUT_MS);
    }

    static long computeWarmUpTimeoutMs(long hostNodeCount) {
        return WARM_UP_TIMEOUT_MS + WARM_UP_TIMEOUT_PER_NODE_MS * hostNodeCount;
    }
}
