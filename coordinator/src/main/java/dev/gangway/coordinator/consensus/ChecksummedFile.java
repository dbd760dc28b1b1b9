package dev.gangway.coordinator.consensus;

import dev.gangway.runtime.file.FileSync;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/**
 * A file that is replaced atomically. Layout: CRC32C of the rest (4 bytes), format version (4 bytes), payload.
 */
final class ChecksummedFile {
    /**
     * The version of the whole data directory, Ratis's segments included.
     * Version 3 added the cluster identity and the commit record. Versions 4 and 5 changed only the metadata.
     */
    static final int FORMAT_VERSION = 5;

    private static final int OLDEST_FORMAT_VERSION = 1;

    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int BUFFER_BYTES = 64 << 10;

    private ChecksummedFile() {}

    static byte[] encodePayload(byte[] payload) {
        ByteBuffer content = ByteBuffer.allocate(HEADER_BYTES + payload.length);
        content.putInt(0).putInt(FORMAT_VERSION).put(payload).putInt(0, computeChecksum(content.array()));
        return content.array();
    }

    static void writePayload(Path file, byte[] payload) throws IOException {
        writePayload(file, output -> output.write(payload));
    }

    static void writePayload(Path file, StreamedContent payload) throws IOException {
        Path temporaryFile = file.resolveSibling("incomplete.tmp");
        try (RandomAccessFile target = new RandomAccessFile(temporaryFile.toFile(), "rw")) {
            target.setLength(0);
            target.writeInt(0);
            CRC32C checksum = new CRC32C();
            DataOutputStream output = new DataOutputStream(new BufferedOutputStream(
                    new CheckedOutputStream(new FileOutputStream(target.getFD()), checksum), BUFFER_BYTES));
            output.writeInt(FORMAT_VERSION);
            payload.writeTo(output);
            output.flush();
            target.seek(0);
            target.writeInt((int) checksum.getValue());
        }
        publishFile(temporaryFile, file);
    }

    /** Replaces {@code file} with {@code temporaryFile}, atomically and durably. */
    static void publishFile(Path temporaryFile, Path file) throws IOException {
        FileSync.syncPath(temporaryFile);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        FileSync.syncPath(file.resolveSibling("."));
    }

    /** Throws as {@link #verifyPayload} does. */
    static byte[] readPayload(Path file) throws IOException {
        return verifyPayload(file).range().readBytes();
    }

    /** Throws as {@link #verifyPayload} does. */
    static InputStream openPayload(Path file) throws IOException {
        verifyPayload(file);
        InputStream input = new FileInputStream(file.toFile());
        input.skipNBytes(HEADER_BYTES);
        return input;
    }

    /**
     * Returns the location of the payload.
     *
     * @throws IOException if the file is damaged
     * @throws IllegalStateException if it is intact and has another format version
     */
    static StoredContent verifyPayload(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            ByteBuffer header = ByteBuffer.wrap(input.readNBytes(HEADER_BYTES));
            CRC32C fileChecksum = new CRC32C();
            CRC32C payloadChecksum = new CRC32C();
            if (header.limit() < HEADER_BYTES) {
                throw new IOException("checksum mismatch in " + file);
            }
            fileChecksum.update(header.array(), Integer.BYTES, Integer.BYTES);
            long length = new CheckedInputStream(input, fileChecksum)
                    .transferTo(new CheckedOutputStream(OutputStream.nullOutputStream(), payloadChecksum));
            if (header.getInt() != (int) fileChecksum.getValue()) {
                throw new IOException("checksum mismatch in " + file);
            }
            int version = header.getInt();
            if (version < OLDEST_FORMAT_VERSION || version > FORMAT_VERSION) {
                throw new IllegalStateException(file + " has format version=" + version
                        + ", but this release reads versions " + OLDEST_FORMAT_VERSION + " to " + FORMAT_VERSION);
            }
            return new StoredContent(new StoredContent.FileRange(file.toString(), HEADER_BYTES, length), (int)
                    payloadChecksum.getValue());
        }
    }

    static int computeChecksum(byte[] content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content, Integer.BYTES, content.length - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
