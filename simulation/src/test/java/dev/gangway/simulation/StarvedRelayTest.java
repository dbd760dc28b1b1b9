package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.runtime.ProcessUsage;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.check.StatusMonitor;
import dev.gangway.simulation.client.EventSource;
import dev.gangway.simulation.client.History;
import dev.gangway.simulation.client.ModelProducer;
import dev.gangway.simulation.client.ProducerSettings;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.simulation.fault.OperatorActions;
import dev.gangway.simulation.scenario.ClusterShape;
import dev.gangway.simulation.scenario.Experiments;
import dev.gangway.simulation.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Six workers form one cell, so one of them reads the input and is the only relay. */
class StarvedRelayTest {
    private static final int WORKER_COUNT = 6;
    private static final JobSpec JOB = new JobSpec(
            "job",
            WORKER_COUNT,
            1,
            WORKER_COUNT,
            new SourceBuilder(Scenario.LIVE_TOPIC, JobSpec.Format.JSON)
                    .setEventTimeField("event_time")
                    .buildSource(),
            new JobSpec.Deduplicate("event_id", 2_000, "job-unique"),
            List.of(),
            "job-exceptions");

    private final Simulator simulator = new Simulator(1);
    private SimulatedCluster cluster;
    private StatusMonitor monitor;

    @Test
    void movesTheReaderToAHostWithoutStealOnceAndKeepsItThereAfterAFault() {
        startJob(1, WORKER_COUNT);
        List<String> others = listOtherWorkers();
        String first = findReader();
        setStealRatio(first, 0.5);
        others.subList(0, 2).forEach(worker -> setStealRatio(worker, 0.1));

        assertThat(runJob(15).recentRestarts())
                .singleElement()
                .satisfies(restart -> assertThat(restart.cause()).contains(first, "loses CPU time"));
        String second = findReader();
        assertThat(second).isIn(others.subList(2, others.size()));

        setStealRatio(first, 0);
        setStealRatio(second, 0.5);
        simulator.getHost(others.get(0)).killProcess();

        assertThat(runJob(20).restartCount()).isEqualTo(2);
        assertThat(findReader()).isEqualTo(second);
    }

    @Test
    void letsTheRecoveryFromAFaultCompleteFirst() {
        startJob(1, WORKER_COUNT);
        String other = listOtherWorkers().get(0);
        setStealRatio(findReader(), 0.5);
        runJob(6);
        simulator.getHost(other).killProcess();

        assertThat(runJob(14).restartCount()).isEqualTo(1);
        assertThat(runJob(3).restartCount()).isEqualTo(2);
    }

    @Test
    void ignoresAShortBurstAndAWorkerThatIsNoRelay() {
        startJob(1, WORKER_COUNT);
        setStealRatio(listOtherWorkers().get(0), 0.9);
        setStealRatio(findReader(), 0.6);
        runJob(4);
        setStealRatio(findReader(), 0);

        assertThat(runJob(15).restartCount()).isZero();
    }

    @Test
    void movesNothingIfMostHostsHaveSteal() {
        startJob(1, WORKER_COUNT);
        listOtherWorkers().forEach(worker -> setStealRatio(worker, 0.2));
        setStealRatio(findReader(), 0.5);

        assertThat(runJob(20).restartCount()).isZero();
    }

    @Test
    void movesNothingWithinOneHost() {
        startJob(2, 2);
        cluster.getWorkers().subList(0, 2).forEach(host -> setStealRatio(host.getName(), 0.5));

        assertThat(runJob(20).restartCount()).isZero();
    }

    private void startJob(int workersPerHost, int maxCellSize) {
        Experiments experiments = new Experiments(
                true, maxCellSize, null, Experiments.NONE.maxRangeBytes(), Experiments.NONE.spillPolicy());
        ClusterShape shape = new ClusterShape(
                1,
                1,
                WORKER_COUNT,
                1,
                JOB.countStages(),
                ClusterShape.AMPLE_MEMORY_BYTES,
                1 << 20,
                1 << 20,
                50,
                30_000,
                true,
                experiments);
        Scenario scenario = new Scenario(shape, List.of(JOB), 1, 60_000, 1, 1_000, 0, false, false, Set.of());
        cluster = new SimulatedCluster(simulator, shape, workersPerHost);
        monitor = new StatusMonitor(cluster, scenario, job -> {});
        OperatorActions operator = new OperatorActions(cluster, scenario);
        simulator.runFor(Duration.ofSeconds(3));
        operator.createTopic(Scenario.LIVE_TOPIC, scenario.inputRetentionMs());
        operator.submitJob(JOB);
        simulator.runUntil(operator::isIdle, Duration.ofSeconds(10));
        var settings = new ProducerSettings(1, Scenario.LIVE_TOPIC, ProducerSettings.Traffic.STEADY, 1_000);
        new ModelProducer(
                cluster, new History(), settings, new EventSource(simulator.getRandom(), JobSpec.Format.JSON, true));
        assertThat(runJob(5).workers()).hasSize(WORKER_COUNT);
    }

    private JobStatus runJob(int seconds) {
        simulator.runFor(Duration.ofSeconds(seconds));
        JobStatus job = monitor.takeStatus().orElseThrow().jobs().get(0);
        assertThat(job.state()).isEqualTo(JobState.RUNNING);
        assertThat(simulator.getCurrentTimeMs() - job.committedWatermark()).isLessThan(1_000);
        return job;
    }

    private String findReader() {
        return runJob(1).metrics().hottestPartitions().get(0).worker();
    }

    private List<String> listOtherWorkers() {
        String reader = findReader();
        return cluster.getWorkers().stream()
                .map(SimulatedHost::getName)
                .filter(worker -> !worker.equals(reader))
                .toList();
    }

    private void setStealRatio(String worker, double ratio) {
        simulator.getHost(worker).setUsage(new ProcessUsage(0.1, 2, 0.1, 0, 1, ratio));
    }
}
