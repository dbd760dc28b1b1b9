package dev.gangway.coordinator.consensus;

import dev.gangway.runtime.file.FileSync;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The data directory of one replica.
 *
 * <table>
 *   <caption>Layout</caption>
 *   <tr><td>{@code generation}<td>the format version and the highest generation used
 *   <tr><td>{@code incarnations/ID/cluster}<td>the {@link ClusterIdentity} of one incarnation
 *   <tr><td>{@code incarnations/ID/restored}<td>its identity before a restore, for the coordinators' ids; release 0.6.0 ignores it
 *   <tr><td>{@code incarnations/ID/initial}<td>the snapshot with which it founded its group; only the founders read it
 *   <tr><td>{@code incarnations/ID/GROUP}<td>its Ratis storage and {@link CommitRecord}, kept until a later one is more complete
 *   <tr><td>{@code foreign/ID}<td>an incarnation that is not known to belong to this cluster; never read or deleted
 *   <tr><td>{@code temporary}<td>the files of a backup while it is encoded
 * </table>
 */
final class ReplicaDirectory implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaDirectory.class);

    private static final String CLUSTER_FILE_NAME = "cluster";
    private static final String RESTORED_FILE_NAME = "restored";
    private static final FileAttribute<?> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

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
        Files.createDirectories(incarnationsDirectory, OWNER_ONLY);
        // A parent that this process cannot read is another user's, who has also created the data directory.
        if (Files.isReadable(directory.resolve(".."))) {
            FileSync.syncPath(directory.resolve(".."));
        }
        lockChannel = FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (lockChannel.tryLock() == null) {
            lockChannel.close();
            throw new IOException("dataDirectory=" + directory + " is in use by another process");
        }
    }

    /** Returns the stored logs, after deleting those that an intact one supersedes. No incarnation may be running. */
    List<StoredLog> readStoredLogs() throws IOException {
        return List.copyOf(readLogsByDirectory().values());
    }

    /**
     * Like {@link #readStoredLogs()}, but a restored log names its coordinators if they differ from {@code
     * configuredIds}. Otherwise they add nothing, and a peer of release 0.6.0 can continue the log.
     */
    List<StoredLog> readStoredLogs(Set<String> configuredIds) throws IOException {
        Map<Path, StoredLog> logs = readLogsByDirectory();
        logs.replaceAll((directory, log) -> {
            ClusterIdentity cluster = log.cluster();
            ClusterIdentity original = readIdentity(directory.resolve(RESTORED_FILE_NAME));
            return cluster == null
                            || cluster.hasAddresses()
                            || original == null
                            || original.coordinators().keySet().equals(configuredIds)
                    ? log
                    : log.replaceCluster(ClusterIdentity.createRestoredIdentity(
                            cluster.id(), original.coordinators().keySet()));
        });
        return List.copyOf(logs.values());
    }

    private Map<Path, StoredLog> readLogsByDirectory() throws IOException {
        Map<Path, StoredLog> logs = new TreeMap<>();
        for (Path directory : listDirectory(incarnationsDirectory)) {
            Optional<Path> groupDirectory =
                    listDirectory(directory).stream().filter(Files::isDirectory).findFirst();
            if (groupDirectory.isEmpty()) {
                deleteIncarnation(directory);
                continue;
            }
            StoredLog log = StoredLogReader.readLog(groupDirectory.get(), readCluster(directory));
            logs.put(directory, log);
            highestGeneration = Math.max(highestGeneration, GroupIdentity.extractGeneration(log.groupId()));
            // After a process crash, the log that replaces the others may be only in the page cache.
            FileSync.syncTree(directory);
        }
        FileSync.syncPath(incarnationsDirectory);
        for (Path directory : List.copyOf(logs.keySet())) {
            StoredLog log = Objects.requireNonNull(logs.remove(directory));
            if (logs.values().stream().anyMatch(other -> supersedesLog(other, log))) {
                deleteIncarnation(directory);
            } else {
                logs.put(directory, log);
            }
        }
        return logs;
    }

    private static boolean supersedesLog(StoredLog newer, StoredLog older) {
        return newer.cluster() != null
                && newer.cluster().equals(older.cluster())
                && newer.snapshot() != null
                && newer.lastPosition().compareTo(older.lastPosition()) >= 0
                && newer.checkIntact()
                && older.checkIntact();
    }

    private static @Nullable ClusterIdentity readCluster(Path incarnationDirectory) {
        return readIdentity(incarnationDirectory.resolve(CLUSTER_FILE_NAME));
    }

    private static @Nullable ClusterIdentity readIdentity(Path file) {
        try {
            return RecoveryRpc.MAPPER.readValue(ChecksummedFile.readPayload(file), ClusterIdentity.class);
        } catch (IOException e) {
            if (Files.exists(file)) {
                LOG.warn("Ignoring a damaged cluster identity: {}", e.toString());
            }
            return null;
        }
    }

    private static void writeCluster(Path incarnationDirectory, ClusterIdentity cluster) throws IOException {
        Files.createDirectories(incarnationDirectory);
        writeIdentity(incarnationDirectory.resolve(CLUSTER_FILE_NAME), cluster);
    }

    private static void writeIdentity(Path file, ClusterIdentity cluster) throws IOException {
        ChecksummedFile.writePayload(file, RecoveryRpc.MAPPER.writeValueAsBytes(cluster));
    }

    /** Stores {@code snapshot} as the only log, at the first position of a new group of {@code generation}. */
    void importSnapshot(ClusterIdentity cluster, long generation, byte[] snapshot) throws IOException {
        if (!readStoredLogs().isEmpty()) {
            throw new IOException("dataDirectory=" + generationFile.getParent() + " already has a metadata log; move"
                    + " that directory away to replace it");
        }
        UUID id = UUID.randomUUID();
        Path directory = getIncarnationDirectory(id.toString());
        recordGroup(id.toString(), generation, cluster);
        UUID groupId = new UUID(generation, id.getLeastSignificantBits());
        Path snapshotDirectory =
                Files.createDirectories(directory.resolve(groupId.toString()).resolve("sm"));
        ChecksummedFile.writePayload(
                snapshotDirectory.resolve(SimpleStateMachineStorage.getSnapshotFileName(1, 0)), snapshot);
        FileSync.syncTree(incarnationsDirectory);
    }

    /**
     * Gives {@code clusterId} to the logs of the newest log's cluster, and returns whether there is one. The newest is changed last, so
     * the call can be repeated after a crash.
     */
    boolean assignClusterId(String clusterId) throws IOException {
        Map<Path, StoredLog> logs = readLogsByDirectory();
        List<Map.Entry<Path, StoredLog>> entries = logs.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.comparing(StoredLog::lastPosition)))
                .toList();
        for (Map.Entry<Path, StoredLog> entry : entries) {
            ClusterIdentity owner = entry.getValue().cluster();
            ClusterIdentity newest = entries.get(entries.size() - 1).getValue().cluster();
            if (owner == null || newest == null || owner.id().equals(newest.id())) {
                if (owner != null && !owner.coordinators().isEmpty()) {
                    writeIdentity(entry.getKey().resolve(RESTORED_FILE_NAME), owner);
                }
                writeCluster(entry.getKey(), new ClusterIdentity(clusterId, Map.of()));
            }
        }
        return !entries.isEmpty();
    }

    Path getIncarnationDirectory(String incarnationId) {
        return incarnationsDirectory.resolve(incarnationId);
    }

    Path getInitialSnapshotFile(String incarnationId) {
        return getIncarnationDirectory(incarnationId).resolve("initial");
    }

    Path createTemporaryDirectory() throws IOException {
        return Files.createDirectories(incarnationsDirectory.resolveSibling("temporary"), OWNER_ONLY);
    }

    long getHighestGeneration() {
        return highestGeneration;
    }

    /** Precedes any vote in {@code generation}, so that a later group gets a greater one. */
    void recordGroup(String incarnationId, long generation, ClusterIdentity cluster) throws IOException {
        highestGeneration = Math.max(highestGeneration, generation);
        ChecksummedFile.writePayload(
                generationFile,
                ByteBuffer.allocate(Long.BYTES).putLong(highestGeneration).array());
        writeCluster(getIncarnationDirectory(incarnationId), cluster);
    }

    /** The incarnation {@code incarnationId} must be a voter: its log then has every commit of the others. */
    void removeOtherIncarnations(String incarnationId, ClusterIdentity cluster) throws IOException {
        Path currentDirectory = getIncarnationDirectory(incarnationId);
        FileSync.syncPath(currentDirectory);
        FileSync.syncPath(incarnationsDirectory);
        for (Path directory : listDirectory(incarnationsDirectory)) {
            if (directory.equals(currentDirectory)) {
                continue;
            }
            ClusterIdentity owner = readCluster(directory);
            if (owner != null && owner.id().equals(cluster.id())) {
                deleteIncarnation(directory);
            } else {
                Path foreignDirectory =
                        Files.createDirectories(incarnationsDirectory.resolveSibling("foreign"), OWNER_ONLY);
                LOG.warn("Moving {} to {}: it is of {}, not of {}", directory, foreignDirectory, owner, cluster);
                Files.move(
                        directory,
                        foreignDirectory.resolve(UUID.randomUUID().toString()),
                        StandardCopyOption.ATOMIC_MOVE);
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
