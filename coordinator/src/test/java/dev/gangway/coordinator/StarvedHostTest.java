package dev.gangway.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.protocol.admin.JobStatus;
import org.junit.jupiter.api.Test;

/** Eight hosts have one worker each, with room for two of a job's pipelines. */
class StarvedHostTest {
    private final SimulatedCluster cluster = new SimulatedCluster(1, 8, 8, 3);

    StarvedHostTest() {
        cluster.workers.keySet().forEach(id -> setStealRatio(id, 0));
    }

    @Test
    void submissionOmitsAStarvedHostWhoseSlotsStillAdmitAJob() {
        setStealRatio("worker-0", 0.6);
        cluster.runForMs(8_000);
        assertThat(cluster.submitJob("job", 8).workers()).hasSize(7).doesNotContain("worker-0");
        assertThat(cluster.submitJob("second", 8).workers()).contains("worker-0");
    }

    @Test
    void tasksLeaveAStarvedHostOnlyAfterThePreviousMoveHasPaidAndReturnOnlyIfTheJobIsBusy() {
        cluster.submitJob("job", 8);
        setStealRatio("worker-0", 0.6);
        JobStatus job = cluster.waitUntilRunning("job", status -> status.restartCount() == 1, 20);
        assertThat(job.workers()).hasSize(7).doesNotContain("worker-0");
        assertThat(job.recentRestarts().get(0).cause())
                .isEqualTo("planned move: worker-0 is on a host that loses CPU time");

        setStealRatio("worker-1", 0.6);
        cluster.runForMs(17_000);
        assertThat(cluster.getJob("job").restartCount()).isEqualTo(1);
        cluster.waitUntilRunning("job", status -> status.workers().size() == 6, 6);

        setStealRatio("worker-0", 0);
        setStealRatio("worker-1", 0);
        cluster.runForMs(305_000);
        assertThat(cluster.getJob("job").restartCount()).isEqualTo(2);

        cluster.behavior.busyRatio = 0.6;
        cluster.waitUntilRunning("job", status -> status.workers().size() == 8, 15);
    }

    @Test
    void tasksStayIfAnEquallyStarvedHostWouldRemain() {
        cluster.submitJob("job", 14);
        setStealRatio("worker-0", 0.6);
        setStealRatio("worker-1", 0.55);
        cluster.runForMs(40_000);
        assertThat(cluster.getJob("job").restartCount()).isZero();
    }

    @Test
    void tasksStayIfAHostWithHalfTheWaitFactorWouldRemain() {
        cluster.submitJob("job", 14);
        setStealRatio("worker-0", 0.75);
        setStealRatio("worker-1", 0.6);
        cluster.runForMs(40_000);
        assertThat(cluster.getJob("job").restartCount()).isZero();
    }

    @Test
    void omittedWorkerReplacesALostOneIfTheJobNeedsItsSlots() {
        setStealRatio("worker-0", 0.6);
        cluster.runForMs(8_000);
        assertThat(cluster.submitJob("job", 14).workers()).doesNotContain("worker-0");
        cluster.getHost("worker-1").killProcess();

        JobStatus job = cluster.waitUntilRunning("job", status -> status.restartCount() == 1, 2);
        assertThat(job.parallelism()).isEqualTo(14);
    }

    @Test
    void failoverKeepsAStarvedHostOmittedAndAMemoryShortageEndsThat() {
        setStealRatio("worker-0", 0.6);
        cluster.runForMs(8_000);
        cluster.submitJob("job", 8);
        cluster.getLeaderHost().killProcess();
        cluster.runForMs(2_000);
        // A node reports only a usage that has changed, which a real one does every 2 s.
        cluster.workers.keySet().forEach(id -> setStealRatio(id, id.equals("worker-0") ? 0.61 : 0.01));
        cluster.runForMs(30_000);
        assertThat(cluster.getJob("job").restartCount()).isZero();

        cluster.workers.get("worker-1").exceedMemoryLimit();
        cluster.waitUntilRunning("job", status -> status.workers().size() == 8, 15);
    }

    @Test
    void memoryShortageOfOneJobSpreadsAnotherOverTheOmittedHost() {
        setStealRatio("worker-0", 0.6);
        cluster.runForMs(8_000);
        assertThat(cluster.submitJob("large", 8).workers()).hasSize(7);
        String workerId = cluster.submitJob("small", 1).workers().get(0);
        cluster.runForMs(11_000);

        cluster.workers.get(workerId).exceedMemoryLimit("small");
        cluster.waitUntilRunning("large", status -> status.workers().size() == 8, 5);
        cluster.waitUntilRunning("small", status -> status.restartCount() == 1, 5);
    }

    @Test
    void tasksStayIfTheStateNeedsTheHostsMemory() {
        cluster.behavior.stateBytes = 800L << 20;
        cluster.submitJob("job", 8);
        setStealRatio("worker-0", 0.6);
        cluster.runForMs(40_000);
        assertThat(cluster.getJob("job").restartCount()).isZero();
    }

    @Test
    void slowWorkerStaysExcludedWhileItsHostIsStarved() {
        cluster.submitJob("job", 16);
        setStealRatio("worker-0", 0.6);
        cluster.runForMs(21_000);
        cluster.throttleHost("worker-0", 250, 30);
        cluster.waitUntilRunning("job", status -> status.parallelism() == 14, 2);
        cluster.throttleHost("worker-0", 0, 0);
        cluster.runForMs(50_000);
        assertThat(cluster.getJob("job").restartCount()).isEqualTo(1);

        setStealRatio("worker-0", 0);
        cluster.waitUntilRunning("job", status -> status.parallelism() == 16, 60);
    }

    @Test
    void eachRestartForASlowWorkerDoublesTheNextPeriod() {
        cluster.submitJob("job", 8);
        cluster.runForMs(21_000);
        cluster.throttleHost("worker-0", 250, 30);
        cluster.waitUntilRunning("job", status -> status.restartCount() == 1, 2);
        cluster.throttleHost("worker-0", 0, 0);
        cluster.runForMs(40_000);

        cluster.throttleHost("worker-1", 250, 30);
        cluster.runForMs(1_900);
        assertThat(cluster.getJob("job").restartCount()).isEqualTo(1);
        cluster.waitUntilRunning("job", status -> status.restartCount() == 2, 2);
    }

    private void setStealRatio(String workerId, double ratio) {
        cluster.setUsage(workerId, ratio, 0.1);
    }
}
