package dev.gangway.cli.node;

import dev.gangway.log.warmup.LogWarmUp;
import dev.gangway.runtime.netty.NettyRuntime;
import io.netty.buffer.PooledByteBufAllocator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link LogWarmUp} on a thread of its own, while the node serves. Its failure does not affect the node. */
final class LogWarmUpRunner {
    private static final Logger LOG = LoggerFactory.getLogger(LogWarmUpRunner.class);
    private static final int ROUND_COUNT = 400;
    private static final long TIMEOUT_MS = 5_000;

    /** With fewer processors, the warm-up would take the CPU that the node needs to start and catch up. */
    private static final int MIN_PROCESSOR_COUNT = 4;

    private LogWarmUpRunner() {}

    @SuppressWarnings("FutureReturnValueIgnored") // The last stage logs every outcome.
    static void startWarmUp() {
        if (Runtime.getRuntime().availableProcessors() < MIN_PROCESSOR_COUNT) {
            return;
        }
        long startNs = System.nanoTime();
        CompletableFuture<@Nullable Void> result = new CompletableFuture<>();
        NettyRuntime runtime = new NettyRuntime(null, result::completeExceptionally);
        LogWarmUp.start(
                runtime.createEnvironment("warm-up", 0).loop(),
                new PooledByteBufAllocator(true),
                ROUND_COUNT,
                () -> result.complete(null));
        result.completeOnTimeout(null, TIMEOUT_MS, TimeUnit.MILLISECONDS).whenCompleteAsync((unused, error) -> {
            runtime.close();
            long durationMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
            LOG.info("The warm-up ended after {} ms{}", durationMs, error == null ? "" : " with " + error);
        });
    }
}
