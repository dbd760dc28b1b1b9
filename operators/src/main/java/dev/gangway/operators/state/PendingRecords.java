package dev.gangway.operators.state;

import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.protocol.job.CanonicalPosition;
import dev.gangway.protocol.job.Watermarks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds the shuffle records of all of a member's key groups of one stage, until a barrier passes their effective time,
 * which is the first 8 bytes of each.
 *
 * <p>Records are appended to {@link RecordChunk}s in order of arrival, so there is one sequential stream of writes and
 * nothing for each key group or time. The first key group that reaches a barrier collects the <b>due</b> records of
 * all groups, and sorts their entries. Chunks are freed once every group has taken its part.
 *
 * <p>Memory is proportional to the records, whatever their times: the remaining records of sparse chunks are moved
 * together.
 */
public final class PendingRecords {
    private static final int MIN_CHUNK_BYTES = 512;
    private static final int CHUNK_OVERHEAD_BYTES = 64;
    /** Unused space of up to this size is not worth moving records, since it is usually freed within a few barriers. */
    private static final int MAX_SLACK_BYTES = 1 << 20;
    /** A pass of this much event time is not divided. */
    private static final int MIN_PASS_MS = 32;

    private static final int SAMPLES_PER_PASS = 64;
    private static final int MAX_SAMPLE_COUNT = 8192;
    private static final byte[][] NO_ARRAYS = new byte[0][];

    private final MemoryAccount memory;
    private final boolean hasSequences;
    private final int headerBytes;
    private final List<RecordChunk> chunks = new ArrayList<>();
    private final RecordEntries due;

    /** The chunk that receives the next record. */
    private @Nullable RecordChunk openChunk;
    /** For each key group, its range of {@link #due} that is not yet released. */
    private int[] groupStarts = new int[0];

    private int[] groupEnds = new int[0];
    private int unreleasedCount;

    /** In a large pass, the array of each chunk to which {@link #due} refers. */
    private byte[][] dueArrays = NO_ARRAYS;

    private final PagePrefetcher prefetcher = new PagePrefetcher(ReleasedRecords.MAX_RECORD_COUNT);

    private CanonicalPosition collectedBarrier = CanonicalPosition.MIN;
    private long collectedTime = Watermarks.MIN;
    /** The sum of {@link RecordChunk#getPendingBytes}. */
    private long pendingBytes;

    private long chunkBytes;
    private long accountedEntryBytes;

    /** With {@code hasSequences}, the records continue with their {@link CanonicalPosition#sequence}, and are released in that order. */
    public PendingRecords(MemoryAccount memory, boolean hasSequences) {
        this.memory = memory;
        this.hasSequences = hasSequences;
        headerBytes = hasSequences ? 2 * Long.BYTES : Long.BYTES;
        due = new RecordEntries(hasSequences ? this::compareBodies : (first, second) -> 0);
    }

    /** Returns the index by which the other methods identify the key group. */
    public int addKeyGroup() {
        groupStarts = Arrays.copyOf(groupStarts, groupStarts.length + 1);
        groupEnds = Arrays.copyOf(groupEnds, groupStarts.length);
        return groupStarts.length - 1;
    }

    public int getKeyGroupCount() {
        return groupStarts.length;
    }

    /** Copies the record. Its effective time must not be below a barrier that any key group has reached. */
    public void addRecord(int groupIndex, byte[] record, int offset, int length) {
        long time = Bytes.getLong(record, offset);
        if (time < collectedTime) {
            throw new IllegalStateException(
                    "a record with effectiveTime=" + time + " arrived after watermark=" + collectedTime);
        }
        long sequence = hasSequences ? Bytes.getLong(record, offset + Long.BYTES) : 0;
        appendRecord(groupIndex, time, sequence, record, offset + headerBytes, length - headerBytes);
    }

    private void appendRecord(int groupIndex, long time, long sequence, byte[] body, int offset, int length) {
        RecordChunk chunk = openChunk;
        if (chunk == null || !chunk.hasSpace(length)) {
            chunk = addChunk(length);
        }
        chunk.addRecord(groupIndex, time, sequence, body, offset, length);
        pendingBytes += RecordChunk.ENTRY_BYTES + length;
    }

    private RecordChunk addChunk(int bodyLength) {
        boolean isShared = bodyLength <= RecordChunk.MAX_SHARED_BODY_BYTES;
        int minBytes = bodyLength + RecordChunk.RESERVED_BYTES;
        long sharedBytes = Math.min(RecordChunk.MAX_SHARED_CHUNK_BYTES, Math.max(4L * minBytes, pendingBytes / 8));
        RecordChunk chunk = new RecordChunk(
                memory.acquireBuffer(isShared ? (int) Math.max(MIN_CHUNK_BYTES, sharedBytes) : minBytes));
        memory.addBytes(CHUNK_OVERHEAD_BYTES);
        chunkBytes += chunk.array.length;
        chunks.add(chunk);
        if (isShared) {
            openChunk = chunk;
        }
        return chunk;
    }

