package dev.gangway.simulation.cluster;

import dev.gangway.runtime.EventLoop;
import dev.gangway.simulatedruntime.SimulatedProcess;
import dev.gangway.simulatedruntime.Simulator;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A service of one process, as a client outside the cluster sees it. Link faults do not affect clients, so they also
 * reach deposed leaders. Requests arrive in order, and one that has timed out may still take effect.
 */
public record Endpoint<S>(Simulator simulator, SimulatedProcess process, EventLoop loop, S service) {
    private static final Duration RESPONSE_DELAY = Duration.ofNanos(300_000);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(20);

    /** {@code callback} runs once, outside every host. Its argument is empty after a reset or a timeout. */
    public <T> void sendRequest(long timeoutMs, BiConsumer<S, Consumer<T>> request, Consumer<Optional<T>> callback) {
        sendRequest(timeoutMs, unused -> false, request, callback);
    }

    /** {@code closesConnections} tells whether the running process closes and refuses its clients' connections. */
    public <T> void sendRequest(
            long timeoutMs,
            Predicate<S> closesConnections,
            BiConsumer<S, Consumer<T>> request,
            Consumer<Optional<T>> callback) {
        CompletableFuture<Optional<T>> response = new CompletableFuture<>();
        var unused =
                response.thenAccept(result -> simulator.scheduleAction(RESPONSE_DELAY, () -> callback.accept(result)));
        loop.executeTask(() -> request.accept(service, result -> response.complete(Optional.of(result))));
        // A later power loss cannot take back a close or a refusal.
        boolean refused = isReset();
        boolean connected = process.isRunning();
        watchRequest(
                response,
                () -> refused
                        || (connected ? wasClosed() : isReset())
                        || (process.isRunning() && !process.getHost().isPaused() && closesConnections.test(service)),
                simulator.getCurrentTimeMs() + timeoutMs);
    }

    /** Whether the process has ended, and its host has reset the clients' connections. */
    public boolean isReset() {
        return !process.isRunning() && process.getHost().isPoweredOn();
    }

    /** Whether a client that was connected has observed a close, even if the host has lost power since. */
    public boolean wasClosed() {
        return isReset() || process.hasClosedConnections();
    }

    private <T> void watchRequest(CompletableFuture<Optional<T>> response, BooleanSupplier hasFailed, long deadlineMs) {
        simulator.scheduleAction(CHECK_INTERVAL, () -> {
            if (hasFailed.getAsBoolean() || simulator.getCurrentTimeMs() >= deadlineMs) {
                response.complete(Optional.empty());
            } else if (!response.isDone()) {
                watchRequest(response, hasFailed, deadlineMs);
            }
        });
    }
}
