package dev.gangway.simulation;

import static dev.gangway.simulation.RecoveryFixture.JOB;
import static dev.gangway.simulation.RecoveryFixture.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.check.OutputCheck;
import dev.gangway.simulation.client.ModelProducer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The log nodes restart with a heap that is too small for their shards, and later with a sufficient one. */
class LogHeapStatusTest {
    private static final JobSpec SPEC = RecoveryFixture.createSpec(
            JOB,
            List.of(new JobSpec.Window(
                    1,
                    "event_id",
                    List.of(10_000L),
                    List.of("count_10s"),
                    1_000,
                    JobSpec.Emit.EVERY_WINDOW,
                    "counts")));

    private final RecoveryFixture fixture = new RecoveryFixture(3);

    private void restartLogNodes(long heapBytes) {
        fixture.cluster.setLogHeapBytes(heapBytes);
        fixture.cluster.getLogNodes().forEach(SimulatedHost::killProcess);
        fixture.cluster.getLogNodes().forEach(SimulatedHost::restartProcess);
    }

    @Test
    void statusNamesTheHeapAndTheJobContinuesWithALargerOne() {
        fixture.submitJob(SPEC);
        fixture.produceRecords(TOPIC, 5);

        restartLogNodes(16 << 10);
        ModelProducer producer = fixture.startProducer(TOPIC, fixture.history);
        fixture.runForSeconds(20);

        assertThat(fixture.getJob(JOB).timeliness().cause()).contains("on log node log-", "the heap is too small");
        assertThat(fixture.getStatus().shards())
                .anyMatch(shard -> String.valueOf(shard.detail()).contains("log-0: the heap is too small"));

        restartLogNodes(512 << 20);
        fixture.finishProducer(producer);
        fixture.awaitJobProgress();
        fixture.verifyRecords();
        new OutputCheck(SPEC, fixture.history).checkRecount();
    }
}
