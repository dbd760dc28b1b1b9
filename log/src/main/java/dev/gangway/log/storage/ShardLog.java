package dev.gangway.log.storage;

import dev.gangway.runtime.Environment;
import dev.gangway.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one replica. One write and sync is in flight at a time; entries that are flushed meanwhile form the
 * next.
 *
 * <p>Invariants: start position <= synced position <= end position. Every entry after the synced position is cached.
 * Every segment begins with a {@link EntryType#SEGMENT_START} entry, and the segments of the tail, which ends with the
 * open one, are consecutive. Before the tail the log may have gaps: committed entries that this replica lacks.
 */
public final class ShardLog {
    /** A write holds only entries that start within this many bytes. */
    public static final int MAX_WRITE_BYTES = 8 << 20;

    private final EventLoop loop;
    private final ByteBufAllocator allocator;
    private final ShardFiles files;
    private final Listener listener;
    private final TailCache cache;
    private final NavigableSet<Long> segmentBases = new TreeSet<>();
    /** The end of each range without a segment by its start. The first one includes what retention has deleted. */
    private final NavigableMap<Long, Long> gaps = new TreeMap<>();

    private long endPosition;
    private long flushedPosition;
    private long syncedPosition;
    private long cacheLimitBytes;
    private long writeStartNs;
    /** The position that the last {@link #skipTo} must record before the next write, or 0. */
    private long unrecordedTailPosition;

    private long lastUnreadablePosition = -1;
    private boolean writing;
    private boolean deleting;
    private boolean closed;

    /** Receives no callback after {@link #close}. */
    public interface Listener {
        void onSynced();

        /** A read of the segment that starts at {@code base} failed or returned damaged data. */
        void onDamagedSegment(long base);

        /** A read needed entries of a gap. */
        void onGapRead();
    }

    public ShardLog(Environment environment, ShardFiles files, Listener listener) {
        loop = environment.loop();
        allocator = environment.network().getAllocator();
        cache = new TailCache(allocator);
        this.files = files;
        this.listener = listener;
    }

    /** Adds a segment that is already durable, at the end of the log or in a gap. */
    public void restoreSegment(long base, long end) {
        if (base < endPosition) {
            fillGap(base, end);
            return;
        }
        if (base > endPosition) {
            gaps.put(endPosition, base);
        }
        segmentBases.add(base);
        endPosition = end;
        flushedPosition = end;
        syncedPosition = end;
    }

    private void fillGap(long base, long end) {
        Map.Entry<Long, Long> gap = Objects.requireNonNull(gaps.floorEntry(base));
        if (end > gap.getValue()) {
            throw new IllegalStateException(
                    "the segment from base=" + base + " to end=" + end + " is not within gap=" + gap);
        }
        gaps.remove(gap.getKey());
        if (gap.getKey() < base) {
            gaps.put(gap.getKey(), base);
        }
        if (end < gap.getValue()) {
            gaps.put(end, gap.getValue());
        }
        segmentBases.add(base);
    }

    /**
     * Lets the next entry start a segment at {@code position}, beyond the end. The range from {@code gapStart}, which is
     * a segment's base or the end, becomes a gap. Its files stay, for the repair to reuse.
     */
    public void skipTo(long position, long gapStart) {
        cache.evictEntries(Long.MAX_VALUE, 0);
        segmentBases.tailSet(gapStart, true).clear();
        Map.Entry<Long, Long> lastGap = gaps.lastEntry();
        gaps.put(lastGap != null && lastGap.getValue() >= gapStart ? lastGap.getKey() : gapStart, position);
        endPosition = position;
        flushedPosition = position;
        syncedPosition = position;
        unrecordedTailPosition = position;
    }

    /** Takes ownership of consecutive sealed entries, from index 0, that continue the log. */
    public void appendEntries(ByteBuf entries) {
        long position = Entries.getPosition(entries);
        if (position != endPosition) {
            throw new IllegalStateException("entry position=" + position + " must equal endPosition=" + endPosition);
        }
        for (ByteBuf remaining = entries.slice(); remaining.isReadable(); ) {
            ByteBuf entry = Entries.readEntry(remaining);
            if (Entries.getType(entry) == EntryType.SEGMENT_START) {
                segmentBases.add(endPosition);
            }
            endPosition += entry.readableBytes();
        }
        cache.addEntries(entries, position);
    }

    /** Starts to write the entries that were appended so far. The flushes of one loop task share a write. */
    public void flushEntries() {
        flushedPosition = endPosition;
        if (!writing) {
            writing = true;
            writeStartNs = loop.getNanoTime();
            loop.executeTask(this::writeEntries);
        }
    }

    private void writeEntries() {
        writing = !closed && syncedPosition < flushedPosition;
        if (!writing) {
            return;
        }
        writeStartNs = loop.getNanoTime();
        if (unrecordedTailPosition != 0) {
            files.writeTailPosition(unrecordedTailPosition, this::writeEntries);
            unrecordedTailPosition = 0;
            return;
        }
        long limit = Math.min(findSegmentEnd(syncedPosition), syncedPosition + MAX_WRITE_BYTES);
        List<ByteBuf> parts = cache.retainEntries(syncedPosition, limit);
        long writtenPosition = syncedPosition + Buffers.countBytes(parts);
        files.appendDurably(findSegmentBase(syncedPosition), syncedPosition, parts, allocator, () -> {
            syncedPosition = Math.max(syncedPosition, writtenPosition);
            writeEntries();
            listener.onSynced();
            cache.evictEntries(syncedPosition, cacheLimitBytes);
        });
    }

    /**
     * Reads about {@code maxBytes} of whole entries. {@code callback} may run inside the call, and owns the data, which
     * is empty if no intact entry starts at {@code position}.
     */
    public void readEntries(long position, int maxBytes, Consumer<ByteBuf> callback) {
        readEntries(position, maxBytes, ReadResizer.UNLIMITED, callback);
    }

    public void readEntries(long position, int maxBytes, ReadResizer resizer, Consumer<ByteBuf> callback) {
        if (closed || !containsPosition(position)) {
            callback.accept(Unpooled.EMPTY_BUFFER);
        } else if (cache.containsPosition(position)) {
            callback.accept(Buffers.concatenateBuffers(allocator, cache.retainEntries(position, position + maxBytes)));
        } else {
            Consumer<ByteBuf> complete = data -> {
                if (!data.isReadable()) {
                    reportDamage(position);
                }
                callback.accept(data);
            };
            long limit = Math.min(findSegmentEnd(position), syncedPosition);
            files.readEntries(
                    findSegmentBase(position),
                    position,
                    limit,
                    maxBytes,
                    resizer,
                    complete,
                    error -> complete.accept(Unpooled.EMPTY_BUFFER));
        }
    }

    /**
     * Reads one or more ascending ranges, each within one entry, with one parallel disk read for each segment. It
     * verifies no checksum. {@code callback} may run inside the call, and owns the data, which is null after an error.
     */
    public void readRanges(long[] positions, int[] lengths, Consumer<@Nullable ByteBuf> callback) {
        if (closed || isEmpty()) {
            callback.accept(null);
            return;
        }
        for (long position : positions) {
            if (!containsPosition(position)) {
                reportDamage(position);
                callback.accept(null);
                return;
            }
        }
        List<Integer> groupEnds = new ArrayList<>();
        for (int index = 0; index < positions.length; ) {
            boolean cached = cache.containsPosition(positions[index]);
            long limit = cached ? endPosition : findSegmentEnd(positions[index]);
            do {
                index++;
            } while (index < positions.length
                    && positions[index] < limit
                    && cache.containsPosition(positions[index]) == cached);
            groupEnds.add(index);
        }
        ResultCollector<ByteBuf> collector = new ResultCollector<>(
                groupEnds.size(),
                ByteBuf::release,
                parts -> callback.accept(parts == null ? null : Buffers.concatenateBuffers(allocator, parts)));
        for (int group = 0; group < groupEnds.size(); group++) {
            int groupIndex = group;
            int from = group == 0 ? 0 : groupEnds.get(group - 1);
            int to = groupEnds.get(group);
            readGroup(
                    Arrays.copyOfRange(positions, from, to),
                    Arrays.copyOfRange(lengths, from, to),
                    data -> collector.setResult(groupIndex, data));
        }
    }

    private void readGroup(long[] positions, int[] lengths, Consumer<@Nullable ByteBuf> callback) {
        if (cache.containsPosition(positions[0])) {
            callback.accept(copyCachedRanges(positions, lengths));
            return;
        }
        files.readRanges(findSegmentBase(positions[0]), positions, lengths, data -> {
            if (data == null) {
                reportDamage(positions[0]);
            }
            callback.accept(data);
        });
    }

    /** Like {@link #readRanges}, if the first range is cached. */
    public ByteBuf copyCachedRanges(long[] positions, int[] lengths) {
        int byteCount = 0;
        for (int length : lengths) {
            byteCount += length;
        }
        ByteBuf output = allocator.buffer(byteCount);
        for (int index = 0; index < positions.length; index++) {
            cache.copyRange(positions[index], lengths[index], output);
        }
        return output;
    }

    /** Requests a repair of the segment or gap that contains {@code position}. */
    public void reportDamage(long position) {
        if (closed) {
            return;
        }
        if (containsPosition(position)) {
            lastUnreadablePosition = Math.max(lastUnreadablePosition, position);
            listener.onDamagedSegment(findSegmentBase(position));
        } else {
            reportGapRead();
        }
    }

    public void reportGapRead() {
        if (!closed) {
            listener.onGapRead();
        }
    }

    /** Deletes the oldest segment's files if it ends at or before {@code position}, and only then runs {@code onDeleted}. */
    public void deleteBefore(long position, Runnable onDeleted) {
        files.deleteExpiredSpareFiles(loop.getNanoTime());
        NavigableMap<Long, Long> sizes = files.getSegmentSizes();
        Long secondBase = sizes.isEmpty() ? null : sizes.higherKey(sizes.firstKey());
        if (deleting || secondBase == null) {
            return;
        }
        long base = sizes.firstKey();
        boolean complete = segmentBases.contains(base);
        if ((complete ? findSegmentEnd(base) : secondBase) > Math.min(position, syncedPosition)) {
            return;
        }
        deleting = true;
        Runnable callback = () -> {
            deleting = false;
            onDeleted.run();
        };
        if (complete) {
            long end = findGapEnd(findSegmentEnd(base));
            gaps.headMap(end).clear();
            gaps.put(0L, end);
            segmentBases.remove(base);
            files.recycleSegment(base, loop.getNanoTime(), callback);
        } else {
            files.deleteSegment(base, callback);
        }
    }

    /** Drops the entries that are not yet written. The caller then drains the files. */
    public void close() {
        closed = true;
        cache.evictEntries(Long.MAX_VALUE, 0);
    }

    public void setCacheLimitBytes(long limitBytes) {
        cacheLimitBytes = limitBytes;
        cache.evictEntries(syncedPosition, limitBytes);
    }

    /** Whether {@code position} is in a segment of this replica, and not in a gap. */
    public boolean containsPosition(long position) {
        return !isEmpty()
                && position >= segmentBases.first()
                && position < endPosition
                && findGapEnd(position) == position;
    }

    /** The end of the gap that contains {@code position}, or else {@code position}. */
    public long findGapEnd(long position) {
        Map.Entry<Long, Long> gap = gaps.isEmpty() ? null : gaps.floorEntry(position);
        return gap == null ? position : Math.max(position, gap.getValue());
    }

    /** The parts of the gaps from {@code position} on, as the end of each by its start. */
    public NavigableMap<Long, Long> findGaps(long position) {
        NavigableMap<Long, Long> found = new TreeMap<>(gaps.tailMap(position, false));
        if (findGapEnd(position) > position) {
            found.put(position, findGapEnd(position));
        }
        return found;
    }

    public long countGapBytes(long position) {
        if (gaps.isEmpty() || gaps.lastEntry().getValue() <= position) {
            return 0;
        }
        return findGaps(position).entrySet().stream()
                .mapToLong(gap -> gap.getValue() - gap.getKey())
                .sum();
    }

    /** Whether a read has failed in the segment that contains {@code position}, or in a later one. */
    public boolean wasDamaged(long position) {
        return lastUnreadablePosition >= findSegmentBase(position);
    }

    public boolean isCached(long position) {
        return cache.containsPosition(position);
    }

    public boolean isEmpty() {
        return segmentBases.isEmpty();
    }

    public long getStartPosition() {
        return isEmpty() ? 0 : segmentBases.first();
    }

    public long getEndPosition() {
        return endPosition;
    }

    public long getFlushedPosition() {
        return flushedPosition;
    }

    public long getSyncedPosition() {
        return syncedPosition;
    }

    public long getUnsyncedBytes() {
        return endPosition - syncedPosition;
    }

    public long getSizeBytes() {
        return endPosition - getStartPosition() - countGapBytes(getStartPosition());
    }

    /** How long the write in flight has taken; 0 if there is none. */
    public long getWriteDurationNs() {
        return writing ? loop.getNanoTime() - writeStartNs : 0;
    }

    public long findSegmentBase(long position) {
        return Objects.requireNonNull(segmentBases.floor(position));
    }

    public long findSegmentEnd(long position) {
        Long nextBase = segmentBases.higher(position);
        Long gapStart = gaps.higherKey(position);
        return Math.min(nextBase == null ? endPosition : nextBase, gapStart == null ? endPosition : gapStart);
    }
}
