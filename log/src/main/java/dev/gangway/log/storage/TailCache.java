package dev.gangway.log.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The newest entries of a shard's log, in consecutive chunks of whole entries. Small entries are copied into shared
 * chunks, so writing, replicating and evicting them takes one buffer per chunk rather than one per entry.
 */
final class TailCache {
    private static final int MIN_CHUNK_BYTES = 4 << 10;
    private static final int MAX_CHUNK_BYTES = 256 << 10;
    private static final int MIN_CHUNK_COUNT = 16;

    /** Entries of this total size become a chunk without a copy. */
    private static final int MIN_UNCOPIED_BYTES = 8 << 10;

    private final ByteBufAllocator allocator;

    /**
     * The chunks and their positions, from {@code firstIndex} to {@code endIndex}. Every read searches the positions.
     */
    private ByteBuf[] chunks = new ByteBuf[MIN_CHUNK_COUNT];

    private long[] positions = new long[MIN_CHUNK_COUNT];
    private int firstIndex;
    private int endIndex;

    /** The last chunk, if more entries may be copied into it. Views of its earlier bytes stay valid. */
    private @Nullable ByteBuf openChunk;

    private long sizeBytes;

    TailCache(ByteBufAllocator allocator) {
        this.allocator = allocator;
    }

    /** Takes ownership of {@code entries}. */
    void addEntries(ByteBuf entries, long position) {
        int byteCount = entries.readableBytes();
        ByteBuf chunk = openChunk;
        if (chunk == null || chunk.writableBytes() < byteCount) {
            if (byteCount >= MIN_UNCOPIED_BYTES) {
                openChunk = null;
                addChunk(entries, position);
                return;
            }
            // Chunks grow with the cache, so a lightly loaded shard or a follower holds little.
            long capacity = Math.max(MIN_CHUNK_BYTES, Math.min(MAX_CHUNK_BYTES, sizeBytes));
            chunk = allocator.buffer((int) Math.max(capacity, byteCount));
            openChunk = chunk;
            addChunk(chunk, position);
        }
        chunk.writeBytes(entries);
        entries.release();
    }

    private void addChunk(ByteBuf chunk, long position) {
        if (endIndex == chunks.length) {
            int newEndIndex = firstIndex + Math.max(MIN_CHUNK_COUNT, 2 * (endIndex - firstIndex));
            chunks = Arrays.copyOfRange(chunks, firstIndex, newEndIndex);
            positions = Arrays.copyOfRange(positions, firstIndex, newEndIndex);
            endIndex -= firstIndex;
            firstIndex = 0;
        }
        chunks[endIndex] = chunk;
        positions[endIndex++] = position;
        sizeBytes += chunk.capacity();
    }

    /** Releases the oldest chunks that end at or before {@code limitPosition} until at most {@code maxBytes} remain. */
    void evictEntries(long limitPosition, long maxBytes) {
        while (sizeBytes > maxBytes) {
            ByteBuf chunk = chunks[firstIndex];
            if (positions[firstIndex] + chunk.readableBytes() > limitPosition) {
                return;
            }
            chunks[firstIndex++] = Unpooled.EMPTY_BUFFER;
            sizeBytes -= chunk.capacity();
            chunk.release();
            if (firstIndex == endIndex) {
                openChunk = null;
            }
        }
    }

    boolean containsPosition(long position) {
        return firstIndex < endIndex && position >= positions[firstIndex];
    }

    /** Retained views of the entries that start in [position, limit); empty if no entry starts at {@code position}. */
    List<ByteBuf> retainEntries(long position, long limit) {
        List<ByteBuf> views = new ArrayList<>();
        long nextPosition = position;
        while (nextPosition < limit) {
            int chunkIndex = findChunkIndex(nextPosition);
            ByteBuf bytes = chunks[chunkIndex];
            long chunkPosition = positions[chunkIndex];
            int start = (int) (nextPosition - chunkPosition);
            if (Entries.peekPosition(bytes.slice(start, bytes.writerIndex() - start)) != nextPosition) {
                break;
            }
            int end = chunkPosition + bytes.writerIndex() <= limit ? bytes.writerIndex() : start;
            while (end < bytes.writerIndex() && chunkPosition + end < limit) {
                end += bytes.getInt(end);
            }
            views.add(bytes.retainedSlice(start, end - start));
            nextPosition = chunkPosition + end;
        }
        return views;
    }

    /** Copies a range that lies within one entry. */
    void copyRange(long position, int length, ByteBuf output) {
        int chunkIndex = findChunkIndex(position);
        output.writeBytes(chunks[chunkIndex], (int) (position - positions[chunkIndex]), length);
    }

    private int findChunkIndex(long position) {
        int index = Arrays.binarySearch(positions, firstIndex, endIndex, position);
        return index >= 0 ? index : -index - 2;
    }
}
