package dev.gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.Session;
import dev.gangway.coordinator.membership.WorkerSession;
import dev.gangway.coordinator.metadata.Change;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.TaskGroup;
import dev.gangway.coordinator.shard.ShardHealth;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.RestartPhases;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.ShardReport;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.CoordinatorMessage.CloseEpoch;
import dev.gangway.protocol.control.NodeMessage;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deploys one attempt and drives its epochs.
 *
 * <ol>
 *   <li>Send {@code Prepare} to every worker. When all have answered, send {@code Start}.
 *   <li>Send {@code CloseEpoch} at the rate of the {@link EpochPacer}, while the number of uncommitted epochs permits.
 *   <li>When every member has reported an epoch, propose its commit at once. The attempt's first commit also waits
 *       until every shard of the job has replicated the attempt's fence.
 * </ol>
 *
 * <p>A new leader creates a driver for the running attempt. Workers repeat their reports when they register, and the
 * driver repeats its commands, so it continues where the former leader stopped.
 */
public final class AttemptDriver {
    private static final Logger LOG = LoggerFactory.getLogger(AttemptDriver.class);

    private final LeaderClock clock;
    private final MetadataStore store;
    private final Membership membership;
    private final ShardHealth health;
    private final Consumer<Change.CommitEpoch> committer;
    private final Deployment deployment;
    private final TaskGroup group;
    private final Map<String, Long> incarnations = new LinkedHashMap<>();
    private final Set<String> unpreparedWorkers = new LinkedHashSet<>();
    private final Set<Integer> unfencedShardIds = new TreeSet<>();
    private final EpochCollector collector;
    private final AttemptMetrics metrics;
    private final EpochPacer pacer;
    private final RestartTimer restartTimer;
    private long committedEpoch;
    private long closedEpoch;
    private long nextCloseNs;
    private boolean closeOverdue;
    private boolean committedSinceCheck;
    private boolean stopped;

    AttemptDriver(
            LeaderClock clock,
            MetadataStore store,
            Membership membership,
            Job job,
            long fixedEpochIntervalMs,
            Consumer<Change.CommitEpoch> committer) {
        this.clock = clock;
        this.store = store;
        this.membership = membership;
        this.committer = committer;
        health = new ShardHealth(membership);
        group = requireNonNull(job.findActiveGroup());

        deployment = Deployments.buildDeployment(job, store.getCommitted().getTopologyVersion());
        pacer = new EpochPacer(
                deployment.members().stream()
                        .map(member -> member.address().host())
                        .toList(),
                fixedEpochIntervalMs);
        group.members().forEach(member -> incarnations.put(member.workerId(), member.incarnation()));
        collector = new EpochCollector(job, group.members().size());
        metrics = new AttemptMetrics(clock, deployment, pacer);
        restartTimer = new RestartTimer(clock, job);

        committedEpoch = job.committed().epoch();
        closedEpoch = committedEpoch;
        if (job.state() == JobState.RECOVERING) {
            unpreparedWorkers.addAll(incarnations.keySet());
            unfencedShardIds.addAll(job.definition().listShardIds());
        }
    }

    public long getAttempt() {
        return deployment.attempt();
    }

    public TaskGroup getGroup() {
        return group;
    }

    public AttemptMetrics getMetrics() {
        return metrics;
    }

    /** Whether every worker has prepared, and so has been told to start. */
    public boolean isStarted() {
        return unpreparedWorkers.isEmpty();
    }

    public Set<String> getUnpreparedWorkers() {
        return Collections.unmodifiableSet(unpreparedWorkers);
    }

    public Set<Integer> getUnfencedShardIds() {
        return Collections.unmodifiableSet(unfencedShardIds);
    }

    /** The deployment with the job's last commit as its base. */
    public Deployment buildCurrentDeployment() {
        Metadata metadata = store.getCommitted();
        return Deployments.buildDeployment(metadata.getJob(deployment.jobId()), metadata.getTopologyVersion());
    }

    /** Whether this process of the worker has tasks of the attempt. */
    public boolean hasWorker(Session session) {
        Long incarnation = incarnations.get(session.getNodeId());
        return incarnation != null && incarnation == session.getIncarnation();
    }

    /** The open sessions of the group's workers. */
    public List<WorkerSession> listSessions() {
        return membership.getWorkers().stream().filter(this::hasWorker).toList();
    }

    long getJobId() {
        return deployment.jobId();
    }

    Set<String> getWorkerIds() {
        return incarnations.keySet();
    }

    EpochCollector getCollector() {
        return collector;
    }

    /** Whether members owe reports, rather than wait for this coordinator. */
    boolean isWaitingForReports() {
        return closedEpoch > collector.getCompleteEpoch();
    }

    boolean isMember(Session session, int memberIndex) {
        return memberIndex >= 0
                && memberIndex < group.members().size()
                && group.members().get(memberIndex).workerId().equals(session.getNodeId());
    }

