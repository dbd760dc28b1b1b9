package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.state.EntryCursor;
import dev.gangway.operators.state.MemoryAccount;
import dev.gangway.operators.state.StateEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Window entries in time order, in the changelog's encoding. Appending a batch is a copy, and no entry
 * depends on other state. It grows at the tail, is released at the head in whole chunks, and is truncated by an undo.
 *
 * <p>A chunk is a pooled array of <b>runs</b>, each a batch or a part of one. Layout of a run: its base time minus the
 * chunk's (int), the length of its entries (int), at least one {@link StateEntry}. A chunk may also have a column with the
 * addresses of each entry's records.
 */
final class WindowLog {
    private static final int LENGTH_OFFSET = Integer.BYTES;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int MIN_CHUNK_BYTES = 256;
    private static final int MAX_CHUNK_BYTES = 32 << 10;
    private static final int CHUNK_OVERHEAD_BYTES = 72;
    private static final int UNKNOWN_INDEX = -1;

    /** Decides the first size of a column of addresses. */
    private static final int MAX_BYTES_PER_ADDRESS_BYTE = 16;

    private static final byte[] NO_BYTES = new byte[0];

    private static final class Chunk {
        final byte[] array;
        final long baseTime;
        /** The total length of all earlier chunks, released ones included. */
        final long position;

        int length;

        /** {@link #addressCount} ints for each entry, which a cursor has stored. */
        byte[] addresses = NO_BYTES;

        /** Above the time of every entry. */
        long endTime;

        @Nullable
        Chunk next;

        Chunk(byte[] array, long baseTime, long position) {
            this.array = array;
            this.baseTime = baseTime;
            this.position = position;
        }

        int getFreeBytes() {
            return array.length - length - HEADER_BYTES - EntryBlock.PADDING_BYTES;
        }

        long getRunBaseTime(int run) {
            return baseTime + Bytes.getInt(array, run);
        }

        int getRunEnd(int run) {
            return run + HEADER_BYTES + Bytes.getInt(array, run + LENGTH_OFFSET);
        }

        long getEntryTime(int run, int entry) {
            return getRunBaseTime(run) + (Bytes.getVarint(array, entry) >>> 1);
        }
    }

    /**
     * Reads the entries in order, a block at a time. All key groups of a thread share the block, so a reader calls {@link
     * #unloadBlock} before it returns.
     */
    final class Cursor {
        final EntryBlock block;
        /** The next entry of the block. */
        int index;

        private int loadedCount;
        private byte[] blockArray = NO_BYTES;
        private Chunk blockChunk = head;
        private int blockRun;
        private int blockOffset;

        /** The index in its chunk of the block's first entry, and of the first after it; or {@link #UNKNOWN_INDEX}. */
        private int blockEntryIndex;

        private int entryIndex;

        /** The position of the first entry after the block. At the end of the log, {@code run} is the chunk's length. */
        private Chunk chunk = head;

        private int run;
        private int offset;
        private long time = EntryCursor.END_TIME;

        private Cursor(EntryBlock block) {
            this.block = block;
        }

        /** The time of the next entry, or {@link EntryCursor#END_TIME}. */
        long getTime() {
            return index < loadedCount ? block.times[index] : time;
        }

        /** The array to which the offsets of the block refer. */
        byte[] getArray() {
            return blockArray;
        }

        /** The size of the entries from the next one on. Requires that no block is loaded. */
        long countRemainingBytes() {
            return time == EntryCursor.END_TIME ? 0 : getTailPosition() - chunk.position - offset;
        }

        boolean isBlockConsumed() {
            return index == loadedCount;
        }

        /** Decodes the next entries below {@code toTime}. Requires one. */
        void loadBlock(long toTime) {
            block.clearEntries();
            decodeBlock(toTime);
        }

