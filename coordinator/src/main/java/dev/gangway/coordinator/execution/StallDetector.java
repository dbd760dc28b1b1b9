package dev.gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.Exclusions;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.WorkerSession;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.shard.ShardHealth;
import dev.gangway.protocol.control.NodeMessage.MemberProgress;
import dev.gangway.protocol.job.Watermarks;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Excludes the live node that keeps an attempt from advancing. It follows what the members at the lowest durable
 * watermark wait for: a log node, nothing, or other workers. See journal/decisions/fewer-heuristics.md.
 */
final class StallDetector {
    static final long CHECK_INTERVAL_MS = 250;

    private static final long STALL_TIMEOUT_MS = 3_000;
    /** Also for {@code Prepare}, and the upper bound of the other timeouts. A new attempt may run on cold code. */
    private static final long START_TIMEOUT_MS = 15_000;
    /** A bootstrap that stalls for this long restarts on the same workers. */
    private static final long BOOTSTRAP_TIMEOUT_MS = 60_000;
    /** Reports and operations are current within this time. */
    private static final long MAX_DELAY_MS = 500;

    /** Members check their paths at different instants of a heartbeat interval. */
    private static final long REPORT_SPREAD_MS = 150;

    /** A member of {@code workerId} waits for the worker or log node {@code nodeId}. */
    private record Wait(String workerId, String nodeId) {}

    private final LeaderClock clock;
    private final MetadataStore store;
    private final Membership membership;
    private final ShardHealth health;
    private final AttemptDriver driver;
    private final MemberProgress[] progressByMember;
    private final long[] receiveTimesMs;
    /** The last time at which no node was to blame: the log was unhealthy, nodes were missing, or a restore advanced. */
    private long timerStartMs;
    /** The last check at which the waits did not point to a link. */
    private long linksHealthyMs;

    /** The waits of the current stall whose path is broken, with the time of their first report. */
    private final Map<Wait, Long> brokenPaths = new LinkedHashMap<>();

    StallDetector(LeaderClock clock, MetadataStore store, Membership membership, AttemptDriver driver) {
        this.clock = clock;
        this.store = store;
        this.membership = membership;
        this.driver = driver;
        health = new ShardHealth(membership);
        progressByMember = IntStream.range(0, driver.getGroup().members().size())
                .mapToObj(index ->
                        new MemberProgress(0, index, Long.MIN_VALUE, 0, List.of(), 0, false, 0, null, List.of()))
                .toArray(MemberProgress[]::new);
        receiveTimesMs = new long[progressByMember.length];
        timerStartMs = clock.getTimeMs();
    }

    void recordProgress(MemberProgress progress) {
        progressByMember[progress.memberIndex()] = progress;
        receiveTimesMs[progress.memberIndex()] = clock.getTimeMs();
    }

    /** A node that does not answer this coordinator promptly either has failed or is overloaded, whatever the path does. */
    void recordUnreachable(String workerId, String nodeId) {
        if (membership.isResponsive(workerId) && membership.isResponsive(nodeId)) {
            brokenPaths.putIfAbsent(new Wait(workerId, nodeId), clock.getTimeMs());
        }
    }

    long countRestoringMembers() {
        return Stream.of(progressByMember).filter(MemberProgress::restoring).count();
    }

    /** Returns a failure if the attempt must restart without a node. */
    @Nullable
    AttemptFailure checkProgress() {
        long nowMs = clock.getTimeMs();
        if (membership.isIncomplete() || !driver.isFenced() || !isLogHealthy() || isRestoreAdvancing()) {
            timerStartMs = nowMs;
        }
        long stallMs = nowMs - Math.max(timerStartMs, findLastProgressMs());
        // The leaders of an excluded log node are about to move.
        brokenPaths
                .entrySet()
                .removeIf(path -> path.getValue() <= nowMs - Math.min(stallMs, MAX_DELAY_MS)
                        || (isLogNode(path.getKey().nodeId())
                                && membership
                                        .getExclusions()
                                        .isExcluded(path.getKey().nodeId())));
        if (!brokenPaths.isEmpty()) {
            AttemptFailure failure = handleBrokenPaths(stallMs);
            if (failure != null) {
                return failure;
            }
        }
        if (stallMs < CHECK_INTERVAL_MS || timerStartMs >= nowMs) {
            linksHealthyMs = nowMs;
            return null;
        } else if (!driver.isStarted()) {
            String workerId = driver.getUnpreparedWorkers().iterator().next();
            return stallMs < START_TIMEOUT_MS ? null : excludeWorker(workerId, "did not prepare in " + stallMs + " ms");
        }
        return findBlockingNode(stallMs);
    }

    /** After a backfill's last barrier no watermark can advance, but each member with lagging rows must. */
    private long findLastProgressMs() {
        long lastProgressMs = driver.getLastProgressMs();
        if (Stream.of(progressByMember).anyMatch(member -> member.durableWatermark() < Watermarks.MAX)) {
            return lastProgressMs;
        }
        return Stream.of(progressByMember)
                .mapToLong(member -> clock.getTimeMs() - member.stalledMs())
                .reduce(lastProgressMs, Math::min);
    }

