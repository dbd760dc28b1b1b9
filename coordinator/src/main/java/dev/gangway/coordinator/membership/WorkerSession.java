package dev.gangway.coordinator.membership;

import dev.gangway.protocol.control.NodeMessage;
import java.util.Map;
import java.util.TreeMap;

/** A worker's session, with the attempts that the worker holds. */
public final class WorkerSession extends Session {
    /** The job id of an attempt that the worker reported at registration. */
    public static final long UNKNOWN_JOB = 0;

    /**
     * An attempt on the worker.
     *
     * @param stopped whether it was aborted and only its state is kept
     */
    public record HeldAttempt(long jobId, boolean stopped) {}

    private final NodeMessage.RegisterWorker registration;
    private final Map<Long, HeldAttempt> heldAttempts = new TreeMap<>();

    WorkerSession(NodeConnection connection, NodeMessage.RegisterWorker registration, long nowMs) {
        super(connection, registration.nodeId(), registration.incarnation(), registration.host(), nowMs);
        this.registration = registration;
        registration.attempts().forEach(attempt -> heldAttempts.put(attempt, new HeldAttempt(UNKNOWN_JOB, false)));
    }

    public NodeMessage.RegisterWorker getRegistration() {
        return registration;
    }

    /** By attempt number. The caller records here what it tells the worker. */
    public Map<Long, HeldAttempt> getHeldAttempts() {
        return heldAttempts;
    }

    @Override
    boolean isIdle() {
        return heldAttempts.isEmpty();
    }

    @Override
    boolean isBusy() {
        for (HeldAttempt attempt : heldAttempts.values()) {
            if (!attempt.stopped()) {
                return true;
            }
        }
        return false;
    }
}