        /** Like {@link #loadBlock}, for entries that have had {@link #storeAddresses}. Their words have it instead of a hash. */
        void loadAddresses(long toTime) {
            block.clearEntries();
            block.hasAddresses = true;
            decodeBlock(toTime);
            if (block.recordCount == 0) {
                return;
            }
            int valueCount = addressCount - 1;
            if (block.valueAddresses.length < valueCount * loadedCount) {
                block.valueAddresses = new int[valueCount * EntryBlock.CAPACITY];
            }
            block.valueAddressCount = valueCount;
            byte[] addresses = blockChunk.addresses;
            for (int blockIndex = 0; blockIndex < loadedCount; blockIndex++) {
                if (!KeyWords.isInline(block.keyWords[blockIndex])) {
                    int start = findAddressOffset(blockIndex);
                    block.keyWords[blockIndex] = KeyWords.addAddress(0, Bytes.getInt(addresses, start));
                    for (int column = 0; column < valueCount; column++) {
                        block.valueAddresses[blockIndex * valueCount + column] =
                                Bytes.getInt(addresses, start + Integer.BYTES * (1 + column));
                    }
                }
            }
        }

        /** Remembers the records of the block's entry at {@code blockIndex}, unless {@code slotWord} is inline. */
        void storeAddresses(int blockIndex, long slotWord, int[] valueAddresses) {
            if (KeyWords.isInline(slotWord) || addressCount == 0) {
                return;
            }
            int start = findAddressOffset(blockIndex);
            if (start + Integer.BYTES * addressCount > blockChunk.addresses.length) {
                growAddresses(blockChunk, start + Integer.BYTES * addressCount);
            }
            Bytes.putInt(blockChunk.addresses, start, KeyWords.getAddress(slotWord));
            for (int column = 0; column < valueAddresses.length; column++) {
                Bytes.putInt(blockChunk.addresses, start + Integer.BYTES * (1 + column), valueAddresses[column]);
            }
        }

        private int findAddressOffset(int blockIndex) {
            return Integer.BYTES * addressCount * (blockEntryIndex + blockIndex);
        }

        private void decodeBlock(long toTime) {
            // The G1 write barrier of a reference store has a memory fence, which waits for all pending cache misses.
            if (blockChunk != chunk) {
                blockChunk = chunk;
                blockArray = chunk.array;
            }
            blockRun = run;
            blockOffset = offset;
            blockEntryIndex = entryIndex;
            do {
                int runEnd = chunk.getRunEnd(run);
                moveToEntry(
                        block.decodeEntries(blockArray, offset, runEnd, chunk.getRunBaseTime(run), toTime, inlinesKeys),
                        runEnd);
            } while (time < toTime && chunk == blockChunk && block.entryCount < EntryBlock.CAPACITY);
            index = 0;
            loadedCount = block.entryCount;
            if (block.recordCount > 0 && blockEntryIndex == UNKNOWN_INDEX) {
                blockEntryIndex = countEntries(blockChunk, blockOffset);
            }
            if (chunk == blockChunk && blockEntryIndex != UNKNOWN_INDEX) {
                entryIndex = blockEntryIndex + loadedCount;
            }
        }

        /** Gives up the block. Requires that its consumed entries have lower times than the others. */
        void unloadBlock() {
            if (index < loadedCount) {
                long nextTime = block.times[index];
                int nextEntryIndex = blockEntryIndex == UNKNOWN_INDEX ? UNKNOWN_INDEX : blockEntryIndex + index;
                chunk = blockChunk;
                run = blockRun;
                moveToEntry(blockOffset, chunk.getRunEnd(run));
                loadedCount = index;
                skipTo(nextTime);
                entryIndex = nextEntryIndex;
            }
        }

        /** Moves to the first entry at or after {@code targetTime}. */
        void seekTime(long targetTime) {
            moveToRun(head, 0);
            skipTo(targetTime);
        }

        /** Like {@link #seekTime}, but only forwards. Requires that no block is loaded. */
        void skipTo(long targetTime) {
            while (time < targetTime) {
                int runEnd = chunk.getRunEnd(run);
                entryIndex = UNKNOWN_INDEX;
                if (chunk.endTime <= targetTime) {
                    moveToRun(chunk, chunk.length);
                } else if (runEnd < chunk.length && chunk.getEntryTime(runEnd, runEnd + HEADER_BYTES) < targetTime) {
                    moveToRun(chunk, runEnd);
                } else {
                    moveToEntry(entry.decodeEntry(chunk.array, offset, 0), runEnd);
                }
            }
        }