    /** Acts without a timeout. Only the first exclusion of a log node, which restarts nothing, does not wait for all reports. */
    private @Nullable AttemptFailure handleBrokenPaths(long stallMs) {
        List<Wait> logWaits = brokenPaths.keySet().stream()
                .filter(wait -> isLogNode(wait.nodeId()))
                .toList();
        if (clock.getTimeMs() - Collections.min(brokenPaths.values()) < REPORT_SPREAD_MS && !isFirstLogNode(logWaits)) {
            return null;
        } else if (!logWaits.isEmpty()) {
            return handleLogWaits(logWaits, stallMs);
        }
        String host = countHosts(brokenPaths.keySet()).findMostVotedNode();
        if (host != null) {
            return excludeHost(host, Exclusions.Fault.BLOCKING);
        }
        VoteCounter workers = new VoteCounter();
        for (Wait wait : brokenPaths.keySet()) {
            workers.addVotes(wait.workerId(), 1);
            workers.addVotes(wait.nodeId(), 1.5);
        }
        return excludeWorker(requireNonNull(workers.findMostVotedNode()), "cannot exchange frames with another worker");
    }

    private @Nullable AttemptFailure findBlockingNode(long stallMs) {
        long nowMs = clock.getTimeMs();
        List<MemberProgress> blocked = listBlockedMembers();
        boolean waitForWorkers = blocked.stream().allMatch(this::isWaitingForWorkers);
        // If the members at the earliest shuffle step wait for responsive workers, those have sent their frames.
        String host = waitForWorkers && Arrays.stream(receiveTimesMs).allMatch(timeMs -> nowMs - timeMs < MAX_DELAY_MS)
                ? countHosts(listWaits(listEarliestMembers(blocked))).findMostVotedNode()
                : null;
        linksHealthyMs = host == null ? nowMs : linksHealthyMs;
        // A member that the log has just answered only waits for its next request.
        List<Wait> logWaits =
                listWaits(blocked.stream()
                                .filter(member -> member.stalledMs() >= MAX_DELAY_MS)
                                .toList())
                        .stream()
                        .filter(wait -> isLogNode(wait.nodeId()))
                        .toList();
        if (stallMs < (waitsForSaturatedNode(blocked) ? START_TIMEOUT_MS : scaleTimeoutMs())) {
            return null;
        } else if (host != null && nowMs - linksHealthyMs > MAX_DELAY_MS) {
            // Members report at different instants, so only a wait that lasts is evidence. The link passes new
            // connections, so a restart may cure it, and only a repetition excludes the host.
            return excludeHost(host, Exclusions.Fault.ERROR);
        } else if (!logWaits.isEmpty()) {
            return handleLogWaits(logWaits, stallMs);
        } else if (isBootstrap()) {
            return stallMs < BOOTSTRAP_TIMEOUT_MS
                    ? null
                    : new AttemptFailure(null, "the stage bootstrap has not advanced for " + stallMs + " ms", false);
        } else if (!driver.hasAdvanced() && stallMs < START_TIMEOUT_MS) {
            return null;
        }
        String workerId = blocked.stream()
                .filter(member -> member.waitingFor().isEmpty())
                .max(Comparator.comparingLong(MemberProgress::stalledMs))
                .map(this::getWorkerId)
                .orElseGet(() -> countAwaitedNodes(listEarliestMembers(blocked)).findMostVotedNode());
        return workerId == null ? null : excludeWorker(workerId, "blocked the job for " + stallMs + " ms");
    }

    /** A bootstrap may be slow on healthy workers. Its parent has the same members, and finds one that hangs. */
    private boolean isBootstrap() {
        Job job = store.getCommitted().findJob(driver.getJobId());
        return job != null && job.definition().parentId() != 0;
    }

    /** On overloaded hosts, a timeout grows with the delays that the attempt has recently survived. */
    private long scaleTimeoutMs() {
        long survivedMs =
                Math.max(membership.getTimeoutMs(), driver.getMetrics().getRecentMaxProgressGapMs());
        return Math.max(STALL_TIMEOUT_MS, Math.min(START_TIMEOUT_MS, 4 * survivedMs));
    }

    /**
     * Workers cannot reach a log node that works. Moving its leaders restarts nothing, so that comes first. A worker
     * that then cannot reach the next leader either is itself the cause. If most workers of the cluster wait for several log nodes,
     * the log is probably overloaded.
     */
    private @Nullable AttemptFailure handleLogWaits(List<Wait> waits, long stallMs) {
        VoteCounter logNodes = new VoteCounter();
        VoteCounter workers = new VoteCounter();
        for (Wait wait : waits) {
            logNodes.addVotes(wait.nodeId(), 1);
            workers.addVotes(wait.workerId(), 1);
        }
        Exclusions exclusions = membership.getExclusions();
        String logNodeId = requireNonNull(logNodes.findMostVotedNode());
        boolean leadersCanMove = membership.getLogNodes().size() > 1 && !exclusions.isExcluded(logNodeId);
        // Workers outside the attempt are presumed to reach the log, until the replacement of one waits too.
        int workerCount = exclusions.countExcluded(membership.getWorkers()) == 0
                ? membership.getWorkers().size()
                : driver.getWorkerIds().size();
        if (!isFirstLogNode(waits) && 2 * workers.countNodes() <= workerCount) {
            return excludeWorker(requireNonNull(workers.findMostVotedNode()), "cannot reach log node " + logNodeId);
        } else if (leadersCanMove && (logNodes.countNodes() == 1 || stallMs >= START_TIMEOUT_MS)) {
            exclusions.recordFault(
                    logNodeId,
                    Exclusions.Fault.BLOCKING,
                    "does not answer " + workers.countNodes() + " workers",
                    timerStartMs);
            timerStartMs = clock.getTimeMs();
        }
        return null;
    }

