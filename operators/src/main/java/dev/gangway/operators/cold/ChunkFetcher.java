package dev.gangway.operators.cold;

import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Reads chunks with a bounded number of requests in flight, and passes them on in any order. */
public final class ChunkFetcher {
    private final ColdStore store;
    private final long[] addresses;
    private final ObjIntConsumer<byte[]> consumer;
    private final Consumer<Boolean> callback;
    private int requestedCount;
    private int receivedCount;
    private boolean hasDeletedChunk;

    private ChunkFetcher(
            ColdStore store, long[] addresses, ObjIntConsumer<byte[]> consumer, Consumer<Boolean> callback) {
        this.store = store;
        this.addresses = addresses;
        this.consumer = consumer;
        this.callback = callback;
    }

    /**
     * Starts to read the chunks at {@code addresses}.
     *
     * @param consumer receives each chunk with its index in {@code addresses}
     * @param callback receives whether all chunks existed; inside this call if {@code addresses} is empty
     */
    public static void readChunks(
            ColdStore store,
            long[] addresses,
            int maxRequestCount,
            ObjIntConsumer<byte[]> consumer,
            Consumer<Boolean> callback) {
        ChunkFetcher fetcher = new ChunkFetcher(store, addresses, consumer, callback);
        if (addresses.length == 0) {
            callback.accept(true);
        }
        while (fetcher.requestedCount < Math.min(maxRequestCount, addresses.length)) {
            fetcher.requestChunk();
        }
    }

    private void requestChunk() {
        int index = requestedCount++;
        store.readChunk(addresses[index], chunk -> acceptChunk(index, chunk));
    }

    private void acceptChunk(int index, byte @Nullable [] chunk) {
        hasDeletedChunk |= chunk == null;
        if (!hasDeletedChunk && requestedCount < addresses.length) {
            requestChunk();
        }
        if (chunk != null) {
            consumer.accept(chunk, index);
            // Many reads may take longer than the coordinator waits for a stalled member.
            store.reportProgress();
        }
        if (++receivedCount == requestedCount) {
            callback.accept(!hasDeletedChunk);
        }
    }
}
