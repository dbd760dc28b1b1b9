package dev.gangway.coordinator.lifecycle;

import dev.gangway.coordinator.metadata.ClusterVersionException;
import dev.gangway.coordinator.metadata.Job;
import dev.gangway.coordinator.metadata.MetadataStore;
import dev.gangway.coordinator.metadata.Transaction;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.JobState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proposes the steps that a supervisor takes for one job. A step that throws or is refused changes nothing, and fails
 * its job. It must not halt the process, since every later leader would take the same step. One that finds too few
 * nodes, or that needs the next cluster version, is only postponed.
 */
public final class JobSteps {
    private static final Logger LOG = LoggerFactory.getLogger(JobSteps.class);

    private record StepKey(long jobId, String name) {}

    private final MetadataStore store;

    /** The job's record after the step failed. The step is skipped until a command changes that record. */
    private final Map<StepKey, Job> jobsByFailedStep = new HashMap<>();

    private final Set<StepKey> stepsAwaitingVersion = new HashSet<>();

    public JobSteps(MetadataStore store) {
        this.store = store;
    }

    /** {@code jobId} is that of a first copy. {@code decision} returns null if no step is due. */
    public void proposeStep(
            long jobId, String name, Supplier<@Nullable Consumer<Transaction>> decision, Runnable onCommit) {
        StepKey key = new StepKey(jobId, name);
        Job job = store.getProposed().findJob(jobId);
        if (job == null || job.equals(jobsByFailedStep.get(key))) {
            return;
        }
        jobsByFailedStep.remove(key);
        try {
            Consumer<Transaction> step = decision.get();
            if (step != null) {
                Transaction transaction = store.beginTransaction();
                step.accept(transaction);
                store.proposeChanges(transaction.getChanges(), onCommit);
            }
        } catch (ClusterVersionException e) {
            if (stepsAwaitingVersion.add(key)) {
                LOG.warn("Step '{}' of job {} waits: {}", name, job.spec().name(), e.getMessage());
            }
        } catch (RuntimeException e) {
            if (e instanceof AdminException refusal && refusal.getError().kind() == AdminError.Kind.UNAVAILABLE) {
                return;
            }
            LOG.error("Step '{}' of job {} has failed", name, job.spec().name(), e);
            if (!job.state().hasEnded() && job.state() != JobState.FAILED) {
                Transaction transaction = store.beginTransaction();
                JobTransitions.stopJob(
                        transaction,
                        job,
                        JobState.FAILED,
                        "internal error in the coordinator's step '" + name + "': " + e);
                store.proposeChanges(transaction.getChanges());
            }
            jobsByFailedStep.put(key, store.getProposed().getJob(jobId));
        }
    }
}
