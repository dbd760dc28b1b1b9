package dev.gangway.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.admin.RestartPhases;
import dev.gangway.protocol.cluster.Deployment;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerFailureTest {
    private static SimulatedCluster startJob(int workerCount, int parallelism) {
        SimulatedCluster cluster = new SimulatedCluster(1, workerCount, 4, 3);
        cluster.submitJob("job", parallelism);
        return cluster;
    }

    @Test
    void crashCountsOnceHoweverManyJobsItEnds() {
        SimulatedCluster cluster = new SimulatedCluster(1, 3, 32, 3);
        List<String> names = List.of("a", "b", "c", "d");
        names.forEach(name -> cluster.submitJob(name, 3));

        for (int crashCount = 1; crashCount <= 3; crashCount++) {
            names.forEach(
                    name -> cluster.waitUntilRunning(name, job -> job.workers().contains("worker-1"), 25));
            cluster.runForMs(1_000);
            cluster.getHost("worker-1").killProcess();
            cluster.runForMs(1_000);
            cluster.getHost("worker-1").restartProcess();
            cluster.runForMs(2_000);

            assertThat(cluster.getNode("worker-1").state() == NodeStatus.State.EXCLUDED)
                    .isEqualTo(crashCount == 3);
        }
    }

    @Test
    void closedConnectionStartsTheNextAttemptWithoutWaitingForATimer() {
        SimulatedCluster cluster = startJob(9, 8);
        cluster.runForMs(1_013);
        long killNs = cluster.simulator.getElapsedNs();
        cluster.getHost("worker-3").killProcess();
        cluster.simulator.runUntil(() -> cluster.checker.listDeployments("job").size() == 2, Duration.ofSeconds(1));
        long attempt = cluster.checker.getLastDeployment("job").attempt();
        cluster.simulator.runUntil(() -> cluster.checker.findStartTimeNs(attempt) != null, Duration.ofSeconds(1));
        // Four simulated hops of at most 0.5 ms, and one commit of at most 2 ms.
        assertThat(Duration.ofNanos(cluster.simulator.getElapsedNs() - killNs)).isLessThan(Duration.ofMillis(5));

        JobStatus job = cluster.waitUntilRunning("job", status -> status.attempt() == 2, 1);
        assertThat(job.workers()).contains("worker-8").doesNotContain("worker-3");
        assertThat(job.recentRestarts()).singleElement().satisfies(restart -> {
            assertThat(restart.planned()).isFalse();
            assertThat(restart.node()).isEqualTo("worker-3");
            assertThat(restart.cause()).contains("closed its connection");
            assertThat(restart.stallMs()).isBetween(1L, 100L);
            RestartPhases phases = restart.phases();
            assertThat(phases.detectionMs()
                            + phases.planningMs()
                            + phases.prepareMs()
                            + phases.restoreMs()
                            + phases.firstCommitMs())
                    .isEqualTo(restart.stallMs());
        });
        Deployment deployment = cluster.checker.getLastDeployment("job");
        assertThat(deployment.base().checkpoints()).hasSize(SimulatedCluster.INPUT_PARTITION_COUNT);
        assertThat(deployment.base().checkpoints())
                .allMatch(checkpoint -> checkpoint.offset() == deployment.base().watermark());
    }

    @Test
    void jobShrinksWaitsResumesAndGrowsBackAfterAPreload() {
        SimulatedCluster cluster = startJob(4, 4);
        cluster.getHost("worker-0").killProcess();
        assertThat(cluster.waitUntilRunning("job", job -> job.parallelism() == 3, 1)
                        .reason())
                .contains("3 of 4");

        cluster.getHost("worker-1").killProcess();
        cluster.getHost("worker-2").killProcess();
        cluster.waitUntil(() -> cluster.getJob("job").state() == JobState.WAITING_FOR_SLOTS, 1);
        cluster.runForMs(10);
        assertThat(cluster.countRunningTasks()).isZero();
        assertThat(cluster.getJob("job").runningTasks()).isZero();
        assertThat(cluster.workers.get("worker-3").hasState()).isTrue();

        cluster.getHost("worker-1").restartProcess();
        long attempt = cluster.waitUntilRunning("job", job -> job.parallelism() == 2, 3)
                .attempt();
        cluster.behavior.preloadDelayMs = 4_000;
        cluster.getHost("worker-0").restartProcess();
        cluster.getHost("worker-2").restartProcess();
        cluster.runForMs(5_000);
        assertThat(cluster.waitUntilRunning("job", job -> job.attempt() == attempt, 1)
                        .reason())
                .contains("preloading");
        assertThat(cluster.workers.get("worker-0").getPreloads().get(0).keyGroups())
                .hasSize(3 * 16);
        assertThat(cluster.waitUntilRunning("job", job -> job.parallelism() == 4, 3)
                        .attempt())
                .isEqualTo(attempt + 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void lostWorkerCausesOnePlannedMoveWhetherOrNotItReturns(boolean returns) {
        SimulatedCluster cluster = new SimulatedCluster(1, 5, 8, 1);
        cluster.submitJob("job", 5);
        cluster.runForMs(1_000);
        cluster.getHost("worker-0").killProcess();
        cluster.runForMs(60_000);
        assertThat(cluster.getJob("job").restartCount()).isEqualTo(1);

        if (returns) {
            cluster.getHost("worker-0").restartProcess();
        }
        cluster.runForMs(returns ? 30_000 : 250_000);
        assertThat(cluster.getJob("job").restartCount()).isEqualTo(2);
        assertThat(cluster.getJob("job").workers()).hasSize(returns ? 5 : 4);
    }

    @Test
    void capacityGoesToMinimumsInSubmissionOrder() {
        SimulatedCluster cluster = new SimulatedCluster(1, 8, 4, 1);
        cluster.submitJob("first", 4);
        cluster.submitJob("second", 4);
        List<String> workerIds = cluster.getJob("first").workers();
        cluster.getHost(workerIds.get(0)).killProcess();
        cluster.waitUntilRunning("first", job -> job.attempt() == 2 && job.parallelism() == 3, 1);
        cluster.waitUntilRunning("second", job -> job.attempt() == 1 && job.parallelism() == 4, 1);

        cluster.workers.keySet().stream()
                .filter(id -> cluster.getHost(id).isRunning())
                .limit(4)
                .toList()
                .forEach(id -> cluster.getHost(id).killProcess());
        cluster.waitUntilRunning("first", job -> job.parallelism() == 3, 2);
        assertThat(cluster.getJob("second").state()).isEqualTo(JobState.WAITING_FOR_SLOTS);
        assertThat(cluster.countRunningTasks()).isEqualTo(12);
    }

    @Test
    void silentWorkersOfOneHostCauseOneRestartAndAreAbortedWhenTheyResume() {
        SimulatedCluster cluster = startJob(12, 9);
        cluster.runForMs(21_000);
        List<String> paused = cluster.getJob("job").workers().subList(0, 3);
        paused.forEach(id -> cluster.getHost(id).pauseProcess());
        cluster.runForMs(450);
        assertThat(cluster.getJob("job").attempt()).isEqualTo(1);
        cluster.waitUntilRunning("job", job -> job.attempt() == 2, 0.4);

        paused.forEach(id -> cluster.getHost(id).resumeProcess());
        cluster.runForMs(1_000);
        assertThat(paused).noneMatch(id -> cluster.workers.get(id).hasState());
        assertThat(cluster.getJob("job").attempt()).isEqualTo(2);
    }

    @Test
    void pausesOfAnOverloadedHostRestartNothing() {
        SimulatedCluster cluster = startJob(4, 4);
        // A pause during the warm-up, then pauses that grow as the load does.
        for (long pauseMs : new long[] {1_000, 0, 300, 700, 1_500}) {
            cluster.getHost("worker-1").pauseProcess();
            cluster.runForMs(pauseMs);
            cluster.getHost("worker-1").resumeProcess();
            cluster.runForMs(pauseMs == 0 ? 30_000 : 1_000);
        }
        cluster.waitUntilRunning("job", job -> job.attempt() == 1, 1);
    }

    @Test
    void jobKeepsItsPlacementAndStateThroughAPauseOfAllWorkers() {
        SimulatedCluster cluster = startJob(8, 8);
        cluster.runForMs(21_000);
        Deployment before = cluster.checker.getLastDeployment("job");
        cluster.workers.keySet().forEach(id -> cluster.getHost(id).pauseProcess());
        cluster.runForMs(15_000);
        assertThat(cluster.getJob("job").state()).isEqualTo(JobState.WAITING_FOR_SLOTS);

        for (String id : cluster.workers.keySet()) {
            cluster.getHost(id).resumeProcess();
            cluster.runForMs(30);
            assertThat(cluster.workers.get(id).hasState()).isTrue();
        }
        cluster.waitUntilRunning("job", job -> job.attempt() == 2 && job.parallelism() == 8, 2);
        assertThat(cluster.checker.getLastDeployment("job").stages())
                .usingRecursiveComparison()
                .isEqualTo(before.stages());
    }

    @Test
    void hungWorkerIsExcludedWithGrowingBackoff() {
        SimulatedCluster cluster = startJob(4, 4);
        cluster.behavior.hungWorker = "worker-2";
        JobStatus job =
                cluster.waitUntilRunning("job", status -> !status.workers().contains("worker-2"), 5);
        assertThat(job.recentRestarts()).extracting(JobStatus.Restart::node).containsExactly("worker-2");
        assertThat(cluster.getNode("worker-2").state()).isEqualTo(NodeStatus.State.EXCLUDED);
        cluster.runForMs(90_000);
        // It was tried once more: one planned move and one restart.
        cluster.waitUntilRunning("job", status -> status.restartCount() == 3, 1);
    }

    @Test
    void stallTimeoutGrowsWithTheStallsThatTheAttemptHasSurvived() {
        SimulatedCluster cluster = startJob(4, 4);
        for (long stallMs : new long[] {1_500, 4_000, 8_000}) {
            cluster.behavior.hungWorker = "worker-" + stallMs % 3;
            cluster.runForMs(stallMs);
            cluster.behavior.hungWorker = null;
            cluster.runForMs(500);
        }
        cluster.waitUntilRunning("job", job -> job.attempt() == 1, 1);
    }

    /** A commit of row positions alone does not show that the first barrier has passed the cold code. */
    @Test
    void slowFirstBarrierAfterACommitOfRowPositionsExcludesNoWorker() {
        SimulatedCluster cluster = startJob(4, 4);
        cluster.runForMs(3_000);
        cluster.behavior.hungWorker = "worker-1";
        cluster.behavior.restoring = true;
        cluster.runForMs(500);
        cluster.getHost("worker-3").killProcess();
        cluster.runForMs(200);
        cluster.behavior.emitLagMs = 100;
        cluster.waitUntilRunning("job", job -> job.attempt() == 2, 1);

        cluster.behavior.restoring = false;
        cluster.runForMs(8_000);
        assertThat(cluster.getJob("job").attempt()).isEqualTo(2);
        cluster.waitUntil(() -> cluster.getJob("job").attempt() == 3, 8);
    }

    @Test
    void framesThatFollowAHangAreNoBrokenLink() {
        SimulatedCluster cluster = startJob(4, 4);
        cluster.behavior.hungWorker = "worker-1";
        cluster.runForMs(1_500);
        cluster.behavior.hungWorker = null;
        cluster.behavior.brokenLink = List.of("worker-1", "worker-2");
        cluster.runForMs(400);
        cluster.behavior.brokenLink = List.of();
        cluster.runForMs(1_000);
        assertThat(cluster.getJob("job").attempt()).isEqualTo(1);
    }

    @Test
    void workerThatIsSlowWhileItCompilesKeepsItsTasks() {
        SimulatedCluster cluster = startJob(5, 4);
        cluster.behavior.slowWorker = "worker-1";
        cluster.runForMs(15_000);
        cluster.behavior.slowWorker = null;
        cluster.runForMs(15_000);
        assertThat(cluster.getJob("job").attempt()).isEqualTo(1);
    }

    @Test
    void brokenLinkExcludesOneOfItsEnds() {
        SimulatedCluster cluster = startJob(5, 4);
        List<String> link = cluster.getJob("job").workers().subList(1, 3);
        cluster.behavior.brokenLink = link;
        JobStatus job =
                cluster.waitUntilRunning("job", status -> !status.workers().containsAll(link), 5);
        assertThat(job.attempt()).isEqualTo(2);
        assertThat(job.parallelism()).isEqualTo(4);
    }

    @Test
    void workerWithSlowOperatorsLosesItsTasks() {
        SimulatedCluster cluster = startJob(9, 8);
        cluster.behavior.slowWorker = "worker-1";
        JobStatus job =
                cluster.waitUntilRunning("job", status -> !status.workers().contains("worker-1"), 25);
        assertThat(job.recentRestarts())
                .extracting(JobStatus.Restart::cause)
                .containsExactly("worker-1 is far slower than its peers");
    }

    @Test
    void slownessThatFollowsTheTasksExcludesAQuarterOfTheWorkersAtMost() {
        SimulatedCluster cluster = startJob(9, 8);
        cluster.runForMs(21_000);
        for (int round = 0; round < 5; round++) {
            cluster.behavior.slowWorker = cluster.getJob("job").workers().get(0);
            cluster.runForMs(5_000);
        }
        assertThat(cluster.getJob("job").restartCount()).isEqualTo(2);
    }

    @Test
    void workerWhoseBarriersQueueKeepsItsTasks() {
        SimulatedCluster cluster = startJob(9, 8);
        cluster.behavior.slowWorker = "worker-1";
        cluster.behavior.slowWorkerHasLongPasses = false;
        cluster.runForMs(45_000);
        assertThat(cluster.getJob("job").attempt()).isEqualTo(1);
    }

    @Test
    void delayAfterARestartIsNotAttributedToAProducer() {
        // The watermarks of the fake workers start at 0, so the job is always delayed, and always has a producer's
        // hold.
        SimulatedCluster cluster = startJob(5, 4);
        cluster.getHost("worker-1").killProcess();
        cluster.runForMs(3_000);
        assertThat(cluster.getJob("job").timeliness().cause()).startsWith("the job has restarted: worker-1");

        cluster.runForMs(3_000);
        assertThat(cluster.getJob("job").timeliness().cause())
                .as("the job advances, so it has passed the hold")
                .isEqualTo("the job has not caught up with its input, and its slowest step is first_shuffle");

        cluster.behavior.hungWorker = "worker-0";
        cluster.runForMs(1_000);
        assertThat(cluster.getJob("job").timeliness().cause()).isEqualTo("the watermark waits for steady producer 42");
    }

    @Test
    void statusNamesAWorkerOnlyWhileItIsSlow() {
        SimulatedCluster cluster = startJob(5, 4);
        cluster.runForMs(1_000);
        assertThat(cluster.getJob("job").metrics().slowestWorker()).isNull();

        cluster.behavior.slowWorker = "worker-1";
        cluster.waitUntilRunning("job", job -> "worker-1".equals(job.metrics().slowestWorker()), 25);

        cluster.behavior.slowWorker = null;
        cluster.runForMs(11_000);
        assertThat(cluster.getJob("job").metrics().slowestWorker()).isNull();
    }

    @Test
    void workerThatKeepsDyingIsExcluded() {
        SimulatedCluster cluster = startJob(4, 4);
        for (int round = 0; round < 3; round++) {
            cluster.waitUntilRunning("job", job -> job.parallelism() == 4, 4);
            cluster.getHost("worker-0").restartProcess();
            cluster.runForMs(100);
        }
        cluster.runForMs(5_000);
        assertThat(cluster.getNode("worker-0").state()).isEqualTo(NodeStatus.State.EXCLUDED);
        assertThat(cluster.getJob("job").parallelism()).isEqualTo(3);
    }

    @Test
    void secondBrokenConnectionExcludesThePeer() {
        SimulatedCluster cluster = startJob(5, 4);
        cluster.workers.get("worker-0").failAttempts("connection closed", "worker-2", false);
        assertThat(cluster.waitUntilRunning("job", job -> job.attempt() == 2, 1).workers())
                .contains("worker-2");
        cluster.workers.get("worker-0").failAttempts("connection closed", "worker-2", false);
        assertThat(cluster.waitUntilRunning("job", job -> job.attempt() == 3, 1).workers())
                .doesNotContain("worker-2");
    }

    @Test
    void brokenConnectionsOfSeveralWorkersExcludeTheirHost() {
        SimulatedCluster cluster = SimulatedCluster.createWithHosts(2, 3);
        cluster.submitJob("job", 6);

        cluster.workers.get("worker-0").failAttempts("connection closed", "worker-3", false);
        cluster.waitUntilRunning("job", job -> job.attempt() == 2, 1);
        cluster.workers.get("worker-1").failAttempts("connection closed", "worker-4", false);

        assertThat(cluster.waitUntilRunning("job", job -> job.attempt() == 3, 1).workers())
                .containsExactlyInAnyOrder("worker-0", "worker-1", "worker-2");
    }

    @Test
    void stallTimeoutStartsWhenALongRestoreEnds() {
        SimulatedCluster cluster = startJob(4, 4);
        cluster.behavior.hungWorker = "worker-1";
        cluster.behavior.restoring = true;
        cluster.runForMs(20_000);
        cluster.behavior.restoring = false;
        cluster.runForMs(1_000);
        cluster.behavior.hungWorker = null;
        cluster.runForMs(1_000);

        assertThat(cluster.getJob("job").attempt()).isEqualTo(1);
    }

    @Test
    void errorOfTheOnlyWorkerRestartsWithBackoff() {
        SimulatedCluster cluster = startJob(1, 1);
        for (int round = 0; round < 400; round++) {
            cluster.workers.get("worker-0").failAttempts("error", null, false);
            cluster.runForMs(50);
        }
        assertThat(cluster.getJob("job").attempt()).isBetween(5L, 14L);
        cluster.waitUntilRunning("job", job -> true, 6);
    }

    @Test
    void drainMovesTasksButNeverStopsTheJob() {
        SimulatedCluster cluster = startJob(3, 3);
        assertThat(cluster.changeNode("worker-0", AdminService::drainNode).safeToStop())
                .isFalse();
        cluster.waitUntil(() -> cluster.getNode("worker-0").safeToStop(), 1);
        cluster.getHost("worker-0").restartProcess();
        cluster.changeNode("worker-1", AdminService::drainNode);
        cluster.runForMs(5_000);
        cluster.waitUntilRunning("job", job -> job.attempt() == 2, 1);
        assertThat(cluster.getNode("worker-1").safeToStop()).isFalse();
        assertThat(cluster.getNode("worker-1").detail()).contains("min_parallelism");

        cluster.changeNode("worker-0", AdminService::undrainNode);
        cluster.waitUntil(() -> cluster.getNode("worker-1").safeToStop(), 1);
        cluster.changeNode("worker-1", AdminService::removeNode);
        cluster.getHost("worker-1").killProcess();
        cluster.waitUntil(() -> cluster.getNode("worker-1") == null, 2);
        cluster.waitUntilRunning("job", job -> job.attempt() == 3, 1);
    }
}
