package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.clock.LeaderClock;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares the delays of each node with those of its peers: the round trip of a probe through its event loop, and for a
 * log node the age of its oldest unfinished write. See journal/slow-nodes.md.
 *
 * <p>A node is <em>slow</em> if a delay has been many times its peers' for seconds, while theirs are short; so a cold
 * or overloaded cluster has no slow node. It <em>lags</em> if a mean delay of the last 15 s is noticeably above its
 * peers', which shows even while it has no work. Work leaves a slow node, and does not return to one that lags.
 */
public final class DelayMonitor {
    /** The intervals do not divide the 100 ms period of a CPU quota, so the probes meet all of its phases. */
    private static final long LOG_PROBE_INTERVAL_MS = 77;

    private static final long WORKER_PROBE_INTERVAL_MS = 223;

    private static final int MIN_PEER_COUNT = 2;
    private static final double LAG_FACTOR = 1.5;
    private static final double BACKLOG_SCALE = 4;

    /** Shorter than a signal's period, so that a follower's delay shows before its leader's is sustained. */
    private static final long FOLLOWER_PERIOD_MS = 500;

    /**
     * One kind of delay, with its limits.
     *
     * @param periodMs a node is slow if, for two thirds of this period, the delay reaches {@code minSlowMs} and
     *     {@code slowFactor} times that of the median peer. If that peer reaches {@code minSlowMs} too, the cluster is
     *     overloaded
     * @param lagMarginMs what a mean may exceed {@link #LAG_FACTOR} times the median peer's by
     */
    private record Signal(
            Function<Session, DelayHistory> history,
            long periodMs,
            double minSlowMs,
            double slowFactor,
            double lagMarginMs) {}

    private static final Signal LOG_ROUND_TRIP = new Signal(Session::getRoundTrips, 1_500, 25, 5, 3);
    private static final Signal LOG_WRITE =
            new Signal(session -> ((LogSession) session).getWriteDelays(), 1_500, 50, 5, 10);
    private static final List<Signal> LOG_SIGNALS = List.of(LOG_ROUND_TRIP, LOG_WRITE);

    /** Moving a worker restarts its group, so it takes more evidence than moving a shard's leader. */
    private static final Signal WORKER_ROUND_TRIP = new Signal(Session::getRoundTrips, 3_000, 40, 8, 3);

    private final LeaderClock clock;
    private final Collection<WorkerSession> workers;
    private final Collection<LogSession> logNodes;

    /** The collections are live views. Idle workers are probed only while {@code isExcluded} is true for their id. */
    DelayMonitor(
            LeaderClock clock,
            Collection<WorkerSession> workers,
            Collection<LogSession> logNodes,
            Predicate<String> isExcluded) {
        this.clock = clock;
        this.workers = workers;
        this.logNodes = logNodes;
        clock.schedulePeriodicTask(LOG_PROBE_INTERVAL_MS, () -> {
            Session.sendProbeUnlessPending(logNodes, clock.getNanoTime());
            logNodes.forEach(session -> session.sampleWriteDelay(clock.getTimeMs()));
        });
        clock.schedulePeriodicTask(
                WORKER_PROBE_INTERVAL_MS,
                () -> Session.sendProbeUnlessPending(
                        workers.stream()
                                .filter(session -> session.isBusy() || isExcluded.test(session.getNodeId()))
                                .toList(),
                        clock.getNanoTime()));
    }

    /** {@code backlog} is whether a job saturates the log, which raises the limits. */
    public List<LogSession> findSlowLogNodes(boolean backlog) {
        double scale = backlog ? BACKLOG_SCALE : 1;
        return logNodes.stream()
                .filter(node -> isSlow(logNodes, node, LOG_ROUND_TRIP, scale)
                        || (isSlow(logNodes, node, LOG_WRITE, scale) && !isDelayedByFollower(node, scale)))
                .toList();
    }

    /** Includes the workers on the same hosts that reach half of the limits, so that a slow host causes one restart. */
    public List<WorkerSession> findSlowWorkers() {
        long nowMs = clock.getTimeMs();
        List<String> slowHosts = workers.stream()
                .filter(session -> isSlow(workers, session, WORKER_ROUND_TRIP, 1))
                .filter(session -> !session.getLiveness().isWarmingUp(nowMs))
                .map(Session::getHost)
                .toList();
        return slowHosts.isEmpty()
                ? List.of()
                : workers.stream()
                        .filter(session -> isSlow(workers, session, WORKER_ROUND_TRIP, 0.5))
                        .filter(session -> slowHosts.contains(session.getHost()))
                        .toList();
    }

    /** Whether most busy workers answer slowly, so that the slowest one is no outlier. */
    public boolean areWorkersOverloaded() {
        Signal signal = WORKER_ROUND_TRIP;
        return computePeerDelayMs(workers, null, signal, clock.getTimeMs() - signal.periodMs()) >= signal.minSlowMs();
    }

    public boolean isLagging(Session session) {
        boolean logNode = session instanceof LogSession;
        long startMs = clock.getTimeMs() - DelayHistory.PERIOD_MS;
        for (Signal signal : logNode ? LOG_SIGNALS : List.of(WORKER_ROUND_TRIP)) {
            double peerMs = computePeerDelayMs(logNode ? logNodes : workers, session, signal, startMs);
            if (signal.history().apply(session).computeMeanMs(startMs) > LAG_FACTOR * peerMs + signal.lagMarginMs()) {
                return true;
            }
        }
        return false;
    }

    /** A leader's writes wait for a quorum, so unless its disk is slow, it must also be an outlier among its followers. */
    private boolean isDelayedByFollower(LogSession leader, double scale) {
        long startMs = clock.getTimeMs() - LOG_WRITE.periodMs();
        if (leader.getDiskDelays().computeSustainedMs(startMs) / scale >= LOG_WRITE.minSlowMs()) {
            return false;
        }
        double limitMs = leader.getWriteDelays().computeSustainedMs(startMs) / LOG_WRITE.slowFactor();
        long recentStartMs = clock.getTimeMs() - FOLLOWER_PERIOD_MS;
        return logNodes.stream()
                .filter(node -> node.isAlive() && node.isFollowerOf(leader))
                .anyMatch(follower -> follower.getDiskDelays().computeMeanMs(recentStartMs)
                                + follower.getRoundTrips().computeMeanMs(recentStartMs)
                        > limitMs);
    }

    private boolean isSlow(Collection<? extends Session> sessions, Session session, Signal signal, double scale) {
        long startMs = clock.getTimeMs() - signal.periodMs();
        double delayMs = signal.history().apply(session).computeSustainedMs(startMs) / scale;
        if (!session.isAlive() || delayMs < signal.minSlowMs()) {
            return false;
        }
        double peerMs = computePeerDelayMs(sessions, session, signal, startMs);
        return peerMs < signal.minSlowMs() && delayMs >= signal.slowFactor() * peerMs;
    }

    /** The median of the other nodes' mean delays; NaN, which satisfies no comparison, if too few have samples. */
    private static double computePeerDelayMs(
            Collection<? extends Session> sessions, @Nullable Session session, Signal signal, long startMs) {
        double[] meansMs = sessions.stream()
                .filter(peer -> !peer.equals(session) && peer.isAlive())
                .mapToDouble(peer -> signal.history().apply(peer).computeMeanMs(startMs))
                .filter(Double::isFinite)
                .sorted()
                .toArray();
        return meansMs.length < MIN_PEER_COUNT ? Double.NaN : meansMs[meansMs.length / 2];
    }
}
