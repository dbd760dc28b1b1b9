package dev.gangway.runtime.file;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;

/** Blocking syncs of files and directories that the caller has not opened. */
public final class FileSync {
    private FileSync() {}

    /** Makes the content of a file, or the entries of a directory, durable. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    /** Syncs {@code directory} and everything below it. */
    public static void syncTree(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.toList()) {
                syncPath(path);
            }
        }
    }
}
