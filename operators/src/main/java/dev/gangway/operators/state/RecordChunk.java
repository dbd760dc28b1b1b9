package dev.gangway.operators.state;

import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.protocol.job.CanonicalPosition;

/**
 * Pending records in order of arrival. Their bodies fill one array from its start, and their entries from its end. An
 * entry is the three words of a {@link RecordEntries} element, so a search for due records reads no body.
 */
final class RecordChunk {
    static final int ENTRY_BYTES = 3 * Long.BYTES;
    /** A body of more bytes has a chunk of its own. */
    static final int MAX_SHARED_BODY_BYTES = 16 << 10;

    static final int MAX_SHARED_CHUNK_BYTES = 64 << 10;
    /** An entry, and the gap that {@link Bytes#copyPadded} may overwrite. */
    static final int RESERVED_BYTES = 2 * ENTRY_BYTES;

    /** A chunk whose times are spread over more barriers than this is sorted, and then searched only at its end. */
    private static final int MAX_FULL_SCAN_COUNT = 6;

    /** The bodies of more due records would leave the CPU's cache before their release. */
    static final int MAX_PREFETCHED_COUNT = 2048;

    private static final int CACHE_LINE_BYTES = 64;

    final byte[] array;

    private int bodyEnd;
    /** The offset of the last entry. */
    private int entryStart;
    /** The size of the entries and their bodies. */
    private int pendingBytes;

    private long minTime = Long.MAX_VALUE;
    private int scanCount;
    /** Whether the entries are in canonical order from {@link #entryStart} on. */
    private boolean sorted;

    /** Stored only so that the compiler keeps the prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    RecordChunk(byte[] array) {
        this.array = array;
        entryStart = array.length;
    }

    boolean hasSpace(int bodyLength) {
        return bodyLength + RESERVED_BYTES <= entryStart - bodyEnd;
    }

    int getPendingBytes() {
        return pendingBytes;
    }

    int countRecords() {
        return (array.length - entryStart) / ENTRY_BYTES;
    }

    /** {@link Long#MAX_VALUE} without a record. */
    long getMinTime() {
        return minTime;
    }

    long getTime(int index) {
        return Bytes.getLong(array, entryStart + index * ENTRY_BYTES);
    }

    long getSequence(int index) {
        return Bytes.getLong(array, entryStart + index * ENTRY_BYTES + Long.BYTES);
    }

    long getLocation(int index) {
        return Bytes.getLong(array, entryStart + index * ENTRY_BYTES + 2 * Long.BYTES);
    }

    int getBodyLength(long location) {
        int length = RecordLocations.getLength(location);
        return length == RecordLocations.MAX_LENGTH ? bodyEnd : length;
    }

    void addRecord(int groupIndex, long time, long sequence, byte[] body, int offset, int length) {
        byte[] target = array;
        int entry = entryStart - ENTRY_BYTES;
        int bodyStart = bodyEnd;
        Bytes.copyPadded(body, offset, target, bodyStart, length);
        Bytes.putLong(target, entry, time);
        Bytes.putLong(target, entry + Long.BYTES, sequence);
        Bytes.putLong(target, entry + 2 * Long.BYTES, RecordLocations.encodeLocation(groupIndex, bodyStart, length));
        entryStart = entry;
        bodyEnd = bodyStart + length;
        pendingBytes += ENTRY_BYTES + length;
        minTime = Math.min(minTime, time);
        sorted = false;
    }

    /** Moves the entries before {@code barrier} to {@code due}. Their bodies stay valid. */
    void moveDueEntries(CanonicalPosition barrier, int chunkIndex, RecordEntries due) {
        int scanEnd = array.length;
        if (sorted) {
            int dueCount = 0;
            while (dueCount < countRecords() && barrier.isAfter(getTime(dueCount), getSequence(dueCount))) {
                dueCount++;
            }
            scanEnd = entryStart + dueCount * ENTRY_BYTES;
        }
        int firstDueIndex = due.getCount();
        minTime = scanEnd < array.length ? Bytes.getLong(array, scanEnd) : Long.MAX_VALUE;
        partitionEntries(scanEnd, barrier, RecordLocations.encodeChunkIndex(chunkIndex), due);
        prefetchBodies(due, firstDueIndex);
        if (entryStart == array.length) {
            pendingBytes = 0;
        } else if (!sorted && ++scanCount > MAX_FULL_SCAN_COUNT) {
            sortEntries();
        }
    }

