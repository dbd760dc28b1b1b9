package dev.gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.Exclusions;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.Session;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.shard.ShardHealth;
import dev.gangway.protocol.control.NodeMessage.MemberProgress;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the live node that blocks or slows an attempt, from what its members say they wait for.
 *
 * <p>Every member soon waits for a blocked one, so the cause is a member that waits for nobody, or else the worker that
 * the earliest waits are for. Nothing is blamed while the log or this coordinator is the cause. Only an outlier
 * is blamed: on overloaded hosts all timeouts grow with the delays that the attempt has recently survived.
 */
final class StallMonitor {
    static final long CHECK_INTERVAL_MS = 250;

    private static final long PREPARE_TIMEOUT_MS = 15_000;
    private static final long STALL_TIMEOUT_MS = 3_000;
    /** The first epochs of an attempt may run on cold code. */
    private static final long FIRST_EPOCH_TIMEOUT_MS = 15_000;

    private static final long RESTORE_TIMEOUT_MS = 60_000;
    private static final long LOG_WAIT_TIMEOUT_MS = 2_500;
    private static final long SHARD_STALL_MS = 500;
    private static final int OUTLIER_FACTOR = 4;
    private static final long MAX_OUTLIER_TIMEOUT_MS = 20_000;
    private static final long SLOW_COMMIT_MS = 200;

    /**
     * An attempt begins with a backlog, and its new members with cold code, so that some hosts are briefly saturated.
     */
    private static final long CATCH_UP_PERIOD_MS = 5_000;

    /** Above two consecutive retransmission timeouts of TCP and one epoch. */
    private static final long BROKEN_LINK_TIMEOUT_MS = 1_000;

    private final LeaderClock clock;
    private final MetadataStore store;
    private final Membership membership;
    private final ShardHealth health;
    private final AttemptDriver driver;
    private final MemberWaits waits;
    private final SlowWorkerDetector slowWorkers;
    private final BrokenLinkDetector brokenLinks;
    private final long startMs;
    private long lastProgressMs;
    private long lastRestoreProgressMs;
    private long logHealthySinceMs;

    StallMonitor(LeaderClock clock, MetadataStore store, Membership membership, AttemptDriver driver) {
        this.clock = clock;
        this.store = store;
        this.membership = membership;
        this.driver = driver;
        health = new ShardHealth(membership);
        waits = new MemberWaits(clock, driver);
        slowWorkers = new SlowWorkerDetector(driver, waits);
        brokenLinks = new BrokenLinkDetector(membership, waits);
        startMs = clock.getTimeMs();
        lastProgressMs = startMs;
        lastRestoreProgressMs = startMs;
        logHealthySinceMs = startMs;
    }

    void recordProgress(MemberProgress progress) {
        waits.recordProgress(progress);
    }

    long countRestoringMembers() {
        return waits.getProgress().stream().filter(MemberProgress::restoring).count();
    }

    /** Excludes a node that blocks or slows the attempt. Returns a failure if the attempt must restart for that. */
    @Nullable
    AttemptFailure checkProgress() {
        long nowMs = clock.getTimeMs();
        if (membership.isIncomplete() || !isLogHealthy()) {
            logHealthySinceMs = nowMs;
        }
        lastProgressMs = driver.isFenced() ? driver.getLastProgressMs() : nowMs;
        if (!driver.isStarted()) {
            return nowMs - lastProgressMs < PREPARE_TIMEOUT_MS || membership.isIncomplete()
                    ? null
                    : excludeWorker(
                            driver.getUnpreparedWorkers().iterator().next(),
                            "did not prepare within " + PREPARE_TIMEOUT_MS + " ms");
        }
        long logTimeoutMs = Math.max(LOG_WAIT_TIMEOUT_MS, computeOutlierTimeoutMs());
        if (!listLogWaiters(LOG_WAIT_TIMEOUT_MS).isEmpty()) {
            return nowMs - logHealthySinceMs >= logTimeoutMs
                            && !listLogWaiters(logTimeoutMs).isEmpty()
                    ? handleLogWait(listLogWaiters(logTimeoutMs / OUTLIER_FACTOR), nowMs - lastProgressMs)
                    : null;
        }
        if (isRestoreAdvancing()) {
            lastRestoreProgressMs = nowMs;
        }
        long stallMs = nowMs - Math.max(Math.max(lastProgressMs, lastRestoreProgressMs), logHealthySinceMs);
        brokenLinks.addSample(stallMs >= CHECK_INTERVAL_MS);
        String host = stallMs >= findBrokenLinkTimeoutMs() ? brokenLinks.findAffectedHost() : null;
        if (host != null) {
            String cause = "cannot exchange frames with another host";
            membership.excludeWorkers(host, Exclusions.Fault.BROKEN_LINK, "is on a host that " + cause);
            return new AttemptFailure(null, "host " + host + " " + cause, false);
        }
        if (stallMs >= findStallTimeoutMs()) {
            String hungId = waits.findHungWorker();
            String workerId = hungId != null ? hungId : waits.findMostAwaitedWorker(0);
            return workerId == null ? null : excludeWorker(workerId, "blocked the job for " + stallMs + " ms");
        }
        long latencyMs = Math.max(driver.getMetrics().getLastSecondMaxCommitLatencyMs(), nowMs - lastProgressMs);
        boolean slow = latencyMs >= SLOW_COMMIT_MS && logHealthySinceMs < nowMs && countRestoringMembers() == 0;
        sampleBottleneck(slow && !membership.getDelays().areWorkersOverloaded());
        return slow && nowMs - startMs >= CATCH_UP_PERIOD_MS ? excludeSlowWorkers() : null;
    }

