package dev.gangway.simulatedruntime;

import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.ProcessUsage;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** An event loop of a simulated process. */
final class SimulatedEventLoop implements EventLoop {
    /** A task that yields with a delay of 0 lets time advance, so that I/O completes while it polls. */
    private static final long MIN_TIMER_DELAY_NS = 20_000;

    private final SimulatedProcess process;
    private final RandomGenerator random;

    SimulatedEventLoop(SimulatedProcess process, RandomGenerator random) {
        this.process = process;
        this.random = random;
    }

    @Override
    public long getNanoTime() {
        return process.getNanoTime();
    }

    @Override
    public long getCurrentTimeMs() {
        return process.getHost().getCurrentTimeMs();
    }

    @Override
    public long getHostUptimeMs() {
        return process.getHost().getUptimeMs();
    }

    @Override
    public long getNetworkNamespaceId() {
        return process.getHost().getNetworkNamespaceId();
    }

    @Override
    public @Nullable ProcessUsage readProcessUsage() {
        return process.getHost().getUsage();
    }

    @Override
    public void executeTask(Runnable task) {
        process.scheduleTask(0, task);
    }

    @Override
    public Timer scheduleTask(long delayNs, Runnable task) {
        CancelableTask timer = new CancelableTask(task);
        process.scheduleTask(Math.max(delayNs, MIN_TIMER_DELAY_NS), timer);
        return timer;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    /** Checks for cancellation when it runs, since a pause separates that moment from its due time. */
    private static final class CancelableTask implements Timer, Runnable {
        private @Nullable Runnable task;

        CancelableTask(Runnable task) {
            this.task = task;
        }

        @Override
        public void cancel() {
            task = null;
        }

        @Override
        public void run() {
            if (task != null) {
                task.run();
            }
        }
    }
}
