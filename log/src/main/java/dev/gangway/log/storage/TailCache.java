package dev.gangway.log.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The newest entries of a shard's log, in consecutive chunks of whole entries. Small entries are copied into shared
 * chunks, so writing, replicating and evicting them takes one buffer per chunk rather than one per entry.
 */
final class TailCache {
    private static final int MIN_CHUNK_BYTES = 4 << 10;
    private static final int MAX_CHUNK_BYTES = 256 << 10;

    /** An entry of this size becomes a chunk without a copy. */
    private static final int LARGE_ENTRY_BYTES = 32 << 10;

    private final ByteBufAllocator allocator;
    private final NavigableMap<Long, ByteBuf> chunksByPosition = new TreeMap<>();

    /** The last chunk, if more entries may be copied into it. Views of its earlier bytes stay valid. */
    private @Nullable ByteBuf openChunk;

    private long startPosition;
    private long sizeBytes;

    TailCache(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    /** Takes ownership of {@code entry}. */
    void add(ByteBuf entry, long position) {
        int entryBytes = entry.readableBytes();
        ByteBuf chunk = openChunk;
        if (chunk == null || chunk.writableBytes() < entryBytes) {
            if (entryBytes >= LARGE_ENTRY_BYTES) {
                openChunk = null;
                addChunk(entry, position);
                return;
            }
            // Chunks grow with the cache, so a quiet shard or a follower holds little.
            long capacity = Math.max(MIN_CHUNK_BYTES, Math.min(MAX_CHUNK_BYTES, sizeBytes));
            chunk = allocator.buffer((int) Math.max(capacity, entryBytes));
            openChunk = chunk;
            addChunk(chunk, position);
        }
        chunk.writeBytes(entry);
        entry.release();
    }

    private void addChunk(ByteBuf chunk, long position) {
        if (chunksByPosition.isEmpty()) {
            startPosition = position;
        }
        chunksByPosition.put(position, chunk);
        sizeBytes += chunk.capacity();
    }

    /** Releases the oldest chunks that end at or before {@code limitPosition} until at most {@code maxBytes} remain. */
    void evictEntries(long limitPosition, long maxBytes) {
        while (sizeBytes > maxBytes) {
            ByteBuf chunk = chunksByPosition.firstEntry().getValue();
            if (startPosition + chunk.readableBytes() > limitPosition) {
                return;
            }
            chunksByPosition.pollFirstEntry();
            startPosition += chunk.readableBytes();
            sizeBytes -= chunk.capacity();
            chunk.release();
            if (chunksByPosition.isEmpty()) {
                openChunk = null;
            }
        }
    }

    boolean contains(long position) {
        return !chunksByPosition.isEmpty() && position >= startPosition;
    }

    /** Retained views of the entries that start in [position, limit); empty if no entry starts at {@code position}. */
    List<ByteBuf> retainEntries(long position, long limit) {
        List<ByteBuf> views = new ArrayList<>();
        long nextPosition = position;
        while (nextPosition < limit) {
            Map.Entry<Long, ByteBuf> chunk = findChunk(nextPosition);
            ByteBuf bytes = chunk.getValue();
            int start = (int) (nextPosition - chunk.getKey());
            if (Entries.peekPosition(bytes.slice(start, bytes.writerIndex() - start)) != nextPosition) {
                break;
            }
            int end = chunk.getKey() + bytes.writerIndex() <= limit ? bytes.writerIndex() : start;
            while (end < bytes.writerIndex() && chunk.getKey() + end < limit) {
                end += bytes.getInt(end);
            }
            views.add(bytes.retainedSlice(start, end - start));
            nextPosition = chunk.getKey() + end;
        }
        return views;
    }

    /** Copies a range that lies within one entry. */
    void copyRange(long position, int length, ByteBuf output) {
        Map.Entry<Long, ByteBuf> chunk = findChunk(position);
        output.writeBytes(chunk.getValue(), (int) (position - chunk.getKey()), length);
    }

    private Map.Entry<Long, ByteBuf> findChunk(long position) {
        return Objects.requireNonNull(chunksByPosition.floorEntry(position));
    }
}
