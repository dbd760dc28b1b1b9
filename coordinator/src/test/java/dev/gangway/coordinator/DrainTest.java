package dev.gangway.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nothing optional interrupts a job that drains a backlog at twice the speed of its input. */
class DrainTest {
    private static final long DRAIN_MS = 60_000;

    private final SimulatedCluster cluster = new SimulatedCluster(1, 4, 8, 4);

    @Test
    void slowNodesAreExcludedOnlyIfTheirDelayOutlastsTheDrain() {
        startJob(DRAIN_MS, 4);
        cluster.runForMs(21_000);
        cluster.logNodes.get("log-1").stalledMs = 400;
        cluster.throttleHost("worker-2", 250, 30);

        cluster.runForMs(30_000);
        assertThat(listExcludedIds()).isEmpty();
        assertThat(cluster.getJob("job").restartCount()).isZero();

        cluster.waitUntil(() -> listExcludedIds().containsAll(List.of("log-1", "worker-2")), 15);
    }

    @Test
    void slowNodeIsExcludedDuringADrainThatWouldTakeMinutes() {
        startJob(10 * DRAIN_MS, 4);
        cluster.runForMs(10_000);
        cluster.logNodes.get("log-1").stalledMs = 400;
        cluster.waitUntil(() -> listExcludedIds().contains("log-1"), 2);
    }

    @Test
    void balancingWaitsForTheDrainAndThenFiveMinutesForItsRepetition() {
        cluster.behavior.busyRatio = 0.6;
        startJob(DRAIN_MS, 8);
        cluster.addWorker(8);
        cluster.runForMs(DRAIN_MS);
        assertThat(cluster.getJob("job").restartCount()).isZero();
        cluster.waitUntilRunning("job", job -> job.workers().size() == 5, 20);

        cluster.throttleHost("worker-2", 250, 30);
        cluster.waitUntilRunning("job", job -> job.workers().size() == 4, 3);
        cluster.throttleHost("worker-2", 0, 0);
        cluster.runForMs(280_000);
        assertThat(listExcludedIds()).isEmpty();
        assertThat(cluster.getJob("job").restartCount()).isEqualTo(2);
        cluster.waitUntilRunning("job", job -> job.workers().size() == 5, 30);
    }

    @Test
    void drainOfAWorkerAndGrowthDoNotWait() {
        startJob(DRAIN_MS, 8);
        cluster.runForMs(5_000);
        cluster.changeNode("worker-0", AdminService::drainNode);
        JobStatus shrunk = cluster.waitUntilRunning("job", job -> !job.workers().contains("worker-0"), 2);
        assertThat(shrunk.parallelism()).isLessThan(8);

        cluster.runForMs(5_000);
        cluster.addWorker(8);
        cluster.waitUntilRunning("job", job -> job.parallelism() == 8, 4);
    }

    private void startJob(long drainMs, int parallelism) {
        cluster.behavior.followsClock = true;
        cluster.behavior.backlogEndMs = drainMs;
        cluster.submitJob("job", parallelism);
    }

    private List<String> listExcludedIds() {
        return cluster.getClusterStatus().nodes().stream()
                .filter(node -> node.state() == NodeStatus.State.EXCLUDED)
                .map(NodeStatus::id)
                .toList();
    }
}
