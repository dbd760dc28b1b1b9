package dev.gangway.coordinator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.RestartPhases;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RestartTimerTest {
    @Test
    void restoreThatIsReportedAfterTheFirstCommitEndsThere() {
        assertThat(RestartTimer.computePhases(0, 10, 30, 60, 123, 100, 35, 150))
                .isEqualTo(new RestartPhases(10, 20, 30, 40, 0, 5, 50));
    }

    @Test
    void phasesAreNeverNegativeAndAddUpToTheStall() {
        Random random = new Random(1);
        for (int round = 0; round < 1_000; round++) {
            long[] times = random.longs(8, 0, 100).toArray();

            RestartPhases phases = RestartTimer.computePhases(
                    times[0], times[1], times[2], times[3], times[4], times[5], times[6], times[7]);

            List<Long> consecutiveMs = List.of(
                    phases.detectionMs(),
                    phases.planningMs(),
                    phases.prepareMs(),
                    phases.restoreMs(),
                    phases.firstCommitMs());
            assertThat(phases.formatDurations()).doesNotContain("-");
            assertThat(consecutiveMs.stream().reduce(0L, Long::sum)).isEqualTo(Math.max(0, times[5] - times[0]));
        }
    }
}
