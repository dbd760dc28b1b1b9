package dev.gangway.coordinator.consensus;

import java.io.File;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.util.MD5FileUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A stored snapshot. Its state stays in memory, because Ratis sends the file to other replicas without checking it. That
 * retains only what has changed since.
 */
final class SnapshotFile {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotFile.class);

    private final File file;
    private final CompletableFuture<StreamedContent> state;

    /** {@code state} completes once the state machine has read the file. */
    SnapshotFile(File file, CompletableFuture<StreamedContent> state) {
        this.file = file;
        this.state = state;
    }

    static void writeFile(File file, StreamedContent payload) throws IOException {
        ChecksummedFile.writePayload(file.toPath(), payload);
        MD5FileUtil.saveMD5File(file, MD5FileUtil.computeMd5ForFile(file));
    }

    /** Returns whether the file or its digest was damaged or missing, and has been written again. */
    boolean repairFile() throws IOException {
        if (!state.isDone()) {
            return false;
        }
        try {
            ChecksummedFile.verifyPayload(file.toPath());
            if (MD5FileUtil.computeMd5ForFile(file).equals(MD5FileUtil.readStoredMd5ForFile(file))) {
                return false;
            }
        } catch (IOException | IllegalArgumentException e) {
            LOG.debug("Reading a snapshot failed", e);
        }
        LOG.warn("Repairing the damaged metadata snapshot {} from memory", file);
        writeFile(file, state.join());
        return true;
    }
}
