package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.SourceBuilder;
import dev.gangway.simulatedruntime.SimulatedHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A log node moves to another host twice while its peers are down, so only the coordinators know the first one. */
class HostReplacementTest {
    private final RecoveryFixture fixture = new RecoveryFixture(3);

    @ParameterizedTest(name = "powerLoss={0} restartsAgain={1}")
    @CsvSource({"false, false", "true, false", "true, true"})
    void watermarkWaitsForTheClientsOfTheFirstHostOnlyIfItIsSilent(boolean powerLoss, boolean restartsAgain) {
        JobSpec spec = RecoveryFixture.createSpec(JOB, List.of());
        fixture.submitJob(spec.replaceSource(
                new SourceBuilder(spec.source()).setFailoverTimeoutMs(45_000).buildSource()));
        fixture.produceRecords(TOPIC, 1);
        fixture.cluster.getLogNodes().forEach(SimulatedHost::killProcess);
        long failureMs = fixture.simulator.getCurrentTimeMs();
        SimulatedHost firstHost = startReplacement("first-replacement");
        if (powerLoss) {
            firstHost.cutPower();
        } else {
            firstHost.killProcess();
        }
        fixture.runForSeconds(3);
        SimulatedHost secondHost = startReplacement("second-replacement");
        if (restartsAgain) {
            secondHost.restartProcess();
        }
        fixture.getLogNode(0).restartProcess();
        fixture.getLogNode(1).restartProcess();
        fixture.runForSeconds(25);

        assertThat(fixture.getJob(JOB).committedWatermark() < failureMs).isEqualTo(powerLoss);
    }

    private SimulatedHost startReplacement(String hostName) {
        SimulatedHost host = fixture.simulator.addHost(hostName);
        fixture.cluster.startLogNode(host, "log-2");
        fixture.simulator.runFor(Duration.ofMillis(500));
        return host;
    }
}
