package dev.gangway.worker;

import dev.gangway.runtime.EventLoop;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A data loop as one job sees it: an exception that escapes a task goes to {@code failureHandler}, and ends no process. */
record JobLoop(EventLoop loop, Consumer<Throwable> failureHandler) implements EventLoop {
    @Override
    public void runInline(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | StackOverflowError error) {
            failureHandler.accept(error);
        }
    }

    @Override
    public void executeTask(Runnable task) {
        loop.executeTask(() -> runInline(task));
    }

    @Override
    public Timer scheduleTask(long delayNs, Runnable task) {
        return loop.scheduleTask(delayNs, () -> runInline(task));
    }

    @Override
    public void executeAfterReads(Runnable task) {
        loop.executeAfterReads(() -> runInline(task));
    }

    @Override
    public long getNanoTime() {
        return loop.getNanoTime();
    }

    @Override
    public long getCurrentTimeMs() {
        return loop.getCurrentTimeMs();
    }

    @Override
    public long getHostUptimeMs() {
        return loop.getHostUptimeMs();
    }

    @Override
    public RandomGenerator getRandom() {
        return loop.getRandom();
    }
}
