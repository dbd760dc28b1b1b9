package dev.gangway.coordinator.consensus;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The committed metadata in one file, from which coordinators that have lost every disk can start again. */
public final class MetadataBackup {
    @SuppressWarnings("ArrayRecordComponent")
    private record Content(ClusterIdentity cluster, long generation, byte[] snapshot) {}

    private MetadataBackup() {}

    static byte[] encodeBackup(GroupIdentity group, byte[] snapshot) throws IOException {
        return ChecksummedFile.encodePayload(
                RecoveryRpc.MAPPER.writeValueAsBytes(new Content(group.cluster(), group.generation(), snapshot)));
    }

    /** Replaces {@code backupFile} atomically and durably. Only its owner may read it. */
    public static void saveBackup(byte[] backup, Path backupFile) throws IOException {
        Path file = backupFile.toAbsolutePath();
        ChecksummedFile.replaceFile(file, Files.createTempFile(file.getParent(), "backup", ".tmp"), backup);
    }

    /**
     * Stores the backup as the log of each stopped coordinator. It ranks below every log of its own generation or a later
     * one, so a coordinator that still has its data directory supersedes it.
     *
     * @throws IOException if {@code backupFile} is damaged, or a data directory is in use or has a log
     */
    public static void restoreBackup(Path backupFile, List<Path> dataDirectories) throws IOException {
        Content content = RecoveryRpc.MAPPER.readValue(ChecksummedFile.readPayload(backupFile), Content.class);
        for (Path dataDirectory : dataDirectories) {
            try (ReplicaDirectory directory = new ReplicaDirectory(dataDirectory)) {
                directory.importSnapshot(content.cluster(), content.generation(), content.snapshot());
            }
        }
    }
}
