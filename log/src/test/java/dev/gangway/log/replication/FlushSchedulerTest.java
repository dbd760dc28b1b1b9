package dev.gangway.log.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.protocol.cluster.TopicKind;
import dev.gangway.runtime.EventLoop;
import dev.gangway.simulatedruntime.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FlushSchedulerTest {
    private final Simulator simulator = new Simulator(1);
    private final EventLoop loop =
            simulator.addHost("log").start().createEnvironment().loop();
    private final long startNs = loop.getNanoTime();
    private final List<Long> flushTimesMs = new ArrayList<>();
    private final FlushScheduler scheduler = createScheduler(TopicKind.INPUT);

    private FlushScheduler createScheduler(TopicKind kind) {
        return new FlushScheduler(loop, kind, () -> flushTimesMs.add(Math.round((loop.getNanoTime() - startNs) / 1e6)));
    }

    private void scheduleAt(long timeUs, Runnable action) {
        loop.scheduleTask(TimeUnit.MICROSECONDS.toNanos(timeUs), action);
    }

    @Test
    void flushesBusyChangelogLessOften() {
        FlushScheduler changelogScheduler = createScheduler(TopicKind.CHANGELOG);
        for (long timeUs = 0; timeUs < 70_000; timeUs += 300) {
            scheduleAt(timeUs, () -> changelogScheduler.scheduleFlush(FlushPolicy.AFTER_INTERVAL));
        }
        simulator.runFor(Duration.ofSeconds(1));
        assertThat(flushTimesMs).containsExactly(0L, 2L, 14L, 46L, 78L);
    }

    @Test
    void flushesIdleShardAtOnce() {
        for (long timeUs = 0; timeUs < 10_000; timeUs += 3_000) {
            scheduleAt(timeUs, () -> scheduler.scheduleFlush(FlushPolicy.AFTER_INTERVAL));
        }
        simulator.runFor(Duration.ofSeconds(1));
        assertThat(flushTimesMs).containsExactly(0L, 3L, 6L, 9L);
    }

    @Test
    void flushesBusyShardAtMaximumIntervalUnlessEntryIsUrgent() {
        for (long timeUs = 0; timeUs < 20_000; timeUs += 300) {
            scheduleAt(timeUs, () -> scheduler.scheduleFlush(FlushPolicy.AFTER_INTERVAL));
        }
        scheduleAt(21_000, () -> scheduler.scheduleFlush(FlushPolicy.IMMEDIATE));
        simulator.runFor(Duration.ofSeconds(1));
        assertThat(flushTimesMs).containsExactly(0L, 2L, 10L, 18L, 21L);
    }
}
