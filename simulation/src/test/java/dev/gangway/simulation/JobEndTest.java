package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.admin.JobStatus;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.client.AdminSession;
import dev.gangway.simulation.cluster.SimulatedCluster;
import dev.gangway.simulation.scenario.ClusterShape;
import dev.gangway.simulation.scenario.Experiments;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The ways in which a job ends that the seeded scenarios do not generate. No node may crash. */
class JobEndTest {
    private static final String TOPIC = "events";
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final Simulator simulator = new Simulator(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            simulator, new ClusterShape(1, 1, 3, 2, 8, 4 << 20, 1 << 20, 1 << 20, 50, 5_000, true, Experiments.NONE));
    private final AdminSession admin = new AdminSession(cluster, "request");

    @BeforeEach
    void createTopic() {
        simulator.runFor(Duration.ofSeconds(3));
        admin.awaitResult(
                (service, requestId) ->
                        service.createTopic(new AdminRequest.CreateTopic(requestId, TOPIC, 1, null, null, null)),
                TIMEOUT);
    }

    @Test
    void cancelingAJobWithStandbyCopiesRestartsNoOtherJob() {
        for (String name : List.of("canceled", "other")) {
            admin.awaitResult(
                    (service, requestId) -> service.submitJob(new AdminRequest.SubmitJob(requestId, createJob(name))),
                    TIMEOUT);
        }
        simulator.runFor(Duration.ofSeconds(5));
        admin.awaitResult(
                (service, requestId) -> service.cancelJob(new AdminRequest.ChangeJob(requestId, "canceled")), TIMEOUT);
        simulator.runFor(Duration.ofSeconds(1));

        assertThat(readStatus("canceled").state()).isEqualTo(JobState.CANCELED);
        assertThat(readStatus("other").state()).isEqualTo(JobState.RUNNING);
        assertThat(readStatus("other").restartCount()).isZero();
    }

    private JobStatus readStatus(String name) {
        return admin.awaitResult((service, requestId) -> service.getJobStatus(name), TIMEOUT);
    }

    private static JobSpec createJob(String name) {
        return new JobSpec(
                name,
                3,
                3,
                12,
                new SourceBuilder(TOPIC, JobSpec.Format.JSON)
                        .setEventTimeField("time")
                        .setMaxOutOfOrdernessMs(50)
                        .setMaxClockSkewMs(1_000)
                        .setFailoverTimeoutMs(45_000)
                        .buildSource(),
                new JobSpec.Deduplicate("id", 1_000, name + "-unique"),
                List.of(),
                name + "-exceptions");
    }
}
