package dev.gangway.log.replication;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The unfinished reads of Kafka clients and workers in one term. They fail when it ends, because a disk read may never return. */
public final class ClientReads {
    private final Set<Runnable> failureCallbacks = new LinkedHashSet<>();

    /**
     * Wraps {@code callback}, which runs once: with the read's result, or with null at the end of the term.
     *
     * @param releaseResult receives a result that arrives after the end of the term
     */
    public <T> Consumer<@Nullable T> trackRead(Consumer<@Nullable T> callback, Consumer<T> releaseResult) {
        Runnable failureCallback = () -> callback.accept(null);
        failureCallbacks.add(failureCallback);
        return result -> {
            if (failureCallbacks.remove(failureCallback)) {
                callback.accept(result);
            } else if (result != null) {
                releaseResult.accept(result);
            }
        };
    }

    void failReads() {
        List<Runnable> callbacks = List.copyOf(failureCallbacks);
        failureCallbacks.clear();
        callbacks.forEach(Runnable::run);
    }
}
