package dev.gangway.runtime;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's data directory. Paths are relative and use {@code /}. Operations run off the event loop, and callbacks run
 * on it, never inside the call. Mutations within one directory run in submission order; a read sees every write whose
 * callback has run.
 */
public interface Disk {
    /** Names of the entries of {@code directory}, sorted; empty if it does not exist. Blocks: for startup only. */
    List<String> listDirectory(String directory) throws IOException;

    /** Blocks: for startup only. */
    long getFileSize(String path) throws IOException;

    /** Reads up to {@code length} bytes; the caller releases the result. Blocks: for startup only. */
    ByteBuf readBlocking(String path, long position, int length) throws IOException;

    /** Reads exactly {@code length} bytes, or fails. */
    void readFile(String path, long position, int length, ReadCallback callback);

    /** Reads the given ranges into one buffer, in order, or fails. */
    void readRanges(String path, long[] positions, int[] lengths, ReadCallback callback);

    /** Takes ownership of {@code data}. Creates the file and its directories if needed. Not durable until synced. */
    void writeFile(String path, long position, ByteBuf data, Callback callback);

    /**
     * Makes the writes to {@code path} since its last sync, and its directory entry, durable. If that fails, they may stay
     * readable, also for a later process, and no later sync stores them: Linux marks their pages as clean. So data that was
     * only read is not known to be durable until it has been written and synced again.
     */
    void syncFile(String path, Callback callback);

    /** {@link #writeFile} and {@link #syncFile} with one callback. */
    default void writeDurably(String path, long position, ByteBuf data, Callback callback) {
        AtomicReference<@Nullable IOException> writeError = new AtomicReference<>();
        writeFile(path, position, data, writeError::set);
        syncFile(path, error -> callback.onComplete(writeError.get() == null ? error : writeError.get()));
    }

    /**
     * Durably renames a file, and creates the target's directories if needed. It is a mutation of the target's
     * directory; none of {@code source} may be pending.
     */
    void moveFile(String source, String target, Callback callback);

    /** Durably shortens the file. */
    void truncateFile(String path, long size, Callback callback);

    /** Atomically and durably replaces the whole file. Takes ownership of {@code data}. */
    void replaceFile(String path, ByteBuf data, Callback callback);

    /** Durably deletes a file, or a directory with its content. A missing path is not an error. */
    void deletePath(String path, Callback callback);

    /** A recent reading; does not block. */
    long getFreeBytes();

    long getTotalBytes();

    /** Completion of a mutation. */
    interface Callback {
        void onComplete(@Nullable IOException error);
    }

    /** Completion of a read. */
    interface ReadCallback {
        /** The callee owns {@code data}. */
        void onData(ByteBuf data);

        void onError(IOException error);

        static ReadCallback createCallback(Consumer<ByteBuf> dataCallback, Consumer<IOException> errorCallback) {
            return new ReadCallback() {
                @Override
                public void onData(ByteBuf data) {
                    dataCallback.accept(data);
                }

                @Override
                public void onError(IOException error) {
                    errorCallback.accept(error);
                }
            };
        }
    }
}
