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
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.job.JobSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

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
        SimulatedCluster cluster = new SimulatedCluster(1, 4, 4, 1);
        cluster.behavior.prepareDelayMs = 100;
        cluster.simulator.scheduleAction(Duration.ofMillis(50), cluster.getHost("worker-1")::killProcess);
        assertThat(cluster.submitJob("job", 4).parallelism()).isEqualTo(3);
        List<Deployment> deployments = cluster.checker.listDeployments("job");
        assertThat(deployments).hasSize(2);
        assertThat(cluster.checker.findStartTimeNs(deployments.get(0).attempt()))
                .isNull();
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
