package dev.gangway.peers;

import com.hazelcast.jet.Traverser;
import com.hazelcast.jet.core.Watermark;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.LongBuffer;
import java.util.Iterator;

/** Emits one row per key and non-empty slide when the watermark reaches the end of the slide. */
final class WindowProcessor extends KeyedProcessor {
    private final String topic;
    private final Long2ObjectOpenHashMap<long[]> histories = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectSortedMap<LongSet> pendingKeysByWindowEnd = new Long2ObjectRBTreeMap<>();
    private long watermark;

    WindowProcessor(String topic) {
        super(1);
        this.topic = topic;
    }

    @Override
    void processItem(Object item) {
        long[] count = (long[]) item;
        histories.put(count[0], SlideHistory.addCount(histories.get(count[0]), count[1], (int) count[2], watermark));
        scheduleRow(count[0], count[1]);
    }

    @Override
    public boolean tryProcessWatermark(Watermark next) {
        watermark = next.timestamp();
        while (!pendingKeysByWindowEnd.isEmpty() && pendingKeysByWindowEnd.firstLongKey() <= watermark) {
            long windowEnd = pendingKeysByWindowEnd.firstLongKey();
            pendingKeysByWindowEnd.remove(windowEnd).forEach((long key) ->
                    enqueueRow(topic, SlideHistory.computeRow(key, histories.get(key), windowEnd).encodeAvro()));
        }
        return drainOutput();
    }

    /** A chunk is the watermark, then (key, slideCount, slides) for each key. The traversal deletes expired keys. */
    @Override
    Traverser<long[]> traverseChunks() {
        Iterator<Long2ObjectMap.Entry<long[]>> entries = histories.long2ObjectEntrySet().fastIterator();
        LongArrayList chunk = new LongArrayList();
        return () -> {
            chunk.clear();
            chunk.add(watermark);
            while (entries.hasNext() && chunk.size() < CHUNK_LENGTH) {
                Long2ObjectMap.Entry<long[]> entry = entries.next();
                long[] history = entry.getValue();
                if (SlideHistory.getSlideEnd(history[history.length - 1]) + JobDefinition.LONG_WINDOW_MS <= watermark) {
                    entries.remove();
                } else {
                    chunk.add(entry.getLongKey());
                    chunk.add(history.length);
                    chunk.addElements(chunk.size(), history);
                }
            }
            return chunk.size() > 1 ? chunk.toLongArray() : null;
        };
    }

    @Override
    void restoreChunk(long[] chunk) {
        LongBuffer buffer = LongBuffer.wrap(chunk);
        long emittedWindowEnd = buffer.get();
        while (buffer.hasRemaining()) {
            long key = buffer.get();
            long[] history = new long[(int) buffer.get()];
            buffer.get(history);
            if (!isOwned(key)) {
                continue;
            }
            histories.put(key, history);
            for (long slide : history) {
                if (SlideHistory.getSlideEnd(slide) > emittedWindowEnd) {
                    scheduleRow(key, SlideHistory.getSlideEnd(slide));
                }
            }
        }
    }

    private void scheduleRow(long key, long windowEnd) {
        pendingKeysByWindowEnd.computeIfAbsent(windowEnd, (long absent) -> new LongOpenHashSet()).add(key);
    }
}
