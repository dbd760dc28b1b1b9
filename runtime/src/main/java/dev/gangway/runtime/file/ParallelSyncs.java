package dev.gangway.runtime.file;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs the syncs of one mutation at the same time, so that it waits for the device's queue once. Thread-safe. */
final class ParallelSyncs {
    private final ExecutorService threads = Executors.newCachedThreadPool(new DefaultThreadFactory("disk-sync", true));

    /** A blocking sync. */
    interface Sync {
        void run() throws IOException;
    }

    /** Runs {@code sync} on the calling thread. Returns or throws only once it and the syncs of all {@code directories} have ended. */
    void runSyncs(Sync sync, Collection<Path> directories) throws IOException {
        CompletableFuture<Void> others = CompletableFuture.allOf(directories.stream()
                .map(directory -> CompletableFuture.runAsync(() -> syncDirectory(directory), threads))
                .toArray(CompletableFuture<?>[]::new));
        try {
            sync.run();
        } finally {
            awaitSyncs(others);
        }
    }

    private static void syncDirectory(Path directory) {
        try {
            FileSync.syncPath(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void awaitSyncs(CompletableFuture<Void> syncs) throws IOException {
        try {
            syncs.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof UncheckedIOException failure) {
                throw new IOException(failure.getMessage(), failure);
            }
            throw e;
        }
    }

    void close() {
        threads.shutdown();
    }
}
