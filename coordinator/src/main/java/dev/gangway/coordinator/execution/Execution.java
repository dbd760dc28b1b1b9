package dev.gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.BrokenPaths;
import dev.gangway.coordinator.membership.Exclusions;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.NetworkPath;
import dev.gangway.coordinator.membership.SlowNodeDetector;
import dev.gangway.coordinator.membership.WorkerSession;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.protocol.admin.StatusText;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.Watermarks;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One attempt with tasks: its {@link AttemptDriver}, and the decision that it has failed. */
public final class Execution {
    private static final Logger LOG = LoggerFactory.getLogger(Execution.class);
    /** Peers of a killed worker may report it before its own connection closes, and that close names the cause. */
    private static final long REPORT_DELAY_MS = 30;

    private static final long MAX_REPORT_DELAY_MS = 5_000;
    /** An attempt that fails sooner counts towards the restart backoff. */
    private static final long STABLE_PERIOD_MS = 10_000;

    private static final int MAX_REASON_LENGTH = 1_000;

    private final LeaderClock clock;
    private final MetadataStore store;
    private final Membership membership;
    private final AttemptDriver driver;
    private final StallDetector stalls;
    private final Runnable failureListener;
    private final long startMs;
    private final int earlierErrorCount;
    private final DrainTracker drain = new DrainTracker();
    private final VoteCounter suspects = new VoteCounter();
    /** The paths between the attempt's workers on which a connection has closed. */
    private final Set<NetworkPath> closedPaths = new LinkedHashSet<>();

    private @Nullable String reportedError;
    private @Nullable AttemptFailure failure;
    private boolean stopped;
    private boolean crashed;
    private boolean progressCheckScheduled;
    private long requiredStartMs = Watermarks.MAX;

    /** The committed watermark at the last exception in a task, of this execution or an earlier one. */
    private @Nullable Long crashWatermark;

    /** If the job's {@code previous} execution ended in an early error, its backoff carries over. */
    Execution(
            LeaderClock clock,
            MetadataStore store,
            Membership membership,
            AttemptDriver driver,
            @Nullable Execution previous,
            Runnable failureListener) {
        this.clock = clock;
        this.membership = membership;
        this.driver = driver;
        this.store = store;
        crashWatermark = previous == null ? null : previous.crashWatermark;
        earlierErrorCount = previous == null ? 0 : previous.countConsecutiveErrors();
        this.failureListener = failureListener;
        stalls = new StallDetector(clock, store, membership, driver, this::handleStalledPaths);
        startMs = clock.getTimeMs();
    }

    public AttemptDriver getDriver() {
        return driver;
    }

    /** Non-null once the attempt must be replaced. */
    public @Nullable AttemptFailure getFailure() {
        return failure;
    }

    /** The failure's cause, or the error that will end the attempt after its backoff. */
    public @Nullable String findError() {
        return failure != null ? failure.cause() : reportedError;
    }

    /** The lowest {@link NodeMessage.NeedEarlierStart#watermark} of the attempt, or {@link Watermarks#MAX}. */
    public long getRequiredStartMs() {
        return requiredStartMs;
    }

    public long getAgeMs() {
        return clock.getTimeMs() - startMs;
    }

    /** See {@link DrainTracker#isCatchingUp}. */
    public boolean isCatchingUp() {
        return drain.isCatchingUp(clock.getTimeMs());
    }

    public long countRestoringMembers() {
        return stalls.countRestoringMembers();
    }

    private int countConsecutiveErrors() {
        return reportedError == null || getAgeMs() > STABLE_PERIOD_MS ? 0 : Math.min(earlierErrorCount + 1, 16);
    }

    void start() {
        for (String workerId : driver.getWorkerIds()) {
            WorkerSession session = membership.findLiveWorker(workerId);
            if (session == null ? !membership.isAwaited(workerId) : !driver.hasWorker(session)) {
                failAttempt(new AttemptFailure(
                        workerId, StatusText.formatWorker(workerId) + " was lost during deployment", false));
                return;
            }
        }
        driver.startIfFenced();
    }

    void stop() {
        stopped = true;
        driver.stop();
    }

