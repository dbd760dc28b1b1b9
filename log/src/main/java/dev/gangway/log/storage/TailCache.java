package dev.gangway.log.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;

/** The newest entries of a shard's log, consecutive and in a ring buffer. */
final class TailCache {
    /** Approximate heap and allocator cost of one entry, so that small entries cannot exceed the limit. */
    private static final int ENTRY_OVERHEAD_BYTES = 160;

    private ByteBuf[] entries = new ByteBuf[64];
    private long[] positions = new long[64];
    private int head;
    private int entryCount;
    private long sizeBytes;

    /** Takes ownership of {@code entry}. */
    void add(ByteBuf entry, long position) {
        if (entryCount == entries.length) {
            growRing();
        }
        int slot = toSlot(entryCount++);
        entries[slot] = entry;
        positions[slot] = position;
        sizeBytes += entry.readableBytes() + ENTRY_OVERHEAD_BYTES;
    }

    private void growRing() {
        ByteBuf[] grownEntries = new ByteBuf[entryCount * 2];
        long[] grownPositions = new long[entryCount * 2];
        for (int index = 0; index < entryCount; index++) {
            grownEntries[index] = entries[toSlot(index)];
            grownPositions[index] = positions[toSlot(index)];
        }
        entries = grownEntries;
        positions = grownPositions;
        head = 0;
    }

    /** Releases the oldest entries that start before {@code limitPosition} until at most {@code maxBytes} remain. */
    void evict(long limitPosition, long maxBytes) {
        while (entryCount > 0 && sizeBytes > maxBytes && positions[head] < limitPosition) {
            sizeBytes -= entries[head].readableBytes() + ENTRY_OVERHEAD_BYTES;
            entries[head].release();
            entries[head] = Unpooled.EMPTY_BUFFER;
            head = toSlot(1);
            entryCount--;
        }
    }

    boolean contains(long position) {
        return entryCount > 0 && position >= positions[head];
    }

    /** Retained views of the entries that start in [position, limit); empty if no entry starts at {@code position}. */
    List<ByteBuf> retainEntries(long position, long limit) {
        List<ByteBuf> result = new ArrayList<>();
        int index = findIndex(position);
        if (positions[toSlot(index)] == position) {
            for (; index < entryCount && positions[toSlot(index)] < limit; index++) {
                result.add(entries[toSlot(index)].retainedSlice());
            }
        }
        return result;
    }

    /** Copies a range that lies within one entry. */
    void copyRange(long position, int length, ByteBuf output) {
        int slot = toSlot(findIndex(position));
        output.writeBytes(entries[slot], (int) (position - positions[slot]), length);
    }

    private int findIndex(long position) {
        int low = 0;
        int high = entryCount - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (positions[toSlot(middle)] <= position) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private int toSlot(int index) {
        return (head + index) & (entries.length - 1);
    }
}