        private void moveToEntry(int entryOffset, int runEnd) {
            if (entryOffset == runEnd) {
                moveToRun(chunk, runEnd);
            } else {
                offset = entryOffset;
                time = chunk.getEntryTime(run, offset);
            }
        }

        private void moveToRun(Chunk runChunk, int runOffset) {
            while (runOffset == runChunk.length && runChunk.next != null) {
                runChunk = runChunk.next;
                runOffset = 0;
            }
            if (chunk != runChunk) {
                chunk = runChunk;
            }
            entryIndex = runOffset == 0 ? 0 : entryIndex;
            run = runOffset;
            offset = run + HEADER_BYTES;
            time = run == chunk.length ? EntryCursor.END_TIME : chunk.getEntryTime(run, offset);
        }
    }

    private final MemoryAccount memory;
    private final boolean inlinesKeys;

    /** For each entry: that of its key's record, and those of its values. It is 0 if the log stores none. */
    private final int addressCount;

    private final StateEntry entry = new StateEntry();
    private final List<Cursor> cursors = new ArrayList<>();

    /** Only the head may be empty. It then has no array. */
    private Chunk head = new Chunk(NO_BYTES, 0, 0);

    private Chunk tail = head;
    private long endTime = Long.MIN_VALUE;

    /** With {@code inlinesKeys}, short keys get inline {@link KeyWords}. Without it, all entries are tuples. */
    WindowLog(boolean inlinesKeys, MemoryAccount memory) {
        this(inlinesKeys, 0, memory);
    }

    WindowLog(boolean inlinesKeys, int addressCount, MemoryAccount memory) {
        this.addressCount = addressCount;
        this.inlinesKeys = inlinesKeys;
        this.memory = memory;
    }

    /** Returns a cursor at the first entry. It lives as long as the log. */
    Cursor createCursor(EntryBlock block) {
        Cursor cursor = new Cursor(block);
        cursor.moveToRun(head, 0);
        cursors.add(cursor);
        return cursor;
    }

    /** Above the time of every entry that was appended and not truncated. */
    long getEndTime() {
        return endTime;
    }

    long getByteCount() {
        return getTailPosition() - head.position;
    }

    /** The time before which a release leaves at most about {@code byteCount} bytes. Requires an entry. */
    long findTimeOfTail(long byteCount) {
        Chunk chunk = head;
        while (chunk.next != null && getTailPosition() - chunk.next.position > byteCount) {
            chunk = chunk.next;
        }
        return chunk.endTime;
    }

    private long getTailPosition() {
        return tail.position + tail.length;
    }

    /** Copies the entries from {@code offset} up to {@code limit}, whose times are below {@code entriesEndTime}. */
    void appendEntries(byte[] array, int offset, int limit, long baseTime, long entriesEndTime) {
        while (offset < limit) {
            int freeBytes = baseTime - tail.baseTime == (int) (baseTime - tail.baseTime) ? tail.getFreeBytes() : 0;
            int runLimit = limit - offset <= freeBytes ? limit : findSplitOffset(array, offset, freeBytes, baseTime);
            if (runLimit == offset) {
                appendChunk(entry.decodeEntry(array, offset, baseTime) - offset, limit - offset, baseTime);
                continue;
            }
            Bytes.putInt(tail.array, tail.length, (int) (baseTime - tail.baseTime));
            Bytes.putInt(tail.array, tail.length + LENGTH_OFFSET, runLimit - offset);
            System.arraycopy(array, offset, tail.array, tail.length + HEADER_BYTES, runLimit - offset);
            tail.length += HEADER_BYTES + runLimit - offset;
            tail.endTime = runLimit == limit ? entriesEndTime : entry.getTime() + 1;
            offset = runLimit;
        }
        endTime = entriesEndTime;
        for (int index = 0; index < cursors.size(); index++) {
            Cursor cursor = cursors.get(index);
            if (cursor.time == EntryCursor.END_TIME) {
                cursor.moveToRun(cursor.chunk, cursor.run);
            }
        }
    }

