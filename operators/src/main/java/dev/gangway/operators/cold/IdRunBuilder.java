package dev.gangway.operators.cold;

import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.value.Key;
import dev.gangway.operators.state.ChangelogReader;
import dev.gangway.operators.state.MemoryAccount;
import java.util.ArrayDeque;
import java.util.Arrays;

/** Collects the ids of consecutive changelog batches, and then writes them as an {@link IdRun}, in slices. */
final class IdRunBuilder {
    private static final int MAX_PAGE_BYTES = 64 << 10;
    private static final int MAX_ENTRY_BYTES = Key.MAX_ENCODED_BYTES + 2 * Long.BYTES;

    private final long fromTime;
    private final MemoryAccount memory;
    private final ChangelogReader entry = new ChangelogReader();
    private final ArrayDeque<IdEntries.Writer> pages = new ArrayDeque<>();
    private long readThrough;

    /** Just after the last id, so that the pin of that id covers the run for as long as it is used. */
    private long toTime;

    private int idCount;
    private long byteCount;

    IdRunBuilder(long fromTime, MemoryAccount parentMemory) {
        this.fromTime = fromTime;
        readThrough = fromTime;
        memory = parentMemory.createChild();
    }

    /** {@code changelog} starts at {@link #getReadThrough}. */
    void addChangelog(ColdStore.Changelog changelog) {
        for (byte[] batch : changelog.batches()) {
            entry.wrapBatch(batch, 0, batch.length, Long.MIN_VALUE);
            while (entry.readNextEntry()) {
                addId(entry.getTime(), batch, entry.getKeyOffset(), entry.getKeyLength());
                toTime = entry.getTime() + 1;
            }
        }
        readThrough = changelog.endTime();
    }

    private void addId(long time, byte[] array, int offset, int length) {
        IdEntries.Writer page = pages.peekLast();
        if (page == null || page.output.getLength() + MAX_ENTRY_BYTES > page.output.getArray().length) {
            page = new IdEntries.Writer((int) Math.min(MAX_PAGE_BYTES, 2 * MAX_ENTRY_BYTES + byteCount / 2));
            pages.add(page);
            memory.addBytes(page.output.getArray().length);
        }
        byteCount -= page.output.getLength();
        page.appendId(time, array, offset, length);
        byteCount += page.output.getLength();
        idCount++;
    }

    long getReadThrough() {
        return readThrough;
    }

    long getByteCount() {
        return byteCount;
    }

    /** Requires an id. {@code callback} runs when the store has this run, or another writer's. */
    void writeRun(ColdStore store, Runnable callback) {
        new Output(store, callback).distributePage();
    }

    void close() {
        memory.close();
    }

    private final class Output {
        private final ColdStore store;
        private final Runnable callback;
        private final IdFilter filter = new IdFilter(idCount);
        private final IdEntries.Writer[] blocks = new IdEntries.Writer[1 + idCount / IdRun.IDS_PER_BLOCK];

        Output(ColdStore store, Runnable callback) {
            this.store = store;
            this.callback = callback;
            // Sizes vary by about 6%, and the times in a block are further apart than in a page.
            int blockBytes = (int) ((byteCount + 2L * idCount) * 6 / 5 / blocks.length);
            Arrays.setAll(blocks, index -> new IdEntries.Writer(blockBytes));
            memory.addBytes(filter.getByteCount() + (long) blockBytes * blocks.length);
        }

        void distributePage() {
            ByteWriter page = pages.remove().output;
            byte[] array = page.getArray();
            for (IdEntries ids = new IdEntries(array, page.getLength()); ids.readNextId(); ) {
                long hash = Key.computeHash(array, ids.getIdOffset(), ids.getIdLength());
                filter.addHash(hash);
                blocks[IdRun.findBlockIndex(hash, blocks.length)].appendId(
                        ids.getTime(), array, ids.getIdOffset(), ids.getIdLength());
            }
            memory.addBytes(-array.length);
            store.executeSlice(pages.isEmpty() ? this::appendChunks : this::distributePage);
        }

        private void appendChunks() {
            int filterChunkCount = filter.countChunks();
            ChunkList.appendChunks(
                    store,
                    filterChunkCount + blocks.length,
                    index -> index < filterChunkCount
                            ? filter.encodeChunk(index)
                            : blocks[index - filterChunkCount].output.toByteArray(),
                    chunks -> store.appendManifest(
                            fromTime, toTime, IdRun.encodeManifest(fromTime, idCount, chunks), callback));
        }
    }
}