    /** Whether all {@code waits} are for one log node whose leaders can move, and no other is excluded. */
    private boolean isFirstLogNode(List<Wait> waits) {
        return waits.stream().map(Wait::nodeId).distinct().count() == 1
                && membership.getLogNodes().size() > 1
                && membership.getExclusions().countExcluded(membership.getLogNodes()) == 0;
    }

    private List<MemberProgress> listBlockedMembers() {
        long watermark = Stream.of(progressByMember)
                .mapToLong(MemberProgress::durableWatermark)
                .min()
                .orElseThrow();
        return Stream.of(progressByMember)
                .filter(member -> member.durableWatermark() == watermark)
                .toList();
    }

    /** Members at later shuffle steps wait for relays, which only pass the delay on. */
    private static List<MemberProgress> listEarliestMembers(List<MemberProgress> blocked) {
        int step = blocked.stream().mapToInt(MemberProgress::shuffleStep).min().orElseThrow();
        return blocked.stream().filter(member -> member.shuffleStep() == step).toList();
    }

    private List<Wait> listWaits(List<MemberProgress> members) {
        return members.stream()
                .flatMap(member -> member.waitingFor().stream().map(nodeId -> new Wait(getWorkerId(member), nodeId)))
                .toList();
    }

    private static VoteCounter countAwaitedNodes(List<MemberProgress> members) {
        VoteCounter votes = new VoteCounter();
        members.forEach(member -> member.waitingFor()
                .forEach(nodeId ->
                        votes.addVotes(nodeId, 1.0 / member.waitingFor().size())));
        return votes;
    }

    /** Votes for both hosts of each wait for a worker on another host. */
    private VoteCounter countHosts(Collection<Wait> waits) {
        VoteCounter votes = new VoteCounter();
        for (Wait wait : waits) {
            WorkerSession waiting = membership.findLiveWorker(wait.workerId());
            WorkerSession awaited = membership.findLiveWorker(wait.nodeId());
            if (waiting != null && awaited != null && !waiting.getHost().equals(awaited.getHost())) {
                votes.addVotes(waiting.getHost(), 1);
                votes.addVotes(awaited.getHost(), 1);
            }
        }
        return votes;
    }

    private boolean isWaitingForWorkers(MemberProgress member) {
        return !member.waitingFor().isEmpty() && driver.getWorkerIds().containsAll(member.waitingFor());
    }

    private boolean waitsForSaturatedNode(List<MemberProgress> members) {
        return members.stream()
                .flatMap(member -> member.waitingFor().stream())
                .distinct()
                .map(membership::findLiveLogNode)
                .anyMatch(node -> node != null
                        && membership.getSlowNodes().isSaturatedSince(node, clock.getTimeMs() - STALL_TIMEOUT_MS));
    }

    private boolean isLogNode(String nodeId) {
        return store.getCommitted().findLogNode(nodeId) != null;
    }

    private boolean isRestoreAdvancing() {
        return Stream.of(progressByMember)
                .anyMatch(member -> member.restoring() && member.stalledMs() < STALL_TIMEOUT_MS);
    }

    private boolean isLogHealthy() {
        Metadata metadata = store.getCommitted();
        JobDefinition job = metadata.getJob(driver.getJobId()).definition();
        return Stream.concat(
                        job.listShardIds().stream(), metadata.getTopic(job.inputTopicId()).info().shardIds().stream())
                .map(metadata::getShard)
                .map(shard -> health.lacksSpace(shard) ? null : health.findServingReport(shard))
                .allMatch(report -> report != null && report.stalledMs() < MAX_DELAY_MS);
    }

    private AttemptFailure excludeHost(String host, Exclusions.Fault fault) {
        String cause = "cannot exchange frames with another host";
        membership.excludeWorkers(host, fault, "is on a host that " + cause, timerStartMs);
        return new AttemptFailure(null, "host " + host + " " + cause, false);
    }

    private AttemptFailure excludeWorker(String workerId, String cause) {
        membership.getExclusions().recordFault(workerId, Exclusions.Fault.BLOCKING, cause, timerStartMs);
        // The node that most members wait for may be a log node.
        String role = driver.getWorkerIds().contains(workerId) || !isLogNode(workerId) ? "worker " : "log node ";
        return new AttemptFailure(workerId, role + workerId + " " + cause, false);
    }

    private String getWorkerId(MemberProgress member) {
        return driver.getGroup().members().get(member.memberIndex()).workerId();
    }
}
