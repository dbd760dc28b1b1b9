package dev.gangway.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** The simulator's clock does not advance during a task, so it cannot model processor time. */
public final class ManualLoop implements EventLoop {
    public final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    public long nowNs;

    public void runFor(long durationNs) {
        long endNs = nowNs + durationNs;
        while (nowNs < endNs && !tasks.isEmpty()) {
            tasks.remove().run();
        }
        nowNs = Math.max(nowNs, endNs);
    }

    @Override
    public long getNanoTime() {
        return nowNs;
    }

    @Override
    public long getCurrentTimeMs() {
        return TimeUnit.NANOSECONDS.toMillis(nowNs);
    }

    @Override
    public void executeTask(Runnable task) {
        tasks.add(task);
    }

    @Override
    public Timer scheduleTask(long delayNs, Runnable task) {
        assertThat(delayNs).isZero();
        tasks.add(task);
        return () -> tasks.remove(task);
    }

    @Override
    public RandomGenerator getRandom() {
        return new SplittableRandom(1);
    }
}
