package dev.gangway.coordinator.consensus;

import dev.gangway.runtime.file.FileSync;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * A small file that is replaced atomically. Layout: CRC32C of the rest (4 bytes), format version (4 bytes), payload.
 */
final class ChecksummedFile {
    /**
     * The version of the whole data directory, Ratis's segments included. It may hold metadata up to the same version.
     * Version 3 added the cluster identity and the commit record. Version 4 changed only the metadata.
     */
    static final int FORMAT_VERSION = 4;

    private static final int OLDEST_FORMAT_VERSION = 1;

    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    private ChecksummedFile() {}

    static byte[] encodePayload(byte[] payload) {
        ByteBuffer content = ByteBuffer.allocate(HEADER_BYTES + payload.length);
        content.putInt(0).putInt(FORMAT_VERSION).put(payload).putInt(0, computeChecksum(content.array()));
        return content.array();
    }

    static void writePayload(Path file, byte[] payload) throws IOException {
        replaceFile(file, file.resolveSibling("incomplete.tmp"), encodePayload(payload));
    }

    static void replaceFile(Path file, Path temporaryFile, byte[] content) throws IOException {
        Files.write(temporaryFile, content);
        FileSync.syncPath(temporaryFile);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        FileSync.syncPath(file.resolveSibling("."));
    }

    /**
     * Returns the payload.
     *
     * @throws IOException if the file is damaged
     * @throws IllegalStateException if it is intact and has another format version
     */
    static byte[] readPayload(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        ByteBuffer header = ByteBuffer.wrap(content);
        if (content.length < HEADER_BYTES || header.getInt() != computeChecksum(content)) {
            throw new IOException("checksum mismatch in " + file);
        }
        int version = header.getInt();
        if (version < OLDEST_FORMAT_VERSION || version > FORMAT_VERSION) {
            throw new IllegalStateException(file + " has format version=" + version
                    + ", but this release reads versions " + OLDEST_FORMAT_VERSION + " to " + FORMAT_VERSION);
        }
        return Arrays.copyOfRange(content, HEADER_BYTES, content.length);
    }

    static int computeChecksum(byte[] content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content, Integer.BYTES, content.length - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
