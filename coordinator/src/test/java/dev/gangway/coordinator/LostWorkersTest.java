package dev.gangway.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.JobState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LostWorkersTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 3, 100, 3);

    @Test
    void stateThatDoesNotFitOnTheSurvivorIsRestoredWhenWorkersReturn() {
        assertThat(cluster.submitJob("job", 3).workers()).hasSize(3);
        cluster.behavior.hungWorker = "worker-0";
        cluster.behavior.restoring = true;
        cluster.getHost("worker-1").killProcess();
        cluster.getHost("worker-2").killProcess();
        cluster.runForMs(3_000);
        assertThat(cluster.getJob("job").workers()).containsExactly("worker-0");

        cluster.workers.get("worker-0").exceedMemoryLimit();
        cluster.runForMs(2_000);
        cluster.behavior.hungWorker = null;
        assertThat(cluster.getJob("job").state()).isEqualTo(JobState.RECOVERING);
        assertThat(cluster.getJob("job").reason()).contains("memory limit");
        cluster.addWorker(100);
        cluster.addWorker(100);

        assertThat(cluster.waitUntilRunning("job", job -> true, 10).workers()).hasSize(3);
        cluster.workers.get("worker-0").exceedMemoryLimit();
        cluster.runForMs(1_000);
        assertThat(cluster.getJob("job").state()).isEqualTo(JobState.FAILED);
    }

    /** Epochs commit while the windows are still being restored, so a commit does not show that the state fits. */
    @Test
    void stateThatStopsFittingOnTheSurvivorsAfterACommitIsRestored() {
        cluster.submitJob("job", 3);
        cluster.runForMs(1_000);
        cluster.getHost("worker-2").killProcess();
        cluster.runForMs(3_000);
        assertThat(cluster.getJob("job").state()).isEqualTo(JobState.RUNNING);

        cluster.workers.get("worker-0").exceedMemoryLimit();
        cluster.runForMs(2_000);
        cluster.getHost("worker-2").restartProcess();
        cluster.runForMs(15_000);

        assertThat(cluster.getJob("job").state()).isEqualTo(JobState.RUNNING);
        assertThat(cluster.getJob("job").workers()).hasSize(3);
    }

    @Test
    void stateThatDoesNotFitAfterTheRemovalOfAWorkerFailsTheJob() {
        cluster.submitJob("job", 3);
        cluster.runForMs(1_000);
        cluster.changeNode("worker-2", AdminService::removeNode);
        cluster.runForMs(3_000);
        cluster.getHost("worker-2").killProcess();
        cluster.runForMs(3_000);

        cluster.workers.get("worker-0").exceedMemoryLimit();
        cluster.runForMs(1_000);

        assertThat(cluster.getJob("job").state()).isEqualTo(JobState.FAILED);
    }

    @Test
    void stateThatDoesNotFitDuringADrainFailsTheJobOnlyAfterTheUndrain() {
        cluster.submitJob("job", 3);
        cluster.runForMs(1_000);
        cluster.changeNode("worker-2", AdminService::drainNode);
        cluster.waitUntilRunning("job", job -> job.workers().size() == 2, 10);

        cluster.workers.get("worker-0").exceedMemoryLimit();
        cluster.runForMs(1_000);
        assertThat(cluster.getJob("job").state()).isEqualTo(JobState.RECOVERING);
        assertThat(cluster.getJob("job").reason()).contains("exceeds the memory limit");

        cluster.changeNode("worker-2", AdminService::undrainNode);
        cluster.waitUntilRunning("job", job -> job.workers().size() == 3, 15);
        cluster.workers.get("worker-0").exceedMemoryLimit();
        cluster.runForMs(1_000);
        assertThat(cluster.getJob("job").state()).isEqualTo(JobState.FAILED);
    }

    /** The exclusion lasts for 30 s. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stateThatDoesNotFitWithoutAnExcludedWorkerIsRestoredWithIt(boolean isResumed) {
        cluster.submitJob("job", 3);
        cluster.behavior.hungWorker = "worker-2";
        cluster.waitUntilRunning("job", job -> job.workers().size() == 2, 20);
        cluster.behavior.hungWorker = null;
        if (isResumed) {
            cluster.changeJob("job", AdminService::suspendJob);
            cluster.runForMs(500);
            cluster.changeJob("job", AdminService::resumeJob);
        }
        assertThat(cluster.getJob("job").workers()).doesNotContain("worker-2");

        cluster.workers.get("worker-0").exceedMemoryLimit();
        cluster.runForMs(15_000);

        assertThat(cluster.getJob("job").state()).isEqualTo(JobState.RUNNING);
        assertThat(cluster.getJob("job").workers()).hasSize(3);
        cluster.workers.get("worker-0").exceedMemoryLimit();
        cluster.runForMs(1_000);
        assertThat(cluster.getJob("job").state()).isEqualTo(JobState.FAILED);
    }

    @Test
    void excludedWorkerWhoseMemoryIsNeededCountsOnceWhenSlotsAreShort() {
        SimulatedCluster small = new SimulatedCluster(1, 3, 4, 3);
        small.submitJob("job", 3);
        small.behavior.hungWorker = "worker-2";
        small.waitUntilRunning("job", job -> job.workers().size() == 2, 20);
        small.behavior.hungWorker = null;
        small.workers.get("worker-0").exceedMemoryLimit();
        small.runForMs(1_000);

        small.getHost("worker-0").killProcess();
        small.getHost("worker-1").killProcess();
        small.runForMs(3_000);

        small.getHost("worker-1").restartProcess();
        small.waitUntilRunning("job", job -> job.workers().contains("worker-2"), 20);
    }

    /** The new leader has never seen more than one worker. */
    @Test
    void stateThatDoesNotFitOnTheFirstWorkerAfterARestartOfTheClusterIsRestored() {
        assertThat(cluster.submitJob("job", 3).workers()).hasSize(3);
        cluster.behavior.hungWorker = "worker-0";
        cluster.behavior.restoring = true;
        cluster.getHost("worker-1").killProcess();
        cluster.getHost("worker-2").killProcess();
        cluster.getHost("worker-0").restartProcess();
        IntStream.range(0, 3)
                .forEach(index -> cluster.getHost("coordinator-" + index).restartProcess());
        cluster.runForMs(20_000);
        assertThat(cluster.getJob("job").workers()).containsExactly("worker-0");

        cluster.workers.get("worker-0").exceedMemoryLimit();
        cluster.runForMs(2_000);
        cluster.behavior.hungWorker = null;
        cluster.getHost("worker-1").restartProcess();
        cluster.getHost("worker-2").restartProcess();
        cluster.runForMs(15_000);

        assertThat(cluster.getJob("job").state()).isEqualTo(JobState.RUNNING);
        assertThat(cluster.getJob("job").workers()).hasSize(3);
    }

    @Test
    void jobsThatDoNotFitTogetherOnTheSurvivorAreSeparatedWhenWorkersReturn() {
        List<String> names = List.of("first", "second", "third");
        names.forEach(name -> cluster.submitJob(name, 1));
        cluster.getHost("worker-1").killProcess();
        cluster.getHost("worker-2").killProcess();
        cluster.runForMs(3_000);
        cluster.addWorker(100);
        cluster.addWorker(100);
        cluster.runForMs(300);
        names.forEach(name -> assertThat(cluster.getJob(name).workers()).containsExactly("worker-0"));

        cluster.workers.get("worker-0").exceedMemoryLimit();
        cluster.runForMs(15_000);

        assertThat(names).allMatch(name -> cluster.getJob(name).state() == JobState.RUNNING);
        assertThat(names).flatMap(name -> cluster.getJob(name).workers()).doesNotHaveDuplicates();
    }
}
