package dev.gangway.coordinator.execution;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.Session;
import dev.gangway.coordinator.membership.WorkerSession;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.TaskGroup;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.control.CoordinatorMessage;
import dev.gangway.protocol.control.NodeMessage;
import dev.gangway.protocol.job.Watermarks;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the sources and the shuffle of a planned attempt while the current one still writes the rows.
 *
 * <ol>
 *   <li>The target's members prepare for a watermark in the near future. When all have, their sources push the records from it on.
 *   <li>The current attempt runs on, but commits no later watermark.
 *   <li>When it has committed that one and all members have caught up, the move begins its attempt. That is an ordinary restart,
 *       whose members already have their connections and input.
 * </ol>
 *
 * <p>Nothing is stored, and an overlap writes nothing. So after a timeout or any other restart, the job continues as if there had
 * been none. See journal/decisions/overlap.md.
 */
final class Overlap {
    private static final Logger LOG = LoggerFactory.getLogger(Overlap.class);

    /** From the last requested epoch to the watermark. New readers need it to reach the log's end and to compile their code. */
    static final long LEAD_MS = 1_000;

    /** A job whose rows are later is stalled or catching up, so its watermark does not follow the clock. */
    static final long MAX_LAG_MS = 2_000;

    /** An excluded worker that delays the rows by more costs more in {@link #LEAD_MS} than an ordinary restart does. */
    static final long MAX_URGENT_LAG_MS = 600;

    /** The commits then lag too little for the job to count as catching up. */
    private static final long TIMEOUT_MS = 2_000;

    /** After a timeout, the commits catch up before the restart, which replays the rest. */
    private static final long FALLBACK_DELAY_MS = 250;

    /** A later move to the same target gets a new overlap. */
    private static final long EXPIRY_MS = 5_000;

    private final LeaderClock clock;
    private final Membership membership;
    private final TaskGroup target;
    private final Deployment deployment;
    private final Runnable progressListener;
    private final long startMs;
    private final BitSet preparedMembers = new BitSet();
    private final BitSet caughtUpMembers = new BitSet();

    /** Sends {@code deployment} to the workers of {@code target}. {@code progressListener} runs when the move may be due. */
    Overlap(
            LeaderClock clock,
            Membership membership,
            TaskGroup target,
            Deployment deployment,
            Runnable progressListener) {
        this.clock = clock;
        this.membership = membership;
        this.target = target;
        this.deployment = deployment;
        this.progressListener = progressListener;
        startMs = clock.getTimeMs();
        var assigned = new WorkerSession.AssignedAttempt(deployment.jobId(), false);
        listSessions()
                .forEach(session ->
                        session.getAssignedAttempts().put(deployment.base().attempt(), assigned));
        Session.broadcastMessage(listSessions(), new CoordinatorMessage.PrepareOverlap(deployment));
    }

    /** Null once a move needs a new overlap. */
    @Nullable
    TaskGroup findTarget() {
        return getAgeMs() < EXPIRY_MS ? target : null;
    }

    /** The highest watermark that the current attempt may commit. */
    long findMaxWatermark() {
        return getAgeMs() < TIMEOUT_MS ? deployment.base().watermark() : Watermarks.MAX;
    }

    /** Whether the move should begin its attempt now, with this overlap or without. */
    boolean permitsRestart(Job job) {
        return isCompleteAt(job.findCommittedEpoch().watermark()) || getAgeMs() >= TIMEOUT_MS + FALLBACK_DELAY_MS;
    }

    /** The id for {@link CoordinatorMessage.Prepare}; 0 unless the sources and the shuffle are exactly those of {@code next}. */
    long findContinuedId(TaskGroup group, Deployment next) {
        boolean matches = isCompleteAt(next.base().watermark())
                && group.equals(target)
                && next.spec().equals(deployment.spec())
                && next.bounds().equals(deployment.bounds())
                && next.fence() == deployment.fence();
        LOG.info(
                "Job {} attempt={} {} the overlap of {} ms, in which {} of {} members have caught up",
                next.spec().name(),
                next.attempt(),
                matches ? "continues" : "discards",
                getAgeMs(),
                caughtUpMembers.cardinality(),
                target.members().size());
        return matches ? deployment.attempt() : 0;
    }

    void handleProgress(Session session, NodeMessage.OverlapProgress report) {
        int index = report.memberIndex();
        BitSet members = report.caughtUp() ? caughtUpMembers : preparedMembers;
        if (report.attempt() != deployment.attempt()
                || index < 0
                || index >= target.members().size()
                || !target.members().get(index).workerId().equals(session.getNodeId())
                || members.get(index)) {
            return;
        }
        members.set(index);
        if (hasAllMembers(members) && report.caughtUp()) {
            clock.scheduleNs(0, progressListener);
        } else if (hasAllMembers(members)) {
            Session.broadcastMessage(
                    listSessions(), new CoordinatorMessage.StartOverlap(deployment.jobId(), deployment.attempt()));
        }
    }

    void handleProposedCommit(long watermark) {
        if (isCompleteAt(watermark)) {
            clock.scheduleNs(0, progressListener);
        }
    }

    private boolean isCompleteAt(long committedWatermark) {
        return committedWatermark == deployment.base().watermark()
                && hasAllMembers(caughtUpMembers)
                && getAgeMs() < TIMEOUT_MS + FALLBACK_DELAY_MS;
    }

    private boolean hasAllMembers(BitSet members) {
        return members.cardinality() == target.members().size();
    }

    private long getAgeMs() {
        return clock.getTimeMs() - startMs;
    }

    private List<WorkerSession> listSessions() {
        Set<String> workerIds = target.countTasksByWorker().keySet();
        return membership.getWorkers().stream()
                .filter(session -> workerIds.contains(session.getNodeId()))
                .toList();
    }
}
