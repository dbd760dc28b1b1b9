package dev.gangway.log.storage;

import dev.gangway.runtime.Disk;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A disk on which a file can be replaced, atomically, by a {@link PackedFile}. Callers keep seeing its content. A write
 * to a packed file first makes it plain again.
 *
 * <p>One file is rewritten at a time. Mutations of its directory wait meanwhile, and cancel a packing. A read that
 * overlaps the final rename is repeated. After a start, {@link #getFileSize} finds out whether a file is packed.
 */
public final class PackedFileDisk implements Disk {
    private static final String TEMPORARY_SUFFIX = ".new";
    private static final int UNPACK_CHUNK_BYTES = 256 << 10;

    private final Disk disk;
    private final NavigableMap<String, PackedFile> packedFiles = new TreeMap<>();
    private final List<Runnable> deferredOperations = new ArrayList<>();

    /** The directories of the current rewrite and of the deferred mutations. */
    private final Set<String> blockedDirectories = new HashSet<>();

    private @Nullable String rewrittenPath;
    private boolean renaming;
    private long renameCount;
    private long savedBytes;

    /** Supplies the content of a file in ascending chunks. */
    public interface ContentSource {
        /** Yields at least one byte from {@code offset} on, or an error. */
        void readChunk(long offset, ReadCallback callback);
    }

    PackedFileDisk(Disk disk) {
        this.disk = disk;
    }

    /** Replaces the file with a packed one. {@code callback} may run inside the call. */
    void packFile(String path, long contentBytes, long label, ContentSource source, Callback callback) {
        if (rewrittenPath != null) {
            callback.onComplete(new IOException(rewrittenPath + " is being rewritten"));
            return;
        }
        ContentSource cancelableSource = (offset, chunkCallback) -> {
            if (deferredOperations.isEmpty()) {
                source.readChunk(offset, chunkCallback);
            } else {
                chunkCallback.onError(new IOException("another mutation of " + getDirectory(path) + " is waiting"));
            }
        };
        rewriteFile(path, contentBytes, label, cancelableSource, callback);
    }

    /** The label of a packed file; 0 for a plain one. */
    long getLabel(String path) {
        PackedFile file = packedFiles.get(path);
        return file == null ? 0 : file.label();
    }

    /** Only a plain file may be moved. */
    boolean isPlain(String path) {
        return !packedFiles.containsKey(path) && !path.equals(rewrittenPath);
    }

    /** How much less the packed files take than their content. */
    long getSavedBytes() {
        return savedBytes;
    }

    private void rewriteFile(
            String path, long contentBytes, @Nullable Long label, ContentSource source, Callback callback) {
        rewrittenPath = path;
        blockedDirectories.add(getDirectory(path));
        String temporaryPath = path + TEMPORARY_SUFFIX;
        Callback finish = error -> finishRewrite(error, callback);
        ChunkedFileWriter copy = new ChunkedFileWriter(disk, temporaryPath, contentBytes, label, source);
        copy.start(error -> {
            if (error == null) {
                renameCopy(path, copy.getPackedFile(), finish);
            } else {
                disk.deletePath(temporaryPath, deleteError -> finish.onComplete(error));
            }
        });
    }

    private void renameCopy(String path, @Nullable PackedFile copy, Callback callback) {
        renaming = true;
        disk.moveFile(path + TEMPORARY_SUFFIX, path, error -> {
            if (error == null) {
                recordFile(path, copy);
                callback.onComplete(null);
                return;
            }
            // The rename may have happened. Plain is the safe assumption, since it never leads to another rewrite.
            Consumer<@Nullable PackedFile> complete = file -> {
                recordFile(path, file);
                callback.onComplete(error);
            };
            disk.readFile(
                    path,
                    0,
                    PackedFile.HEADER_BYTES,
                    ReadCallback.createCallback(
                            header -> complete.accept(PackedFile.decodeHeader(header)),
                            readError -> complete.accept(null)));
        });
    }

    private void finishRewrite(@Nullable IOException error, Callback callback) {
        renameCount += renaming ? 1 : 0;
        renaming = false;
        rewrittenPath = null;
        blockedDirectories.clear();
        List<Runnable> operations = List.copyOf(deferredOperations);
        deferredOperations.clear();
        callback.onComplete(error);
        operations.forEach(Runnable::run);
    }

    private void recordFile(String path, @Nullable PackedFile file) {
        PackedFile old = file == null ? packedFiles.remove(path) : packedFiles.put(path, file);
        savedBytes += (file == null ? 0 : file.contentBytes() - file.storedBytes())
                - (old == null ? 0 : old.contentBytes() - old.storedBytes());
    }

    /** Defers {@code mutation} if it must follow the current rewrite, and otherwise runs it. */
    private void submitMutation(String path, Runnable mutation) {
        if (rewrittenPath != null
                && (packedFiles.containsKey(path)
                        || blockedDirectories.stream()
                                .anyMatch(directory ->
                                        directory.equals(getDirectory(path)) || directory.startsWith(path + "/")))) {
            blockedDirectories.add(getDirectory(path));
            deferredOperations.add(() -> submitMutation(path, mutation));
        } else {
            mutation.run();
        }
    }

    /** Runs {@code change} once the file is plain, or else passes the error to {@code onFailure}. */
    private void changeContent(String path, Runnable change, Callback onFailure) {
        submitMutation(path, () -> {
            PackedFile file = packedFiles.get(path);
            if (file == null) {
                change.run();
                return;
            }
            ContentSource source = (offset, chunkCallback) -> readFile(
                    path, offset, (int) Math.min(UNPACK_CHUNK_BYTES, file.contentBytes() - offset), chunkCallback);
            rewriteFile(path, file.contentBytes(), null, source, error -> {
                if (error == null) {
                    change.run();
                } else {
                    onFailure.onComplete(error);
                }
            });
        });
    }

    private static Callback releaseBefore(ByteBuf data, Callback callback) {
        return error -> {
            data.release();
            callback.onComplete(error);
        };
    }

    /** Returns a callback for a mutation that replaces or deletes {@code path} and everything below it. */
    private Callback forgetFiles(String path, Callback callback) {
        return error -> {
            if (error == null) {
                recordFile(path, null);
                List.copyOf(packedFiles
                                .subMap(path + "/", path + (char) ('/' + 1))
                                .keySet())
                        .forEach(file -> recordFile(file, null));
            }
            callback.onComplete(error);
        };
    }

    private static String getDirectory(String path) {
        return path.substring(0, path.lastIndexOf('/') + 1);
    }

    @Override
    public void readFile(String path, long position, int length, ReadCallback callback) {
        readRanges(path, new long[] {position}, new int[] {length}, callback);
    }

    @Override
    public void readRanges(String path, long[] positions, int[] lengths, ReadCallback callback) {
        if (isRenaming(path)) {
            deferredOperations.add(() -> readRanges(path, positions, lengths, callback));
            return;
        }
        long startRenameCount = renameCount;
        Consumer<Runnable> completeOrRepeat = complete -> {
            if (renameCount == startRenameCount && !isRenaming(path)) {
                complete.run();
            } else {
                readRanges(path, positions, lengths, callback);
            }
        };
        ReadCallback checkedCallback = ReadCallback.createCallback(
                data -> {
                    completeOrRepeat.accept(() -> callback.onData(data.retain()));
                    data.release();
                },
                error -> completeOrRepeat.accept(() -> callback.onError(error)));
        PackedFile file = packedFiles.get(path);
        if (file == null) {
            disk.readRanges(path, positions, lengths, checkedCallback);
        } else {
            new PackedFileRead(disk, path, file, checkedCallback).readRanges(positions, lengths);
        }
    }

    private boolean isRenaming(String path) {
        return renaming && path.equals(rewrittenPath);
    }

    @Override
    public void writeFile(String path, long position, ByteBuf data, Callback callback) {
        changeContent(path, () -> disk.writeFile(path, position, data, callback), releaseBefore(data, callback));
    }

    @Override
    public void writeDurably(String path, long position, ByteBuf data, Callback callback) {
        changeContent(path, () -> disk.writeDurably(path, position, data, callback), releaseBefore(data, callback));
    }

    @Override
    public void truncateFile(String path, long size, Callback callback) {
        changeContent(path, () -> disk.truncateFile(path, size, callback), callback);
    }

    @Override
    public void syncFile(String path, Callback callback) {
        submitMutation(path, () -> disk.syncFile(path, callback));
    }

    @Override
    public void moveFile(String source, String target, Callback callback) {
        if (!isPlain(source)) {
            throw new IllegalStateException("source=" + source + " is packed, or is being rewritten");
        }
        submitMutation(target, () -> disk.moveFile(source, target, forgetFiles(target, callback)));
    }

    @Override
    public void replaceFile(String path, ByteBuf data, Callback callback) {
        submitMutation(path, () -> disk.replaceFile(path, data, forgetFiles(path, callback)));
    }

    @Override
    public void deletePath(String path, Callback callback) {
        submitMutation(path, () -> disk.deletePath(path, forgetFiles(path, callback)));
    }

    @Override
    public List<String> listDirectory(String directory) throws IOException {
        return disk.listDirectory(directory);
    }

    @Override
    public long getFileSize(String path) throws IOException {
        PackedFile file = PackedFile.decodeHeader(disk.readBlocking(path, 0, PackedFile.HEADER_BYTES));
        recordFile(path, file);
        return file == null ? disk.getFileSize(path) : file.contentBytes();
    }

    @Override
    public ByteBuf readBlocking(String path, long position, int length) throws IOException {
        if (!isPlain(path)) {
            throw new IllegalStateException("path=" + path + " is packed, and needs an asynchronous read");
        }
        return disk.readBlocking(path, position, length);
    }

    @Override
    public long getFreeBytes() {
        return disk.getFreeBytes();
    }

    @Override
    public long getTotalBytes() {
        return disk.getTotalBytes();
    }
}
