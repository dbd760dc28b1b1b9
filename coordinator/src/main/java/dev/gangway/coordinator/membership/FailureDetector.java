package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.clock.RecentMaximum;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Decides when silence is a failure.
 *
 * <p>The timeout is {@link #BASE_TIMEOUT_MS} on a quiet cluster. It grows with the longest recent gap between the
 * messages of any node that stayed alive, and with this process's own pauses, since both indicate overloaded hosts. A
 * node that has just begun to work is compiling, like the others on its host, and gets a longer timeout.
 */
final class FailureDetector {
    static final long BASE_TIMEOUT_MS = 600;

    private static final long MAX_ADAPTIVE_TIMEOUT_MS = 3_000;
    private static final int GAP_FACTOR = 3;
    private static final long GAP_PERIOD_MS = 5_000;
    private static final long IDLE_TIMEOUT_MS = 3_000;
    private static final long IDLE_HEARTBEAT_INTERVAL_MS = 500;
    private static final long WARM_UP_PERIOD_MS = 20_000;
    private static final long WARM_UP_TIMEOUT_MS = 1_200;
    private static final long WARM_UP_TIMEOUT_PER_NODE_MS = 25;

    private final LeaderClock clock;
    private final RecentMaximum gapsMs;

    FailureDetector(LeaderClock clock) {
        this.clock = clock;
        gapsMs = new RecentMaximum(clock, GAP_PERIOD_MS);
    }

    void recordMessage(Liveness liveness) {
        long nowMs = clock.getTimeMs();
        if (liveness.alive && liveness.lastHeardMs - IDLE_HEARTBEAT_INTERVAL_MS >= liveness.busySinceMs) {
            gapsMs.addValue(nowMs - liveness.lastHeardMs);
        }
        liveness.lastHeardMs = nowMs;
    }

    /** The timeout of a busy node that has warmed up. */
    long getTimeoutMs() {
        long gapMs = Math.max(gapsMs.getMaximum(), clock.getRecentPauseMs(GAP_PERIOD_MS));
        return Math.min(MAX_ADAPTIVE_TIMEOUT_MS, Math.max(BASE_TIMEOUT_MS, GAP_FACTOR * gapMs));
    }

    /**
     * Returns the live sessions that have timed out. If there is one, the result includes the sessions that are about to
     * time out, so that a host or a partition causes one restart rather than one for each node.
     */
    List<Session> findSilentSessions(Collection<Session> sessions) {
        long nowMs = clock.getTimeMs();

        long timeoutMs = getTimeoutMs();
        List<Session> silent = new ArrayList<>();
        boolean anyTimedOut = false;
        for (Session session : sessions) {
            Liveness liveness = session.getLiveness();
            trackBusyPeriod(liveness, session.isBusy(), nowMs);
            boolean busy = liveness.busySinceMs != Liveness.NEVER;
            long silenceMs =
                    nowMs - (busy ? Math.max(liveness.lastHeardMs, liveness.busySinceMs) : liveness.lastHeardMs);
            if (!liveness.alive || 3 * silenceMs < 2 * timeoutMs) {
                continue;
            }
            long sessionTimeoutMs = Math.max(timeoutMs, findMinimumTimeoutMs(session, sessions, nowMs));
            if (3 * silenceMs >= 2 * sessionTimeoutMs) {
                silent.add(session);
                anyTimedOut |= silenceMs >= sessionTimeoutMs;
            }
        }
        return anyTimedOut ? silent : List.of();
    }

    private static void trackBusyPeriod(Liveness liveness, boolean busy, long nowMs) {
        liveness.busySinceMs = busy ? Math.min(liveness.busySinceMs, nowMs) : Liveness.NEVER;
        liveness.firstBusyMs = Math.min(liveness.firstBusyMs, liveness.busySinceMs);
    }

    private static long findMinimumTimeoutMs(Session session, Collection<Session> sessions, long nowMs) {
        Liveness liveness = session.getLiveness();
        boolean idle = liveness.busySinceMs == Liveness.NEVER;
        if (!idle && nowMs - liveness.firstBusyMs >= WARM_UP_PERIOD_MS) {
            return 0;
        }
        long hostNodeCount = sessions.stream()
                .filter(other -> other.getHost().equals(session.getHost()))
                .count();
        return (idle ? IDLE_TIMEOUT_MS : WARM_UP_TIMEOUT_MS) + WARM_UP_TIMEOUT_PER_NODE_MS * hostNodeCount;
    }
}
