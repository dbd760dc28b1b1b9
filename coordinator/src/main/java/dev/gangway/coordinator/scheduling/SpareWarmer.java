package dev.gangway.coordinator.scheduling;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.execution.Execution;
import dev.gangway.coordinator.execution.JobExecutor;
import dev.gangway.coordinator.membership.Membership;
import dev.gangway.coordinator.membership.WorkerSession;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.control.CoordinatorMessage;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;

/** Has each worker without tasks compile a running job's code, before a restart needs it. They take turns. */
public final class SpareWarmer {
    private static final long INTERVAL_MS = 2_000;

    private final MetadataStore store;
    private final Membership membership;
    private final JobExecutor executor;
    private final Set<WorkerSession> instructedSessions = new HashSet<>();

    public SpareWarmer(MetadataStore store, Membership membership, JobExecutor executor) {
        this.store = store;
        this.membership = membership;
        this.executor = executor;
    }

    public void start(LeaderClock clock) {
        clock.schedulePeriodicTask(
                INTERVAL_MS,
                () -> store.getCommitted().getCopies().stream()
                        .filter(job -> job.state() == JobState.RUNNING)
                        .map(executor::findExecution)
                        .filter(Objects::nonNull)
                        .filter(execution -> execution.getDriver().getMetrics().hasInput())
                        .findFirst()
                        .ifPresent(this::warmNextWorker));
    }

    private void warmNextWorker(Execution execution) {
        instructedSessions.retainAll(new HashSet<>(membership.getWorkers()));
        for (WorkerSession session : membership.getWorkers()) {
            if (session.isAlive() && session.getHeldAttempts().isEmpty() && instructedSessions.add(session)) {
                session.sendMessage(
                        new CoordinatorMessage.WarmUp(execution.getDriver().buildCurrentDeployment()));
                return;
            }
        }
    }
}
