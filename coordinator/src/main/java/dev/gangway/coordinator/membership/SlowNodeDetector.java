package dev.gangway.coordinator.membership;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.runtime.ProcessUsage;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Excludes the nodes that are far slower than their peers. A node's <em>delay</em> is the round trip of a probe through
 * its event loop, or a worker's longest silence beyond its heartbeat interval, plus the time that its own work takes. See journal/decisions/fewer-heuristics.md.
 */
public final class SlowNodeDetector {
    public static final String CAUSE = "is far slower than its peers";

    static final int OUTLIER_FACTOR = 5;
    private static final Logger LOG = LoggerFactory.getLogger(SlowNodeDetector.class);

    /** For a backlog that is no drain: it is still growing, or belongs to a restore or a backfill. */
    private static final long BACKLOG_LIMIT_MS = 200;

    private static final double LAG_FACTOR = 1.5;
    private static final double LAG_MARGIN_MS = 4;

    /** A node is slow if, for two thirds of {@code periodMs}, its delay reaches {@code limitMs} and {@link #OUTLIER_FACTOR} times the median. */
    private record Threshold(long limitMs, long periodMs) {}

    /**
     * @param thresholds by ascending limit. If the median reaches the first limit, the cluster is overloaded
     * @param probeIntervalMs does not divide the 100 ms period of a CPU quota, so the probes meet all of its phases
     */
    private record Role(List<Threshold> thresholds, long probeIntervalMs) {}

    private static final long MIN_PERIOD_MS = 1_500;

    /** Every move has the same excess delay to pay for it. See journal/decisions/leader-changes.md. */
    private static final Role LOG_NODE = new Role(
            List.of(
                    new Threshold(25, 12_000),
                    new Threshold(50, 6_000),
                    new Threshold(100, 3_000),
                    new Threshold(200, MIN_PERIOD_MS)),
            77);

    /**
     * Excluding a worker costs two restarts. Below 100 ms, rows keep their promised latency, so the period outlasts a
     * compiler's burst. See journal/decisions/tail-latency.md.
     */
    private static final Role WORKER =
            new Role(List.of(new Threshold(50, 12_000), new Threshold(100, MIN_PERIOD_MS)), 223);

    /** For this long, each restart for a slow worker doubles the next one's period. See journal/decisions/paying-restarts.md. */
    private static final long RESTART_MEMORY_MS = 600_000;

    private static final int MAX_PERIOD_DOUBLINGS = 3;

    private final LeaderClock clock;
    private final Collection<WorkerSession> workers;
    private final Collection<LogSession> logNodes;
    private final Exclusions exclusions;
    private final TailDelays tailDelays;
    private final StarvedHosts starvedHosts;
    private final Consumer<List<String>> slowWorkerListener;
    private final ArrayDeque<Long> restartTimesMs = new ArrayDeque<>();

    /** The collections are live views. {@code slowWorkerListener} receives the ids of newly excluded workers. */
    SlowNodeDetector(
            LeaderClock clock,
            Collection<WorkerSession> workers,
            Collection<LogSession> logNodes,
            Exclusions exclusions,
            TailDelays tailDelays,
            StarvedHosts starvedHosts,
            Consumer<List<String>> slowWorkerListener) {
        this.clock = clock;
        this.workers = workers;
        this.logNodes = logNodes;
        this.exclusions = exclusions;
        this.tailDelays = tailDelays;
        this.starvedHosts = starvedHosts;
        this.slowWorkerListener = slowWorkerListener;
        clock.schedulePeriodicTask(LOG_NODE.probeIntervalMs(), this::checkLogNodes);
        clock.schedulePeriodicTask(WORKER.probeIntervalMs(), this::checkWorkers);
    }

    /** Whether the mean delay is noticeably above the median node's. That shows even while the node has no work. */
    public boolean isLagging(Session node) {
        long startMs = clock.getTimeMs() - DelayHistory.PERIOD_MS;
        double medianMs = computeMedianMs(node instanceof LogSession ? logNodes : workers, startMs);
        return node.getDelays().computeMeanMs(startMs) > LAG_FACTOR * medianMs + LAG_MARGIN_MS;
    }

    /** Whether the median log node is slow. Shards that moved would then only move the overload. */
    public boolean isLogOverloaded() {
        return computeMedianMs(logNodes, clock.getTimeMs() - MIN_PERIOD_MS)
                >= LOG_NODE.thresholds().get(0).limitMs();
    }

    /** A job on {@code jobWorkers} is draining a backlog, which takes all the capacity that they and the log have. */
    public void recordDrain(Collection<WorkerSession> jobWorkers) {
        Stream.<Session>concat(jobWorkers.stream(), logNodes.stream())
                .forEach(node -> node.getLiveness().drainMs = clock.getTimeMs());
    }

    /** Whether any job has drained a backlog since {@code startMs}. */
    public boolean hasDrainedSince(long startMs) {
        return logNodes.stream().anyMatch(node -> node.getLiveness().drainMs >= startMs);
    }

    /**
     * Whether {@code node} has served a drain since {@code startMs}, or is a log node that has done more than its usual work. Its delay is then a
     * queue, and no fault. Reads count only while workers catch up, since they also rise when it leads more shards.
     */
    public boolean isSaturatedSince(Session node, long startMs) {
        return node.getLiveness().drainMs >= startMs
                || (node instanceof LogSession logNode && logNode.isAboveUsualRate(startMs, hadBacklogSince(startMs)));
    }

