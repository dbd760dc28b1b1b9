package dev.gangway.runtime.file;

import dev.gangway.runtime.Disk;
import dev.gangway.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Disk} that runs the blocking operations of a {@link DataDirectory} on threads: one for each directory with
 * pending mutations, and a pool for reads. The callers bound the number of pending operations.
 */
public final class FileDisk implements Disk, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FileDisk.class);
    private static final int READ_THREAD_COUNT = 8;
    private static final long IDLE_THREAD_TIMEOUT_SECONDS = 60;
    private static final long FREE_SPACE_INTERVAL_MS = 250;
    private static final long CLOSE_TIMEOUT_SECONDS = 10;

    private final DataDirectory directory;
    private final EventLoop loop;
    private final Consumer<Throwable> fatalErrorHandler;
    private final FileStore fileStore;
    private final long totalBytes;
    private final ExecutorService writeThreads =
            Executors.newCachedThreadPool(new DefaultThreadFactory("disk-write", true));
    private final MutationQueues mutations = new MutationQueues(writeThreads);
    private final ThreadPoolExecutor readThreads = new ThreadPoolExecutor(
            READ_THREAD_COUNT,
            READ_THREAD_COUNT,
            IDLE_THREAD_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("disk-read", true));
    private final ScheduledExecutorService freeSpaceThread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("disk-space", true));
    private volatile long freeBytes;

    /** {@code fatalErrorHandler} receives every error on a disk thread other than an {@link IOException}. */
    @SuppressWarnings("FutureReturnValueIgnored") // close() ends the periodic task.
    public FileDisk(Path root, EventLoop loop, ByteBufAllocator allocator, Consumer<Throwable> fatalErrorHandler)
            throws IOException {
        this.directory = new DataDirectory(root, allocator);
        this.loop = loop;
        this.fatalErrorHandler = fatalErrorHandler;
        fileStore = Files.getFileStore(root);
        totalBytes = fileStore.getTotalSpace();
        freeBytes = fileStore.getUsableSpace();
        readThreads.allowCoreThreadTimeOut(true);
        freeSpaceThread.scheduleWithFixedDelay(
                this::updateFreeBytes, FREE_SPACE_INTERVAL_MS, FREE_SPACE_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    @Override
    public List<String> listDirectory(String path) throws IOException {
        return directory.listDirectory(directory.resolvePath(path));
    }

    @Override
    public long getFileSize(String path) throws IOException {
        return Files.size(directory.resolvePath(path));
    }

    @Override
    public ByteBuf readBlocking(String path, long position, int length) throws IOException {
        int availableBytes = (int) Math.max(0, Math.min(length, getFileSize(path) - position));
        return directory.readFile(directory.resolvePath(path), new long[] {position}, new int[] {availableBytes});
    }

    @Override
    public void readFile(String path, long position, int length, ReadCallback callback) {
        readRanges(path, new long[] {position}, new int[] {length}, callback);
    }

    @Override
    public void readRanges(String path, long[] positions, int[] lengths, ReadCallback callback) {
        Path file = directory.resolvePath(path);
        readThreads.execute(() -> {
            try {
                ByteBuf data = directory.readFile(file, positions, lengths);
                loop.executeTask(() -> callback.onData(data));
            } catch (IOException e) {
                loop.executeTask(() -> callback.onError(e));
            } catch (RuntimeException | Error error) {
                fatalErrorHandler.accept(error);
            }
        });
    }

    @Override
    public void writeFile(String path, long position, ByteBuf data, Callback callback) {
        Path file = directory.resolvePath(path);
        ByteBuf bytes = data.slice(); // The caller may have retained data, and may move its indexes.
        mutations.submitMutation(
                file, createTask(releaseAfter(bytes, () -> directory.writeFile(file, position, bytes)), callback));
    }

    @Override
    public void syncFile(String path, Callback callback) {
        Path file = directory.resolvePath(path);
        mutations.submitMutation(file, createTask(() -> directory.syncFile(file), callback));
    }

    /** One task instead of two saves a wake-up of the event loop. */
    @Override
    public void writeDurably(String path, long position, ByteBuf data, Callback callback) {
        Path file = directory.resolvePath(path);
        ByteBuf bytes = data.slice();
        Mutation write = releaseAfter(bytes, () -> directory.writeFile(file, position, bytes));
        mutations.submitMutation(
                file,
                createTask(
                        () -> {
                            write.run();
                            directory.syncFile(file);
                        },
                        callback));
    }

    @Override
    public void moveFile(String source, String target, Callback callback) {
        Path sourceFile = directory.resolvePath(source);
        Path targetFile = directory.resolvePath(target);
        mutations.submitMutation(targetFile, createTask(() -> directory.moveFile(sourceFile, targetFile), callback));
    }

    @Override
    public void truncateFile(String path, long size, Callback callback) {
        Path file = directory.resolvePath(path);
        mutations.submitMutation(file, createTask(() -> directory.truncateFile(file, size), callback));
    }

    @Override
    public void replaceFile(String path, ByteBuf data, Callback callback) {
        Path file = directory.resolvePath(path);
        mutations.submitMutation(
                file, createTask(releaseAfter(data, () -> directory.replaceFile(file, data)), callback));
    }

    @Override
    public void deletePath(String path, Callback callback) {
        Path file = directory.resolvePath(path);
        mutations.submitDeletion(file, createTask(() -> directory.deletePath(file), callback));
    }

    @Override
    public long getFreeBytes() {
        return freeBytes;
    }

    @Override
    public long getTotalBytes() {
        return totalBytes;
    }

    /** Waits for the submitted operations, then releases the lock. */
    @Override
    public void close() {
        try {
            for (ExecutorService executor : List.of(writeThreads, readThreads, freeSpaceThread)) {
                executor.shutdown();
                if (!executor.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
                    LOG.warn("Closing with unfinished disk operations");
                }
            }
            directory.close();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (IOException e) {
            LOG.warn("Cannot close the data directory", e);
        }
    }

    private Runnable createTask(Mutation mutation, Callback callback) {
        return () -> {
            try {
                mutation.run();
                loop.executeTask(() -> callback.onComplete(null));
            } catch (IOException e) {
                loop.executeTask(() -> callback.onComplete(e));
            } catch (RuntimeException | Error error) {
                fatalErrorHandler.accept(error);
            }
        };
    }

    private static Mutation releaseAfter(ByteBuf data, Mutation mutation) {
        return () -> {
            try {
                mutation.run();
            } finally {
                data.release();
            }
        };
    }

    private void updateFreeBytes() {
        try {
            freeBytes = fileStore.getUsableSpace();
        } catch (IOException e) {
            LOG.debug("Cannot read the free space of {}", fileStore, e);
            freeBytes = 0;
        }
    }

    private interface Mutation {
        void run() throws IOException;
    }
}
