package dev.gangway.coordinator.consensus;

import dev.gangway.runtime.file.FileSync;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The data directory of one replica.
 *
 * <p>Layout: {@code generation} holds the format version and the highest generation used, and
 * {@code incarnations/ID/GROUP} is the Ratis storage of one incarnation. An earlier incarnation's storage is kept until
 * a later one is more complete.
 */
final class ReplicaDirectory implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaDirectory.class);

    private final Path generationFile;
    private final Path incarnationsDirectory;
    private final FileChannel lockChannel;
    private volatile long highestGeneration;

    /** Locks {@code directory}. An unknown format version is refused before any write. */
    ReplicaDirectory(Path directory) throws IOException {
        generationFile = directory.resolve("generation");
        incarnationsDirectory = directory.resolve("incarnations");
        if (Files.exists(generationFile)) {
            try {
                highestGeneration = ByteBuffer.wrap(ChecksummedFile.readPayload(generationFile))
                        .getLong();
            } catch (IOException e) {
                LOG.warn("Taking the generation from the stored logs: {}", e.toString());
            }
        }
        Files.createDirectories(
                incarnationsDirectory,
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        FileSync.syncPath(directory.resolve(".."));
        lockChannel = FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (lockChannel.tryLock() == null) {
            lockChannel.close();
            throw new IOException("dataDirectory=" + directory + " is in use by another process");
        }
    }

    /** Returns the most complete stored log, and deletes the intact others. No incarnation may be running. */
    StoredLog selectStoredLog() throws IOException {
        Map<Path, StoredLog> logs = new TreeMap<>();
        for (Path directory : listDirectory(incarnationsDirectory)) {
            logs.put(directory, StoredLog.EMPTY);
            for (Path groupDirectory : listDirectory(directory)) {
                logs.put(directory, StoredLogReader.readLog(groupDirectory));
                highestGeneration = Math.max(highestGeneration, GroupIdentity.parseGeneration(groupDirectory));
            }
        }
        Optional<Map.Entry<Path, StoredLog>> best = logs.entrySet().stream()
                .max(Comparator.comparing(entry -> entry.getValue().position()));
        if (best.isEmpty()) {
            return StoredLog.EMPTY;
        }
        // After a process crash, the log that replaces the others may be only in the page cache.
        FileSync.syncTree(best.get().getKey());
        FileSync.syncPath(incarnationsDirectory);
        boolean damaged = false;
        for (Map.Entry<Path, StoredLog> entry : logs.entrySet()) {
            damaged |= entry.getValue().damaged();
            if (!entry.equals(best.get()) && !entry.getValue().damaged()) {
                deleteIncarnation(entry.getKey());
            }
        }
        StoredLog log = best.get().getValue();
        return new StoredLog(log.position(), log.snapshot(), log.commands(), damaged);
    }

    Path getIncarnationDirectory(String incarnationId) {
        return incarnationsDirectory.resolve(incarnationId);
    }

    long getHighestGeneration() {
        return highestGeneration;
    }

    /** Precedes any vote in {@code generation}, so that a later group gets a greater one. */
    void recordGeneration(long generation) throws IOException {
        highestGeneration = Math.max(highestGeneration, generation);
        ChecksummedFile.writePayload(
                generationFile,
                ByteBuffer.allocate(Long.BYTES).putLong(highestGeneration).array());
    }

    /** The incarnation {@code incarnationId} must be a voter: its log then has every commit of the others. */
    void deleteOtherIncarnations(String incarnationId) throws IOException {
        Path currentDirectory = getIncarnationDirectory(incarnationId);
        FileSync.syncPath(currentDirectory);
        FileSync.syncPath(incarnationsDirectory);
        for (Path directory : listDirectory(incarnationsDirectory)) {
            if (!directory.equals(currentDirectory)) {
                deleteIncarnation(directory);
            }
        }
    }

    /** Renames first, because a partly deleted log would be reported as damaged. */
    private void deleteIncarnation(Path directory) throws IOException {
        Path obsoleteDirectory = incarnationsDirectory.resolveSibling("obsolete");
        FileUtils.deleteFully(obsoleteDirectory);
        Files.move(directory, obsoleteDirectory, StandardCopyOption.ATOMIC_MOVE);
        FileUtils.deleteFully(obsoleteDirectory);
    }

    /** Returns no paths if {@code directory} does not exist. */
    static List<Path> listDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.toList();
        }
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }
}
