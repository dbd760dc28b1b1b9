package dev.gangway.log.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.runtime.EventLoop;
import dev.gangway.simulatedruntime.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlushSchedulerTest {
    /** The second entry follows the first after 2 ms. */
    @ParameterizedTest(name = "firstDelayMs={0} secondDelayMs={1}")
    @CsvSource({"8, 8, [8]", "8, 3, [5]", "8, 0, [2]", "0, 0, '[0, 2]'", "1, 8, '[1, 10]'"})
    void flushesOnceAtTheEarliestDeadline(long firstDelayMs, long secondDelayMs, String expectedTimesMs) {
        Simulator simulator = new Simulator(1);
        EventLoop loop = simulator.addHost("log").start().createEnvironment().loop();
        long startMs = simulator.getCurrentTimeMs();
        List<Long> flushTimesMs = new ArrayList<>();
        FlushScheduler scheduler =
                new FlushScheduler(loop, () -> flushTimesMs.add(simulator.getCurrentTimeMs() - startMs));

        loop.executeTask(() -> scheduler.scheduleFlush(TimeUnit.MILLISECONDS.toNanos(firstDelayMs)));
        simulator.runFor(Duration.ofMillis(2));
        loop.executeTask(() -> scheduler.scheduleFlush(TimeUnit.MILLISECONDS.toNanos(secondDelayMs)));
        simulator.runFor(Duration.ofMillis(20));

        assertThat(flushTimesMs).hasToString(expectedTimesMs);
    }
}
