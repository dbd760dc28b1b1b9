package dev.gangway.log.partition;

import static java.util.Objects.requireNonNull;

import dev.gangway.log.storage.ResultCollector;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Searches a shard's index for the batch at which a size limit, a position or a pin takes effect. Callbacks may run
 * inside the call. If an index file cannot be read, the result keeps more.
 */
public final class RetentionSearch {
    private final ShardStore store;

    /** By the base of a segment: the bytes of each ordinal in the segments before it, from an arbitrary origin. */
    private final NavigableMap<Long, PackedRows> earlierBytesByBase = new TreeMap<>();

    public RetentionSearch(ShardStore store) {
        this.store = store;
    }

    /** The bytes of the batches of {@code ordinals} in a segment and all later ones, expired ones included. */
    public long countLaterBytes(int segmentIndex, int[] ordinals) {
        updateByteTotals();
        return countBytesFrom(segmentIndex, ordinals);
    }

    /** Yields the largest position from which the batches of {@code ordinals} amount to {@code limitBytes}; 0 if none. */
    public void findSizePosition(int[] ordinals, long limitBytes, LongConsumer callback) {
        updateByteTotals();
        List<SegmentIndex> segments = store.getIndex().getSegments();
        int nextIndex =
                BinarySearch.findFirstIndex(0, segments.size(), index -> countBytesFrom(index, ordinals) < limitBytes);
        if (nextIndex == 0) {
            callback.accept(0);
            return;
        }
        SegmentIndex segment = segments.get(nextIndex - 1);
        long neededBytes = limitBytes - countBytesFrom(nextIndex, ordinals);
        readRuns(
                segment,
                ordinals,
                runs -> callback.accept(
                        runs == null ? segment.getDataPosition() : findSizePosition(runs, neededBytes)));
    }

    /** Yields the bytes of the batches of {@code ordinals} in {@code segment} before each position; null if it is damaged. */
    public void countEarlierBytes(
            SegmentIndex segment, int[] ordinals, List<Long> positions, Consumer<long @Nullable []> callback) {
        readRuns(segment, ordinals, runs -> {
            long[] byteCounts = new long[positions.size()];
            for (BatchRun run : runs == null ? List.<BatchRun>of() : runs) {
                long[] laterBytes = run.sumLaterBytes();
                for (int index = 0; index < byteCounts.length; index++) {
                    byteCounts[index] +=
                            laterBytes[0] - laterBytes[run.findFirstIndex(positions.get(index), Long.MAX_VALUE)];
                }
            }
            callback.accept(runs == null ? null : byteCounts);
        });
    }