    private void checkLogNodes() {
        logNodes.forEach(node -> node.setWorkDelayMs(node.computeWriteDelayMs(logNodes)));
        Session.sendProbeUnlessPending(logNodes, clock.getNanoTime());
        for (LogSession node : listSlowNodes(logNodes, LOG_NODE)) {
            if (node.isLeader() && mayExcludeNode(logNodes)) {
                excludeNode(node, logNodes);
                tailDelays.recordDemotion(node, node.getDelays().computeMeanMs(clock.getTimeMs() - MIN_PERIOD_MS));
            }
        }
    }

    private void checkWorkers() {
        List<WorkerSession> probed = workers.stream()
                .filter(worker -> worker.isBusy() || exclusions.isExcluded(worker.getNodeId()))
                .toList();
        probed.forEach(WorkerSession::sampleWorkDelay);
        Session.sendProbeUnlessPending(probed, clock.getNanoTime());
        List<WorkerSession> slow = listSlowNodes(probed, createWorkerRole());
        List<String> slowHosts = slow.stream()
                .filter(worker -> !worker.getLiveness().isWarmingUp(clock.getTimeMs()))
                .map(Session::getHost)
                .toList();
        if (!slowHosts.isEmpty() && mayExcludeNode(workers)) {
            // The workers of a slow host reach their limit at different times, and each would cause a restart.
            List<WorkerSession> selected = probed.stream()
                    .filter(worker -> slowHosts.contains(worker.getHost())
                            && (slow.contains(worker)
                                    || (!exclusions.isExcluded(worker.getNodeId())
                                            && (isLagging(worker) || starvedHosts.isStarved(worker.getHost())))))
                    .toList();
            if (selected.stream().anyMatch(WorkerSession::isBusy)) {
                restartTimesMs.add(clock.getTimeMs());
            }
            selected.forEach(worker -> excludeNode(worker, probed));
            slowWorkerListener.accept(selected.stream().map(Session::getNodeId).toList());
        }
    }

    /** If workers turn slow one after another, most of those periods are short, and end before a restart has paid. */
    private Role createWorkerRole() {
        restartTimesMs.removeIf(timeMs -> clock.getTimeMs() - timeMs >= RESTART_MEMORY_MS);
        long minPeriodMs = MIN_PERIOD_MS << Math.min(MAX_PERIOD_DOUBLINGS, restartTimesMs.size());
        return new Role(
                WORKER.thresholds().stream()
                        .map(threshold ->
                                new Threshold(threshold.limitMs(), Math.max(minPeriodMs, threshold.periodMs())))
                        .toList(),
                WORKER.probeIntervalMs());
    }

    private void excludeNode(Session node, Collection<? extends Session> peers) {
        long startMs = clock.getTimeMs() - MIN_PERIOD_MS;
        ProcessUsage usage = node.getUsage();
        LOG.info(
                "Node {} is slow: delayMs={} medianDelayMs={} workDelayMs={} usage={} recentDelaysMs={}",
                node.getNodeId(),
                Math.round(node.getDelays().computeMeanMs(startMs)),
                Math.round(computeMedianMs(peers, startMs)),
                node.getWorkDelayMs(),
                usage,
                node.getDelays().formatDelays(clock.getTimeMs() - 4 * MIN_PERIOD_MS));
        exclusions.recordFault(node.getNodeId(), Exclusions.Fault.BLOCKING, CAUSE);
    }

    /** The others take a slow node's load. If they then become slow in turn, the load is the cause. */
    private boolean mayExcludeNode(Collection<? extends Session> nodes) {
        return exclusions.countExcluded(nodes) < Math.max(1, nodes.size() / 4);
    }

    private boolean hadBacklogSince(long startMs) {
        return workers.stream().anyMatch(worker -> worker.hadBacklogSince(startMs));
    }

    /** Leaves out the nodes that are already excluded. */
    private <T extends Session> List<T> listSlowNodes(Collection<T> nodes, Role role) {
        return role.thresholds().stream()
                .flatMap(threshold -> findSlowNodes(nodes, role, threshold))
                .distinct()
                .toList();
    }

    private <T extends Session> Stream<T> findSlowNodes(Collection<T> nodes, Role role, Threshold threshold) {
        long startMs = clock.getTimeMs() - threshold.periodMs();
        // A backlog saturates healthy nodes.
        boolean backlog = hadBacklogSince(startMs);
        long limitMs = Math.max(backlog ? BACKLOG_LIMIT_MS : 0, threshold.limitMs());
        List<T> candidates = nodes.stream()
                .filter(node -> node.isAlive() && !exclusions.isExcluded(node.getNodeId()))
                .filter(node ->
                        node.getDelays().isSustained(startMs, (double) limitMs) && !isSaturatedSince(node, startMs))
                .toList();
        double medianMs = candidates.isEmpty() ? Double.NaN : computeMedianMs(nodes, startMs);
        return candidates.stream()
                .filter(node -> medianMs < role.thresholds().get(0).limitMs()
                        && node.getDelays().isSustained(startMs, OUTLIER_FACTOR * medianMs));
    }

    /** The median of the mean delays; NaN, which satisfies no comparison, if fewer than 3 nodes have samples. */
    private static double computeMedianMs(Collection<? extends Session> nodes, long startMs) {
        double[] meansMs = nodes.stream()
                .filter(Session::isAlive)
                .mapToDouble(node -> node.getDelays().computeMeanMs(startMs))
                .filter(Double::isFinite)
                .sorted()
                .toArray();
        return meansMs.length < 3 ? Double.NaN : meansMs[(meansMs.length - 1) / 2];
    }
}
