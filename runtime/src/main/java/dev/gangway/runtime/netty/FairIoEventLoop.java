package dev.gangway.runtime.netty;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;

/**
 * A Netty thread whose task queue cannot starve its timers and sockets. Netty looks at neither while tasks keep
 * arriving, by default for up to a second, which is longer than a failure detector waits.
 */
final class FairIoEventLoop extends SingleThreadIoEventLoop {
    private static final long TASK_QUANTUM_NS = 500_000;

    private final Consumer<Throwable> fatalErrorHandler;

    FairIoEventLoop(String name, IoHandlerFactory ioHandlerFactory, Consumer<Throwable> fatalErrorHandler) {
        super(null, createThreadFactory(name), ioHandlerFactory);
        this.fatalErrorHandler = fatalErrorHandler;
    }

    @Override
    protected boolean runAllTasks(long timeoutNs) {
        return super.runAllTasks(Math.min(timeoutNs, TASK_QUANTUM_NS));
    }

    /** Netty would only log the error, and leave a process without this thread. */
    @Override
    protected void run() {
        try {
            super.run();
        } catch (RuntimeException | Error error) {
            fatalErrorHandler.accept(error);
        }
    }

    private static ThreadFactory createThreadFactory(String name) {
        return task -> {
            Thread thread = new FastThreadLocalThread(task, name);
            thread.setDaemon(false);
            return thread;
        };
    }
}