    void start() {
        instructWorkers(listSessions());
        if (isStarted()) {
            startEpochs();
        }
    }

    void stop() {
        stopped = true;
    }

    /** Sends what the attempt expects of these workers now. */
    void instructWorkers(List<WorkerSession> sessions) {
        for (WorkerSession session : sessions) {
            Map<Long, WorkerSession.HeldAttempt> held = session.getHeldAttempts();
            held.values().removeIf(attempt -> attempt.jobId() == deployment.jobId());
            held.put(getAttempt(), new WorkerSession.HeldAttempt(deployment.jobId(), false));
        }
        if (isStarted()) {
            Session.broadcastMessage(sessions, new CoordinatorMessage.Start(getAttempt()));
            Session.broadcastMessage(sessions, new CloseEpoch(getAttempt(), closedEpoch, committedEpoch));
        } else {
            Session.broadcastMessage(sessions, new CoordinatorMessage.Prepare(deployment));
        }
    }

    void handlePrepared(Session session) {
        if (unpreparedWorkers.remove(session.getNodeId()) && isStarted() && !stopped) {
            restartTimer.recordPrepared();
            Session.broadcastMessage(listSessions(), new CoordinatorMessage.Start(getAttempt()));
            startEpochs();
            LOG.info(
                    "Job {} started attempt={} on {} workers",
                    deployment.spec().name(),
                    getAttempt(),
                    incarnations.size());
        }
    }

    void handleRestored() {
        restartTimer.recordRestored();
    }

    /** Returns the invariant that {@code report} violates, or null. */
    @Nullable
    String handleReport(Session session, NodeMessage.EpochPrepared report) {
        if (!isMember(session, report.memberIndex())) {
            return "memberIndex=" + report.memberIndex() + " is not on this worker";
        }
        long completeEpoch = collector.getCompleteEpoch();
        String violation = collector.addReport(report);
        if (violation == null) {
            // A former leader may have closed the epoch.
            closedEpoch = Math.max(closedEpoch, report.epoch());
            handlePrepared(session);
        }
        if (collector.getCompleteEpoch() > completeEpoch) {
            metrics.recordLastReport(report);
            commitCompleteEpoch();
        }
        return violation;
    }

    /** Called after each report that completes an epoch, and after each heartbeat of a log node. */
    void commitCompleteEpoch() {
        if (unfencedShardIds.removeIf(this::isFenced)) {
            restartTimer.recordFenced();
        }
        if (!stopped && unfencedShardIds.isEmpty() && collector.hasCommit()) {
            committer.accept(collector.takeCommit(clock.getWallClockMs()));
        }
    }

    void handleCommit(Job job) {
        committedEpoch = job.committed().epoch();
        committedSinceCheck = true;
        metrics.recordCommit(job);
        if (closeOverdue) {
            closeNextEpoch();
        }
        RestartPhases phases = restartTimer.recordCommit(job);
        if (phases != null) {
            clock.scheduleNs(0, () -> publishPhases(phases));
        }
    }

    /** Returns whether an epoch was committed since the last call. */
    boolean resetCommitFlag() {
        boolean committed = committedSinceCheck;
        committedSinceCheck = false;
        return committed;
    }

    private void publishPhases(RestartPhases phases) {
        LOG.info(
                "Job {} restarted as attempt={}; phases in ms: {}",
                deployment.spec().name(),
                getAttempt(),
                phases.formatDurations());
        Job job = store.getProposed().findJob(getJobId());
        if (job != null && job.attempt().number() == getAttempt()) {
            store.proposeChanges(List.of(new Change.RecordRestartPhases(getJobId(), phases)));
        }
    }

    private boolean isFenced(int shardId) {
        ShardReport report = health.findServingReport(store.getCommitted().getShard(shardId));
        return report != null && report.fencedAttempt() == getAttempt();
    }

    private void startEpochs() {
        nextCloseNs = clock.getNanoTime();
        handleEpochTimer();
    }

    private void handleEpochTimer() {
        if (stopped) {
            return;
        }
        closeNextEpoch();
        long nowNs = clock.getNanoTime();
        long intervalNs = pacer.getIntervalNs();
        nextCloseNs += intervalNs;
        if (nextCloseNs - nowNs < intervalNs / 2) {
            nextCloseNs = nowNs + intervalNs;
        }
        clock.scheduleNs(nextCloseNs - nowNs, this::handleEpochTimer);
    }

    private void closeNextEpoch() {
        closeOverdue = closedEpoch - committedEpoch >= CloseEpoch.MAX_UNCOMMITTED_EPOCHS;
        if (!closeOverdue && !stopped) {
            closedEpoch++;
            metrics.recordClose(closedEpoch);
            Session.broadcastMessage(listSessions(), new CloseEpoch(getAttempt(), closedEpoch, committedEpoch));
        }
    }
}
