package dev.gangway.verifier.load;

import dev.gangway.verifier.lateness.ClientMonitor;
import dev.gangway.verifier.lateness.SendRecord;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Writes a {@link SendRecord}, with the stalls of the clients. Thread-safe. */
final class SendRecordWriter implements AutoCloseable {
    private final PrintWriter writer;
    private final ClientMonitor monitor;
    private final ExecutorService formatter = Executors.newSingleThreadExecutor();

    /** With a null {@code file}, the lines are discarded. */
    SendRecordWriter(@Nullable Path file, int producerCount) throws IOException {
        writer = new PrintWriter(file == null ? Writer.nullWriter() : Files.newBufferedWriter(file));
        writer.println("producers," + producerCount);
        monitor = new ClientMonitor(stall -> formatter.execute(() -> writer.println(stall.formatLine())));
    }

    ClientMonitor getMonitor() {
        return monitor;
    }

    /** The client's I/O thread calls it. Formatting there would keep a producer that has fallen behind from catching up. */
    void writeSends(SendBuffer sends) {
        formatter.execute(() -> sends.forEachSend(send -> writer.println(send.formatLine())));
    }

    @Override
    public void close() throws IOException {
        monitor.close();
        CompletableFuture.runAsync(() -> {}, formatter).join();
        formatter.shutdown();
        writer.close();
        if (writer.checkError()) {
            throw new IOException("could not write the send record");
        }
    }
}
