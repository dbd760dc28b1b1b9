package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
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

class StandbyCopiesTest {
    private static final int WORKER_COUNT = 3;
    private static final JobSpec JOB = new JobSpec(
            "job",
            WORKER_COUNT,
            1,
            4 * WORKER_COUNT,
            new SourceBuilder(Scenario.LIVE_TOPIC, JobSpec.Format.JSON)
                    .setEventTimeField("event_time")
                    .setMaxOutOfOrdernessMs(50)
                    .setMaxClockSkewMs(400)
                    // A cold start releases this much input at once, and the short limit is below the smallest epoch.
                    .setProducerTimeoutMs(200)
                    .setFailoverTimeoutMs(45_000)
                    .buildSource(),
            new JobSpec.Deduplicate("event_id", 2_000, "job-unique"),
            List.of(),
            "job-exceptions");

    @Test
    void copiesAddToTheStateUnlessMemoryIsShort() {
        long ownedBytes = measureStateBytes(ClusterShape.AMPLE_MEMORY_BYTES, false);
        assertThat((double) measureStateBytes(ClusterShape.AMPLE_MEMORY_BYTES, true) / ownedBytes)
                .as("a copy has the ids, but no index")
                .isBetween(1.2, 1.4);

        long shortLimitBytes = ownedBytes / WORKER_COUNT * 3 / 2;
        assertThat((double) measureStateBytes(shortLimitBytes, true) / ownedBytes)
                .isBetween(0.9, 1.1);
    }

    /** The pause ends before the timeout. */
    @Test
    void copiesOfASuspectWorkerBuildTheirIndexes() {
        assertThat((double) measureStateBytes(ClusterShape.AMPLE_MEMORY_BYTES, true, 1_050)
                        / measureStateBytes(ClusterShape.AMPLE_MEMORY_BYTES, true))
                .isGreaterThan(1.1);
    }

    private static long measureStateBytes(long loopMemoryBytes, boolean standbyCopies) {
        return measureStateBytes(loopMemoryBytes, standbyCopies, 0);
    }

    /** Requires that the job never restarts. One worker pauses for {@code pauseMs}. */
    private static long measureStateBytes(long loopMemoryBytes, boolean standbyCopies, long pauseMs) {
        Simulator simulator = new Simulator(1);
        ClusterShape shape = new ClusterShape(
                1,
                1,
                WORKER_COUNT,
                1,
                JOB.countStages(),
                loopMemoryBytes,
                64 << 10,
                0,
                50,
                5_000,
                standbyCopies,
                Experiments.NONE);
        Scenario scenario =
                new Scenario(shape, List.of(JOB), WORKER_COUNT, 60_000, 1, 1_000, 0, false, false, Set.of());
        SimulatedCluster cluster = new SimulatedCluster(simulator, shape);
        StatusMonitor monitor = new StatusMonitor(cluster, scenario, job -> {});
        OperatorActions operator = new OperatorActions(cluster, scenario);
        simulator.runFor(Duration.ofSeconds(3));
        operator.createTopic(Scenario.LIVE_TOPIC, scenario.inputRetentionMs());
        operator.submitJob(JOB);
        simulator.runUntil(operator::isIdle, Duration.ofSeconds(10));
        var settings = new ProducerSettings(1, Scenario.LIVE_TOPIC, ProducerSettings.Traffic.STEADY, 1_000);
        new ModelProducer(
                cluster, new History(), settings, new EventSource(simulator.getRandom(), JobSpec.Format.JSON, true));
        simulator.runFor(Duration.ofSeconds(8));
        if (pauseMs > 0) {
            cluster.getWorkers().get(0).pauseProcess();
            simulator.runFor(Duration.ofMillis(pauseMs));
            cluster.getWorkers().get(0).resumeProcess();
            simulator.runFor(Duration.ofSeconds(3));
        }

        JobStatus job = monitor.takeStatus().orElseThrow().jobs().get(0);
        assertThat(job.state()).isEqualTo(JobState.RUNNING);
        assertThat(job.restartCount()).isZero();
        return job.metrics().stateBytes();
    }
}
