package dev.gangway.localrun;

import dev.gangway.localrun.sort.BlockQueue;
import dev.gangway.localrun.sort.RecordBlocks;
import dev.gangway.operators.format.bytes.ByteWriter;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A fixed number of threads. Closing it interrupts the unfinished tasks and waits for them. */
final class TaskPool implements AutoCloseable {
    private final ExecutorService executor;

    TaskPool(int threadCount) {
        executor = Executors.newFixedThreadPool(threadCount);
    }

    <T> Future<T> submitTask(Callable<T> task) {
        return executor.submit(task);
    }

    /** Runs {@code producer} as a task. The result has its blocks, and at their end rethrows what it threw. */
    RecordBlocks.Source startProducer(Consumer<RecordBlocks.Sink> producer) {
        BlockQueue queue = new BlockQueue();
        Future<?> task = executor.submit(() -> {
            try {
                producer.accept(queue);
            } finally {
                queue.markEnd();
            }
        });
        return () -> {
            ByteWriter block = queue.readBlock();
            if (block == null) {
                awaitResult(task);
            }
            return block;
        };
    }

    /** Rethrows what the task threw. */
    static <T> T awaitResult(Future<T> task) {
        try {
            return task.get();
        } catch (InterruptedException error) {
            Thread.currentThread().interrupt();
            throw new CancellationException("interrupted while waiting for a task");
        } catch (ExecutionException error) {
            if (error.getCause() instanceof Error cause) {
                throw cause;
            }
            throw error.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(error);
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
        finishTasks();
    }

    /** Waits for the submitted tasks, and ignores their results. */
    void finishTasks() {
        executor.shutdown();
        try {
            executor.awaitTermination(Long.MAX_VALUE, TimeUnit.DAYS);
        } catch (InterruptedException error) {
            Thread.currentThread().interrupt();
        }
    }
}
