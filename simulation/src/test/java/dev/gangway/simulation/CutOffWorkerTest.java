package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.coordinator.metadata.FormerRules;
import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.AdminService;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.admin.NodeStatus;
import dev.gangway.protocol.admin.Timeliness;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.client.AdminSession;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.simulation.scenario.ClusterShape;
import dev.gangway.simulation.scenario.Experiments;
import dev.gangway.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers that reach the coordinators, but not their peers or the log. Each such worker must be excluded within 15 s. */
class CutOffWorkerTest {
    private static final String JOB = RecoveryFixture.JOB;
    private static final Duration EXCLUSION_TIMEOUT = Duration.ofSeconds(15);
    private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(30);

    private final Simulator simulator = new Simulator(1);
    private SimulatedCluster cluster;
    private AdminSession admin;
    private boolean isFinalized = true;

    /** The job's three tasks need two workers, which each report the path between them. */
    @Test
    void smallJobLeavesAWorkerThatReachesNoOtherWorker() throws Exception {
        startCluster(5, 1, 2);
        List<String> spareIds = List.of("worker-1", "worker-2", "worker-3");
        spareIds.forEach(
                id -> callAdmin((service, requestId) -> service.drainNode(new AdminRequest.ChangeNode(requestId, id))));
        startJob(1, List.of(RecoveryFixture.createWindow(1, "card_id")));
        spareIds.forEach(id ->
                callAdmin((service, requestId) -> service.undrainNode(new AdminRequest.ChangeNode(requestId, id))));
        assertThat(getJob().workers()).containsExactlyInAnyOrder("worker-0", "worker-4");

        SimulatedHost cutOff = simulator.getHost("worker-4");
        cutLinks(List.of(cutOff), cluster.getWorkers());
        simulator.runFor(EXCLUSION_TIMEOUT);

        assertRecoveryWithout(List.of(cutOff));
    }

    @Test
    void smallJobLeavesAHostThatReachesNoLogNode() throws Exception {
        int workersPerHost = 3;
        startCluster(3 * workersPerHost, workersPerHost, 4);
        startJob(1, List.of());
        int firstIndex = cluster.getWorkers()
                        .indexOf(simulator.getHost(getJob().workers().get(0)))
                / workersPerHost
                * workersPerHost;

        List<SimulatedHost> cutOff = cluster.getWorkers().subList(firstIndex, firstIndex + workersPerHost);
        cutLinks(cutOff, cluster.getLogNodes());
        simulator.runFor(Duration.ofSeconds(60));

        assertRecoveryWithout(cutOff);
    }

    /** The drain begins after the first exclusion of worker-4 has ended. The other three have slots for the job. */
    @ParameterizedTest(name = "isFinalized={0}")
    @ValueSource(booleans = {false, true})
    void drainDoesNotWaitForAWorkerThatReachesNoLogNode(boolean isFinalized) throws Exception {
        this.isFinalized = isFinalized;
        startCluster(5, 1, 4);
        startJob(4, List.of());
        cutLinks(List.of(simulator.getHost("worker-4")), cluster.getLogNodes());
        simulator.runFor(Duration.ofSeconds(45));
        assertThat(getJob().workers()).contains("worker-0").doesNotContain("worker-4");

        callAdmin((service, requestId) -> service.drainNode(new AdminRequest.ChangeNode(requestId, "worker-0")));
        simulator.runFor(EXCLUSION_TIMEOUT.plusSeconds(5));
        JobStatus job = getJob();
        assertThat(job.timeliness().state()).isEqualTo(Timeliness.State.ON_TIME);

        KnownIssue.expectFailureIf(!isFinalized, "path-checks", "workers after the drain", () -> {
            assertThat(job.workers()).as("workers after the drain").doesNotContain("worker-0");
            assertThat(listExcludedIds()).containsExactly("worker-4");
        });
    }

    /** The job needs every slot, so only the log's leaders can avoid the paths. */
    @Test
    void leadersLeaveTwoLogNodesThatARequiredWorkerCannotReach() {
        startCluster(2, 1, 2);
        startJob(2, 2, List.of());

        cutLinks(List.of(simulator.getHost("worker-1")), cluster.getLogNodes().subList(0, 2));
        simulator.runFor(EXCLUSION_TIMEOUT);

        assertThat(listExcludedIds()).containsExactly("log-0", "log-1");
        assertThat(getJob().restartCount()).isLessThanOrEqualTo(2);
        assertThat(getJob().timeliness().state()).isEqualTo(Timeliness.State.ON_TIME);
    }

