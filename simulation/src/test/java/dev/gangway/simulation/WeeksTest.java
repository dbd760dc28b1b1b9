package dev.gangway.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.check.OutputCheck;
import dev.gangway.simulation.client.ModelProducer;
import dev.gangway.simulation.scenario.Choices;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * One job outlives every relative time of 32 bits: 2^31 ms are 25 days, and 2^32 ms are 50. Each round has traffic and a fault.
 * The first node of each role never restarts.
 */
class WeeksTest {
    private static final long STATE_DURATION_MS = Duration.ofDays(26).toMillis();
    private static final String COUNTS_TOPIC = "counts";

    private final RecoveryFixture fixture = new RecoveryFixture(3);
    private final JobSpec spec = RecoveryFixture.createSpec(RecoveryFixture.JOB, List.of())
            .replaceStages(
                    RecoveryFixture.JOB,
                    new JobSpec.Deduplicate("event_id", STATE_DURATION_MS, "unique"),
                    List.of(new JobSpec.Window(
                            1,
                            "card_id",
                            List.of(1_000L, STATE_DURATION_MS),
                            List.of("count_1s", "count_26d"),
                            10,
                            JobSpec.Emit.ON_EVENT,
                            COUNTS_TOPIC)));

    @Test
    void rowsAreExactAfterEightWeeksWithPauses() {
        fixture.submitJob(spec);
        for (int round = 0; round < 15; round++) {
            runRound();
            fixture.simulator.skipTime(Duration.ofDays(4));
            fixture.awaitJobProgress();
        }

        assertThat(fixture.getJob(RecoveryFixture.JOB).state()).isEqualTo(JobState.RUNNING);
        assertThat(fixture.history.listRecords(COUNTS_TOPIC)).isNotEmpty();
        new OutputCheck(spec, fixture.history).checkRecount();
    }

    private void runRound() {
        ModelProducer producer = fixture.startProducer(RecoveryFixture.TOPIC, fixture.history);
        fixture.runForSeconds(2);
        List<SimulatedHost> role = Choices.chooseElement(
                fixture.simulator.getRandom(),
                List.of(
                        fixture.cluster.getWorkers(),
                        fixture.cluster.getLogNodes(),
                        fixture.cluster.getCoordinators()));
        SimulatedHost host = Choices.chooseElement(fixture.simulator.getRandom(), role.subList(1, role.size()));
        host.killProcess();
        fixture.runForSeconds(1);
        host.restartProcess();
        fixture.finishProducer(producer);
        fixture.runForSeconds(2);
        fixture.awaitJobProgress();
        fixture.awaitReplication();
        // The topics retain their records for one day.
        fixture.verifyRecords();
    }
}
