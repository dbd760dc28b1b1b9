package dev.gangway.coordinator;

import static dev.gangway.coordinator.fixtures.SimulatedCluster.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.gangway.coordinator.fixtures.FakeWorker;
import dev.gangway.coordinator.fixtures.JobSpecs;
import dev.gangway.coordinator.fixtures.SimulatedCluster;
import dev.gangway.protocol.admin.AdminError.Kind;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.cluster.Deployment;
import dev.gangway.protocol.cluster.LookupRoute;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.runtime.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Slots, placement and failures of jobs with {@code replicas: 2}. A job has four stages. */
class CopySchedulingTest {
    private SimulatedCluster cluster = new SimulatedCluster(1, 4, 4, 1);

    private static JobSpec createSpec(int parallelism) {
        return JobSpecs.createSpec("job", parallelism).replaceReplicas(2);
    }

    @Test
    void submissionGetsTheSlotsOfBothCopiesOrLeavesNothing() {
        assertRefused(
                () -> cluster.submitJob(createSpec(3)), Kind.REFUSED_FOR_SLOTS, "needs 24 slots, but 16 are free");
        cluster = new SimulatedCluster(1, 1, 16, 1);
        assertRefused(() -> cluster.submitJob(createSpec(2)), Kind.REFUSED_FOR_SLOTS, "separate workers");
        assertThat(cluster.getClusterStatus().freeSlots()).isEqualTo(16);
        assertThat(cluster.callAdmin(AdminService::listTopics)).hasSize(1);
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("gangway.copySeedCount", 6));
    }

    /** Workers are killed and added, and the parallelism changes. Both copies must run whenever they fit on separate workers. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void bothCopiesGetTheirParallelismWheneverTheyFit(long seed) {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        int slotsPerWorker = 4 + random.nextInt(7);
        cluster = new SimulatedCluster(seed, 3 + random.nextInt(4), slotsPerWorker, 1);
        List<String> liveIds = new ArrayList<>(cluster.workers.keySet());
        boolean isRigid = random.nextBoolean();
        int parallelism = 1;
        cluster.submitJob(createSpec(parallelism));
        for (int step = 0; step < 6; step++) {
            int action = random.nextInt(4);
            if (action == 0 && liveIds.size() > 2) {
                cluster.getHost(liveIds.remove(random.nextInt(liveIds.size()))).killProcess();
            } else if (action <= 1) {
                liveIds.add(cluster.addWorker(slotsPerWorker));
            } else {
                int requested = 1 + random.nextInt(liveIds.size() * slotsPerWorker / 8);
                JobSpec base = createSpec(requested);
                JobSpec spec = new JobSpec(
                                "job",
                                requested,
                                isRigid ? requested : 1,
                                JobSpec.computeDefaultMaxParallelism(1),
                                base.source(),
                                base.deduplicate(),
                                base.windows(),
                                base.exceptionsTopic())
                        .replaceReplicas(2);
                if (4 * requested <= liveIds.size() / 2 * slotsPerWorker) {
                    cluster.updateJob(spec);
                    parallelism = requested;
                } else if (requested > parallelism) {
                    assertRefused(() -> cluster.updateJob(spec), Kind.REFUSED_FOR_SLOTS, "slots");
                }
            }
            cluster.runForMs(12_000);
            if (4 * parallelism <= liveIds.size() / 2 * slotsPerWorker) {
                JobStatus job = cluster.getJob("job");
                assertThat(job.runningTasks())
                        .as(
                                "step=%d parallelism=%d slotsPerWorker=%d workers=%s %s",
                                step, parallelism, slotsPerWorker, liveIds, job.copies())
                        .isEqualTo(8 * parallelism);
            }
        }
    }

    @Test
    void restartCountIncludesARemovedCopy() {
        JobStatus job = cluster.submitJob(createSpec(1));
        cluster.getHost(job.copies().get(1).workers().get(0)).killProcess();
        cluster.runForMs(5_000);
        assertThat(cluster.getJob("job").restartCount()).isEqualTo(1);

        cluster.updateJob(createSpec(1).replaceReplicas(1));
        cluster.runForMs(5_000);

        JobStatus updated = cluster.getJob("job");
        assertThat(updated.copies()).hasSize(1);
        assertThat(updated.restartCount()).as("the failure and the update").isEqualTo(2);
    }

    @Test
    void copiesShareOneHostAtMostAndKeepNoStandbys() {
        cluster = SimulatedCluster.createWithHosts(5, 4);
        JobStatus job = cluster.submitJob(createSpec(10));
        assertThat(job.runningTasks()).isEqualTo(80);
        assertThat(job.workers()).doesNotHaveDuplicates().hasSize(20);
        assertThat(listHosts(job, 0)).filteredOn(listHosts(job, 1)::contains).hasSize(1);
        assertThat(cluster.checker.getLastDeployment("job").stages())
                .allSatisfy(stage -> assertThat(stage.standbyMembers()).containsOnly(Deployment.NO_MEMBER));
        cluster.runForMs(40_000);
        assertThat(cluster.getJob("job").restartCount()).isZero();
    }

    private Set<String> listHosts(JobStatus job, int copyIndex) {
        return job.copies().get(copyIndex).workers().stream()
                .map(workerId -> cluster.getNode(workerId).host())
                .collect(Collectors.toSet());
    }

    @Test
    void anotherJobsMinimumPrecedesASecondCopy() {
        cluster = new SimulatedCluster(1, 3, 4, 1);
        cluster.submitJob(createSpec(1));
        cluster.getHost(cluster.submitJob("other", 1).workers().get(0)).killProcess();
        cluster.runForMs(40_000);

        assertThat(cluster.getJob("other").state()).isEqualTo(JobState.RUNNING);
        assertThat(cluster.getJob("job").state()).isEqualTo(JobState.RUNNING);
        assertThat(cluster.getJob("job").copies())
                .extracting(JobStatus.Copy::restartCount, JobStatus.Copy::state)
                .containsExactly(tuple(0L, JobState.RUNNING), tuple(1L, JobState.WAITING_FOR_SLOTS));
    }

    @ParameterizedTest
    @CsvSource({"2, worker-0", "2, worker-1", "4, worker-1"})
    void copiesGrowBackIfTheJobsNeedAllSlots(int workerCount, String workerId) {
        cluster = new SimulatedCluster(1, workerCount, 20 / workerCount, 1);
        cluster.submitJob(createSpec(2));
        cluster.submitJob(
                workerCount == 2
                        ? JobSpecs.createSpec("other", 1)
                        : JobSpecs.createWindowSpec("other", 2, "input", "o"));
        cluster.getHost(workerId).killProcess();
        cluster.runForMs(10_000);
        cluster.getHost(workerId).restartProcess();
        cluster.runForMs(200_000);

        assertThat(cluster.getJob("other").runningTasks()).isEqualTo(4);
        assertThat(cluster.getJob("job").runningTasks()).isEqualTo(16);
    }

    @Test
    void eachWorkerCanBeDrainedIfTheJobsUseAllSlots() {
        cluster = new SimulatedCluster(1, 4, 8, 1);
        int[] parallelisms = {1, 4, 2, 2, 2};
        for (int index = 0; index < parallelisms.length; index++) {
            JobSpec spec = JobSpecs.createSpec("job" + index, parallelisms[index]);
            cluster.submitJob(
                    spec.replaceStages(spec.name(), null, spec.windows().subList(0, 1))
                            .replaceReplicas(index < 2 ? 2 : 1));
        }
        for (String workerId : List.of("worker-1", "worker-0", "worker-2", "worker-3")) {
            cluster.runForMs(4_000);
            cluster.changeNode(workerId, AdminService::drainNode);
            cluster.waitUntil(() -> cluster.getNode(workerId).safeToStop(), 30);
            assertThat(cluster.callAdmin(AdminService::listJobs))
                    .noneMatch(job -> job.state() == JobState.WAITING_FOR_SLOTS);
            cluster.changeNode(workerId, AdminService::undrainNode);
            cluster.waitUntil(() -> cluster.countRunningTasks() == 32, 30);
        }
    }

    @Test
    void drainStopsACopyThatHasNoOtherWorker() {
        cluster = new SimulatedCluster(1, 2, 16, 1);
        String workerId = getFirstWorker(cluster.submitJob(createSpec(2)), 0);
        cluster.changeNode(workerId, AdminService::drainNode);
        cluster.waitUntil(() -> cluster.getNode(workerId).safeToStop(), 5);
        cluster.changeNode(workerId, AdminService::undrainNode);
        JobStatus job = cluster.waitUntilRunning("job", status -> status.runningTasks() == 16, 5);
        assertThat(job.copies().get(1).restartCount()).isZero();
    }

    @Test
    void jobFailsOnlyIfBothCopiesFail() {
        JobStatus job = cluster.submitJob(createSpec(2));
        cluster.workers.get(getFirstWorker(job, 0)).failAttempts("memory limit", null, true);
        cluster.runForMs(1_000);
        assertThat(cluster.getJob("job").state()).isEqualTo(JobState.RUNNING);
        assertThat(cluster.getJob("job").reason()).contains("copy 0", "memory limit");
        cluster.waitUntilRunning("job", status -> status.reason().isEmpty(), 15);

        cluster.workers.values().forEach(worker -> worker.failAttempts("memory limit", null, true));
        cluster.runForMs(1_000);
        cluster.workers.values().forEach(worker -> worker.failAttempts("memory limit", null, true));
        cluster.waitUntil(() -> cluster.getJob("job").state() == JobState.FAILED, 1);
        assertThat(cluster.getClusterStatus().freeSlots()).isEqualTo(16);
    }

    @Test
    void slowCopyDelaysNoWatermarkAndRestartsFromTheOthersCommit() {
        JobStatus job = cluster.submitJob(createSpec(2));
        cluster.behavior.laggingWorkers = job.copies().get(0).workers();
        cluster.behavior.emitLagMs = 100_000;
        cluster.runForMs(50_000);
        job = cluster.getJob("job");
        assertThat(job.copies()).extracting(JobStatus.Copy::current).containsExactly(false, true);
        assertThat(job.committedWatermark()).isEqualTo(job.copies().get(1).emittedWatermark());

        JobStatus restarted = cluster.waitUntilRunning("job", status -> status.restartCount() == 1, 15);
        assertThat(restarted.recentRestarts().get(0).cause()).isEqualTo("copy 0: more than 60 s behind the other copy");
        cluster.runForMs(100);
        assertThat(cluster.checker.getLastDeployment("job").base().emitPositions())
                .allMatch(position -> position.emittedThrough() >= restarted.committedWatermark() - 1_000);
    }

    @Test
    void copyHasNoLookupRouteWhileItIsFarBehind() {
        JobStatus job = cluster.submitJob(createSpec(2));
        FakeWorker server = cluster.workers.get(getFirstWorker(job, 0));
        server.subscribeLookupRoutes();
        cluster.runForMs(1_000);
        assertThat(server.getLookupRoutes())
                .isNotEmpty()
                .allMatch(route -> route.copies().size() == 2);

        cluster.behavior.laggingWorkers = job.copies().get(0).workers();
        cluster.behavior.emitLagMs = 100_000;
        cluster.runForMs(10_000);
        assertThat(server.getLookupRoutes())
                .flatMap(LookupRoute::copies)
                .flatMap(LookupRoute.Copy::members)
                .map(Address::host)
                .isSubsetOf(job.copies().get(1).workers())
                .isNotEmpty();

        cluster.behavior.emitLagMs = 0;
        cluster.runForMs(1_000);
        assertThat(server.getLookupRoutes()).allMatch(route -> route.copies().size() == 2);
    }

    @Test
    void updateAddsAndRemovesTheSecondCopy() {
        cluster.submitJob("job", 2);
        cluster.updateJob(createSpec(2));
        JobStatus job = cluster.waitUntilRunning("job", status -> status.runningTasks() == 16, 2);
        assertThat(job.workers()).doesNotHaveDuplicates();

        assertThat(cluster.changeJob("job", AdminService::suspendJob).copies())
                .extracting(JobStatus.Copy::state)
                .isEqualTo(List.of(JobState.SUSPENDED, JobState.SUSPENDED));
        cluster.changeJob("job", AdminService::resumeJob);
        assertThat(cluster.updateJob(JobSpecs.createSpec("job", 2)).copies()).hasSize(1);
        assertThat(cluster.countRunningTasks()).isEqualTo(8);
    }

    private static String getFirstWorker(JobStatus job, int copyIndex) {
        return job.copies().get(copyIndex).workers().get(0);
    }
}
