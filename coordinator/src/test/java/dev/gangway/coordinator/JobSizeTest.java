package dev.gangway.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.fixtures.JobSpecs;
import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.job.JobSpec;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All jobs must fit into the one frame that carries them to a log node. */
class JobSizeTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 4, 4, 3);

    @Test
    void definitionBeyondTheTotalIsRefusedAndOthersStayManageable() {
        cluster.submitJob(createLargeSpec("first"));

        SimulatedCluster.assertRefused(
                () -> cluster.submitJob(createLargeSpec("second")), AdminError.Kind.INVALID, "limit of 16 MiB");

        assertThat(cluster.changeJob("first", AdminService::cancelJob).state()).isEqualTo(JobState.CANCELED);
    }

    private static JobSpec createLargeSpec(String name) {
        JobSpec.Window window = new JobSpec.Window(
                1, "k".repeat(9 << 20), List.of(60_000L), List.of("count"), 100, JobSpec.Emit.ON_EVENT, name + "-rows");
        return JobSpecs.createSpec(name, 1, List.of(window));
    }

    @Test
    void jobWhoseCheckpointsExceedTheFrameFailsAndTheClusterContinues() {
        cluster.submitJob("large", 1);

        cluster.behavior.checkpointBytes = (48 << 20) / SimulatedCluster.INPUT_PARTITION_COUNT;
        cluster.waitUntil(() -> cluster.getJob("large").state() == JobState.FAILED, 1);
        cluster.behavior.checkpointBytes = 8;

        assertThat(cluster.getJob("large").reason()).contains("checkpoints", "limit of 44 MiB");
        cluster.submitJob("small", 1);
        cluster.waitUntilRunning("small", job -> true, 1);
    }
}
