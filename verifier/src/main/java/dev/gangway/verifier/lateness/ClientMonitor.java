package dev.gangway.verifier.lateness;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.gangway.verifier.lateness.ClientStall.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Measures the pauses of this process and, on Linux, the run-queue delays of its clients' I/O threads. Thread-safe. */
public final class ClientMonitor implements AutoCloseable {
    private static final long SAMPLE_INTERVAL_MS = 3;
    private static final long MIN_PAUSE_MS = 10;
    private static final long MIN_RUN_QUEUE_DELAY_MS = 2;

    /** Its fields are the thread's run time and run-queue delay in nanoseconds, and its number of time slices. */
    private static final Path SCHEDULER_STATISTICS = Path.of("/proc/thread-self/schedstat");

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
        if (Files.isReadable(SCHEDULER_STATISTICS)) {
            try {
                threads.add(new WatchedThread(producer));
            } catch (IOException e) {
                throw new UncheckedIOException("cannot read " + SCHEDULER_STATISTICS, e);
            }
        }
    }

    private void sampleUntilClosed() {
        long previousMs = System.currentTimeMillis();
        while (!isClosed) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(SAMPLE_INTERVAL_MS));
            long nowMs = System.currentTimeMillis();
            if (nowMs - previousMs >= MIN_PAUSE_MS) {
                recordStall(new ClientStall(Kind.PAUSE, 0, previousMs, nowMs));
            }
            previousMs = nowMs;
            threads.forEach(WatchedThread::sampleDelay);
        }
        threads.forEach(WatchedThread::stopWatching);
    }

    @Override
    public void close() {
        isClosed = true;
        sampler.join();
    }

    private final class WatchedThread {
        private final int producer;
        private final FileChannel statistics = FileChannel.open(SCHEDULER_STATISTICS);
        private final ByteBuffer buffer = ByteBuffer.allocate(64);
        private long totalDelayNs;

        WatchedThread(int producer) throws IOException {
            this.producer = producer;
            totalDelayNs = readTotalDelayNs();
        }

        /** The kernel adds a delay when it ends, so the new delays ended since the previous sample. */
        void sampleDelay() {
            long previousDelayNs = totalDelayNs;
            try {
                totalDelayNs = readTotalDelayNs();
            } catch (IOException threadHasEnded) {
                stopWatching();
                return;
            }
            long delayMs = TimeUnit.NANOSECONDS.toMillis(totalDelayNs - previousDelayNs);
            if (delayMs >= MIN_RUN_QUEUE_DELAY_MS) {
                long nowMs = System.currentTimeMillis();
                recordStall(new ClientStall(Kind.RUN_QUEUE, producer, nowMs - delayMs, nowMs));
            }
        }

        private long readTotalDelayNs() throws IOException {
            int length = statistics.read(buffer.clear(), 0);
            String text = new String(buffer.array(), 0, length, US_ASCII);
            return Long.parseLong(text, text.indexOf(' ') + 1, text.lastIndexOf(' '), 10);
        }

        void stopWatching() {
            threads.remove(this);
            try {
                statistics.close();
            } catch (IOException e) {
                throw new UncheckedIOException("cannot close " + SCHEDULER_STATISTICS, e);
            }
        }
    }
}
