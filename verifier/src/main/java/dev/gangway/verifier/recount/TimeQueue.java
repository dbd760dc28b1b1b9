package dev.gangway.verifier.recount;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;

/** Lists of longs ordered by time: one list per distinct time. */
final class TimeQueue {
    static final long EMPTY = Long.MAX_VALUE;

    private final Long2ObjectOpenHashMap<LongArrayList> listsByTime = new Long2ObjectOpenHashMap<>();
    private final LongHeapPriorityQueue times = new LongHeapPriorityQueue();
    private int initialCapacity;

    LongArrayList getOrCreateList(long timeMs) {
        LongArrayList list = listsByTime.get(timeMs);
        if (list == null) {
            list = new LongArrayList(initialCapacity);
            listsByTime.put(timeMs, list);
            times.enqueue(timeMs);
        }
        return list;
    }

    /** Returns the earliest time, or {@link #EMPTY}. */
    long peekTimeMs() {
        return times.isEmpty() ? EMPTY : times.firstLong();
    }

    LongArrayList removeEarliestList() {
        LongArrayList list = listsByTime.remove(times.dequeueLong());
        // A steady load fills consecutive lists alike; the cap keeps one huge list from inflating sparse ones.
        initialCapacity = Math.min(list.size() + list.size() / 4, 2 * initialCapacity + 1);
        return list;
    }
}