    /** The step boundary up to {@code watermark} below which there are about {@code maxBytes} of records. */
    public long limitWatermark(long watermark, long maxBytes) {
        if (pendingBytes <= maxBytes || collectedTime >= watermark - MIN_PASS_MS) {
            return watermark;
        }
        long recordCount = 0;
        long byteCount = 0;
        for (RecordChunk chunk : chunks) {
            if (chunk.getMinTime() < watermark) {
                recordCount += chunk.countRecords();
                byteCount += chunk.getPendingBytes();
            }
        }
        if (byteCount <= maxBytes) {
            return watermark;
        }
        long passRecordCount = (long) ((double) recordCount * maxBytes / byteCount);
        int stride = (int) Math.max(passRecordCount / SAMPLES_PER_PASS, recordCount / MAX_SAMPLE_COUNT) | 1;
        long[] times = sampleTimes(watermark, recordCount, stride);
        long lastTime = times[(int) Math.min(passRecordCount / stride, times.length - 1)];
        return Math.min(watermark, Watermarks.roundUpToStep(lastTime + 1));
    }

    /** Returns the sorted times of every {@code stride}th record of the chunks that begin below {@code watermark}. */
    private long[] sampleTimes(long watermark, long recordCount, int stride) {
        long[] times = new long[(int) ((recordCount + stride - 1) / stride)];
        int sampleCount = 0;
        int index = 0;
        for (RecordChunk chunk : chunks) {
            if (chunk.getMinTime() < watermark) {
                for (; index < chunk.countRecords(); index += stride) {
                    times[sampleCount++] = chunk.getTime(index);
                }
                index -= chunk.countRecords();
            }
        }
        Arrays.sort(times);
        return times;
    }

    /** Returns whether the key group has a record before {@code barrier}. From now on, no such record may be added. */
    public boolean startRelease(int groupIndex, CanonicalPosition barrier) {
        if (barrier.isAfter(collectedBarrier)) {
            collectDueRecords(barrier);
        }
        int start = groupStarts[groupIndex];
        if (start == groupEnds[groupIndex]) {
            return false;
        }
        due.sortRange(start, groupEnds[groupIndex]);
        return barrier.isAfter(due.getTime(start), due.getSequence(start));
    }

    /** Passes the array and offset of what follows the time and sequence of each record that {@link #startRelease} would release. */
    public void visitBodies(int groupIndex, CanonicalPosition barrier, ObjIntConsumer<byte[]> visitor) {
        if (barrier.isAfter(collectedBarrier)) {
            collectDueRecords(barrier);
        }
        for (int index = groupStarts[groupIndex]; index < groupEnds[groupIndex]; index++) {
            long location = due.getLocation(index);
            visitor.accept(
                    chunks.get(RecordLocations.getChunkIndex(location)).array, RecordLocations.getOffset(location));
        }
    }

    private void collectDueRecords(CanonicalPosition barrier) {
        collectedBarrier = barrier;
        collectedTime = barrier.time();
        if (chunks.isEmpty()) {
            return;
        }
        // Key groups that have not reached the previous barrier keep their entries.
        int keptCount = 0;
        for (int groupIndex = 0; keptCount < unreleasedCount; groupIndex++) {
            due.moveEntries(groupStarts[groupIndex], keptCount, groupEnds[groupIndex] - groupStarts[groupIndex]);
            keptCount += groupEnds[groupIndex] - groupStarts[groupIndex];
        }
        due.setCount(keptCount);
        for (int chunkIndex = 0; chunkIndex < chunks.size(); chunkIndex++) {
            RecordChunk chunk = chunks.get(chunkIndex);
            if (barrier.isAfter(chunk.getMinTime(), 0)) {
                pendingBytes -= chunk.getPendingBytes();
                chunk.moveDueEntries(barrier, chunkIndex, due);
                pendingBytes += chunk.getPendingBytes();
            }
        }
        unreleasedCount = due.getCount();
        if (unreleasedCount > RecordChunk.MAX_PREFETCHED_COUNT) {
            dueArrays = chunks.stream().map(chunk -> chunk.array).toArray(byte[][]::new);
        }
        if (unreleasedCount > 0) {
            due.groupEntries(groupEnds);
            groupStarts[0] = 0;
            System.arraycopy(groupEnds, 0, groupStarts, 1, groupEnds.length - 1);
        }
        accountEntryBytes();
    }

