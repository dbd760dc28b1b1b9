package dev.gangway.coordinator.consensus;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last entry that a replica has applied, in a file of its own. It distinguishes damage from a torn write: an entry
 * up to this position was synced on a majority.
 *
 * <p>The file is overwritten in place, within one sector, and synced in the background. After a power loss it may name
 * an earlier commit, but never an uncommitted entry.
 */
final class CommitRecord implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CommitRecord.class);
    private static final String FILE_NAME = "committed";

    /** Unlike a channel, it stays open when Ratis interrupts its thread. */
    private final RandomAccessFile file;

    private volatile boolean dirty;

    CommitRecord(Path groupDirectory) throws IOException {
        file = new RandomAccessFile(groupDirectory.resolve(FILE_NAME).toFile(), "rw");
        writePosition(0, 0);
    }

    /** Returns null if the file is missing or damaged. */
    static @Nullable TermIndex readPosition(Path groupDirectory) {
        Path path = groupDirectory.resolve(FILE_NAME);
        try {
            ByteBuffer payload = ByteBuffer.wrap(ChecksummedFile.readPayload(path));
            return TermIndex.valueOf(payload.getLong(), payload.getLong());
        } catch (IOException e) {
            if (Files.exists(path)) {
                LOG.warn("Ignoring a damaged commit record: {}", e.toString());
            }
            return null;
        }
    }

    void writePosition(long term, long index) throws IOException {
        byte[] payload =
                ByteBuffer.allocate(2 * Long.BYTES).putLong(term).putLong(index).array();
        file.seek(0);
        file.write(ChecksummedFile.encodePayload(payload));
        dirty = true;
    }

    /** May run concurrently with {@link #writePosition}. */
    synchronized void syncIfChanged() throws IOException {
        if (dirty) {
            dirty = false;
            file.getFD().sync();
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
