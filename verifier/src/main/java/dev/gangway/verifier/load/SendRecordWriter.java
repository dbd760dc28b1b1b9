package dev.gangway.verifier.load;

import dev.gangway.verifier.lateness.SendRecord;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Writes a {@link SendRecord}, and detects the pauses of this process on a thread of its own. Thread-safe. */
final class SendRecordWriter implements AutoCloseable {
    private static final long PAUSE_SAMPLE_INTERVAL_MS = 2;
    private static final long MIN_PAUSE_MS = 10;

    private final PrintWriter writer;
    private final CompletableFuture<Void> pauseDetector;
    private final ExecutorService formatter = Executors.newSingleThreadExecutor();
    private volatile boolean isClosed;

    /** With a null {@code file}, the lines are discarded. */
    SendRecordWriter(@Nullable Path file, int producerCount) throws IOException {
        writer = new PrintWriter(file == null ? Writer.nullWriter() : Files.newBufferedWriter(file));
        writer.println("producers," + producerCount);
        pauseDetector =
                CompletableFuture.runAsync(this::detectPauses, task -> new Thread(task, "pause-detector").start());
    }

    /** The client's I/O thread calls it. Formatting there would keep a producer that has fallen behind from catching up. */
    void writeSends(SendBuffer sends) {
        formatter.execute(() -> sends.forEachSend(send -> writer.println(send.formatLine())));
    }

    private void detectPauses() {
        long previousMs = System.currentTimeMillis();
        while (!isClosed) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(PAUSE_SAMPLE_INTERVAL_MS));
            long nowMs = System.currentTimeMillis();
            if (nowMs - previousMs >= MIN_PAUSE_MS) {
                writer.println("pause," + previousMs + "," + nowMs);
            }
            previousMs = nowMs;
        }
    }

    @Override
    public void close() throws IOException {
        isClosed = true;
        pauseDetector.join();
        CompletableFuture.runAsync(() -> {}, formatter).join();
        formatter.shutdown();
        writer.close();
        if (writer.checkError()) {
            throw new IOException("could not write the send record");
        }
    }
}
