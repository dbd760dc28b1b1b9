package dev.gangway.log.partition;

import dev.gangway.log.storage.Entries;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Finds where a shard's entries pass a time. The timestamps of a job's batches are event times, so only the entries
 * tell when a batch was appended. Within a segment, each search continues where the previous one ended.
 */
public final class ClockCursor {
    private static final int READ_BYTES = 128 << 10;

    private final ShardStore store;

    /** Every entry before this position has a clock of at most {@link #passedClockMs}. */
    private long position;

    private long passedClockMs;

    /** The entry at {@link #position} has at least this clock. */
    private long nextClockMs;

    public ClockCursor(ShardStore store) {
        this.store = store;
    }

    /**
     * Yields the position of the first entry with a clock above {@code timeMs}, or an earlier one if an entry cannot be
     * read. One call at a time; {@code callback} may run inside it.
     */
    public void findPosition(long timeMs, LongConsumer callback) {
        List<SegmentIndex> segments = store.getIndex().getSegments();
        int index = BinarySearch.findFirstIndex(
                0, segments.size(), segmentIndex -> segments.get(segmentIndex).getEndClockMs() > timeMs);
        if (index == segments.size()) {
            callback.accept(segments.get(index - 1).getEndPosition());
            return;
        }
        SegmentIndex segment = segments.get(index);
        if (position < segment.getBasePosition() || passedClockMs > timeMs) {
            position = segment.getBasePosition();
            passedClockMs = timeMs;
            nextClockMs = 0;
        }
        // The first index may refer to batches before its base, whose clocks are unknown.
        long firstBase = segments.get(0).getBasePosition();
        scanEntries(timeMs, result -> callback.accept(result == firstBase ? 0 : result));
    }

    private void scanEntries(long timeMs, LongConsumer callback) {
        if (nextClockMs > timeMs) {
            callback.accept(position);
            return;
        }
        store.getBackgroundReads().readEntries(position, READ_BYTES, entries -> {
            boolean readable = entries.isReadable();
            while (entries.isReadable() && nextClockMs <= timeMs) {
                ByteBuf entry = Entries.readEntry(entries);
                nextClockMs = Entries.getClockMs(entry);
                if (nextClockMs <= timeMs) {
                    position += entry.readableBytes();
                    passedClockMs = timeMs;
                }
            }
            entries.release();
            if (readable) {
                scanEntries(timeMs, callback);
            } else {
                callback.accept(position);
            }
        });
    }
}
