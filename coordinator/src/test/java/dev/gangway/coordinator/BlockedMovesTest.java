package dev.gangway.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.fixtures.JobSpecs;
import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.job.JobSpec;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A job that may stay unsteady for a long time delays no planned move of another. */
class BlockedMovesTest {
    private static final JobSpec ONE_WINDOW =
            JobSpecs.createSpec("job", 1, List.of(JobSpecs.createWindow(1, "job-cards")));

    private final SimulatedCluster cluster = new SimulatedCluster(1, 4, 100, 3);

    @BeforeEach
    void submitJobs() {
        cluster.submitJob(ONE_WINDOW);
        cluster.submitJob("other", 1);
        cluster.runForMs(500);
    }

    private String getWorkerId(String jobName) {
        return cluster.getJob(jobName).workers().get(0);
    }

    private void assertOtherJobLeavesADrainedWorker() {
        String workerId = getWorkerId("other");
        assertThat(cluster.getJob("job").workers()).doesNotContain(workerId);
        cluster.changeNode(workerId, AdminService::drainNode);
        cluster.runForMs(3_000);
        assertThat(cluster.getNode(workerId).safeToStop()).isTrue();
        assertThat(cluster.getJob("other").state()).isEqualTo(JobState.RUNNING);
    }

    @Test
    void jobThatWaitsForMemoryBlocksNoDrain() {
        cluster.getHost("worker-3").killProcess();
        cluster.runForMs(1_000);
        cluster.workers.get(getWorkerId("job")).exceedMemoryLimit();
        cluster.runForMs(500);

        assertOtherJobLeavesADrainedWorker();
        assertThat(cluster.getJob("job").reason()).contains("memory limit");
    }

    @Test
    void stalledBootstrapExcludesNoWorker() {
        cluster.behavior.bootstrapsBusy = true;
        cluster.updateJob(JobSpecs.createSpec("job", 1));

        cluster.runForMs(70_000);

        assertThat(cluster.getJob("job").recentRestarts())
                .noneMatch(restart -> restart.cause().contains("blocked the job"));
    }

    @Test
    void bootstrapOfARemovedStageBlocksNoDrain() {
        cluster.behavior.bootstrapsPaused = true;
        cluster.updateJob(JobSpecs.createSpec("job", 1));
        cluster.runForMs(5_000);
        cluster.updateJob(ONE_WINDOW);

        assertOtherJobLeavesADrainedWorker();
        assertThat(cluster.getJob("job").coverage())
                .anyMatch(limit -> limit.detail().contains("by its former definition"));
    }
}
