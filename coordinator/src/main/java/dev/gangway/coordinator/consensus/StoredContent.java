package dev.gangway.coordinator.consensus;

import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.util.zip.CRC32C;

/**
 * The location of a snapshot or log entry in a file of some replica.
 *
 * @param checksum the CRC-32C that the bytes had when they were found intact
 */
record StoredContent(FileRange range, int checksum) {
    static final int MAX_CHUNK_BYTES = 1 << 20;

    record FileRange(String path, long offset, long length) {
        byte[] readBytes() throws IOException {
            try (RandomAccessFile file = new RandomAccessFile(path, "r")) {
                byte[] bytes = new byte[Math.toIntExact(length)];
                file.seek(offset);
                file.readFully(bytes);
                return bytes;
            }
        }
    }

    /** Reads from the replica that has the file. */
    @FunctionalInterface
    interface ChunkReader {
        ChunkReader LOCAL = FileRange::readBytes;

        /** {@code chunk} has at most {@link #MAX_CHUNK_BYTES}. */
        byte[] readChunk(FileRange chunk) throws IOException;
    }

    /** Throws after the last byte if the file has changed. */
    void copyBytes(ChunkReader reader, OutputStream output) throws IOException {
        CRC32C actual = new CRC32C();
        for (long copiedBytes = 0; copiedBytes < range.length; copiedBytes += MAX_CHUNK_BYTES) {
            byte[] chunk = reader.readChunk(new FileRange(
                    range.path, range.offset + copiedBytes, Math.min(MAX_CHUNK_BYTES, range.length - copiedBytes)));
            actual.update(chunk);
            output.write(chunk);
        }
        if ((int) actual.getValue() != checksum) {
            throw new IOException("checksum mismatch in " + range);
        }
    }
}