    /** The backlog of a backfill or a stage bootstrap delays no live row, so it protects no slow node. */
    void trackBacklog(long logTimeMs) {
        Job job = store.getCommitted().findJob(driver.getJobId());
        if (job == null
                || job.definition().parentId() != 0
                || job.spec().source().mode() == JobSpec.Mode.BACKFILL
                || job.findRowWatermark() <= 0) {
            return;
        }
        long watermark = job.findRowWatermark();
        long lagMs = logTimeMs - job.spec().source().maxOutOfOrdernessMs() - watermark;
        if (drain.recordBacklog(
                clock.getTimeMs(), watermark, lagMs, driver.getMetrics().countUnreadRecords())) {
            membership.getSlowNodes().recordDrain(driver.listSessions());
        }
    }

    void checkProgress() {
        AttemptFailure stall = findError() == null ? stalls.checkProgress() : null;
        if (stall != null) {
            failAttempt(stall);
        }
    }

    /** One check covers the reports that a member sends together. */
    private void scheduleProgressCheck() {
        if (!progressCheckScheduled) {
            progressCheckScheduled = true;
            clock.scheduleMs(REPORT_DELAY_MS, () -> {
                progressCheckScheduled = false;
                if (!stopped) {
                    checkProgress();
                }
            });
        }
    }

    void handleRegistration(WorkerSession session) {
        String workerId = session.getNodeId();
        if (!driver.getWorkerIds().contains(workerId) || failure != null) {
            return;
        }
        if (!driver.hasWorker(session)) {
            failAttempt(new AttemptFailure(workerId, StatusText.formatWorker(workerId) + " restarted", false));
        } else if (driver.isStarted() && !session.getAssignedAttempts().containsKey(driver.getAttempt())) {
            failAttempt(new AttemptFailure(
                    workerId, StatusText.formatWorker(workerId) + " no longer has its tasks", false));
        } else {
            driver.instructWorkers(List.of(session));
        }
    }

    void handleLoss(List<String> nodeIds, String cause) {
        List<String> lost =
                nodeIds.stream().filter(driver.getWorkerIds()::contains).toList();
        if (lost.isEmpty() || failure != null) {
            return;
        }
        String subject = StatusText.formatWorker(lost.get(0))
                + (lost.size() > 1 ? ", like " + StatusText.formatCount(lost.size() - 1, "other") + "," : "");
        // The loss of many workers at once says nothing about each of them.
        if (lost.size() == 1 || 4 * lost.size() <= driver.getWorkerIds().size()) {
            lost.forEach(
                    id -> membership.getExclusions().recordFault(id, Exclusions.Fault.LOST, "keeps failing", startMs));
        }
        failAttempt(new AttemptFailure(lost.get(0), subject + " " + cause, false));
    }

    /** A preload would last as long as the latency stays high, so the standby copies take over at once. */
    void handleSlowWorkers(List<String> workerIds) {
        workerIds.stream()
                .filter(driver.getWorkerIds()::contains)
                .findFirst()
                .ifPresent(id -> failAttempt(
                        new AttemptFailure(id, StatusText.formatWorker(id) + " " + SlowNodeDetector.CAUSE, false)));
    }

    void handleProgress(WorkerSession session, NodeMessage.MemberProgress progress) {
        if (driver.isMember(session, progress.memberIndex())) {
            stalls.recordProgress(progress);
            if (progress.metrics() != null) {
                driver.getMetrics().recordMetrics(progress.memberIndex(), progress.metrics());
            }
        }
    }

    void handleReport(WorkerSession session, NodeMessage.AttemptReport report) {
        if (report instanceof NodeMessage.AttemptFailed error) {
            handleError(session, error);
        } else if (report instanceof NodeMessage.TaskCrashed crash) {
            handleCrash(session, crash);
        } else if (failure != null) {
            return;
        } else if (report instanceof NodeMessage.EpochPrepared epoch) {
            String violation = driver.handleReport(session, epoch);
            if (violation != null) {
                LOG.error("Invalid report of worker {}: {}", session.getNodeId(), violation);
                driver.stop();
                handleError(session, new NodeMessage.AttemptFailed(report.attempt(), violation, null, false));
            }
        } else if (report instanceof NodeMessage.Unreachable unreachable) {
            stalls.recordUnreachable(session.getNodeId(), unreachable.nodeId());
            scheduleProgressCheck();
        } else if (report instanceof NodeMessage.NeedEarlierStart request) {
            requiredStartMs = Math.min(requiredStartMs, request.watermark());
        } else if (report instanceof NodeMessage.InputArrived) {
            driver.handleInputArrived();
        } else if (report instanceof NodeMessage.Restored) {
            driver.handleRestored(session);
        } else {
            driver.handlePrepared(session);
        }
    }

