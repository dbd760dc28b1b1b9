package dev.gangway.log.storage;

import dev.gangway.runtime.Disk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log files of a replica's deleted segments, {@code shards/ID/spare-N}, which its next segments overwrite. That
 * allocates no block, changes no file size and discards nothing; see journal/decisions/log-disk.md.
 *
 * <p>A stale entry never parses: it declares its position, and a file is reused only for a segment with a larger base.
 */
final class SpareFiles {
    private static final String PREFIX = "spare-";
    private static final int MAX_FILE_COUNT = 2;

    /** A shard that needs no file in this time writes too little to gain from one. */
    private static final long TIMEOUT_NS = 10_000_000_000L;

    /** The log file of the former segment at {@code base}. */
    record SpareFile(String path, long base, long sizeBytes, long createdNs) {}

    private final Disk disk;
    private final String directory;
    private final Deque<SpareFile> files = new ArrayDeque<>();

    /** Files of an earlier process, whose bases are unknown. */
    private final List<String> orphanPaths = new ArrayList<>();

    private long nextFileNumber;

    SpareFiles(Disk disk, String directory) {
        this.disk = disk;
        this.directory = directory;
    }

    /** Records an entry of the replica's directory that was found at startup. */
    void scanName(String name) {
        if (name.startsWith(PREFIX)) {
            orphanPaths.add(directory + "/" + name);
        }
    }

    /** Moves the log file out of a segment whose deletion the caller submits next, unless there are enough files. */
    void offerFile(String logPath, long base, long sizeBytes, long nowNs) {
        deleteExpiredFiles(nowNs);
        if (files.size() >= MAX_FILE_COUNT) {
            return;
        }
        SpareFile file = new SpareFile(directory + "/" + PREFIX + nextFileNumber++, base, sizeBytes, nowNs);
        disk.moveFile(logPath, file.path, error -> {
            if (error == null) {
                files.add(file);
            } else {
                deleteFile(file.path);
            }
        });
    }

    /** Passes a file for the segment at {@code base} to the caller, who moves it. */
    @Nullable
    SpareFile pollFile(long base) {
        return !files.isEmpty() && files.getFirst().base < base ? files.removeFirst() : null;
    }

    void deleteExpiredFiles(long nowNs) {
        orphanPaths.forEach(this::deleteFile);
        orphanPaths.clear();
        while (!files.isEmpty() && nowNs - files.getFirst().createdNs >= TIMEOUT_NS) {
            deleteFile(files.removeFirst().path);
        }
    }

    /** After an error the file stays until the next start. */
    void deleteFile(String path) {
        disk.deletePath(path, error -> {});
    }

    /** The caller deletes the replica's directory. */
    void deleteFiles() {
        files.clear();
        orphanPaths.clear();
    }
}