    /** Writes each entry to both sides and advances one of them, since a branch would be unpredictable. */
    private void partitionEntries(int scanEnd, CanonicalPosition barrier, long chunkBits, RecordEntries due) {
        byte[] source = array;
        int start = entryStart;
        long barrierTime = barrier.time();
        long barrierSequence = barrier.sequence();
        long[] dueWords = due.reserveEntries((scanEnd - start) / ENTRY_BYTES);
        int dueIndex = RecordEntries.WORD_COUNT * due.getCount();
        int kept = scanEnd - ENTRY_BYTES;
        long minKeptDistance = Long.MAX_VALUE;
        for (int entry = kept; entry >= start; entry -= ENTRY_BYTES) {
            long time = Bytes.getLong(source, entry);
            long sequence = Bytes.getLong(source, entry + Long.BYTES);
            long location = Bytes.getLong(source, entry + 2 * Long.BYTES);
            long distance = time - barrierTime + ((sequence - barrierSequence) >> 63);
            int dueMask = (int) (distance >> 63);
            dueWords[dueIndex] = time;
            dueWords[dueIndex + 1] = sequence;
            dueWords[dueIndex + 2] = location | chunkBits;
            dueIndex += dueMask & RecordEntries.WORD_COUNT;
            Bytes.putLong(source, kept, time);
            Bytes.putLong(source, kept + Long.BYTES, sequence);
            Bytes.putLong(source, kept + 2 * Long.BYTES, location);
            kept -= ~dueMask & ENTRY_BYTES;
            minKeptDistance = Math.min(minKeptDistance, (time - barrierTime | dueMask) & Long.MAX_VALUE);
        }
        entryStart = kept + ENTRY_BYTES;
        due.setCount(dueIndex / RecordEntries.WORD_COUNT);
        if (entryStart < scanEnd) {
            minTime = barrierTime + minKeptDistance;
        }
    }

    /** Loads in address order overlap their cache misses better than the release in canonical order would. */
    private void prefetchBodies(RecordEntries due, int firstIndex) {
        int sum = 0;
        int byteCount = 0;
        for (int index = firstIndex; index < due.getCount(); index++) {
            long location = due.getLocation(index);
            sum += index < MAX_PREFETCHED_COUNT ? touchBody(location) : 0;
            byteCount += ENTRY_BYTES + RecordLocations.getLength(location);
        }
        pendingBytes -= byteCount;
        prefetchSum = sum;
    }

    /** Loads each cache line of a body. The caller must store the result, or the compiler drops the loads. */
    private int touchBody(long location) {
        int offset = RecordLocations.getOffset(location);
        int end = offset + RecordLocations.getLength(location);
        int sum = array[offset] + array[end];
        while ((offset += CACHE_LINE_BYTES) < end) {
            sum += array[offset];
        }
        return sum;
    }

    private void sortEntries() {
        RecordEntries entries = new RecordEntries((first, second) -> 0);
        int count = countRecords();
        for (int index = 0; index < count; index++) {
            entries.addEntry(getTime(index), getSequence(index), getLocation(index));
        }
        entries.sortRange(0, count);
        for (int index = 0; index < count; index++) {
            int entry = entryStart + index * ENTRY_BYTES;
            Bytes.putLong(array, entry, entries.getTime(index));
            Bytes.putLong(array, entry + Long.BYTES, entries.getSequence(index));
            Bytes.putLong(array, entry + 2 * Long.BYTES, entries.getLocation(index));
        }
        sorted = true;
        scanCount = 0;
    }
}
