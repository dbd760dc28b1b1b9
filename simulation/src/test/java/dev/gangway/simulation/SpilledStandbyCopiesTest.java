package dev.gangway.simulation;

import static dev.gangway.simulation.MemoryLimitFixture.createJob;
import static dev.gangway.simulation.MemoryLimitFixture.createWindow;
import static dev.gangway.simulation.RecoveryFixture.JOB;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.job.JobSpec;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulation.scenario.Experiments;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A standby copy keeps the snapshot that it has loaded. */
class SpilledStandbyCopiesTest {
    private static final int KEY_COUNT = 10_000;
    private static final String KEY_PREFIX = "x".repeat(200);

    /** The keys' totals are nearly all of the state, and over 256 KiB of changelog follow the last snapshots. */
    @Test
    void copiesLoadAfterAResume() throws Exception {
        MemoryLimitFixture fixture = new MemoryLimitFixture(2, 64 << 20);
        fixture.base.cluster.setWorkerPolicy(Experiments.NONE.spillBeyond(64 << 10));
        fixture.base.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        fixture.base.runForSeconds(3);
        JobSpec job = createJob(2, null, createWindow(1, List.of(), 86_400));
        fixture.counting.submitJob(new JobSpec(JOB, 2, 2, 2, job.source(), null, job.windows(), "exceptions"));
        fixture.importEvents(KEY_COUNT, 100, SpilledStandbyCopiesTest::formatKey);
        // A sixteenth of the window makes the snapshots due.
        fixture.advanceEventTime(Duration.ofHours(2).toMillis());
        fixture.assertJobCatchesUp("before the snapshots");
        fixture.importEvents(KEY_COUNT, 100, SpilledStandbyCopiesTest::formatKey);
        fixture.assertJobCatchesUp("before the suspension");

        fixture.suspendJob();
        fixture.resumeJob();
        for (int round = 0; round < 10; round++) {
            fixture.assertJobCatchesUp("after the resume");
        }

        long stateBytes = fixture.base.getJob(JOB).metrics().stateBytes();
        assertThat(stateBytes)
                .as("stateBytes with a copy of each key")
                .isGreaterThan(2L * KEY_COUNT * KEY_PREFIX.length());
    }

    private static String formatKey(int index) {
        return "\"key\":\"" + KEY_PREFIX + index + "\"";
    }
}
