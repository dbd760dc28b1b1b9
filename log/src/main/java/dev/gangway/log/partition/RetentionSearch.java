package dev.gangway.log.partition;

import static java.util.Objects.requireNonNull;

import dev.gangway.log.storage.ResultCollector;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Searches a shard's index for the batch at which a size limit, a position or a pin takes effect. Callbacks may run
 * inside the call. If an index file cannot be read, the result keeps more.
 */
public final class RetentionSearch {
    private final ShardStore store;

    /** By the base of a segment: the bytes of each slot in the segments before it, from an arbitrary origin. */
    private final NavigableMap<Long, long[]> earlierBytesByBase = new TreeMap<>();

    public RetentionSearch(ShardStore store) {
        this.store = store;
    }

    /** The bytes of the batches of {@code slots} in the stored segments, expired ones included. */
    public long countBytes(int[] slots) {
        updateByteTotals();
        return countBytesFrom(0, slots);
    }

    /** Yields the largest position from which the batches of {@code slots} amount to {@code limitBytes}; 0 if none. */
    public void findSizePosition(int[] slots, long limitBytes, LongConsumer callback) {
        updateByteTotals();
        List<SegmentIndex> segments = store.getIndex().getSegments();
        int nextIndex =
                BinarySearch.findFirstIndex(0, segments.size(), index -> countBytesFrom(index, slots) < limitBytes);
        if (nextIndex == 0) {
            callback.accept(0);
            return;
        }
        SegmentIndex segment = segments.get(nextIndex - 1);
        long neededBytes = limitBytes - (nextIndex == segments.size() ? 0 : countBytesFrom(nextIndex, slots));
        ResultCollector<BatchRun> collector = new ResultCollector<>(
                slots.length,
                run -> {},
                runs -> callback.accept(
                        runs == null ? segment.getDataPosition() : findSizePosition(runs, neededBytes)));
        for (int index = 0; index < slots.length; index++) {
            int resultIndex = index;
            readRun(segment, slots[index], run -> collector.setResult(resultIndex, run == null ? null : run.copyRun()));
        }
    }

    /** A binary search for the position, since sorting all batches of a segment would stall the event loop. */
    private static long findSizePosition(List<BatchRun> runs, long neededBytes) {
        List<long[]> laterBytes = runs.stream().map(BatchRun::sumLaterBytes).toList();
        long low = 0;
        long high = Long.MAX_VALUE / 2;
        while (low < high) {
            long position = (low + high + 1) / 2;
            long byteCount = 0;
            for (int index = 0; index < runs.size(); index++) {
                byteCount += laterBytes.get(index)[runs.get(index).findFirstIndex(position, Long.MAX_VALUE)];
            }
            if (byteCount >= neededBytes) {
                low = position;
            } else {
                high = position - 1;
            }
        }
        return low;
    }

    /**
     * Raises {@code bounds} over the batches of {@code slot} that lie before {@code position} and end at or before {@code
     * pinnedOffset}.
     */
    public void addExpiredBatches(
            PartitionBounds bounds, int slot, long position, long pinnedOffset, Runnable callback) {
        List<SegmentIndex> segments = store.getIndex().getSegments();
        int index = BinarySearch.findFirstIndex(
                0,
                segments.size(),
                segmentIndex -> segments.get(segmentIndex).getEndPosition() > position
                        || segments.get(segmentIndex).getEndBounds().getEndOffset(slot) > pinnedOffset);
        if (index > 0) {
            bounds.raiseTo(slot, segments.get(index - 1).getEndBounds());
        }
        if (index == segments.size()
                || position <= segments.get(index).getDataPosition()
                || Math.min(pinnedOffset, segments.get(index).getEndBounds().getEndOffset(slot))
                        <= bounds.getEndOffset(slot)) {
            callback.run();
            return;
        }
        readRun(segments.get(index), slot, run -> {
            int expiredCount = run == null ? 0 : run.findFirstIndex(position, pinnedOffset);
            if (run != null && expiredCount > 0) {
                StoredBatch batch = run.getBatch(expiredCount - 1);
                bounds.raiseTo(slot, batch.endOffset(), batch.timestampMs());
            }
            callback.run();
        });
    }

    /** The base of the first segment with a batch at or above {@code offsets}, which are by slot, or the log's end. */
    public long findFirstPosition(long[] offsets) {
        List<SegmentIndex> segments = store.getIndex().getSegments();
        int index = BinarySearch.findFirstIndex(
                0,
                segments.size(),
                segmentIndex -> segments.get(segmentIndex).getEndBounds().exceedsAny(offsets));
        return index == segments.size()
                ? store.getLog().getEndPosition()
                : segments.get(index).getBasePosition();
    }

    private void readRun(SegmentIndex segment, int slot, Consumer<@Nullable BatchRun> callback) {
        if (segment.getBatchCount(slot) == 0) {
            callback.accept(new BatchRun(slot, new long[0], 0));
            return;
        }
        segment.readRun(store.getFiles(), slot, run -> {
            if (run == null) {
                store.getLog().reportDamage(segment.getBasePosition());
            }
            callback.accept(run);
        });
    }

    private long countBytesFrom(int segmentIndex, int[] slots) {
        SegmentIndex openSegment = store.getIndex().getOpenSegment();
        long[] before = getEarlierBytes(store.getIndex().getSegments().get(segmentIndex));
        long[] sealed = getEarlierBytes(openSegment);
        long byteCount = 0;
        for (int slot : slots) {
            byteCount += openSegment.getByteCount(slot)
                    + (slot < sealed.length ? sealed[slot] : 0)
                    - (slot < before.length ? before[slot] : 0);
        }
        return byteCount;
    }

    private long[] getEarlierBytes(SegmentIndex segment) {
        return requireNonNull(earlierBytesByBase.get(segment.getBasePosition()));
    }

    private void updateByteTotals() {
        List<SegmentIndex> segments = store.getIndex().getSegments();
        earlierBytesByBase.headMap(segments.get(0).getBasePosition()).clear();
        int knownCount = earlierBytesByBase.size();
        if (knownCount == 0
                || knownCount > segments.size()
                || segments.get(knownCount - 1).getBasePosition() != earlierBytesByBase.lastKey()) {
            earlierBytesByBase.clear();
            earlierBytesByBase.put(segments.get(0).getBasePosition(), new long[0]);
        }
        for (int index = earlierBytesByBase.size(); index < segments.size(); index++) {
            SegmentIndex previous = segments.get(index - 1);
            long[] totals = Arrays.copyOf(
                    getEarlierBytes(previous), previous.getEndBounds().getSlotCount());
            Arrays.setAll(totals, slot -> totals[slot] + previous.getByteCount(slot));
            earlierBytesByBase.put(segments.get(index).getBasePosition(), totals);
        }
    }
}
