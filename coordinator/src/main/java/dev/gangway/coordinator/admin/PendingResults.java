package dev.gangway.coordinator.admin;

import dev.gangway.coordinator.clock.LeaderClock;
import dev.gangway.coordinator.metadata.RequestRecord;
import dev.gangway.coordinator.request.RequestFailures;
import dev.gangway.protocol.admin.AdminError;
import dev.gangway.protocol.admin.AdminException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The administrative commands that wait for a commit, or for a job or topic to become ready. */
final class PendingResults {
    private static final int MAX_PENDING_COUNT = 256;
    static final long TIMEOUT_MS = 120_000;

    private record Pending<T>(CompletableFuture<T> future, Supplier<Optional<T>> result, long deadlineMs) {}

    private final LeaderClock clock;
    private final Map<RequestRecord, Pending<?>> pending = new LinkedHashMap<>();

    PendingResults(LeaderClock clock) {
        this.clock = clock;
    }

    boolean isFull() {
        return pending.size() >= MAX_PENDING_COUNT;
    }

    /** Completes the future when {@code result} is present or throws. Retries of {@code request} share one future. */
    @SuppressWarnings("unchecked") // Equal requests have the same command, and so the same result type.
    <T> CompletableFuture<T> awaitResult(RequestRecord request, Supplier<Optional<T>> result) {
        Pending<?> existing = pending.get(request);
        if (existing != null && !existing.future().isDone()) {
            return (CompletableFuture<T>) existing.future();
        }
        Pending<T> entry = new Pending<>(new CompletableFuture<>(), result, clock.getTimeMs() + TIMEOUT_MS);
        if (!tryComplete(entry)) {
            pending.put(request, entry);
        }
        return entry.future();
    }

    void pollResults() {
        pending.values().removeIf(this::tryComplete);
    }

    void failAll(AdminException failure) {
        pending.values().forEach(entry -> entry.future().completeExceptionally(failure));
        pending.clear();
    }

    private <T> boolean tryComplete(Pending<T> entry) {
        try {
            Optional<T> result = entry.result().get();
            if (result.isPresent()) {
                entry.future().complete(result.get());
            } else if (clock.getTimeMs() >= entry.deadlineMs()) {
                throw new AdminException(
                        AdminError.Kind.UNAVAILABLE, "the command has not taken effect within " + TIMEOUT_MS + " ms");
            }
        } catch (RuntimeException e) {
            entry.future().completeExceptionally(RequestFailures.convertFailure(e));
        }
        return entry.future().isDone();
    }
}
