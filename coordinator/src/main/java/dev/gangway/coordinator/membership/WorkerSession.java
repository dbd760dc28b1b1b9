package dev.gangway.coordinator.membership;

import dev.gangway.protocol.admin.LookupCounts;
import dev.gangway.protocol.control.NodeMessage;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A worker's session, with the attempts that the worker holds. */
public final class WorkerSession extends Session {
    /** The job id of an attempt that the worker reported at registration. */
    public static final long UNKNOWN_JOB = 0;

    /**
     * An attempt on the worker.
     *
     * @param stopped whether it was aborted and only its state is kept
     */
    public record AssignedAttempt(long jobId, boolean stopped) {}

    /** The unread records of a member above which it has a backlog. */
    private static final long MAX_STEADY_LAG = 10_000;

    private final NodeMessage.RegisterWorker registration;
    private final Map<Long, AssignedAttempt> assignedAttempts = new TreeMap<>();
    /** Of the longest pass since the last sample. */
    private long passMs;

    private long lastBacklogMs = Long.MIN_VALUE;
    private @Nullable LookupCounts lookupCounts;

    WorkerSession(NodeConnection connection, NodeMessage.RegisterWorker registration, long nowMs) {
        super(connection, registration.nodeId(), registration.incarnation(), registration.host(), nowMs);
        this.registration = registration;
        registration
                .attempts()
                .forEach(attempt -> assignedAttempts.put(attempt, new AssignedAttempt(UNKNOWN_JOB, false)));
    }

    public NodeMessage.RegisterWorker getRegistration() {
        return registration;
    }

    /** By attempt number. The caller records here what it tells the worker. */
    public Map<Long, AssignedAttempt> getAssignedAttempts() {
        return assignedAttempts;
    }

    /** Whether it has sent nothing since it missed the deadline of an admission's probe. */
    public boolean hasMissedProbe() {
        return getLiveness().missedProbeMs > getLiveness().lastReceivedMs;
    }

    public @Nullable LookupCounts getLookupCounts() {
        return lookupCounts;
    }

    public void setLookupCounts(LookupCounts counts) {
        lookupCounts = counts;
    }

    void recordHeartbeat(NodeMessage.WorkerHeartbeat heartbeat, long nowMs) {
        for (NodeMessage.MemberProgress member : heartbeat.members()) {
            passMs = Math.max(passMs, member.passMs());
            if (member.restoring()
                    || (member.metrics() != null && member.metrics().inputLag() > MAX_STEADY_LAG)) {
                lastBacklogMs = nowMs;
            }
        }
    }

    boolean hadBacklogSince(long startMs) {
        return lastBacklogMs >= startMs;
    }

    /** A pass has a bounded size and includes no wait, so its time depends on the worker and not on its load. */
    void sampleWorkDelay() {
        setWorkDelayMs(passMs);
        passMs = 0;
    }

    @Override
    boolean isIdle() {
        return assignedAttempts.isEmpty();
    }

    @Override
    boolean isBusy() {
        for (AssignedAttempt attempt : assignedAttempts.values()) {
            if (!attempt.stopped()) {
                return true;
            }
        }
        return false;
    }
}
