package dev.gangway.runtime.netty;

import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reports that a loop ran a task long after it was due, and what the thread did meanwhile. It needs no timer of its own.
 *
 * <p>Thread ownership: the event loop.
 */
final class StallLogger {
    static final long MIN_STALL_NS = TimeUnit.MILLISECONDS.toNanos(800);
    private static final long SAMPLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);
    private static final Path SCHEDULER_STATISTICS = Path.of("/proc/thread-self/schedstat");

    /** The totals of the calling thread on a CPU and in a run queue, and of the JVM's collections. */
    record Usage(long runMs, long runQueueMs, long collectionMs) {}

    private final Supplier<Usage> usageReader;
    private final Consumer<String> messageListener;
    private @Nullable Usage sample;
    private long sampleTimeNs;

    StallLogger(Supplier<Usage> usageReader, Consumer<String> messageListener) {
        this.usageReader = usageReader;
        this.messageListener = messageListener;
    }

    /** The thread's times are 0 where the kernel does not report them. */
    static Usage readUsage() {
        long collectionMs = 0;
        for (GarbageCollectorMXBean collector : Collectors.ALL) {
            collectionMs += collector.getCollectionTime();
        }
        try {
            String[] fields = Files.readString(SCHEDULER_STATISTICS).split(" ", 3);
            return new Usage(toMs(Long.parseLong(fields[0])), toMs(Long.parseLong(fields[1])), collectionMs);
        } catch (IOException e) {
            return new Usage(0, 0, collectionMs);
        }
    }

    /** Call before each task. The other tasks that one stall has delayed cause no further message. */
    void checkTask(long dueNs, long nowNs) {
        Usage previous = sample;
        long delayNs = Math.min(nowNs - dueNs, nowNs - sampleTimeNs);
        if (previous != null && delayNs < MIN_STALL_NS && nowNs - sampleTimeNs < SAMPLE_INTERVAL_NS) {
            return;
        }
        Usage usage = usageReader.get();
        if (previous != null && delayNs >= MIN_STALL_NS) {
            messageListener.accept(describeStall(toMs(nowNs - dueNs), toMs(nowNs - sampleTimeNs), previous, usage));
        }
        sample = usage;
        sampleTimeNs = nowNs;
    }

    private static String describeStall(long delayMs, long periodMs, Usage before, Usage after) {
        long runMs = after.runMs - before.runMs;
        long runQueueMs = after.runQueueMs - before.runQueueMs;
        long collectionMs = after.collectionMs - before.collectionMs;
        String cause;
        if (2 * collectionMs >= delayMs) {
            cause = "garbage collection";
        } else if (runMs + runQueueMs < delayMs / 2) {
            cause = "a blocking call, or a pause of the process or its host";
        } else {
            cause = runQueueMs > runMs ? "a lack of CPU on the host" : "its own work or page faults";
        }
        return "ran a task " + delayMs + " ms late, probably because of " + cause + ". In the last " + periodMs
                + " ms it ran for " + runMs + " ms and waited " + runQueueMs + " ms for a CPU, and collections took "
                + collectionMs + " ms";
    }

    private static long toMs(long durationNs) {
        return TimeUnit.NANOSECONDS.toMillis(durationNs);
    }

    /** Loaded at the first use. */
    private static final class Collectors {
        static final List<GarbageCollectorMXBean> ALL = ManagementFactory.getGarbageCollectorMXBeans();
    }
}
