package dev.gangway.operators.window;

import dev.gangway.operators.cold.ChunkList;
import dev.gangway.operators.cold.ColdStore;
import dev.gangway.operators.state.MemoryAccount;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Encodes the chunks of one snapshot in slices, and appends them once its entries are committed.
 *
 * <p>Invariant: the chunks in memory exceed {@code bufferBytes} by one chunk at most. So the key group pauses only for the encoding of a
 * snapshot that fits into the buffer, and for the commit and the appends of a larger one too.
 */
final class SnapshotWriter {
    static final int TARGET_CHUNK_BYTES = ColdStore.CHUNK_BYTES / 2;

    private final ColdStore store;
    private final SnapshotCodec.Encoder encoder;
    private final long bufferBytes;
    private final MemoryAccount memory;
    private final Consumer<ChunkList> callback;
    private final ArrayDeque<byte[]> chunks = new ArrayDeque<>();
    private final ChunkList addresses = new ChunkList();
    private boolean isEncoded;
    private boolean isCommitted;
    private boolean isSliceScheduled;
    private boolean isAppending;

    /** {@code callback} runs when all chunks are durable. */
    SnapshotWriter(
            ColdStore store,
            SnapshotCodec.Encoder encoder,
            long bufferBytes,
            MemoryAccount parentMemory,
            Consumer<ChunkList> callback) {
        this.store = store;
        this.encoder = encoder;
        this.bufferBytes = bufferBytes;
        this.callback = callback;
        memory = parentMemory.createChild();
    }

    /** Whether the state must not change. {@link ColdStore#reportProgress} follows the end of that. */
    boolean isEncoding() {
        return !isEncoded;
    }

    /** An earlier chunk could precede the entries in their shard, and retention would then delete it too early. */
    void markCommitted() {
        isCommitted = true;
        continueWriting();
    }

    void continueWriting() {
        if (!isEncoded && !isSliceScheduled && memory.getUsedBytes() < bufferBytes) {
            isSliceScheduled = true;
            store.executeSlice(this::encodeChunk);
        }
        if (isCommitted && !isAppending && !chunks.isEmpty()) {
            appendChunks();
        } else if (isCommitted && !isAppending && isEncoded) {
            isAppending = true;
            callback.accept(addresses);
        }
    }

    private void encodeChunk() {
        isSliceScheduled = false;
        byte[] chunk = encoder.encodeChunk((int) Math.min(TARGET_CHUNK_BYTES, 1 + bufferBytes / 2));
        isEncoded = chunk == null;
        if (chunk == null) {
            store.reportProgress();
        } else {
            chunks.add(chunk);
            memory.addBytes(chunk.length);
        }
        continueWriting();
    }

    private void appendChunks() {
        List<byte[]> group = new ArrayList<>();
        long byteCount = 0;
        while (!chunks.isEmpty() && byteCount < ChunkList.APPEND_BYTES) {
            byteCount += chunks.element().length;
            group.add(chunks.remove());
        }
        long groupBytes = byteCount;
        isAppending = true;
        store.appendChunks(group, groupAddresses -> {
            isAppending = false;
            addresses.addAddresses(groupAddresses);
            memory.addBytes(-groupBytes);
            if (!isEncoded) {
                // Many appends may take longer than the coordinator waits for a stalled member.
                store.reportProgress();
            }
            continueWriting();
        });
    }

    /** Call it after the store has been closed. */
    void releaseMemory() {
        memory.close();
    }
}
