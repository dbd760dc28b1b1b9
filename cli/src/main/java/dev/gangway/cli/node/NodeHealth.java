package dev.gangway.cli.node;

import dev.gangway.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a node is live and ready. Liveness depends on no other node, because restarting this one would not
 * repair that. A starting node is live, however long it reads its data directory. Thread-safe.
 */
final class NodeHealth {
    private record NamedLoop(String name, EventLoop loop) {}

    private record ReadinessCheck(EventLoop loop, Supplier<@Nullable String> findFailure) {}

    private final Duration loopTimeout;
    private final List<NamedLoop> loops = new CopyOnWriteArrayList<>();
    private volatile @Nullable ReadinessCheck readinessCheck;

    NodeHealth(Duration loopTimeout) {
        this.loopTimeout = loopTimeout;
    }

    void addLoop(String name, EventLoop loop) {
        loops.add(new NamedLoop(name, loop));
    }

    /** {@code findFailure} runs on {@code loop}, and returns null if the node is ready. */
    void completeStartup(EventLoop loop, Supplier<@Nullable String> findFailure) {
        readinessCheck = new ReadinessCheck(loop, findFailure);
    }

    /** Null if the node is live. Blocks for up to {@code loopTimeout} per event loop. */
    @Nullable
    String findLivenessFailure() {
        if (readinessCheck != null) {
            for (NamedLoop named : loops) {
                String failure = callOnLoop(named.loop(), () -> null);
                if (failure != null) {
                    return named.name() + ": " + failure;
                }
            }
        }
        return null;
    }

    /** Null if the node is ready. Blocks like {@link #findLivenessFailure}. */
    @Nullable
    String findReadinessFailure() {
        ReadinessCheck check = readinessCheck;
        if (check == null) {
            return "the node is starting";
        }
        String failure = findLivenessFailure();
        return failure != null ? failure : callOnLoop(check.loop(), check.findFailure());
    }

    private @Nullable String callOnLoop(EventLoop loop, Supplier<@Nullable String> findFailure) {
        return CompletableFuture.supplyAsync(findFailure, loop::executeTask)
                .completeOnTimeout(
                        "the event loop has not responded within " + loopTimeout.toMillis() + " ms",
                        loopTimeout.toMillis(),
                        TimeUnit.MILLISECONDS)
                .join();
    }
}