    @Test
    void requiredWorkerThatReachesNoOtherIsTheOnlyExcludedNode() {
        startCluster(3, 1, 2);
        startJob(3, 3, List.of());

        cutLinks(List.of(simulator.getHost("worker-2")), cluster.getWorkers());
        simulator.runFor(Duration.ofSeconds(25));
        assertThat(listExcludedIds()).containsExactly("worker-2");

        simulator.getNetwork().healAllLinks();
        simulator.runFor(EXCLUSION_TIMEOUT);
        assertThat(getJob().timeliness().state()).isEqualTo(Timeliness.State.ON_TIME);
    }

    /** Only a job with {@code minParallelism} 3 needs the slots of worker-2. */
    @ParameterizedTest(name = "minParallelism={0}")
    @ValueSource(ints = {2, 3})
    void jobDoesNotRestartOnceItsCutOffWorkerIsExcluded(int minParallelism) throws Exception {
        startCluster(3, 1, 2);
        startJob(3, minParallelism, List.of());
        cutLinks(List.of(simulator.getHost("worker-2")), cluster.getWorkers());
        simulator.runFor(Duration.ofSeconds(25));
        assertThat(listExcludedIds()).containsExactly("worker-2");
        long restartCount = getJob().restartCount();

        simulator.runFor(Duration.ofSeconds(60));

        long laterRestartCount = getJob().restartCount() - restartCount;
        KnownIssue.expectFailureIf(
                minParallelism == 3,
                "path-checks",
                "restarts after the exclusion",
                () -> assertThat(laterRestartCount)
                        .as("restarts after the exclusion")
                        .isZero());
    }

    @Test
    void activeCoordinatorThatReachesNoWorkerRestartsNoJob() {
        startCluster(5, 1, 2);
        startJob(4, List.of());

        cutLinks(cluster.getConsensus().listLeadingHosts(), cluster.getWorkers());
        simulator.runFor(Duration.ofSeconds(30));

        assertThat(getJob().recentRestarts()).isEmpty();
        assertRecoveryWithout(List.of());
    }

    private void assertRecoveryWithout(List<SimulatedHost> cutOff) {
        List<String> cutOffIds = cutOff.stream().map(SimulatedHost::getName).toList();
        List<String> healthyIds =
                listExcludedIds().stream().filter(id -> !cutOffIds.contains(id)).toList();
        JobStatus job = getJob();
        assertThat(healthyIds).as("excluded healthy nodes %s", healthyIds).isEmpty();
        assertThat(job.workers()).noneMatch(cutOffIds::contains);
        assertThat(job.timeliness().state()).isEqualTo(Timeliness.State.ON_TIME);
    }

    private List<String> listExcludedIds() {
        return callAdmin((service, requestId) -> service.getClusterStatus()).nodes().stream()
                .filter(node -> node.state() == NodeStatus.State.EXCLUDED)
                .map(NodeStatus::id)
                .sorted()
                .toList();
    }

    private void startCluster(int workerCount, int workersPerHost, int slotsPerWorker) {
        ClusterShape shape = new ClusterShape(
                3,
                3,
                workerCount,
                1,
                slotsPerWorker,
                ClusterShape.AMPLE_MEMORY_BYTES,
                1 << 20,
                1 << 20,
                200,
                60_000,
                true,
                Experiments.NONE);
        cluster = new SimulatedCluster(simulator, shape, workersPerHost);
        if (!isFinalized) {
            FormerRules.beginAtFirstVersion(cluster.getConsensus());
        }
        admin = new AdminSession(cluster, "request");
        simulator.runFor(Duration.ofSeconds(3));
        callAdmin((service, requestId) -> service.createTopic(
                new AdminRequest.CreateTopic(requestId, RecoveryFixture.TOPIC, 6, null, null, null)));
    }

    private void startJob(int parallelism, List<JobSpec.Window> windows) {
        startJob(parallelism, 1, windows);
    }

    private void startJob(int parallelism, int minParallelism, List<JobSpec.Window> windows) {
        JobSpec base = RecoveryFixture.createSpec(JOB, windows);
        JobSpec spec = new JobSpec(
                JOB,
                parallelism,
                minParallelism,
                4,
                base.source(),
                base.deduplicate(),
                windows,
                base.exceptionsTopic());
        callAdmin((service, requestId) -> service.submitJob(new AdminRequest.SubmitJob(requestId, spec)));
        simulator.runFor(Duration.ofSeconds(21));
    }

    private void cutLinks(List<SimulatedHost> cutOff, List<SimulatedHost> peers) {
        for (SimulatedHost host : cutOff) {
            peers.stream()
                    .filter(peer -> !peer.equals(host))
                    .forEach(peer -> simulator.getNetwork().cutLink(host, peer));
        }
    }

    private JobStatus getJob() {
        return callAdmin((service, requestId) -> service.getJobStatus(JOB));
    }

    private <T> T callAdmin(BiFunction<AdminService, String, CompletableFuture<T>> call) {
        return admin.awaitResult(call, COMMAND_TIMEOUT);
    }
}
