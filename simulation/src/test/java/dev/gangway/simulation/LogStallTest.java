package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.AdminRequest;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.Simulator;
import dev.gangway.simulation.client.EventSource;
import dev.gangway.simulation.client.FleetProducer;
import dev.gangway.simulation.client.ModelProducer;
import dev.gangway.simulation.client.ProducerSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** For how long a fault of an input shard's leader stops the committed watermark, in simulated time. */
class LogStallTest {
    private static final Duration PAUSE = Duration.ofSeconds(5);

    private final RecoveryFixture fixture = new RecoveryFixture(new Simulator(1), 3, "");

    enum LeaderFault {
        KILL,
        DRAIN,
        PAUSE
    }

    @ParameterizedTest(name = "steady={0} fault={1}")
    @CsvSource({
        "true, KILL, 1500",
        "true, DRAIN, 1500",
        "true, PAUSE, 4000",
        "false, KILL, 3000",
        "false, DRAIN, 3000",
        "false, PAUSE, 8000"
    })
    void stallIsWithinItsTarget(boolean steady, LeaderFault fault, long maxStallMs) {
        startLoad(steady);
        String nodeId =
                fixture.cluster.getShard(fixture.cluster.getTopic(TOPIC), 0).leader();
        SimulatedHost host = fixture.simulator.getHost(nodeId);
        switch (fault) {
            case KILL -> host.killProcess();
            case DRAIN ->
                fixture.callAdmin((service, id) -> service.drainNode(new AdminRequest.ChangeNode(id, nodeId)));
            case PAUSE -> {
                host.pauseProcess();
                fixture.simulator.scheduleAction(PAUSE, host::resumeProcess);
            }
        }
        assertThat(fixture.measureStallMs(8_500, 20)).isLessThan(maxStallMs);
    }

    private void startLoad(boolean steady) {
        fixture.runForSeconds(3);
        fixture.callAdmin(
                (service, id) -> service.createTopic(new AdminRequest.CreateTopic(id, TOPIC, 6, null, null, null)));
        fixture.submitJob(RecoveryFixture.createSpec(JOB, List.of())
                .replaceSource(new SourceBuilder(TOPIC, JobSpec.Format.JSON)
                        .setEventTimeField("event_time")
                        .setMaxOutOfOrdernessMs(50)
                        .buildSource()));
        EventSource events = new EventSource(fixture.simulator.getRandom(), JobSpec.Format.JSON, false);
        for (int index = 1; index <= (steady ? 2 : 8); index++) {
            if (steady) {
                var settings = new ProducerSettings(index, TOPIC, ProducerSettings.Traffic.STEADY, 1_000);
                new ModelProducer(fixture.cluster, fixture.history, settings, events);
            } else {
                new FleetProducer(
                        fixture.cluster, fixture.history, events, TOPIC, index, FleetProducer.Lifecycle.CONTINUOUS);
            }
        }
        fixture.runForSeconds(4);
    }
}
