package dev.gangway.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.protocol.admin.JobStatus;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two jobs of parallelism 4 and minimum 2 fill all slots, and share no worker. */
class SlotReassignmentTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 1, 4, 1);

    @BeforeEach
    void submitJobs() {
        cluster.addWorker(12);
        cluster.runForMs(200);
        cluster.submitJob("first", 4);
        for (int index = 0; index < 4; index++) {
            cluster.addWorker(4);
        }
        cluster.runForMs(200);
        cluster.submitJob("second", 4);
        cluster.runForMs(20_000);
        assertGroups(List.of(4, 4), List.of(0L, 0L));
    }

    @Test
    void failureRestartsOnlyTheJobThatHadATaskThere() {
        cluster.getHost("worker-0").killProcess();
        cluster.runForMs(40_000);
        assertThat(cluster.getJob("first").parallelism()).isEqualTo(3);
        assertThat(cluster.getJob("second").restartCount()).isZero();

        cluster.addWorker(4);
        cluster.runForMs(40_000);
        assertThat(cluster.getJob("first").parallelism()).isEqualTo(4);
        assertThat(cluster.getJob("second").restartCount()).isZero();
    }

    @Test
    void minimumTakesTheOtherJobsSlotsInOneStep() {
        cluster.getHost("worker-1").killProcess();
        cluster.runForMs(40_000);

        assertGroups(List.of(3, 2), List.of(1L, 1L));
    }

    private void assertGroups(List<Integer> expectedParallelisms, List<Long> expectedRestartCounts) {
        List<JobStatus> jobs = List.of(cluster.getJob("first"), cluster.getJob("second"));
        assertThat(jobs).extracting(JobStatus::parallelism).isEqualTo(expectedParallelisms);
        assertThat(jobs).extracting(JobStatus::restartCount).isEqualTo(expectedRestartCounts);
    }
}
