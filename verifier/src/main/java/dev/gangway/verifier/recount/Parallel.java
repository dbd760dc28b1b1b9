package dev.gangway.verifier.recount;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Runs a set of tasks and waits for all of them. With a thread count of 1 they run in order on the calling thread. */
public final class Parallel implements AutoCloseable {
    private final @Nullable ExecutorService executor;

    public Parallel(int threadCount) {
        executor = threadCount > 1 ? Executors.newFixedThreadPool(threadCount) : null;
    }

    public <T> void runEach(List<T> items, Consumer<T> action) {
        mapIndexes(items.size(), index -> {
            action.accept(items.get(index));
            return index;
        });
    }

    /** Returns the results in index order, or rethrows a task's failure once every task has ended. */
    public <R> List<R> mapIndexes(int taskCount, IntFunction<R> task) {
        List<CompletableFuture<R>> results = new ArrayList<>();
        for (int index = 0; index < taskCount; index++) {
            int taskIndex = index;
            results.add(CompletableFuture.supplyAsync(
                    () -> task.apply(taskIndex), executor == null ? Runnable::run : executor));
        }
        try {
            CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
        return results.stream().map(CompletableFuture::join).toList();
    }

    @Override
    public void close() {
        if (executor != null) {
            executor.shutdownNow();
        }
    }
}
