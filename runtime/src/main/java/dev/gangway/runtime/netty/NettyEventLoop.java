package dev.gangway.runtime.netty;

import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.ProcessUsage;
import io.netty.channel.IoEventLoop;
import io.netty.util.concurrent.Future;
import java.security.SecureRandom;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An {@link EventLoop} on one Netty thread. */
final class NettyEventLoop implements EventLoop {
    private static final HostUptime HOST_UPTIME = new HostUptime();
    private static final Logger LOG = LoggerFactory.getLogger(NettyEventLoop.class);

    private final StallLogger stallLogger =
            new StallLogger(StallLogger::readUsage, message -> LOG.warn("This loop {}", message));
    private final IoEventLoop thread;
    private final List<IoEventLoop> ioThreads;
    private final Consumer<Throwable> fatalErrorHandler;

    /** Incarnation ids and producer ids come from here, so processes that start together must not share a seed. */
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());

    private volatile boolean stopped;

    /** {@code ioThreads} read this loop's sockets, and may be just {@code thread}. */
    NettyEventLoop(IoEventLoop thread, List<IoEventLoop> ioThreads, Consumer<Throwable> fatalErrorHandler) {
        this.thread = thread;
        this.ioThreads = ioThreads;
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
    public long getHostUptimeMs() {
        return HOST_UPTIME.getUptimeMs();
    }

    @Override
    public long getNetworkNamespaceId() {
        return NetworkNamespace.COOKIE;
    }

    @Override
    public @Nullable ProcessUsage readProcessUsage() {
        return ProcessMeter.INSTANCE.readUsage();
    }

    @Override
    public void executeTask(Runnable task) {
        enqueueTask(thread, thread.inEventLoop() ? new GuardedTask(task) : new TimedTask(task, getNanoTime()));
    }

    @Override
    public Timer scheduleTask(long delayNs, Runnable task) {
        return new FutureTimer(
                thread.schedule(new TimedTask(task, getNanoTime() + delayNs), delayNs, TimeUnit.NANOSECONDS));
    }

    /** A timer that a task starts runs after its thread's next poll, whose frames precede {@code task} in this loop's queue. */
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // executeTask handles errors.
    public void executeAfterReads(Runnable task) {
        AtomicInteger remainingCount = new AtomicInteger(ioThreads.size());
        Runnable countPoll = () -> {
            if (remainingCount.decrementAndGet() == 0) {
                executeTask(task);
            }
        };
        for (IoEventLoop ioThread : ioThreads) {
            executeOn(ioThread, () -> ioThread.schedule(countPoll, 0, TimeUnit.NANOSECONDS));
        }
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
        enqueueTask(executor, new GuardedTask(task));
    }

    private void enqueueTask(io.netty.channel.EventLoop executor, Runnable task) {
        try {
            executor.execute(task);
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

    /** Not a lambda, since code compiled by C1 allocates a capturing one through a native call. */
    private final class GuardedTask implements Runnable {
        private final Runnable task;

        GuardedTask(Runnable task) {
            this.task = task;
        }

        @Override
        public void run() {
            runGuarded(task);
        }
    }

    /** A timer, or a task from another thread. */
    private final class TimedTask implements Runnable {
        private final Runnable task;
        private final long dueNs;

        TimedTask(Runnable task, long dueNs) {
            this.task = task;
            this.dueNs = dueNs;
        }

        @Override
        public void run() {
            stallLogger.checkTask(dueNs, getNanoTime());
            runGuarded(task);
        }
    }

    private record FutureTimer(Future<?> future) implements Timer {
        @Override
        public void cancel() {
            future.cancel(false);
        }
    }
}
