package dev.gangway.runtime.file;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory of files that are deleted but still occupy space. Unlinking a large file is slow and a rename is not, so
 * a deletion renames, and a separate thread unlinks. A crash never leaves a directory half deleted under its own name.
 */
final class DeletionQueue {
    private static final Logger LOG = LoggerFactory.getLogger(DeletionQueue.class);
    private static final long CLOSE_TIMEOUT_SECONDS = 10;

    private final Path directory;
    private final ExecutorService thread =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("disk-delete", true));

    /** Starts to unlink what an earlier process left in {@code directory}. */
    DeletionQueue(Path directory) throws IOException {
        this.directory = directory;
        PrivateFiles.createDirectories(directory);
        try (Stream<Path> entries = Files.list(directory)) {
            entries.forEach(this::unlinkLater);
        }
    }

    /** An unused name. A file under it does not survive a restart. */
    Path createUniquePath() {
        return directory.resolve(UUID.randomUUID().toString());
    }

    /** Removes {@code path} from its directory, and returns the path to pass to {@link #unlinkLater}. */
    Path moveIn(Path path) throws IOException {
        Path target = createUniquePath();
        try {
            Files.move(path, target, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            // A rename can need a new block, and a deletion must work on a full disk.
            LOG.debug("Cannot rename {}; unlinking it directly", path, e);
            unlinkRecursively(path);
        }
        return target;
    }

    void unlinkLater(Path path) {
        thread.execute(() -> {
            try {
                unlinkRecursively(path);
            } catch (IOException e) {
                LOG.warn("Cannot delete {}", path, e);
            }
        });
    }

    void close() throws InterruptedException {
        thread.shutdown();
        if (!thread.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
            LOG.info("Leaving files in {} for the next start", directory);
        }
    }

    private static void unlinkRecursively(Path root) throws IOException {
        if (Files.notExists(root)) {
            return;
        }
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.deleteIfExists(path);
            }
        } catch (UncheckedIOException e) {
            throw new IOException(e);
        }
    }
}
