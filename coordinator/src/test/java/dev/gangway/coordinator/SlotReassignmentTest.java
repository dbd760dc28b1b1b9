package dev.gangway.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.gangway.coordinator.fixtures.JobSpecs;
import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.protocol.admin.AdminJson;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.JobSpec;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two jobs of parallelism 4 fill all slots, and share no worker. */
class SlotReassignmentTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 1, 4, 1);

    /** The first job runs on worker-0 and worker-1, and the second on worker-2 to worker-5. */
    private void submitJobs(int minParallelism) {
        cluster.addWorker(12);
        cluster.runForMs(200);
        cluster.submitJob(createSpec("first", minParallelism));
        for (int index = 0; index < 4; index++) {
            cluster.addWorker(4);
        }
        cluster.runForMs(200);
        cluster.submitJob(createSpec("second", minParallelism));
        cluster.runForMs(20_000);
        assertGroups(List.of(4, 4), List.of(0L, 0L));
    }

    private static JobSpec createSpec(String name, int minParallelism) {
        ObjectMapper mapper = AdminJson.createMapper();
        ObjectNode spec = mapper.valueToTree(JobSpecs.createSpec(name, 4));
        return mapper.convertValue(spec.put("min_parallelism", minParallelism), JobSpec.class);
    }

    @Test
    void slotsThatAFailureFreesDoNotMoveAnotherJob() {
        submitJobs(4);
        cluster.getHost("worker-2").killProcess();
        cluster.runForMs(40_000);

        assertThat(cluster.getJob("second").state()).isEqualTo(JobState.WAITING_FOR_SLOTS);
        assertThat(cluster.getJob("first").restartCount()).isZero();
    }

    @Test
    void failureRestartsOnlyTheJobThatHadATaskThere() {
        submitJobs(2);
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
        submitJobs(2);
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