    /** While a worker is excluded, general packet loss is as likely as a second broken link. */
    private long findBrokenLinkTimeoutMs() {
        if (membership.getExclusions().countExcluded(membership.getWorkers()) > 0) {
            return Math.max(STALL_TIMEOUT_MS, computeOutlierTimeoutMs());
        }
        long timeoutMs = (!driver.hasCommitted() ? 2 : 1) * BROKEN_LINK_TIMEOUT_MS;
        return Math.max(timeoutMs, 2 * driver.getMetrics().getRecentMaxProgressGapMs());
    }

    private boolean isRestoreAdvancing() {
        return waits.getProgress().stream()
                .anyMatch(progress -> progress.restoring() && progress.stalledMs() < STALL_TIMEOUT_MS);
    }

    private long findStallTimeoutMs() {
        if (countRestoringMembers() > 0 && !driver.hasCommitted()) {
            return RESTORE_TIMEOUT_MS;
        }
        long timeoutMs = !driver.hasCommitted() ? FIRST_EPOCH_TIMEOUT_MS : STALL_TIMEOUT_MS;
        return Math.max(timeoutMs, computeOutlierTimeoutMs());
    }

    private long computeOutlierTimeoutMs() {
        long baselineDelayMs =
                Math.max(membership.getTimeoutMs(), driver.getMetrics().getRecentMaxProgressGapMs());
        return Math.min(MAX_OUTLIER_TIMEOUT_MS, OUTLIER_FACTOR * baselineDelayMs);
    }

    private List<MemberProgress> listLogWaiters(long minWaitMs) {
        return waits.getProgress().stream()
                .filter(progress -> progress.stalledMs() >= minWaitMs
                        && progress.waitingFor().stream().anyMatch(this::isLogNode))
                .toList();
    }

    private boolean isLogHealthy() {
        Metadata metadata = store.getCommitted();
        JobDefinition job = metadata.getJob(driver.getJobId()).definition();
        return Stream.concat(
                        job.listShardIds().stream(), metadata.getTopic(job.inputTopicId()).info().shardIds().stream())
                .map(shardId -> health.findServingReport(metadata.getShard(shardId)))
                .allMatch(report -> report != null && report.stalledMs() < SHARD_STALL_MS);
    }

    /**
     * Workers cannot reach a log node that works. Moving its leaders restarts nothing, so that comes first. A worker
     * that then cannot reach the next leader either is itself the cause. If most workers wait for several log nodes,
     * the log is overloaded.
     */
    private @Nullable AttemptFailure handleLogWait(List<MemberProgress> waiting, long stallMs) {
        VoteCounter logNodes = new VoteCounter();
        VoteCounter workers = new VoteCounter();
        for (MemberProgress progress : waiting) {
            progress.waitingFor().stream().filter(this::isLogNode).forEach(nodeId -> {
                logNodes.addVotes(nodeId, 1);
                workers.addVotes(waits.getWorkerId(progress.memberIndex()), 1);
            });
        }
        logHealthySinceMs = clock.getTimeMs();
        Exclusions exclusions = membership.getExclusions();
        String logNodeId = requireNonNull(logNodes.findMostVotedNode());
        boolean leadersCanMove = membership.getLogNodes().size() > 1
                && logNodes.countNodes() == 1
                && membership.getExclusions().countExcluded(membership.getLogNodes()) == 0;
        if (!leadersCanMove && 2 * workers.countNodes() <= driver.getWorkerIds().size()) {
            return excludeWorker(requireNonNull(workers.findMostVotedNode()), "cannot reach log node " + logNodeId);
        }
        boolean outlier = logNodes.countNodes() == 1 || stallMs >= MAX_OUTLIER_TIMEOUT_MS;
        if (outlier && membership.getLogNodes().size() > 1 && !exclusions.isExcluded(logNodeId)) {
            exclusions.recordFault(
                    logNodeId, Exclusions.Fault.BLOCKING, "does not answer " + workers.countNodes() + " workers");
        }
        return null;
    }

    /** Excludes a worker that is the bottleneck for 10 s. The scheduler then moves its tasks in a planned move. */
    private void sampleBottleneck(boolean commitsAreSlow) {
        String workerId = slowWorkers.addSample(commitsAreSlow);
        // If a worker is already excluded and another is slow, the work is more likely the cause than the workers.
        if (workerId != null && membership.getExclusions().countExcluded(membership.getWorkers()) == 0) {
            membership.getExclusions().recordFault(workerId, Exclusions.Fault.SLOW, "was slow for 10 s");
        }
    }

    /** A preload would last as long as the latency stays high, so the standby copies take over at once. */
    private @Nullable AttemptFailure excludeSlowWorkers() {
        Exclusions exclusions = membership.getExclusions();
        List<String> slowIds = membership.getDelays().findSlowWorkers().stream()
                .filter(driver::hasWorker)
                .map(Session::getNodeId)
                .filter(workerId -> !exclusions.isExcluded(workerId))
                .toList();
        if (slowIds.isEmpty() || !exclusions.mayExcludeSlowNode(membership.getWorkers())) {
            return null;
        }
        String cause = "answers far more slowly than its peers";
        slowIds.forEach(workerId -> exclusions.recordFault(workerId, Exclusions.Fault.SLOW, cause));
        return new AttemptFailure(slowIds.get(0), "worker " + slowIds.get(0) + " " + cause, false);
    }

    private AttemptFailure excludeWorker(String workerId, String cause) {
        membership.getExclusions().recordFault(workerId, Exclusions.Fault.BLOCKING, cause);
        return new AttemptFailure(workerId, "worker " + workerId + " " + cause, false);
    }

    private boolean isLogNode(String nodeId) {
        return store.getCommitted().findLogNode(nodeId) != null;
    }
}
