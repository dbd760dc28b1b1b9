package dev.gangway.log.warmup;

import dev.gangway.runtime.Disk;
import dev.gangway.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/** A disk without files: every mutation succeeds and stores nothing, and no read succeeds. */
record DiscardingDisk(EventLoop loop) implements Disk {
    private static final long CAPACITY_BYTES = 1L << 40;

    @Override
    public List<String> listDirectory(String directory) {
        return List.of();
    }

    @Override
    public long getFileSize(String path) throws IOException {
        throw new NoSuchFileException(path);
    }

    @Override
    public ByteBuf readBlocking(String path, long position, int length) throws IOException {
        throw new NoSuchFileException(path);
    }

    /** Never completes. Only the scrubber reads, and it would log a failed read as a loss of data. */
    @Override
    public void readFile(String path, long position, int length, ReadCallback callback) {}

    @Override
    public void readRanges(String path, long[] positions, int[] lengths, ReadCallback callback) {
        readFile(path, 0, 0, callback);
    }

    @Override
    public void writeFile(String path, long position, ByteBuf data, Callback callback) {
        data.release();
        completeMutation(callback);
    }

    @Override
    public void syncFile(String path, Callback callback) {
        completeMutation(callback);
    }

    @Override
    public void moveFile(String source, String target, Callback callback) {
        completeMutation(callback);
    }

    @Override
    public void truncateFile(String path, long size, Callback callback) {
        completeMutation(callback);
    }

    @Override
    public void replaceFile(String path, ByteBuf data, Callback callback) {
        writeFile(path, 0, data, callback);
    }

    @Override
    public void deletePath(String path, Callback callback) {
        completeMutation(callback);
    }

    @Override
    public long getFreeBytes() {
        return CAPACITY_BYTES;
    }

    @Override
    public long getTotalBytes() {
        return CAPACITY_BYTES;
    }

    private void completeMutation(Callback callback) {
        loop.executeTask(() -> callback.onComplete(null));
    }
}