    private void readRuns(SegmentIndex segment, int[] ordinals, Consumer<@Nullable List<BatchRun>> callback) {
        ResultCollector<BatchRun> collector = new ResultCollector<>(ordinals.length, run -> {}, callback);
        for (int index = 0; index < ordinals.length; index++) {
            int resultIndex = index;
            readRun(segment, ordinals[index], run -> collector.setResult(resultIndex, run));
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
     * Raises {@code bounds} over the batches of {@code ordinal} that lie before {@code position} and end at or before {@code
     * pinnedOffset}.
     */
    public void addExpiredBatches(
            PartitionBounds bounds, int ordinal, long position, long pinnedOffset, Runnable callback) {
        List<SegmentIndex> segments = store.getIndex().getSegments();
        int index = BinarySearch.findFirstIndex(
                0,
                segments.size(),
                segmentIndex -> segments.get(segmentIndex).getEndPosition() > position
                        || segments.get(segmentIndex).getEndBounds().getEndOffset(ordinal) > pinnedOffset);
        if (index > 0) {
            bounds.raiseTo(ordinal, segments.get(index - 1).getEndBounds());
        }
        if (index == segments.size()
                || position <= segments.get(index).getDataPosition()
                || Math.min(pinnedOffset, segments.get(index).getEndBounds().getEndOffset(ordinal))
                        <= bounds.getEndOffset(ordinal)) {
            callback.run();
            return;
        }
        readRun(segments.get(index), ordinal, run -> {
            int expiredCount = run == null ? 0 : run.findFirstIndex(position, pinnedOffset);
            if (run != null && expiredCount > 0) {
                StoredBatch batch = run.getBatch(expiredCount - 1);
                bounds.raiseTo(ordinal, batch.endOffset(), batch.timestampMs());
            }
            callback.run();
        });
    }

    /** The base of the first segment with a batch at or above {@code offsets}, which are by ordinal, or the log's end. */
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

    /** The size of the segments after the first one with a timestamp above {@code timestampMs}. */
    public long countBytesAfter(long timestampMs) {
        List<SegmentIndex> segments = store.getIndex().getSegments();
        int index = BinarySearch.findFirstIndex(0, segments.size() - 1, segmentIndex -> {
            PartitionBounds bounds = segments.get(segmentIndex).getEndBounds();
            return IntStream.range(0, bounds.getOrdinalCount())
                    .anyMatch(ordinal -> bounds.getMaxTimestampMs(ordinal) > timestampMs);
        });
        return index >= segments.size() - 1
                ? 0
                : store.getLog().getEndPosition() - segments.get(index).getEndPosition();
    }

    /** The number of leading segments in which no batch of {@code ordinal} has a timestamp above {@code timestampMs}. */
    public int countSegmentsThrough(int ordinal, long timestampMs) {
        List<SegmentIndex> segments = store.getIndex().getSegments();
        return BinarySearch.findFirstIndex(
                0,
                segments.size(),
                index -> segments.get(index).getEndBounds().getMaxTimestampMs(ordinal) > timestampMs);
    }

    /** The bytes of each ordinal's batches in the segments that end after its {@code afterTimestampsMs} and by its {@code throughTimestampsMs}. */
    public long countBytesBetween(long[] afterTimestampsMs, long[] throughTimestampsMs) {
        updateByteTotals();
        long byteCount = 0;
        for (int ordinal = 0; ordinal < afterTimestampsMs.length; ordinal++) {
            if (throughTimestampsMs[ordinal] > afterTimestampsMs[ordinal]) {
                int[] ordinals = {ordinal};
                byteCount += countBytesFrom(countSegmentsThrough(ordinal, afterTimestampsMs[ordinal]), ordinals)
                        - countBytesFrom(countSegmentsThrough(ordinal, throughTimestampsMs[ordinal]), ordinals);
            }
        }
        return byteCount;
    }

    private void readRun(SegmentIndex segment, int ordinal, Consumer<@Nullable BatchRun> callback) {
        segment.readRun(store.getIndexFiles(), ordinal, run -> {
            if (run == null) {
                store.getLog().reportDamage(segment.getBasePosition());
            }
            callback.accept(run);
        });
    }

    private long countBytesFrom(int segmentIndex, int[] ordinals) {
        if (segmentIndex == store.getIndex().getSegments().size()) {
            return 0;
        }
        SegmentIndex openSegment = store.getIndex().getOpenSegment();
        PackedRows before = getEarlierBytes(store.getIndex().getSegments().get(segmentIndex));
        PackedRows sealed = getEarlierBytes(openSegment);
        long byteCount = 0;
        for (int ordinal : ordinals) {
            byteCount += openSegment.getByteCount(ordinal) + getTotal(sealed, ordinal) - getTotal(before, ordinal);
        }
        return byteCount;
    }

    private static long getTotal(PackedRows totals, int ordinal) {
        return ordinal < totals.getRowCount() ? totals.getValue(ordinal, 0) : 0;
    }

    private PackedRows getEarlierBytes(SegmentIndex segment) {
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
            earlierBytesByBase.put(segments.get(0).getBasePosition(), PackedRows.packColumns(0, null, ordinal -> 0));
        }
        for (int index = earlierBytesByBase.size(); index < segments.size(); index++) {
            SegmentIndex previous = segments.get(index - 1);
            PackedRows earlierTotals = getEarlierBytes(previous);
            PackedRows totals = PackedRows.packColumns(
                    previous.getEndBounds().getOrdinalCount(),
                    earlierTotals,
                    ordinal -> getTotal(earlierTotals, ordinal) + previous.getByteCount(ordinal));
            earlierBytesByBase.put(segments.get(index).getBasePosition(), totals);
        }
    }
}
