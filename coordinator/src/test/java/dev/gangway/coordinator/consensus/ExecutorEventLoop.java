package dev.gangway.coordinator.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gangway.runtime.EventLoop;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The part of an event loop that {@link RatisMetadataLog} uses. */
final class ExecutorEventLoop implements EventLoop, AutoCloseable {
    private final ScheduledThreadPoolExecutor thread =
            new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();

    @Override
    public long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    public long getCurrentTimeMs() {
        return System.currentTimeMillis();
    }

    @Override
    public void executeTask(Runnable task) {
        thread.execute(() -> {
            try {
                task.run();
            } catch (RuntimeException | AssertionError e) {
                failures.add(e);
            }
        });
    }

    @Override
    public Timer scheduleTask(long delayNs, Runnable task) {
        var future = thread.schedule(() -> executeTask(task), delayNs, TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    @Override
    public Random getRandom() {
        return new Random(0);
    }

    <T> T callOnLoop(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, thread).join();
    }

    @Override
    public void close() {
        thread.shutdownNow();
        assertThat(failures).isEmpty();
    }
}