    /** Returns the offset of the first entry that does not fit into {@code freeBytes}, and leaves it in {@link #entry}. */
    private int findSplitOffset(byte[] array, int offset, int freeBytes, long baseTime) {
        int splitOffset = offset;
        for (int end = offset; end - offset <= freeBytes; end = entry.decodeEntry(array, end, baseTime)) {
            splitOffset = end;
        }
        return splitOffset;
    }

    private void appendChunk(int minBytes, int remainingBytes, long baseTime) {
        // A chunk of at most a sixteenth of the log bounds the unused space in the first and last chunks.
        long preferredBytes = Math.max(MIN_CHUNK_BYTES, (getTailPosition() - head.position + remainingBytes) / 32);
        int chunkBytes = (int)
                Math.max(minBytes + HEADER_BYTES + EntryBlock.PADDING_BYTES, Math.min(MAX_CHUNK_BYTES, preferredBytes));
        tail.next = new Chunk(memory.acquireBuffer(chunkBytes), baseTime, getTailPosition());
        memory.addBytes(CHUNK_OVERHEAD_BYTES);
        tail = tail.next;
        head = head.length == 0 ? tail : head;
    }

    /** Frees the chunks whose entries are all below {@code time}. A cursor in them moves to the first other entry. */
    void releaseBefore(long time) {
        if (head.length == 0 || head.endTime > time) {
            return;
        }
        Chunk chunk = head;
        for (; chunk != null && chunk.endTime <= time; chunk = chunk.next) {
            freeChunk(chunk);
        }
        if (chunk == null) {
            tail = new Chunk(NO_BYTES, 0, getTailPosition());
        }
        head = chunk == null ? tail : chunk;
        for (Cursor cursor : cursors) {
            if (cursor.chunk.position < head.position) {
                cursor.moveToRun(head, 0);
            }
            cursor.blockChunk = cursor.chunk;
            cursor.blockArray = cursor.chunk.array;
        }
    }

    /** Removes the entries at or after {@code time}. Every cursor must then be positioned again. */
    void truncateFrom(long time) {
        endTime = Math.min(endTime, time);
        Cursor cut = new Cursor(cursors.get(0).block);
        cut.seekTime(time);
        if (cut.time != EntryCursor.END_TIME) {
            int keptBytes = cut.offset - cut.run - HEADER_BYTES;
            Bytes.putInt(cut.chunk.array, cut.run + LENGTH_OFFSET, keptBytes);
            cut.chunk.length = keptBytes == 0 ? cut.run : cut.offset;
            Chunk removed = cut.chunk.length == 0 ? cut.chunk : cut.chunk.next;
            for (Chunk chunk = removed; chunk != null; chunk = chunk.next) {
                freeChunk(chunk);
            }
            if (removed == head) {
                head = new Chunk(NO_BYTES, 0, head.position);
            }
            tail = head;
            while (tail.next != removed && tail.next != null) {
                tail = tail.next;
            }
            tail.next = null;
        }
        tail.endTime = Math.min(tail.endTime, time);
    }

    /** The number of the chunk's entries before {@code endOffset}. */
    private int countEntries(Chunk chunk, int endOffset) {
        int count = 0;
        for (int run = 0; run < endOffset; run = chunk.getRunEnd(run)) {
            int end = Math.min(endOffset, chunk.getRunEnd(run));
            for (int offset = run + HEADER_BYTES; offset < end; offset = entry.decodeEntry(chunk.array, offset, 0)) {
                count++;
            }
        }
        return count;
    }

    private void growAddresses(Chunk chunk, int minBytes) {
        byte[] larger = memory.acquireBuffer(Math.max(minBytes, chunk.array.length / MAX_BYTES_PER_ADDRESS_BYTE));
        System.arraycopy(chunk.addresses, 0, larger, 0, chunk.addresses.length);
        freeAddresses(chunk);
        chunk.addresses = larger;
    }

    private void freeAddresses(Chunk chunk) {
        if (chunk.addresses.length > 0) {
            memory.recycleBuffer(chunk.addresses);
        }
    }

    private void freeChunk(Chunk chunk) {
        freeAddresses(chunk);
        memory.addBytes(-CHUNK_OVERHEAD_BYTES);
        memory.recycleBuffer(chunk.array);
    }
}
