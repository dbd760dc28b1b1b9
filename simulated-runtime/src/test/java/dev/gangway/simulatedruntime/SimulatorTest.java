package dev.gangway.simulatedruntime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gangway.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulatorTest {
    private static final Duration SECOND = Duration.ofSeconds(1);

    private final Simulator simulator = new Simulator(7);
    private final SimulatedHost host = simulator.addHost("host");
    private final EventLoop loop = host.start().createEnvironment().loop();
    private final List<String> events = new ArrayList<>();

    @Test
    void runsTasksInSubmissionOrderAndTimersInDeadlineOrder() {
        loop.scheduleTask(2_000_000, () -> events.add("late timer"));
        loop.scheduleTask(0, () -> events.add("early timer"));
        loop.scheduleTask(1_000_000, () -> events.add("canceled timer")).cancel();
        loop.scheduleTask(Long.MAX_VALUE, () -> events.add("distant timer"));
        loop.executeTask(() -> events.add("first task"));
        loop.executeTask(() -> events.add("second task"));
        simulator.runFor(SECOND);
        assertThat(events).containsExactly("first task", "second task", "early timer", "late timer");
    }

    @Test
    void pauseDefersTasksAndKeepsTheirOrder() {
        host.pauseProcess();
        loop.executeTask(() -> events.add("during pause"));
        EventLoop.Timer timer = loop.scheduleTask(1, () -> events.add("canceled after its due time"));
        simulator.runFor(SECOND);
        assertThat(events).isEmpty();
        timer.cancel();
        loop.executeTask(() -> events.add("before resume"));
        host.resumeProcess();
        loop.executeTask(() -> events.add("after resume"));
        simulator.runFor(SECOND);
        assertThat(events).containsExactly("during pause", "before resume", "after resume");
    }

    @Test
    void restartDiscardsTheTasksOfTheEarlierProcess() {
        loop.executeTask(() -> events.add("stale task"));
        host.start(process -> events.add("main"));
        host.restartProcess();
        simulator.runFor(SECOND);
        assertThat(events).containsExactly("main", "main");
    }

    @Test
    void clockOffsetAffectsOnlyTheWallClock() {
        long startNs = loop.getNanoTime();
        host.setClockOffset(Duration.ofSeconds(-5));
        simulator.runFor(SECOND);
        assertThat(loop.getCurrentTimeMs()).isEqualTo(Simulator.START_TIME_MS - 4_000);
        assertThat(loop.getNanoTime() - startNs).isEqualTo(SECOND.toNanos());
    }

    @Test
    void escapedExceptionFailsTheSimulationWithItsSeed() {
        loop.executeTask(SimulatorTest::violateInvariant);
        assertThatThrownBy(() -> simulator.runFor(SECOND))
                .isInstanceOf(SimulationFailure.class)
                .hasMessageContainingAll("seed=7", "host=host", "invariant");
    }

    @Test
    void crashListenerReplacesTheFailure() {
        host.setCrashListener(error -> events.add(error.getMessage()));
        loop.executeTask(SimulatorTest::violateInvariant);
        simulator.runFor(SECOND);
        assertThat(events).containsExactly("invariant");
        assertThat(host.isRunning()).isFalse();
    }

    @Test
    void runUntilStopsAtTheConditionOrFailsAtTheTimeout() {
        simulator.scheduleAction(Duration.ofMillis(3), () -> events.add("event"));
        simulator.runUntil(() -> !events.isEmpty(), SECOND);
        assertThat(simulator.getElapsedNs()).isEqualTo(3_000_000);
        assertThatThrownBy(() -> simulator.runUntil(() -> false, SECOND)).hasMessageContaining("timeout=PT1S");
    }

    private static void violateInvariant() {
        throw new IllegalStateException("invariant");
    }
}
