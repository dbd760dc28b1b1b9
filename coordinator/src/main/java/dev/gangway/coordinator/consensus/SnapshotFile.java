package dev.gangway.coordinator.consensus;

import java.io.File;
import java.io.IOException;
import java.util.Arrays;
import org.apache.ratis.util.MD5FileUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A stored snapshot. Its payload stays in memory, because Ratis sends the file to other replicas without checking it. */
final class SnapshotFile {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotFile.class);

    private final File file;
    private final byte[] payload;

    SnapshotFile(File file, byte[] payload) {
        this.file = file;
        this.payload = payload;
    }

    void writeFile() throws IOException {
        ChecksummedFile.writePayload(file.toPath(), payload);
        MD5FileUtil.saveMD5File(file, MD5FileUtil.computeMd5ForFile(file));
    }

    /** Returns whether the file or its digest was damaged or missing, and has been written again. */
    boolean repairFile() throws IOException {
        try {
            if (Arrays.equals(ChecksummedFile.readPayload(file.toPath()), payload)
                    && MD5FileUtil.computeMd5ForFile(file).equals(MD5FileUtil.readStoredMd5ForFile(file))) {
                return false;
            }
        } catch (IOException | IllegalArgumentException e) {
            LOG.debug("Reading a snapshot failed", e);
        }
        LOG.warn("Repairing the damaged metadata snapshot {} from memory", file);
        writeFile();
        return true;
    }
}
