package dev.gangway.runtime.file;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;

/** Keeps the most recently used files open. Thread-safe; no system call runs under the lock. */
final class FileHandleCache {
    private final int capacity;
    private final Map<Path, Handle> handles = new LinkedHashMap<>(16, 0.75f, true);
    private long invalidationCount;

    FileHandleCache(int capacity) {
        this.capacity = capacity;
    }

    /** The caller closes the handle. With {@code create}, a missing file and its directories are created. */
    Handle acquireHandle(Path file, boolean create) throws IOException {
        long invalidationCountBeforeOpen;
        synchronized (this) {
            Handle cached = handles.get(file);
            if (cached != null) {
                return cached.retain();
            }
            invalidationCountBeforeOpen = invalidationCount;
        }
        Handle handle = new Handle(openChannel(file, create));
        Handle evicted = null;
        synchronized (this) {
            // After an invalidation, the path may no longer name the file that was opened.
            if (invalidationCount == invalidationCountBeforeOpen && !handles.containsKey(file)) {
                handles.put(file, handle.retain());
                if (handles.size() > capacity) {
                    evicted = handles.remove(handles.keySet().iterator().next());
                }
            }
        }
        if (evicted != null) {
            evicted.close();
        }
        return handle;
    }

    /** Evicts the handles of {@code path} and every file below it. Call it after the rename or unlink. */
    void invalidateHandles(Path path) throws IOException {
        List<Handle> removed = new ArrayList<>();
        synchronized (this) {
            invalidationCount++;
            for (Iterator<Map.Entry<Path, Handle>> entries = handles.entrySet().iterator(); entries.hasNext(); ) {
                Map.Entry<Path, Handle> entry = entries.next();
                if (entry.getKey().startsWith(path)) {
                    removed.add(entry.getValue());
                    entries.remove();
                }
            }
        }
        for (Handle handle : removed) {
            handle.close();
        }
    }

    private static FileChannel openChannel(Path file, boolean create) throws IOException {
        if (!create) {
            return FileChannel.open(file, READ, WRITE);
        }
        PrivateFiles.createDirectories(Objects.requireNonNull(file.getParent()));
        return PrivateFiles.openFile(file, READ, WRITE, CREATE);
    }

    /** A reference-counted channel, so that an eviction never interrupts an operation. */
    static final class Handle implements AutoCloseable {
        final FileChannel channel;

        /** Whether the directory entry is known to be durable. Only mutations, which are ordered, access it. */
        boolean entrySynced;

        private final AtomicInteger referenceCount = new AtomicInteger(1);

        private Handle(FileChannel channel) {
            this.channel = channel;
        }

        private Handle retain() {
            referenceCount.incrementAndGet();
            return this;
        }

        @Override
        public void close() throws IOException {
            if (referenceCount.decrementAndGet() == 0) {
                channel.close();
            }
        }
    }
}
