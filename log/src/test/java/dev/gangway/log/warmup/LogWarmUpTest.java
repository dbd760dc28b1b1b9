package dev.gangway.log.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.simulatedruntime.SimulatedHost;
import dev.gangway.simulatedruntime.Simulator;
import io.netty.buffer.PooledByteBufAllocator;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LogWarmUpTest {
    /** The rounds fill several segments, and each of them throws at a response that lacks the expected data. */
    @Test
    void completesEveryRound() {
        Simulator simulator = new Simulator(1);
        SimulatedHost host = simulator.addHost("log");
        AtomicInteger completionCount = new AtomicInteger();

        LogWarmUp.start(
                host.start().createEnvironment().loop(),
                new PooledByteBufAllocator(true),
                300,
                completionCount::incrementAndGet);
        simulator.runFor(Duration.ofSeconds(5));

        assertThat(completionCount).hasValue(1);
    }
}
