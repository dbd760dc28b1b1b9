package dev.gangway.runtime;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One thread with its clocks, timers and random source. All protocol state belongs to exactly one event loop. An
 * exception that escapes a task or a callback is an invariant violation and ends the process. A worker
 * confines that of a job's task to the job.
 */
public interface EventLoop {
    /** Monotonic time. Only differences are meaningful. */
    long getNanoTime();

    /** Wall-clock time in epoch milliseconds. It may jump in either direction. */
    long getCurrentTimeMs();

    /** The time since the host last booted, or {@link Long#MAX_VALUE} if that is unknown. */
    default long getHostUptimeMs() {
        return Long.MAX_VALUE;
    }

    /** Unique among the network namespaces since the host's last boot, or 0 if that is unknown. */
    default long getNetworkNamespaceId() {
        return 0;
    }

    /** Changes every few seconds. Null if it is unknown, as in the seconds after the first call. */
    default @Nullable ProcessUsage readProcessUsage() {
        return null;
    }

    /** Enqueues {@code task}. Tasks run in submission order. This is the only method that other threads may call. */
    void executeTask(Runnable task);

    /**
     * Runs {@code task} once after {@code delayNs}. With a delay of 0 the loop polls I/O first, so a long computation
     * yields by scheduling its next slice.
     */
    Timer scheduleTask(long delayNs, Runnable task);

    /** Runs {@code task} after this loop's sockets have been polled once more, and the frames of that poll delivered. */
    default void executeAfterReads(Runnable task) {
        scheduleTask(0, task);
    }

    /** Runs {@code task} at once, on the calling thread, and treats an exception like that of any task of this loop. */
    default void runInline(Runnable task) {
        task.run();
    }

    RandomGenerator getRandom();

    /** A scheduled task. */
    interface Timer {
        /** Has no effect if the task has already run. */
        void cancel();
    }
}
