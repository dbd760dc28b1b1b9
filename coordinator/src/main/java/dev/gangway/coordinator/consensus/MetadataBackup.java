package dev.gangway.coordinator.consensus;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.BufferedOutputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.util.FileUtils;

/** The committed metadata in one file, from which coordinators that have lost every disk can start again. */
public final class MetadataBackup {
    @SuppressWarnings("ArrayRecordComponent")
    private record Content(ClusterIdentity cluster, long generation, byte[] snapshot) {}

    private MetadataBackup() {}

    /** Returns the content of the backup file. It is encoded in files of {@code store}, not in the heap. */
    static synchronized InputStream encodeBackup(GroupIdentity group, StreamedContent snapshot, ReplicaDirectory store)
            throws IOException {
        Path temporaryDirectory = store.createTemporaryDirectory();
        Path snapshotFile = temporaryDirectory.resolve("state");
        Path backupFile = temporaryDirectory.resolve("backup");
        try {
            try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(snapshotFile))) {
                snapshot.writeTo(output);
            }
            ChecksummedFile.writePayload(backupFile, output -> writeContent(group, snapshotFile, output));
            return new FileInputStream(backupFile.toFile());
        } finally {
            FileUtils.deleteFully(temporaryDirectory);
        }
    }

    /** Writes the fields of {@link Content}. */
    private static void writeContent(GroupIdentity group, Path snapshotFile, OutputStream output) throws IOException {
        try (InputStream snapshot = Files.newInputStream(snapshotFile);
                JsonGenerator generator =
                        RecoveryRpc.MAPPER.createGenerator(output).disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET)) {
            generator.writeStartObject();
            generator.writePOJOField("cluster", group.cluster());
            generator.writeNumberField("generation", group.generation());
            generator.writeFieldName("snapshot");
            generator.writeBinary(snapshot, Math.toIntExact(Files.size(snapshotFile)));
            generator.writeEndObject();
        }
    }

    /** Replaces {@code backupFile} atomically and durably. Only its owner may read it. */
    public static void saveBackup(byte[] backup, Path backupFile) throws IOException {
        Path file = backupFile.toAbsolutePath();
        ChecksummedFile.publishFile(
                Files.write(Files.createTempFile(file.getParent(), "backup", ".tmp"), backup), file);
    }

    /**
     * Stores the backup as the log of each stopped coordinator. It ranks below every log of its own generation or a later
     * one, so a coordinator that still has its data directory supersedes it.
     *
     * @throws IOException if {@code backupFile} is damaged, or a data directory is in use or has a log
     */
    public static void restoreBackup(Path backupFile, List<Path> dataDirectories) throws IOException {
        Content content;
        try (InputStream payload = ChecksummedFile.openPayload(backupFile)) {
            content = RecoveryRpc.MAPPER.readValue(payload, Content.class);
        }
        for (Path dataDirectory : dataDirectories) {
            try (ReplicaDirectory directory = new ReplicaDirectory(dataDirectory)) {
                directory.importSnapshot(content.cluster(), content.generation(), content.snapshot());
            }
        }
    }

    /** Writes {@code clusterId} into a stopped coordinator's directory. Returns false if that has no metadata. */
    public static boolean assignClusterId(Path dataDirectory, String clusterId) throws IOException {
        try (ReplicaDirectory directory = new ReplicaDirectory(dataDirectory)) {
            return directory.assignClusterId(clusterId);
        }
    }
}
