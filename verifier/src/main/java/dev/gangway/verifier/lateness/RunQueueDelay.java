package dev.gangway.verifier.lateness;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The time for which the thread that created this object was runnable without a core. Only Linux reports it. */
final class RunQueueDelay implements AutoCloseable {
    /** Its fields are the thread's run time and run-queue delay in nanoseconds, and its number of time slices. */
    private static final Path SCHEDULER_STATISTICS = Path.of("/proc/thread-self/schedstat");

    private final ByteBuffer buffer = ByteBuffer.allocate(64);
    private @Nullable FileChannel statistics;
    private long totalDelayNs;

    RunQueueDelay() {
        try {
            statistics = Files.isReadable(SCHEDULER_STATISTICS) ? FileChannel.open(SCHEDULER_STATISTICS) : null;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open " + SCHEDULER_STATISTICS, e);
        }
        readIncreaseMs();
    }

    /** Returns the delay since the previous call. Once the thread has ended, it closes this object and returns 0. */
    long readIncreaseMs() {
        if (statistics == null) {
            return 0;
        }
        long previousDelayNs = totalDelayNs;
        try {
            int length = statistics.read(buffer.clear(), 0);
            String text = new String(buffer.array(), 0, length, US_ASCII);
            totalDelayNs = Long.parseLong(text, text.indexOf(' ') + 1, text.lastIndexOf(' '), 10);
        } catch (IOException threadHasEnded) {
            close();
        }
        return TimeUnit.NANOSECONDS.toMillis(totalDelayNs - previousDelayNs);
    }

    boolean isOpen() {
        return statistics != null;
    }

    @Override
    public void close() {
        try (FileChannel unused = statistics) {
            statistics = null;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot close " + SCHEDULER_STATISTICS, e);
        }
    }
}
