package dev.gangway.simulation;

import static dev.gangway.simulation.MemoryLimitFixture.createJob;
import static dev.gangway.simulation.MemoryLimitFixture.createWindow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.admin.JobState;
import dev.gangway.protocol.job.JobSpec;
import dev.gangway.protocol.job.WindowRules;
import dev.gangway.runtime.EventLoop;
import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.worker.task.TaskPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lagging key groups read a committed changelog of several times the memory limit, while no commit of their rows frees entries. */
class LaggingRowsMemoryTest {
    private static final int EVENT_COUNT = 30_000;
    private static final int KEY_COUNT = 100;
    private static final int INTERVAL_MS = 20;
    private static final String KEY_PREFIX = "x".repeat(200);

    private final MemoryLimitFixture fixture = new MemoryLimitFixture(2, 2 << 20);

    /** Grants the window key groups no work until {@link #resumeRows}. */
    private static final class RowPause implements TaskPolicy {
        private final List<Runnable> resumeTasks = new ArrayList<>();
        private boolean isPaused = true;

        @Override
        public IntUnaryOperator createWorkLimiter(EventLoop loop, int stageId, int keyGroup, Runnable retryTask) {
            resumeTasks.add(() -> loop.executeTask(retryTask));
            return work -> isPaused ? 0 : work;
        }

        void resumeRows() {
            isPaused = false;
            resumeTasks.forEach(Runnable::run);
        }
    }

    /** With {@code restartsAttempt}, the surviving worker must continue from a row position below the evicted entries. */
    @ParameterizedTest
    @CsvSource({"10, false", "240, true", "3600, true"})
    void rowsCatchUpWhileTheCoordinatorsArePaused(long sizeSeconds, boolean restartsAttempt) {
        JobSpec.Window window = createWindow(1, List.of(), sizeSeconds);
        long startMs = fixture.getEventTimeMs();

        runCatchUp(
                window.replaceRules(window.rules().replaceHaving(null)),
                restartsAttempt,
                index -> "\"key\":\"" + KEY_PREFIX + index % KEY_COUNT + "\"");

        assertThat(fixture.counting.readRows("rows-0").stream().filter(row -> row.contains(KEY_PREFIX)))
                .isEqualTo(recountRows(startMs, sizeSeconds));
    }

    /** The included fields are nearly all of the changelog, and no window needs them after their row. */
    @Test
    void rowsWithIncludedFieldsCatchUpWhileTheCoordinatorsArePaused() {
        WindowRules rules = new WindowRules(List.of(), null, List.of(), null, List.of("note"));

        runCatchUp(
                createWindow(1, List.of(), 10).replaceRules(rules),
                true,
                index -> "\"key\":" + index % KEY_COUNT + ",\"note\":\"" + KEY_PREFIX + index + "\"");

        assertThat(fixture.counting.readRows("rows-0").stream()
                        .filter(row -> row.contains(KEY_PREFIX))
                        .collect(Collectors.groupingBy(row -> row, Collectors.counting()))
                        .values())
                .hasSize(EVENT_COUNT)
                .containsOnly(1L);
    }

    private void runCatchUp(JobSpec.Window window, boolean restartsAttempt, IntFunction<String> formatFields) {
        RowPause pause = new RowPause();
        fixture.base.cluster.setWorkerPolicy(pause);
        fixture.base.cluster.getWorkers().forEach(SimulatedHost::restartProcess);
        fixture.base.runForSeconds(3);
        JobSpec job = createJob(4, null, window);
        fixture.counting.submitJob(
                new JobSpec(RecoveryFixture.JOB, 2, 2, 4, job.source(), null, job.windows(), "exceptions"));
        fixture.importEvents(EVENT_COUNT, INTERVAL_MS, formatFields);
        fixture.advanceEventTime(3_000);
        fixture.base.runForSeconds(3);
        assertThat(fixture.base.getJob(RecoveryFixture.JOB).state()).isEqualTo(JobState.RUNNING);

        fixture.base.cluster.getCoordinators().forEach(SimulatedHost::pauseProcess);
        fixture.base.simulator.runFor(Duration.ofMillis(50));
        pause.resumeRows();
        fixture.base.runForSeconds(4);
        if (restartsAttempt) {
            fixture.base.cluster.getWorkers().get(1).restartProcess();
        }
        fixture.base.cluster.getCoordinators().forEach(SimulatedHost::resumeProcess);

        fixture.assertJobCatchesUp("after the pause");
        fixture.base.runForSeconds(5);
        fixture.assertJobCatchesUp("after the rows");
    }

    /** A key has at most one event in a slide, so each event has a row. */
    private static List<String> recountRows(long startMs, long sizeSeconds) {
        return IntStream.range(0, EVENT_COUNT)
                .mapToObj(index -> {
                    long timeMs = startMs + (index + 1L) * INTERVAL_MS;
                    long windowEnd = timeMs - timeMs % 1_000 + 1_000;
                    long earlierCount = (timeMs - windowEnd + 1_000 * sizeSeconds) / (KEY_COUNT * INTERVAL_MS);
                    return "{\"key\":\"%s%d\",\"window_end\":%d,\"count_%ds\":%d}"
                            .formatted(
                                    KEY_PREFIX,
                                    index % KEY_COUNT,
                                    windowEnd,
                                    sizeSeconds,
                                    1 + Math.min(earlierCount, index / KEY_COUNT));
                })
                .sorted()
                .toList();
    }
}
