package dev.gangway.runtime.file;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.slf4j.LoggerFactory;

/** Creates files and directories that only their owner can access. */
public final class PrivateFiles {
    private static final Set<PosixFilePermission> FILE_PERMISSIONS = PosixFilePermissions.fromString("rw-------");
    private static final Set<PosixFilePermission> DIRECTORY_PERMISSIONS = PosixFilePermissions.fromString("rwx------");

    private PrivateFiles() {}

    public static FileChannel openFile(Path file, OpenOption... options) throws IOException {
        return FileChannel.open(file, Set.of(options), PosixFilePermissions.asFileAttribute(FILE_PERMISSIONS));
    }

    /** Leaves the permissions of existing directories unchanged. */
    public static void createDirectories(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(DIRECTORY_PERMISSIONS));
        }
    }

    /** Only the owner may change permissions. In another user's directory, such as a mounted volume, each new entry is still private. */
    static void restrictDirectory(Path directory) throws IOException {
        try {
            Files.setPosixFilePermissions(directory, DIRECTORY_PERMISSIONS);
        } catch (FileSystemException e) {
            LoggerFactory.getLogger(PrivateFiles.class)
                    .info("Keeping the permissions of directory={}: {}", directory, e.getReason());
        }
    }
}
