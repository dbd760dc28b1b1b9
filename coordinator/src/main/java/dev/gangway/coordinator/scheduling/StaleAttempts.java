package dev.gangway.coordinator.scheduling;

import static java.util.Objects.requireNonNull;

import dev.gangway.coordinator.membership.WorkerSession;
import dev.gangway.coordinator.membership.WorkerSession.AssignedAttempt;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.Metadata;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.control.CoordinatorMessage;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Aborts the attempts that a worker has and no longer needs. */
final class StaleAttempts {
    private StaleAttempts() {}

    /**
     * {@code needsWorker} tells whether the job's current attempt has tasks or a preload on this worker. Such a worker
     * keeps an older attempt too: its successor failed before it was deployed, and the next one needs the state.
     */
    static void abortStaleAttempts(WorkerSession session, Metadata metadata, Predicate<Job> needsWorker) {
        Map<Long, AssignedAttempt> assignedAttempts = session.getAssignedAttempts();
        for (long attempt : List.copyOf(assignedAttempts.keySet())) {
            // A later attempt means that this leader has been deposed without knowing it.
            if (attempt > metadata.getLastAttempt()) {
                continue;
            }
            AssignedAttempt assigned = requireNonNull(assignedAttempts.get(attempt));
            Job job = findJob(metadata, attempt, assigned);
            if (job != null
                    && job.state() == JobState.SUSPENDED
                    && job.attempt().group() != null) {
                assignedAttempts.put(attempt, new AssignedAttempt(job.id(), true));
                session.sendMessage(new CoordinatorMessage.Abort(attempt, true, true));
            } else if (job != null
                    && job.state() == JobState.WAITING_FOR_SLOTS
                    && metadata.findActiveCopy(job) == null) {
                // The state of a waiting copy gets outdated while the other copy runs.
                if (!assigned.stopped()) {
                    assignedAttempts.put(attempt, new AssignedAttempt(job.id(), true));
                    session.sendMessage(new CoordinatorMessage.Abort(attempt, true, false));
                }
            } else if (job == null || !needsWorker.test(job)) {
                assignedAttempts.remove(attempt);
                session.sendMessage(new CoordinatorMessage.Abort(attempt, false, false));
            }
        }
    }

    private static @Nullable Job findJob(Metadata metadata, long attempt, AssignedAttempt assigned) {
        if (assigned.jobId() != WorkerSession.UNKNOWN_JOB) {
            return metadata.findJob(assigned.jobId());
        }
        return metadata.getCopiesAndBootstraps().stream()
                .filter(job -> job.attempt().groupAttempt() == attempt)
                .findFirst()
                .orElse(null);
    }
}
