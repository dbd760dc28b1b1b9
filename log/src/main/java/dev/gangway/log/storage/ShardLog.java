package dev.gangway.log.storage;

import dev.gangway.runtime.Environment;
import dev.gangway.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one replica. One write and sync is in flight at a time; entries that are flushed meanwhile form the
 * next.
 *
 * <p>Invariants: start position <= synced position <= end position. Every entry after the synced position is cached.
 * Every segment begins with a {@link EntryType#SEGMENT_START} entry, and an empty log may begin at any position.
 */
public final class ShardLog {
    private static final int MAX_WRITE_BYTES = 8 << 20;

    private final EventLoop loop;
    private final ByteBufAllocator allocator;
    private final ShardFiles files;
    private final Listener listener;
    private final TailCache cache;
    private final NavigableSet<Long> segmentBases = new TreeSet<>();
    private long endPosition;
    private long flushedPosition;
    private long syncedPosition;
    private long cacheLimitBytes;
    private long writeStartNs;
    private boolean writing;
    private boolean deleting;
    private boolean closed;

    /** Receives no callback after {@link #close}. */
    public interface Listener {
        void onSynced();

        /** A read of the segment that starts at {@code base} failed or returned damaged data. */
        void onDamagedSegment(long base);
    }

    public ShardLog(Environment environment, ShardFiles files, Listener listener) {
        loop = environment.loop();
        allocator = environment.network().getAllocator();
        cache = new TailCache(allocator);
        this.files = files;
        this.listener = listener;
    }

    /** Adds a segment that is already durable. */
    public void restoreSegment(long base, long end) {
        segmentBases.add(base);
        endPosition = end;
        flushedPosition = end;
        syncedPosition = end;
    }

    /** Takes ownership of a sealed entry that continues the log. */
    public void appendEntry(ByteBuf entry) {
        long position = Entries.getPosition(entry);
        if (isEmpty()) {
            syncedPosition = position;
        } else if (position != endPosition) {
            throw new IllegalStateException("entry position=" + position + " must equal endPosition=" + endPosition);
        }
        if (Entries.getType(entry) == EntryType.SEGMENT_START) {
            segmentBases.add(position);
        }
        endPosition = position + entry.readableBytes();
        cache.addEntry(entry, position);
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
        long limit = Math.min(findSegmentEnd(syncedPosition), syncedPosition + MAX_WRITE_BYTES);
        List<ByteBuf> parts = cache.retainEntries(syncedPosition, limit);
        long writtenPosition = syncedPosition + Buffers.countBytes(parts);
        files.appendDurably(findSegmentBase(syncedPosition), syncedPosition, parts, allocator, () -> {
            syncedPosition = writtenPosition;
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
        if (closed || position < getStartPosition() || position >= endPosition) {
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
                    complete,
                    error -> complete.accept(Unpooled.EMPTY_BUFFER));
        }
    }

    /**
     * Reads one or more ascending ranges, each within one entry, with one parallel disk read for each segment. It
     * verifies no checksum. {@code callback} may run inside the call, and owns the data, which is null after an error.
     */
    public void readRanges(long[] positions, int[] lengths, Consumer<@Nullable ByteBuf> callback) {
        if (closed || isEmpty() || positions[0] < getStartPosition()) {
            callback.accept(null);
            return;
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

    /** Requests a repair of the segment that contains {@code position}, unless retention has deleted it. */
    public void reportDamage(long position) {
        if (!closed && !isEmpty() && position >= getStartPosition()) {
            listener.onDamagedSegment(findSegmentBase(position));
        }
    }

    /** Deletes the oldest segment if it ends at or before {@code position}. One at a time, so a crash leaves no gap. */
    public void deleteBefore(long position) {
        files.deleteExpiredSpareFiles(loop.getNanoTime());
        Long secondBase = isEmpty() ? null : segmentBases.higher(segmentBases.first());
        if (deleting || secondBase == null || secondBase > Math.min(position, syncedPosition)) {
            return;
        }
        deleting = true;
        long base = segmentBases.first();
        segmentBases.remove(base);
        files.recycleSegment(base, loop.getNanoTime(), () -> deleting = false);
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
        return endPosition - getStartPosition();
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
        return nextBase == null ? endPosition : nextBase;
    }
}
