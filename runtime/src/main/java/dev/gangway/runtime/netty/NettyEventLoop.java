package dev.gangway.runtime.netty;

import dev.gangway.runtime.EventLoop;
import io.netty.channel.IoEventLoop;
import io.netty.util.concurrent.Future;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** An {@link EventLoop} on one Netty thread. */
final class NettyEventLoop implements EventLoop {
    private final IoEventLoop thread;
    private final Consumer<Throwable> fatalErrorHandler;

    /** Incarnation ids and producer ids come from here, so processes that start together must not share a seed. */
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());

    private volatile boolean stopped;

    NettyEventLoop(IoEventLoop thread, Consumer<Throwable> fatalErrorHandler) {
        this.thread = thread;
        this.fatalErrorHandler = fatalErrorHandler;
    }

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
        executeOn(thread, task);
    }

    @Override
    public Timer scheduleTask(long delayNs, Runnable task) {
        Future<?> future = thread.schedule(() -> runGuarded(task), delayNs, TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    IoEventLoop getThread() {
        return thread;
    }

    /** Enqueues {@code task} on {@code executor}, with this loop's handling of errors and of shutdown. */
    void executeOn(io.netty.channel.EventLoop executor, Runnable task) {
        try {
            executor.execute(() -> runGuarded(task));
        } catch (RejectedExecutionException e) {
            if (!stopped) {
                throw e;
            }
        }
    }

    boolean isStopped() {
        return stopped;
    }

    /** No task or callback starts after this call. */
    void stop() {
        stopped = true;
    }

    void reportFatalError(Throwable error) {
        fatalErrorHandler.accept(error);
    }

    /** Runs {@code task} now, unless the loop has stopped. */
    void runGuarded(Runnable task) {
        if (stopped) {
            return;
        }
        try {
            task.run();
        } catch (Throwable error) {
            reportFatalError(error);
        }
    }
}
