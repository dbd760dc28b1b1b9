package dev.gangway.verifier.lateness;

import dev.gangway.verifier.lateness.ClientStall.Kind;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Measures the pauses of this process and, on Linux, the run-queue delays of its clients' I/O threads. Thread-safe. */
public final class ClientMonitor implements AutoCloseable {
    private static final long SAMPLE_INTERVAL_MS = 3;
    private static final long MIN_PAUSE_MS = 10;
    private static final long MIN_RUN_QUEUE_DELAY_MS = 2;

    private record WatchedThread(int producer, RunQueueDelay delay) {}

    private final Consumer<ClientStall> listener;
    private final List<WatchedThread> threads = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Void> sampler;
    private volatile boolean isClosed;

    /** Any thread may call {@code listener}. */
    public ClientMonitor(Consumer<ClientStall> listener) {
        this.listener = listener;
        sampler = CompletableFuture.runAsync(this::sampleUntilClosed, task -> {
            Thread thread = new Thread(task, "client-monitor");
            thread.setDaemon(true);
            thread.start();
        });
    }

    void recordStall(ClientStall stall) {
        listener.accept(stall);
    }

    /** Watches the calling thread until it ends. */
    void watchCurrentThread(int producer) {
        threads.add(new WatchedThread(producer, new RunQueueDelay()));
    }

    private void sampleUntilClosed() {
        try (RunQueueDelay ownDelay = new RunQueueDelay()) {
            long previousMs = System.currentTimeMillis();
            while (!isClosed) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(SAMPLE_INTERVAL_MS));
                long nowMs = System.currentTimeMillis();
                long ownDelayMs = ownDelay.readIncreaseMs();
                if (nowMs - previousMs >= MIN_PAUSE_MS) {
                    recordStall(new ClientStall(Kind.PAUSE, 0, previousMs, nowMs));
                    if (ownDelayMs > 0 && nowMs - ownDelayMs - previousMs >= MIN_PAUSE_MS) {
                        // The clients may have resumed while this thread still waited for a core.
                        recordStall(new ClientStall(Kind.PAUSE, 0, previousMs, nowMs - ownDelayMs));
                    }
                    // A stopped thread is in no run queue. So only while this thread was merely starved can a
                    // delay lie within the pause, and the rest of it precedes the pause.
                    long pauseStartMs = previousMs;
                    sampleThreads(ownDelayMs + SAMPLE_INTERVAL_MS, () -> pauseStartMs);
                } else {
                    sampleThreads(0, System::currentTimeMillis);
                }
                previousMs = nowMs;
            }
        } finally {
            threads.forEach(thread -> thread.delay().close());
        }
    }

    /** The kernel adds a delay when it ends, so the new delays ended since the previous sample. */
    private void sampleThreads(long ignoredDelayMs, LongSupplier endTimeMs) {
        for (WatchedThread thread : threads) {
            long delayMs = thread.delay().readIncreaseMs() - ignoredDelayMs;
            if (delayMs >= MIN_RUN_QUEUE_DELAY_MS) {
                long endMs = endTimeMs.getAsLong();
                recordStall(new ClientStall(Kind.RUN_QUEUE, thread.producer(), endMs - delayMs, endMs));
            }
        }
        threads.removeIf(thread -> !thread.delay().isOpen());
    }

    @Override
    public void close() {
        isClosed = true;
        sampler.join();
    }
}
