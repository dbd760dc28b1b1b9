package dev.gangway.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class HostFailureTest {
    private static final List<String> FIRST_HOST_IDS = List.of("worker-0", "worker-1", "worker-2", "worker-3");

    private final SimulatedCluster cluster = SimulatedCluster.createWithHosts(4, FIRST_HOST_IDS.size());

    /** Leaves one spare worker on each host. */
    private void startJob() {
        cluster.submitJob("job", 12);
        cluster.runForMs(21_000);
    }

    private void assertOneRestartWithoutFirstHost(double timeoutSeconds) {
        JobStatus job = cluster.waitUntilRunning("job", status -> status.attempt() > 1, timeoutSeconds);
        assertThat(job.attempt()).isEqualTo(2);
        assertThat(job.workers()).hasSize(12).doesNotContainAnyElementsOf(FIRST_HOST_IDS);
    }

    @Test
    void killedWorkersWhoseSocketsCloseFarApartCauseOneRestart() {
        startJob();
        for (int index = 0; index < FIRST_HOST_IDS.size(); index++) {
            var host = cluster.getHost(FIRST_HOST_IDS.get(index));
            host.pauseProcess();
            cluster.simulator.scheduleAction(Duration.ofMillis(120L * index), host::killProcess);
        }
        assertOneRestartWithoutFirstHost(0.4);
    }

    @Test
    void partitionedHostCausesOneRestartThatAvoidsItsSpareWorker() {
        startJob();
        FIRST_HOST_IDS.forEach(id -> cluster.simulator.getNetwork().isolateHost(cluster.getHost(id)));
        cluster.simulator.runUntil(() -> cluster.checker.listDeployments("job").size() == 2, Duration.ofMillis(700));
        assertOneRestartWithoutFirstHost(0.4);
    }

    @Test
    void killedWorkerOnALiveHostCostsOneMoreRoundTrip() {
        startJob();
        cluster.getHost("worker-0").killProcess();
        cluster.simulator.runUntil(() -> cluster.checker.listDeployments("job").size() == 2, Duration.ofMillis(5));
        assertThat(cluster.waitUntilRunning("job", job -> job.attempt() == 2, 1).workers())
                .contains("worker-1", "worker-2");
    }

    @Test
    void brokenLinkExcludesOneOfItsHostsInOneRestart() {
        startJob();
        cluster.behavior.brokenLink = List.of("worker-1", "worker-5");
        assertOneRestartWithoutFirstHost(1.5);
    }

    @Test
    void linkThatPassesOnlyHandshakesExcludesOneOfItsHostsAtItsSecondStall() throws Exception {
        startJob();
        cluster.behavior.brokenLinkPassesHandshakes = true;
        cluster.behavior.brokenLink = List.of("worker-1", "worker-5");
        JobStatus job =
                cluster.waitUntilRunning("job", status -> !status.workers().contains("worker-1"), 8);
        assertThat(job.attempt()).isEqualTo(3);
        assertThat(job.workers()).doesNotContainAnyElementsOf(FIRST_HOST_IDS);
        KnownIssue.expectFailure(
                "path-checks",
                "attempt after one restart",
                () -> assertThat(job.attempt()).as("attempt after one restart").isEqualTo(2));
    }

    @Test
    void workersThatReturnOverSeveralSecondsGetTheirTasksInOneAttempt() {
        startJob();
        List<String> workerIds = List.copyOf(cluster.workers.keySet());
        workerIds.forEach(id -> cluster.getHost(id).killProcess());
        cluster.runForMs(2_000);
        int deploymentCount = cluster.checker.listDeployments("job").size();
        for (int index = 0; index < workerIds.size(); index++) {
            // The last ones follow further apart, as on hosts that start at different speeds.
            cluster.runForMs(index < 13 ? 300 : 1_500);
            assertThat(cluster.checker.listDeployments("job")).hasSize(deploymentCount);
            cluster.getHost(workerIds.get(index)).restartProcess();
        }
        cluster.waitUntilRunning("job", job -> job.parallelism() == 12, 0.5);
        cluster.runForMs(30_000);
        assertThat(cluster.checker.listDeployments("job")).hasSize(deploymentCount + 1);
    }
}
