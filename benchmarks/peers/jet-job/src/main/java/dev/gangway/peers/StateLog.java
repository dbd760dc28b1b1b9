package dev.gangway.peers;

import com.hazelcast.map.IMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * The durable state of one partition: a FIFO queue of (first, second) long pairs, stored in chunks. Entry indexes
 * never change.
 *
 * <p>Jet has no incremental snapshots, so by default every snapshot holds every chunk. With a changelog map, each full
 * chunk is written to that map once, asynchronously and with a synchronous backup, and a snapshot holds only the
 * chunks whose write is not yet acknowledged. A chunk that a failed execution wrote after its last snapshot is
 * overwritten before any later snapshot refers to it.
 */
final class StateLog {
    private static final long HEADER_CHUNK_INDEX = -1;
    private static final int HEADER_LENGTH = 3;

    private final int routingKey;
    /** Null if the changelog is disabled. */
    private final IMap<ChunkKey, long[]> changelog;
    private final int chunkShift;
    private final int entryMask;
    /** The writes of consecutive chunks, starting at durableChunkEnd. */
    private final ArrayDeque<CompletableFuture<Void>> pendingWrites = new ArrayDeque<>();
    private final Map<ChunkKey, long[]> restoredChunks = new HashMap<>();
    /** A ring buffer whose length is a power of two. */
    private long[][] chunks = new long[16][];
    private long startIndex;
    private long endIndex;
    private long durableChunkEnd;
    private long snapshotChunkStart;
    private long deletedChunkEnd;

    StateLog(int routingKey, IMap<ChunkKey, long[]> changelog) {
        this.routingKey = routingKey;
        this.changelog = changelog;
        // Chunks of 128 KiB bypass the buffer of Jet's snapshot writer; chunks of 16 KiB keep the last chunk small.
        chunkShift = changelog == null ? 13 : 10;
        entryMask = (1 << chunkShift) - 1;
    }

    long getStartIndex() {
        return startIndex;
    }

    long getEndIndex() {
        return endIndex;
    }

    long getFirst(long index) {
        return getChunk(index >>> chunkShift)[2 * ((int) index & entryMask)];
    }

    long getSecond(long index) {
        return getChunk(index >>> chunkShift)[2 * ((int) index & entryMask) + 1];
    }

    void appendEntry(long first, long second) {
        long chunkIndex = endIndex >>> chunkShift;
        int entryIndex = (int) endIndex & entryMask;
        if (entryIndex == 0) {
            addChunk(chunkIndex, new long[2 << chunkShift]);
        }
        long[] chunk = getChunk(chunkIndex);
        chunk[2 * entryIndex] = first;
        chunk[2 * entryIndex + 1] = second;
        endIndex++;
        if (entryIndex == entryMask && changelog != null) {
            pendingWrites.add(writeChunk(chunkIndex));
        }
    }

    void removeOldestEntry() {
        startIndex++;
        if ((startIndex & entryMask) == 0) {
            chunks[(int) ((startIndex >>> chunkShift) - 1) & chunks.length - 1] = null;
        }
    }

    /** Passes the snapshot entries to {@code output}. They are valid until the log is next modified. */
    void saveSnapshot(long[] metadata, BiConsumer<ChunkKey, long[]> output) {
        snapshotChunkStart = startIndex >>> chunkShift;
        collectAcknowledgements();
        long[] header = Arrays.copyOf(new long[] {startIndex, endIndex, durableChunkEnd},
                HEADER_LENGTH + metadata.length);
        System.arraycopy(metadata, 0, header, HEADER_LENGTH, metadata.length);
        output.accept(new ChunkKey(routingKey, HEADER_CHUNK_INDEX), header);
        for (long index = Math.max(snapshotChunkStart, durableChunkEnd); index << chunkShift < endIndex; index++) {
            long[] chunk = getChunk(index);
            long usedLength = 2 * (endIndex - (index << chunkShift));
            output.accept(new ChunkKey(routingKey, index),
                    usedLength < chunk.length ? Arrays.copyOf(chunk, (int) usedLength) : chunk);
        }
    }

    /** Call after a snapshot has succeeded. Deletes the changelog chunks that had expired before that snapshot. */
    void truncateChangelog() {
        for (; deletedChunkEnd < Math.min(snapshotChunkStart, durableChunkEnd); deletedChunkEnd++) {
            changelog.deleteAsync(new ChunkKey(routingKey, deletedChunkEnd));
        }
    }

    /** Accepts the snapshot entries in any order. */
    void restoreEntry(ChunkKey key, long[] value) {
        restoredChunks.put(key, value);
    }

    /** Returns the metadata of the snapshot. Blocks while it reads the changelog. */
    long[] finishRestore() {
        long[] header = removeRestoredChunk(HEADER_CHUNK_INDEX);
        startIndex = header[0];
        endIndex = header[1];
        deletedChunkEnd = startIndex >>> chunkShift;
        durableChunkEnd = changelog == null ? 0 : Math.max(deletedChunkEnd, header[2]);
        if (changelog != null) {
            Set<ChunkKey> keys = new HashSet<>();
            for (long index = startIndex >>> chunkShift; index < durableChunkEnd; index++) {
                keys.add(new ChunkKey(routingKey, index));
            }
            restoredChunks.putAll(changelog.getAll(keys));
        }
        for (long index = startIndex >>> chunkShift; index << chunkShift < endIndex; index++) {
            long[] chunk = removeRestoredChunk(index);
            boolean isFull = chunk.length == 2 << chunkShift;
            addChunk(index, isFull ? chunk : Arrays.copyOf(chunk, 2 << chunkShift));
            if (isFull && changelog != null && index >= durableChunkEnd) {
                pendingWrites.add(writeChunk(index));
            }
        }
        return Arrays.copyOfRange(header, HEADER_LENGTH, header.length);
    }

    private long[] removeRestoredChunk(long chunkIndex) {
        long[] chunk = restoredChunks.remove(new ChunkKey(routingKey, chunkIndex));
        if (chunk == null) {
            throw new IllegalStateException("missing chunkIndex=" + chunkIndex + " of routingKey=" + routingKey);
        }
        return chunk;
    }

    /** Advances durableChunkEnd past the acknowledged writes, and retries the first failed write. */
    private void collectAcknowledgements() {
        while (!pendingWrites.isEmpty() && pendingWrites.peek().isDone()) {
            if (pendingWrites.poll().isCompletedExceptionally() && durableChunkEnd >= snapshotChunkStart) {
                pendingWrites.addFirst(writeChunk(durableChunkEnd));
                return;
            }
            durableChunkEnd++;
        }
    }

    private CompletableFuture<Void> writeChunk(long chunkIndex) {
        return changelog.setAsync(new ChunkKey(routingKey, chunkIndex), getChunk(chunkIndex)).toCompletableFuture();
    }

    private long[] getChunk(long chunkIndex) {
        return chunks[(int) chunkIndex & chunks.length - 1];
    }

    private void addChunk(long chunkIndex, long[] chunk) {
        long firstChunkIndex = startIndex >>> chunkShift;
        if (chunkIndex - firstChunkIndex == chunks.length) {
            long[][] resized = new long[2 * chunks.length][];
            for (long index = firstChunkIndex; index < chunkIndex; index++) {
                resized[(int) index & resized.length - 1] = getChunk(index);
            }
            chunks = resized;
        }
        chunks[(int) chunkIndex & chunks.length - 1] = chunk;
    }
}
