package dev.gangway.coordinator;

import static dev.gangway.coordinator.fixtures.SimulatedCluster.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.coordinator.fixtures.JobSpecs;
import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.protocol.admin.AdminError.Kind;
import dev.gangway.protocol.admin.AdminException;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.ClusterStatus;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.TopicStatus;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulatedruntime.SimulatedHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionTest {
    static LongStream listSeeds() {
        return LongStream.range(0, 40);
    }

    /** In every third seed the leader also dies while the two submissions are in flight. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void exactlyOneOfTwoRacingJobsRuns(long seed) {
        SimulatedCluster cluster = new SimulatedCluster(seed, seed < 3 ? 150 : 15, seed < 3 ? 4 : 40, 3);
        RandomGenerator random = cluster.simulator.getRandom();
        List<AdminRequest.SubmitJob> requests = Stream.of("a", "b")
                .map(name -> new AdminRequest.SubmitJob(name, JobSpecs.createSpec(name, 100)))
                .toList();
        AdminService leader = cluster.getLeaderService();
        List<CompletableFuture<JobStatus>> firstTries = new ArrayList<>();
        for (AdminRequest.SubmitJob request : requests) {
            cluster.simulator.scheduleAction(
                    Duration.ofNanos(random.nextLong(2_000_000)), () -> firstTries.add(leader.submitJob(request)));
        }
        if (seed % 3 == 0) {
            cluster.simulator.scheduleAction(
                    Duration.ofNanos(random.nextLong(8_000_000)), cluster.getLeaderHost()::killProcess);
        }
        cluster.runForMs(10);
        if (seed % 3 != 0) {
            assertThat(firstTries)
                    .as("the refusal is immediate")
                    .filteredOn(CompletableFuture::isCompletedExceptionally)
                    .hasSize(1);
        }

        List<String> admitted = new ArrayList<>();
        for (AdminRequest.SubmitJob request : requests) {
            String name = request.spec().name();
            try {
                admitted.add(
                        cluster.callAdmin(admin -> admin.submitJob(request)).name());
            } catch (AdminException e) {
                assertThat(e.getError().kind()).isEqualTo(Kind.REFUSED_FOR_SLOTS);
                assertThat(e).hasMessageContaining("needs 400 slots, but 200 are free");
                assertThat(cluster.checker.listDeployments(name)).isEmpty();
                assertThat(cluster.callAdmin(AdminService::listTopics))
                        .noneMatch(topic -> topic.name().startsWith(name + "-"));
            }
        }
        assertThat(admitted).hasSize(1);
        assertThat(cluster.callAdmin(AdminService::listJobs))
                .extracting(JobStatus::name)
                .isEqualTo(admitted);
        assertThat(cluster.getJob(admitted.get(0)).attempt()).isEqualTo(1);
        assertThat(cluster.countRunningTasks()).isEqualTo(400);
    }

    @Test
    void submissionReturnsAfterTheFirstCommitWhichWaitsForEveryFence() {
        SimulatedCluster cluster = new SimulatedCluster(1, 2, 4, 3);
        cluster.logNodes.get("log-1").fencesBlocked = true;
        CompletableFuture<JobStatus> result =
                cluster.getLeaderService().submitJob(new AdminRequest.SubmitJob("id", JobSpecs.createSpec("job", 2)));
        cluster.runForMs(20_000);
        assertThat(result).isNotDone();
        assertThat(cluster.getJob("job").reason()).contains("fence");
        assertThat(cluster.getJob("job").committedEpoch()).isZero();

        cluster.logNodes.get("log-1").fencesBlocked = false;
        cluster.runForMs(200);
        assertThat(result.getNow(null)).satisfies(job -> {
            assertThat(job.state()).isEqualTo(JobState.RUNNING);
            assertThat(job.attempt()).isEqualTo(1);
            assertThat(job.runningTasks()).isEqualTo(8);
        });
    }

    @Test
    void workerLostDuringDeploymentLeavesNoTaskOfThatAttemptStarted() {
        SimulatedCluster cluster = new SimulatedCluster(1, 4, 6, 1);
        cluster.behavior.prepareDelayMs = 100;
        cluster.simulator.scheduleAction(Duration.ofMillis(50), cluster.getHost("worker-1")::killProcess);
        assertThat(cluster.submitJob("job", 4).parallelism()).isEqualTo(4);
        List<Deployment> deployments = cluster.checker.listDeployments("job");
        assertThat(deployments).hasSize(2);
        assertThat(cluster.checker.findStartTimeNs(deployments.get(0).attempt()))
                .isNull();
    }

    /** The second job fits only with the free slots of worker-1, whose earlier pauses have raised its failure timeout. */
    @Test
    void refusalDoesNotWaitForABusyWorkerThatHasJustPaused() throws Exception {
        SimulatedCluster cluster = new SimulatedCluster(1, 2, 4, 3);
        cluster.submitJob(JobSpecs.createWindowSpec("first", 2, JobSpecs.INPUT_TOPIC, "first-counts"));
        cluster.runForMs(30_000);
        SimulatedHost host = cluster.getHost("worker-1");
        for (long pauseMs : new long[] {350, 700, 1_000}) {
            host.pauseProcess();
            cluster.runForMs(pauseMs);
            host.resumeProcess();
            cluster.runForMs(700);
        }
        assertThat(cluster.getJob("first").restartCount()).isZero();
        assertThat(cluster.getJob("first").workers()).hasSize(2);

        host.pauseProcess();
        long startNs = cluster.simulator.getElapsedNs();
        JobSpec second = JobSpecs.createWindowSpec("second", 2, JobSpecs.INPUT_TOPIC, "second-counts");
        assertRefused(() -> cluster.submitJob(second), Kind.REFUSED_FOR_SLOTS, "needs 4 slots");
        long refusalMs =
                Duration.ofNanos(cluster.simulator.getElapsedNs() - startNs).toMillis();

        assertThat(refusalMs).isLessThan(1_200);
        assertThat(cluster.getJob("first").restartCount()).isZero();
    }

    /** The registered workers have enough slots, but not for two copies on separate workers. */
    @Test
    void refusalOfTwoCopiesDoesNotWaitForAWorkerThatIsMissingAfterAFailover() {
        SimulatedCluster cluster = new SimulatedCluster(1, 4, 8, 3);
        cluster.runForMs(3_000);
        cluster.getHost("worker-3").pauseProcess();
        cluster.getLeaderHost().killProcess();
        cluster.getClusterStatus();
        long startNs = cluster.simulator.getElapsedNs();

        assertRefused(
                () -> cluster.submitJob(JobSpecs.createSpec("job", 3).replaceReplicas(2)),
                Kind.REFUSED_FOR_SLOTS,
                "separate workers");

        assertThat(Duration.ofNanos(cluster.simulator.getElapsedNs() - startNs)).isLessThan(Duration.ofMillis(1_700));
    }

    /** The job needs every slot. Before the submission, the worker is idle, and its silence is not yet a failure. */
    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "50, false", "50, true"})
    void submissionThatLosesAWorkerIsRefusedAndLeavesNothing(long faultDelayMs, boolean isKill) {
        SimulatedCluster cluster = new SimulatedCluster(1, 6, 4, 3);
        cluster.runForMs(3000);
        cluster.behavior.prepareDelayMs = 100;
        ClusterStatus before = cluster.getClusterStatus();
        List<TopicStatus> expectedTopics = cluster.callAdmin(AdminService::listTopics);
        SimulatedHost host = cluster.getHost("worker-1");
        cluster.simulator.scheduleAction(
                Duration.ofMillis(faultDelayMs), isKill ? host::killProcess : host::pauseProcess);
        var request = new AdminRequest.SubmitJob("id", JobSpecs.createSpec("job", 6));
        long startNs = cluster.simulator.getElapsedNs();

        Runnable submit = () -> cluster.callAdmin(admin -> admin.submitJob(request));
        assertRefused(submit, Kind.REFUSED_FOR_SLOTS, "needs 24 slots, but 20 are free");

        assertThat(Duration.ofNanos(cluster.simulator.getElapsedNs() - startNs)).isLessThan(Duration.ofMillis(1500));
        assertThat(cluster.callAdmin(AdminService::listJobs)).isEmpty();
        assertThat(cluster.callAdmin(AdminService::listTopics)).isEqualTo(expectedTopics);
        assertThat(cluster.getClusterStatus().shards()).hasSameSizeAs(before.shards());
        assertRefused(
                () -> cluster.callAdmin(admin -> admin.getTopicSchema(JobSpecs.INPUT_TOPIC)), Kind.NOT_FOUND, "schema");
        if (isKill) {
            cluster.addWorker(4);
        } else {
            host.resumeProcess();
        }
        cluster.getLeaderHost().killProcess();
        cluster.runForMs(20_000);
        assertRefused(submit, Kind.REFUSED_FOR_SLOTS, "needs 24 slots");
        assertThat(cluster.countRunningTasks()).isZero();
        assertThat(cluster.submitJob("job", 6).parallelism()).isEqualTo(6);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusalWaitsNeitherForLogNodesNorForWorkersToFindANewLeader(boolean pausesLeader) {
        SimulatedCluster cluster = new SimulatedCluster(1, 4, 4, 3);
        cluster.submitJob("other", 1);
        cluster.changeJob("other", AdminService::cancelJob);
        cluster.runForMs(3000);
        if (pausesLeader) {
            pauseLeader(cluster);
        } else {
            Stream.of("log-1", "log-2").forEach(id -> cluster.getHost(id).killProcess());
            cluster.runForMs(3000);
        }
        long startNs = cluster.simulator.getElapsedNs();

        assertRefused(() -> cluster.submitJob("job", 5), Kind.REFUSED_FOR_SLOTS, "needs 20 slots, but 16 are free");
        JobSpec usedOutput = JobSpecs.createSpec("job", 1, List.of(JobSpecs.createWindow(1, "other-cards")));
        assertRefused(() -> cluster.submitJob(usedOutput), Kind.CONFLICT, "other-cards already exists");

        assertThat(Duration.ofNanos(cluster.simulator.getElapsedNs() - startNs)).isLessThan(Duration.ofMillis(200));
    }

    /** The new leader cannot tell the dead worker from one that still waits for the former leader. */
    @Test
    void refusalForADeadWorkerTakesUnderTwoSecondsAfterAFailover() {
        SimulatedCluster cluster = new SimulatedCluster(1, 4, 4, 3);
        cluster.getHost("worker-1").killProcess();
        cluster.runForMs(3000);
        pauseLeader(cluster);
        long startNs = cluster.simulator.getElapsedNs();

        assertRefused(() -> cluster.submitJob("job", 4), Kind.REFUSED_FOR_SLOTS, "needs 16 slots, but 12 are free");

        Duration elapsed = Duration.ofNanos(cluster.simulator.getElapsedNs() - startNs);
        assertThat(elapsed).isLessThan(Duration.ofMillis(1500));
    }

    @ParameterizedTest
    @ValueSource(ints = {3000, 3250, 3500, 3750})
    void jobThatFitsGetsAtMostOneRetriableRefusalWhileIdleWorkersWaitForAPausedLeader(int idleMs) {
        SimulatedCluster cluster = new SimulatedCluster(1, 4, 4, 3);
        cluster.runForMs(idleMs);
        pauseLeader(cluster);

        try {
            cluster.submitJob("job", 4);
        } catch (AdminException e) {
            assertThat(e.getError().kind()).isEqualTo(Kind.REFUSED_FOR_SLOTS);
            assertThat(e).hasMessageContaining("capacity unknown");
            assertThat(cluster.countRunningTasks()).isZero();
            cluster.submitJob("job", 4);
        }
        assertThat(cluster.countRunningTasks()).isEqualTo(16);
    }

    private static void pauseLeader(SimulatedCluster cluster) {
        String oldLeaderId = cluster.consensus.getLeaderId();
        cluster.getLeaderHost().pauseProcess();
        cluster.waitUntil(
                () -> cluster.consensus.getLeaderId() != null && !oldLeaderId.equals(cluster.consensus.getLeaderId()),
                5);
    }

    @Test
    void anotherCommandWithAUsedRequestIdIsRefused() {
        SimulatedCluster cluster = new SimulatedCluster(1, 4, 4, 1);
        cluster.submitJob("job", 1);
        cluster.submitJob("other", 1);
        var request = new AdminRequest.ChangeJob("id", "job");
        cluster.callAdmin(admin -> admin.suspendJob(request));
        cluster.getLeaderHost().killProcess();

        List<Function<AdminService, CompletableFuture<JobStatus>>> commands = List.of(
                admin -> admin.cancelJob(request),
                admin -> admin.suspendJob(new AdminRequest.ChangeJob("id", "other")),
                admin -> admin.submitJob(new AdminRequest.SubmitJob("id", JobSpecs.createSpec("third", 1))));
        commands.forEach(command -> assertRefused(() -> cluster.callAdmin(command), Kind.CONFLICT, "request_id=id"));

        assertThat(cluster.callAdmin(admin -> admin.suspendJob(request)).state())
                .isEqualTo(JobState.SUSPENDED);
        assertThat(cluster.callAdmin(AdminService::listJobs))
                .extracting(JobStatus::state)
                .containsExactly(JobState.SUSPENDED, JobState.RUNNING);
    }

    @Test
    void refusesNamesInUseAndMissingInput() {
        SimulatedCluster cluster = new SimulatedCluster(1, 4, 4, 1);
        cluster.submitJob("job", 1);
        assertRefused(() -> cluster.submitJob("job", 1), Kind.CONFLICT, "job name job");
        JobSpec sameOutput = JobSpecs.createSpec("other", 1, List.of(JobSpecs.createWindow(1, "job-cards")));
        assertRefused(() -> cluster.submitJob(sameOutput), Kind.CONFLICT, "job job writes it");
        assertRefused(() -> cluster.submitJob("bad name", 1), Kind.INVALID, "name");
        assertRefused(() -> cluster.submitJob(null), Kind.INVALID, "spec");
        assertRefused(() -> cluster.getJob("other"), Kind.NOT_FOUND, "other");
        cluster.changeJob("job", AdminService::cancelJob);
        assertRefused(() -> cluster.submitJob("job", 1), Kind.CONFLICT, "topic delete");
        cluster.callAdmin(admin -> admin.deleteTopic(new AdminRequest.DeleteTopic("id", JobSpecs.INPUT_TOPIC)));
        assertRefused(() -> cluster.submitJob("third", 1), Kind.INVALID, "source.topic");
    }

    @Test
    void newJobGetsOnlyWhatNoEarlierJobNeeds() {
        SimulatedCluster cluster = new SimulatedCluster(1, 4, 4, 1);
        cluster.submitJob("job", 4);
        Stream.of("worker-0", "worker-1", "worker-2")
                .forEach(id -> cluster.getHost(id).killProcess());
        cluster.waitUntil(() -> cluster.getJob("job").state() == JobState.WAITING_FOR_SLOTS, 1);
        assertRefused(() -> cluster.submitJob("later", 1), Kind.REFUSED_FOR_SLOTS, "needs 4 slots, but 0 are free");
    }

    @Test
    void followerNamesTheLeader() {
        SimulatedCluster cluster = new SimulatedCluster(1, 1, 4, 1);
        cluster.runForMs(200);
        String leaderId = cluster.consensus.getLeaderId();
        String followerId = SimulatedCluster.COORDINATOR_IDS.get(leaderId.endsWith("0") ? 1 : 0);
        CompletableFuture<ClusterStatus> result =
                cluster.getAdminService(followerId).getClusterStatus();
        cluster.runForMs(1);
        assertThatThrownBy(() -> result.getNow(null))
                .cause()
                .isInstanceOfSatisfying(
                        AdminException.class,
                        e -> assertThat(e.getError().leaderId()).isEqualTo(leaderId));
    }
}
