package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.Timeliness;
import org.junit.jupiter.api.Test;

/** Cuts between log nodes, all of which still reach the coordinators, the workers and the clients. */
class LogLinkFaultTest {
    private static final String JOB = "job";

    private final RecoveryFixture fixture = new RecoveryFixture(3);

    private void cutLink(int first, int second) {
        fixture.simulator.getNetwork().cutLink(fixture.getLogNode(first), fixture.getLogNode(second));
    }

    @Test
    void restartedNodeLeadsIfItAloneReachesBothOthers() {
        fixture.submitJob(JOB);
        fixture.startProducer(RecoveryFixture.TOPIC, fixture.history);
        fixture.runForSeconds(5);
        cutLink(0, 1);
        fixture.runForSeconds(5);
        fixture.getLogNode(2).restartProcess();
        fixture.runForSeconds(25);

        assertThat(fixture.getJob(JOB).timeliness().state()).isEqualTo(Timeliness.State.ON_TIME);
    }
}