    /** The job is the cause, so no worker is suspected. It fails if it has committed nothing since its last crash. */
    private void handleCrash(WorkerSession session, NodeMessage.TaskCrashed crash) {
        Job job = store.getCommitted().findJob(driver.getJobId());
        if (job != null && !crashed) {
            crashed = true;
            long watermark = job.findCommittedEpoch().watermark();
            boolean repeated = crashWatermark != null && crashWatermark == watermark;
            crashWatermark = watermark;
            String cause = describeCause(session, "internal error: " + crash.exception());
            failAttempt(new AttemptFailure(null, cause, repeated));
        }
    }

    private static String describeCause(WorkerSession session, String reason) {
        // A cut within a surrogate pair would leave a string that cannot be stored.
        return StatusText.formatWorker(session.getNodeId()) + ": "
                + reason.codePoints()
                        .limit(MAX_REASON_LENGTH)
                        .mapToObj(Character::toString)
                        .collect(Collectors.joining());
    }

    private void handleError(WorkerSession session, NodeMessage.AttemptFailed error) {
        String workerId = session.getNodeId();
        String cause = describeCause(session, error.reason());
        if (error.fatal()) {
            failAttempt(new AttemptFailure(workerId, cause, true, error.outOfMemory()));
            return;
        }
        suspects.addVotes(workerId, 1);
        String peer = error.peer();
        if (peer != null && driver.getWorkerIds().contains(peer)) {
            if (!peer.equals(workerId)) {
                closedPaths.add(new NetworkPath(workerId, peer));
            }
            membership.stopAwaiting(peer, "lost its connection to " + workerId);
        }
        if (reportedError == null) {
            reportedError = cause;
            int doublingCount = getAgeMs() > STABLE_PERIOD_MS ? 0 : earlierErrorCount;
            clock.scheduleMs(
                    Math.min(MAX_REPORT_DELAY_MS, REPORT_DELAY_MS << doublingCount), () -> failForError(cause));
        }
    }

    private void failForError(String cause) {
        if (failure != null || stopped) {
            return;
        }
        if (closedPaths.isEmpty()) {
            String workerId = requireNonNull(suspects.findMostVotedNode());
            membership.getExclusions().recordFault(workerId, Exclusions.Fault.ERROR, cause, startMs);
            failAttempt(new AttemptFailure(workerId, cause, false));
        } else {
            failAfterDiagnosis(List.copyOf(closedPaths), cause);
        }
    }

    private void handleStalledPaths(List<NetworkPath> paths) {
        reportedError = StatusText.formatWorker(paths.get(0).workerId()) + " receives no frames from "
                + StatusText.formatWorker(paths.get(0).targetId());
        failAfterDiagnosis(paths, reportedError);
    }

    /** The next attempt then avoids the node at fault, if there is one. */
    private void failAfterDiagnosis(List<NetworkPath> paths, String cause) {
        membership.getBrokenPaths().recordFailedConnections(paths, startMs, () -> {
            BrokenPaths.Blame blame = membership.getBrokenPaths().findBlame(driver.getWorkerIds());
            if (!stopped) {
                failAttempt(
                        blame == null || blame.lastAttempt() < driver.getAttempt()
                                ? new AttemptFailure(paths.get(0).targetId(), cause, false)
                                : StallDetector.describeBlame(blame));
            }
        });
    }

    private void failAttempt(AttemptFailure newFailure) {
        if (failure == null || (newFailure.fatal() && !failure.fatal())) {
            failure = newFailure;
            driver.stop();
            failureListener.run();
        }
    }
}