    /**
     * Copies the key group's next records before the {@code barrier} of {@link #startRelease} to {@code released}, or
     * returns false if none is left.
     */
    public boolean releaseNext(int groupIndex, CanonicalPosition barrier, ReleasedRecords released) {
        released.clearRecords();
        int start = groupStarts[groupIndex];
        int end = groupEnds[groupIndex];
        if (due.getCount() > RecordChunk.MAX_PREFETCHED_COUNT) {
            prefetchBodies(start, Math.min(end, start + ReleasedRecords.MAX_RECORD_COUNT));
        }
        int index = start;
        for (;
                index < end && !released.isFull() && barrier.isAfter(due.getTime(index), due.getSequence(index));
                index++) {
            long location = due.getLocation(index);
            RecordChunk chunk = chunks.get(RecordLocations.getChunkIndex(location));
            released.addRecord(
                    due.getTime(index),
                    due.getSequence(index),
                    headerBytes,
                    chunk.array,
                    RecordLocations.getOffset(location),
                    chunk.getBodyLength(location));
        }
        groupStarts[groupIndex] = index;
        unreleasedCount -= index - start;
        if (index > start && unreleasedCount == 0) {
            freeChunks();
        }
        return index > start;
    }

    private void prefetchBodies(int start, int end) {
        for (int index = start; index < end; index++) {
            long location = due.getLocation(index);
            prefetcher.pageIndexes[index - start] = RecordLocations.getChunkIndex(location);
            prefetcher.offsets[index - start] = RecordLocations.getOffset(location);
            prefetcher.lengths[index - start] = RecordLocations.getLength(location);
        }
        prefetcher.loadRanges(dueArrays, end - start);
    }

    /** Frees the chunks without records, and those with few while too much space is unused. */
    private void freeChunks() {
        due.clearEntries(pendingBytes > 0);
        dueArrays = NO_ARRAYS;
        accountEntryBytes();
        long slackBytes = Math.min(MAX_SLACK_BYTES, memory.getLimitBytes() / 256) + RecordChunk.MAX_SHARED_CHUNK_BYTES;
        long excessBytes = chunkBytes - pendingBytes - pendingBytes / 2 - slackBytes;
        for (RecordChunk chunk : chunks) {
            excessBytes -= chunk.getPendingBytes() == 0 ? chunk.array.length : 0;
        }
        int keptCount = 0;
        // Moving records may append chunks.
        for (int index = 0, oldCount = chunks.size(); index < chunks.size(); index++) {
            RecordChunk chunk = chunks.get(index);
            int unusedBytes = chunk.array.length - chunk.getPendingBytes();
            if (chunk.getPendingBytes() == 0) {
                freeChunk(chunk);
            } else if (excessBytes > 0 && index < oldCount && unusedBytes > chunk.getPendingBytes()) {
                excessBytes -= unusedBytes;
                moveRecords(chunk);
                freeChunk(chunk);
            } else {
                chunks.set(keptCount++, chunk);
            }
        }
        chunks.subList(keptCount, chunks.size()).clear();
    }

    private void freeChunk(RecordChunk chunk) {
        closeChunk(chunk);
        pendingBytes -= chunk.getPendingBytes();
        chunkBytes -= chunk.array.length;
        memory.addBytes(-CHUNK_OVERHEAD_BYTES);
        memory.recycleBuffer(chunk.array);
    }

    @SuppressWarnings("ReferenceEquality")
    private void closeChunk(RecordChunk chunk) {
        if (chunk == openChunk) {
            openChunk = null;
        }
    }

    private void moveRecords(RecordChunk chunk) {
        closeChunk(chunk);
        for (int index = chunk.countRecords() - 1; index >= 0; index--) {
            long location = chunk.getLocation(index);
            appendRecord(
                    RecordLocations.getGroupIndex(location),
                    chunk.getTime(index),
                    chunk.getSequence(index),
                    chunk.array,
                    RecordLocations.getOffset(location),
                    chunk.getBodyLength(location));
        }
    }

    private void accountEntryBytes() {
        memory.addBytes(due.countMemoryBytes() - accountedEntryBytes);
        accountedEntryBytes = due.countMemoryBytes();
    }

    /** Only the exception rows of one event have one time and sequence. */
    private long compareBodies(long firstLocation, long secondLocation) {
        return Arrays.compare(copyBody(firstLocation), copyBody(secondLocation));
    }

    private byte[] copyBody(long location) {
        RecordChunk chunk = chunks.get(RecordLocations.getChunkIndex(location));
        int offset = RecordLocations.getOffset(location);
        return Arrays.copyOfRange(chunk.array, offset, offset + chunk.getBodyLength(location));
    }
}
