package dev.gangway.coordinator.execution;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.BrokenPaths;
import dev.gangway.coordinator.membership.Exclusions;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.NetworkPath;
import dev.gangway.coordinator.membership.WorkerSession;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.JobDefinition;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.shard.ShardHealth;
import dev.gangway.protocol.admin.StatusText;
import dev.gangway.protocol.control.NodeMessage.MemberProgress;
import dev.gangway.protocol.job.Watermarks;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what keeps an attempt from advancing. It follows what the members at the lowest durable watermark wait for: a
 * log node, nothing, or other workers. It excludes a node that blocks the others itself, and leaves the choice between
 * the ends of a path to {@link BrokenPaths}. See journal/decisions/fewer-heuristics.md.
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

    private final LeaderClock clock;
    private final MetadataStore store;
    private final Membership membership;
    private final ShardHealth health;
    private final AttemptDriver driver;
    private final BrokenPaths brokenPaths;
    private final Consumer<List<NetworkPath>> stalledPathListener;
    private final MemberProgress[] progressByMember;
    private final long[] receiveTimesMs;
    /** The last time at which no node was to blame: the log was unhealthy, nodes were missing, or a restore advanced. */
    private long timerStartMs;
    /** The last check at which the waits did not point to a link. */
    private long linksHealthyMs;

    private long nextDiagnosisMs;
    private boolean diagnosing;

    /** The paths that members have reported as unreachable since the last check, with the time of their report. */
    private final Map<NetworkPath, Long> reportTimesMs = new LinkedHashMap<>();

    /** {@code stalledPathListener} must end the attempt. It receives the paths between workers on which frames are overdue. */
    StallDetector(
            LeaderClock clock,
            MetadataStore store,
            Membership membership,
            AttemptDriver driver,
            Consumer<List<NetworkPath>> stalledPathListener) {
        this.stalledPathListener = stalledPathListener;
        brokenPaths = membership.getBrokenPaths();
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
            reportTimesMs.put(new NetworkPath(workerId, nodeId), clock.getTimeMs());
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
        reportTimesMs.values().removeIf(timeMs -> timeMs <= nowMs - stallMs);
        List<NetworkPath> unreachablePaths = List.copyOf(reportTimesMs.keySet());
        reportTimesMs.clear();
        brokenPaths.recordUnreachable(unreachablePaths);
        BrokenPaths.Blame blame = driver.isFenced() ? brokenPaths.findBlame(driver.getWorkerIds()) : null;
        if (blame != null) {
            // A later attempt has the excluded worker for lack of others, so its restart would get it again.
            boolean isRequired = driver.getAttempt() > blame.lastAttempt();
            if (isRequired) {
                brokenPaths.recordRequiredWorker(blame);
            }
            if (isRequired ? stallMs >= START_TIMEOUT_MS : nowMs - findLastProgressMs() >= CHECK_INTERVAL_MS) {
                return describeBlame(blame);
            } else if (brokenPaths.isStillUnreachable(blame.nodeId())) {
                return null;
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

    static AttemptFailure describeBlame(BrokenPaths.Blame blame) {
        return new AttemptFailure(blame.nodeId(), StatusText.formatWorker(blame.nodeId()) + " " + blame.cause(), false);
    }

    private @Nullable AttemptFailure findBlockingNode(long stallMs) {
        long nowMs = clock.getTimeMs();
        List<MemberProgress> blocked = listBlockedMembers();
        boolean waitForWorkers = blocked.stream().allMatch(this::isWaitingForWorkers);
        // If the members at the earliest shuffle step wait for responsive workers, those have sent their frames.
        List<NetworkPath> linkWaits =
                waitForWorkers && Arrays.stream(receiveTimesMs).allMatch(timeMs -> nowMs - timeMs < MAX_DELAY_MS)
                        ? listWaits(listEarliestMembers(blocked)).stream()
                                .filter(this::isBetweenHosts)
                                .toList()
                        : List.of();
        linksHealthyMs = linkWaits.isEmpty() ? nowMs : linksHealthyMs;
        // A member that the log has just answered only waits for its next request.
        List<NetworkPath> logWaits =
                listWaits(blocked.stream()
                                .filter(member -> member.stalledMs() >= MAX_DELAY_MS)
                                .toList())
                        .stream()
                        .filter(wait -> isLogNode(wait.targetId()))
                        .toList();
        if (stallMs < (waitsForSaturatedNode(blocked) ? START_TIMEOUT_MS : scaleTimeoutMs())) {
            return null;
        } else if (nowMs - linksHealthyMs > MAX_DELAY_MS) {
            // Members report at different instants, so only a wait that lasts is evidence.
            stalledPathListener.accept(linkWaits);
            return null;
        } else if (!logWaits.isEmpty()) {
            handleLogWaits(logWaits, stallMs);
            return null;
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
                .orElse(null);
        if (workerId == null) {
            // Packet loss looks the same, and the end at fault may be the one that waits.
            List<MemberProgress> earliest = listEarliestMembers(blocked);
            workerId = countAwaitedNodes(earliest).findMostVotedNode();
            if (workerId == null
                    || !diagnoseWaits(listWaits(earliest))
                    || (isLogNode(workerId) && brokenPaths.isStillUnreachable(workerId))) {
                return null;
            }
        }
        return excludeWorker(workerId, "blocked the job for " + stallMs + " ms");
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

    /** If most workers wait for several log nodes, the log is probably overloaded, and only a failed check is evidence. */
    private void handleLogWaits(List<NetworkPath> waits, long stallMs) {
        long waitingCount = waits.stream().map(NetworkPath::workerId).distinct().count();
        // A worker that the log has left without an answer before counts as waiting too.
        waitingCount += membership.getWorkers().stream()
                .filter(worker -> brokenPaths.findBlame(List.of(worker.getNodeId())) != null)
                .count();
        boolean isOverloaded =
                waits.stream().map(NetworkPath::targetId).distinct().count() > 1
                        && 2 * waitingCount > membership.getWorkers().size();
        if (!isOverloaded || stallMs >= START_TIMEOUT_MS) {
            timerStartMs = clock.getTimeMs();
            brokenPaths.recordLogTimeouts(waits);
        } else {
            diagnoseWaits(waits);
        }
    }

    /** Starts a diagnosis, unless one is recent. Returns whether that has ended. */
    private boolean diagnoseWaits(List<NetworkPath> waits) {
        if (clock.getTimeMs() >= nextDiagnosisMs) {
            nextDiagnosisMs = clock.getTimeMs() + STALL_TIMEOUT_MS;
            diagnosing = true;
            brokenPaths.checkSuspectPaths(waits, () -> diagnosing = false);
        }
        return !diagnosing;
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

    private List<NetworkPath> listWaits(List<MemberProgress> members) {
        return members.stream()
                .flatMap(member ->
                        member.waitingFor().stream().map(nodeId -> new NetworkPath(getWorkerId(member), nodeId)))
                .distinct()
                .toList();
    }

    private static VoteCounter countAwaitedNodes(List<MemberProgress> members) {
        VoteCounter votes = new VoteCounter();
        members.forEach(member -> member.waitingFor()
                .forEach(nodeId ->
                        votes.addVotes(nodeId, 1.0 / member.waitingFor().size())));
        return votes;
    }

    private boolean isBetweenHosts(NetworkPath wait) {
        WorkerSession waiting = membership.findLiveWorker(wait.workerId());
        WorkerSession awaited = membership.findLiveWorker(wait.targetId());
        return waiting != null && awaited != null && !waiting.getHost().equals(awaited.getHost());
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

    private AttemptFailure excludeWorker(String workerId, String cause) {
        membership.getExclusions().recordFault(workerId, Exclusions.Fault.BLOCKING, cause, timerStartMs);
        // The node that most members wait for may be a log node.
        String subject = driver.getWorkerIds().contains(workerId) || !isLogNode(workerId)
                ? StatusText.formatWorker(workerId)
                : "log node " + workerId;
        return new AttemptFailure(workerId, subject + " " + cause, false);
    }

    private String getWorkerId(MemberProgress member) {
        return driver.getGroup().members().get(member.memberIndex()).workerId();
    }
}
