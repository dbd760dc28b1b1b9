package dev.gangway.verifier.recount;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Passes entries of {@code entryLength} longs from the threads of one phase to the shards of a later phase, in each
 * sender's order. It needs no lock, since phases do not overlap.
 */
final class Exchange {
    interface EntryHandler {
        void handleEntry(long[] entries, int start);
    }

    /** One sender's buffers. */
    static final class Outbox {
        /** The sender fills this and calls {@link #sendEntry}. */
        final long[] entry;

        private final LongArrayList[] buffers;

        private Outbox(int shardCount, int entryLength) {
            entry = new long[entryLength];
            buffers = Stream.generate(LongArrayList::new).limit(shardCount).toArray(LongArrayList[]::new);
        }

        /** The low 16 bits of {@code hash} select the shard. */
        void sendEntry(long hash) {
            LongArrayList buffer = buffers[((int) (hash & 0xFFFF) * buffers.length) >>> 16];
            buffer.addElements(buffer.size(), entry);
        }
    }

    private final List<Outbox> outboxes = new ArrayList<>();
    private final int shardCount;
    private final int entryLength;

    Exchange(int shardCount, int entryLength) {
        this.shardCount = shardCount;
        this.entryLength = entryLength;
    }

    Outbox createOutbox() {
        Outbox outbox = new Outbox(shardCount, entryLength);
        outboxes.add(outbox);
        return outbox;
    }

    int getEntryLength() {
        return entryLength;
    }

    void drainEntries(int shardIndex, EntryHandler handler) {
        for (Outbox outbox : outboxes) {
            LongArrayList buffer = outbox.buffers[shardIndex];
            for (int start = 0; start < buffer.size(); start += entryLength) {
                handler.handleEntry(buffer.elements(), start);
            }
            buffer.clear();
        }
    }
}
