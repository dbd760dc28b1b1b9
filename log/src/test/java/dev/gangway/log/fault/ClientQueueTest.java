package dev.gangway.log.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.simulatedruntime.Simulator;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientQueueTest {
    private final Simulator simulator = new Simulator(1);
    private final ClientQueueMonitor monitor = new ClientQueueMonitor(
            simulator.addHost("log0").start().createEnvironment().loop());
    private final ClientQueue queue = monitor.createQueue();

    /** The client stays at its limit for 10 s, and each batch has waited for 300 ms. */
    @ParameterizedTest(name = "timestampAgeMs={0}")
    @ValueSource(longs = {0, 180_000})
    void oldTimestampsOfAnotherTopicAreNoWait(long timestampAgeMs) {
        sendBatches(0, timestampAgeMs);
        queue.updateLimit(true);

        for (int round = 0; round < 100; round++) {
            simulator.runFor(Duration.ofMillis(100));
            sendBatches(300, timestampAgeMs);
        }

        assertThat(monitor.predictWaitMs(1)).isBetween(590L, 610L);
    }

    private void sendBatches(long waitMs, long timestampAgeMs) {
        queue.recordBatch(1, 0, simulator.getCurrentTimeMs() - waitMs);
        queue.recordBatch(2, 0, simulator.getCurrentTimeMs() - waitMs - timestampAgeMs);
    }
}
