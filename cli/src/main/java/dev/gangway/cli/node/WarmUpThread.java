package dev.gangway.cli.node;

import dev.gangway.log.warmup.LogWarmUp;
import dev.gangway.runtime.EventLoop;
import dev.gangway.runtime.netty.NettyRuntime;
import dev.gangway.worker.warmup.SampleWarmUp;
import io.netty.buffer.PooledByteBufAllocator;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node's warm-up on a thread of its own, while the node serves. Its failure does not affect the node. */
public final class WarmUpThread {
    /** The system property with the duration of a worker's warm-up; 0 disables it. */
    public static final String WORKER_DURATION_PROPERTY = "gangway.warmUpMs";

    private static final Logger LOG = LoggerFactory.getLogger(WarmUpThread.class);
    private static final int LOG_ROUND_COUNT = 400;
    private static final long LOG_TIMEOUT_MS = 5_000;

    /** About the CPU time that C2 needs for a worker's data path. */
    private static final long FULL_WORKER_DURATION_MS = 12_000;

    /** Enough to load the classes and to run C1. */
    private static final long SHORT_WORKER_DURATION_MS = 3_000;

    /** With fewer processors, a warm-up would take the CPU that a log node or a local cluster needs to start. */
    private static final int MIN_PROCESSOR_COUNT = 4;

    private final CompletableFuture<String> outcome = new CompletableFuture<>();
    private final EventLoop loop;

    @SuppressWarnings("FutureReturnValueIgnored") // The last stage logs every outcome.
    private WarmUpThread() {
        long startNs = System.nanoTime();
        NettyRuntime runtime = new NettyRuntime(null, error -> outcome.complete(error.toString()));
        loop = runtime.createEnvironment("warm-up", 0).loop();
        outcome.thenAcceptAsync(detail -> {
            runtime.close();
            long durationMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
            LOG.info("The warm-up ended after {} ms with {}", durationMs, detail);
        });
    }

    /** For the workers of a local cluster, which share the host with every other node. */
    public static long chooseWorkerDurationMs(int hostCoreCount, boolean hasTimeForC2) {
        if (hostCoreCount < MIN_PROCESSOR_COUNT) {
            return 0;
        }
        return hasTimeForC2 ? FULL_WORKER_DURATION_MS : SHORT_WORKER_DURATION_MS;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // completeOnTimeout returns its receiver.
    static void startLogWarmUp() {
        if (Runtime.getRuntime().availableProcessors() >= MIN_PROCESSOR_COUNT) {
            WarmUpThread thread = new WarmUpThread();
            thread.outcome.completeOnTimeout("its timeout", LOG_TIMEOUT_MS, TimeUnit.MILLISECONDS);
            LogWarmUp.start(
                    thread.loop,
                    new PooledByteBufAllocator(true),
                    LOG_ROUND_COUNT,
                    () -> thread.outcome.complete("roundCount=" + LOG_ROUND_COUNT));
        }
    }

    /** Returns null if the warm-up is disabled. */
    @SuppressWarnings("FutureReturnValueIgnored") // Neither future fails.
    static @Nullable SampleWarmUp createWorkerWarmUp(long memoryLimitBytes) {
        long durationMs = Long.getLong(WORKER_DURATION_PROPERTY, FULL_WORKER_DURATION_MS);
        if (durationMs <= 0) {
            return null;
        }
        WarmUpThread thread = new WarmUpThread();
        SampleWarmUp warmUp = new SampleWarmUp(
                thread.loop, PooledByteBufAllocator.DEFAULT, Duration.ofMillis(durationMs), memoryLimitBytes);
        warmUp.getCompletion().thenAccept(recordCount -> thread.outcome.complete("recordCount=" + recordCount));
        thread.outcome.thenRun(() -> warmUp.getCompletion().complete(0L));
        return warmUp;
    }
}
