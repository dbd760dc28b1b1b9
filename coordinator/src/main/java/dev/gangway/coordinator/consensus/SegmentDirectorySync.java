package dev.gangway.coordinator.consensus;

import dev.gangway.runtime.file.FileSync;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes the segment operations of Ratis durable before an entry that follows them is acknowledged. Ratis syncs only the
 * content of its open segment: not the directory after it creates, renames or deletes a segment, and not a segment that
 * it has truncated. Each of those operations replaces the open segment, so one {@code stat} per flush detects them all.
 */
final class SegmentDirectorySync implements AutoCloseable {
    private static final String SEGMENT_PREFIX = "log_";
    private static final String OPEN_SEGMENT_PREFIX = "log_inprogress_";

    /**
     * {@code channel} keeps the inode allocated, so that a new segment with the same path has another {@code fileKey}.
     */
    private record OpenSegment(Path path, Object fileKey, FileChannel channel) {}

    private final Path segmentDirectory;
    private @Nullable OpenSegment syncedSegment;

    SegmentDirectorySync(Path segmentDirectory) {
        this.segmentDirectory = segmentDirectory;
    }

    /** Runs on the thread that changes the segments. Returns whether the open segment had been replaced. */
    synchronized boolean syncIfReplaced() throws IOException {
        if (syncedSegment != null && syncedSegment.fileKey().equals(findFileKey(syncedSegment.path()))) {
            return false;
        }
        close();
        Path openPath = null;
        for (Path path : ReplicaDirectory.listDirectory(segmentDirectory)) {
            String name = path.toFile().getName();
            if (name.startsWith(SEGMENT_PREFIX)) {
                FileSync.syncPath(path);
                openPath = name.startsWith(OPEN_SEGMENT_PREFIX) ? path : openPath;
            }
        }
        FileSync.syncPath(segmentDirectory);
        // The group directory names the snapshot that the first segment continues.
        FileSync.syncPath(segmentDirectory.resolve(".."));
        if (openPath != null) {
            syncedSegment = new OpenSegment(
                    openPath, Objects.requireNonNull(findFileKey(openPath)), FileChannel.open(openPath));
        }
        return true;
    }

    private static @Nullable Object findFileKey(Path path) throws IOException {
        try {
            return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
        } catch (NoSuchFileException e) {
            return null;
        }
    }

    @Override
    public synchronized void close() throws IOException {
        if (syncedSegment != null) {
            syncedSegment.channel().close();
            syncedSegment = null;
        }
    }
}
