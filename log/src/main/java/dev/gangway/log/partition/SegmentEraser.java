package dev.gangway.log.partition;

import dev.gangway.log.storage.Entries;
import dev.gangway.runtime.Disk;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes expired records from the segments of one replica that must stay for other records. It rewrites such a segment
 * with zeros in place of those records, as a packed file. Positions and indexes do not change, so each replica does
 * this by itself, and may copy entries from a replica that has erased more or less.
 *
 * <p>The label of the file is the sum of the offsets below which it was erased. A repair removes the label, so records
 * that a repair brings back are erased again.
 */
public final class SegmentEraser {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentEraser.class);
    private static final int CHUNK_BYTES = 256 << 10;
    private static final int SEGMENTS_PER_CHECK = 64;

    private final ShardStore store;
    private long nextPosition;

    public SegmentEraser(ShardStore store) {
        this.store = store;
    }

    /** Whether the open segment has a batch below {@code offsets}, which are by ordinal. */
    public boolean isOpenSegmentErasable(long[] offsets) {
        return computeLabel(store.getIndex().getSegments().size() - 1, offsets) > 0;
    }

    /**
     * Checks the next few segments, in rotation, and rewrites the first with unerased batches below {@code offsets}.
     * {@code callback} runs when that has ended, or inside the call.
     */
    public void eraseNextSegment(long[] offsets, Runnable callback) {
        List<SegmentIndex> segments = store.getIndex().getSegments();
        int firstIndex = BinarySearch.findFirstIndex(
                0, segments.size(), index -> segments.get(index).getBasePosition() >= nextPosition);
        for (int index = firstIndex; index < firstIndex + SEGMENTS_PER_CHECK; index++) {
            if (index == segments.size()
                    || !store.isIndexWritten(segments.get(index).getBasePosition())
                    || !startsBelow(index, offsets)) {
                nextPosition = 0;
                break;
            }
            SegmentIndex segment = segments.get(index);
            nextPosition = segment.getEndPosition();
            long label = computeLabel(index, offsets);
            if (!segment.isGap() && label > store.getFiles().getSegmentLabel(segment.getBasePosition())) {
                eraseSegment(segment, findStoredBounds(index), offsets.clone(), label, callback);
                return;
            }
        }
        callback.run();
    }

    /** If not, neither the segment nor a later one has a batch below {@code offsets}. */
    private boolean startsBelow(int segmentIndex, long[] offsets) {
        PartitionBounds startBounds = store.getIndex().getStartBounds(segmentIndex);
        return IntStream.range(0, offsets.length)
                .anyMatch(ordinal -> startBounds.getEndOffset(ordinal) < offsets[ordinal]);
    }

    /** 0 if the segment has no batch below {@code offsets}. It never decreases as they grow. */
    private long computeLabel(int segmentIndex, long[] offsets) {
        PartitionBounds startBounds = store.getIndex().getStartBounds(segmentIndex);
        PartitionBounds storedBounds = findStoredBounds(segmentIndex);
        long label = 0;
        for (int ordinal = 0; ordinal < offsets.length; ordinal++) {
            long offset = Math.min(offsets[ordinal], storedBounds.getEndOffset(ordinal));
            label += offset > startBounds.getEndOffset(ordinal) ? offset : 0;
        }
        return label;
    }

    /** Covers the batches that the segment stores, even those that a later segment's entry has made visible. */
    private PartitionBounds findStoredBounds(int segmentIndex) {
        List<SegmentIndex> segments = store.getIndex().getSegments();
        int lastIndex = segmentIndex;
        while (lastIndex + 1 < segments.size()
                && segments.get(lastIndex + 1).getDataPosition()
                        < segments.get(segmentIndex).getEndPosition()) {
            lastIndex++;
        }
        return segments.get(lastIndex).getEndBounds();
    }

    private void eraseSegment(
            SegmentIndex segment, PartitionBounds storedBounds, long[] offsets, long label, Runnable callback) {
        PartitionTable partitions = store.getState().getPartitions();
        // A batch at an offset that its partition has not reached was discarded by a fence.
        EntryBatches.BatchFilter filter = (topicId, partition, baseOffset) -> {
            int ordinal = partitions.findOrdinal(topicId, partition);
            return ordinal < offsets.length
                    && (baseOffset < offsets[ordinal]
                            || baseOffset
                                    >= Math.max(storedBounds.getEndOffset(ordinal), partitions.getNextOffset(ordinal)));
        };
        long base = segment.getBasePosition();
        store.getFiles()
                .packSegment(
                        base,
                        segment.getEndPosition(),
                        label,
                        (offset, chunkCallback) -> readErasedEntries(segment, base + offset, filter, chunkCallback),
                        error -> {
                            if (error != null) {
                                LOGGER.debug(
                                        "Cannot yet erase the segment at position={} of {}: {}",
                                        base,
                                        store.getFiles(),
                                        error.toString());
                            }
                            callback.run();
                        });
    }

    private void readErasedEntries(
            SegmentIndex segment, long position, EntryBatches.BatchFilter filter, Disk.ReadCallback callback) {
        Consumer<IOException> onError = error -> {
            store.getLog().reportDamage(position);
            callback.onError(error);
        };
        Consumer<ByteBuf> onData = entries -> {
            if (!entries.isReadable()) {
                entries.release();
                onError.accept(new IOException("the entry at position=" + position + " is damaged"));
                return;
            }
            for (ByteBuf remaining = entries.slice(); remaining.isReadable(); ) {
                EntryBatches.eraseRecords(Entries.readEntry(remaining), filter);
            }
            callback.onData(entries);
        };
        store.getFiles()
                .readEntries(
                        segment.getBasePosition(), position, segment.getEndPosition(), CHUNK_BYTES, onData, onError);
    }
}
