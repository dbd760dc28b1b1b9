package dev.gangway.log.fault;

import static dev.gangway.protocol.log.ProducerIntervals.LONG_GAP_MS;

import dev.gangway.log.storage.Buffers;
import io.netty.buffer.ByteBuf;

/**
 * One producer's last append and {@linkplain ProducerMonitor run} in each partition of a shard. Its size follows the partitions that the
 * producer has appended to recently.
 *
 * <p>Layout: two longs for each slot: the append time, and the partition's index plus one (24 bits) with the run's return
 * count (8) and bytes (32). An empty slot is zero. With a slot for each partition the index is the slot, and otherwise the
 * slots form a hash table with linear probing, of which at most half is used.
 */
final class PartitionRuns {
    /** A slot without an append for this long acts as an empty one. */
    private static final long EXPIRY_MS = ProducerMonitor.KNOWN_PRODUCER_GRACE_MS;

    /** Twice the largest batch. */
    private static final int MAX_STICKY_RUN_BYTES = 2 << 20;
    /** Above the requests that are in flight while a sticky partitioner moves on. */
    private static final int MAX_STICKY_RETURN_COUNT = 16;

    private static final int MIN_SLOT_COUNT = 2;
    private static final int KEY_SHIFT = 40;

    private final int partitionCount;
    private long[] slots;
    private int usedSlotCount;
    private int lastPartitionIndex;

    /** The slot that ended the last search for an old append. It usually ends the next one too. */
    private int staleSlot;

    PartitionRuns(int partitionCount) {
        this.partitionCount = partitionCount;
        slots = new long[2 * Math.min(partitionCount, MIN_SLOT_COUNT)];
    }

    /** 0 if the producer has not appended to the partition recently. */
    long getAppendTimeMs(int partitionIndex) {
        return slots[2 * findSlot(partitionIndex)];
    }

    /** Whether an append to the partition at {@code timeMs} would enlarge the table. */
    boolean needsGrowth(int partitionIndex, long timeMs) {
        return lacksSlot(partitionIndex) && chooseSlotCount(timeMs) > getSlotCount();
    }

    /** Records an append, and returns whether the producer is dedicated to the partition. */
    boolean extendRun(int partitionIndex, int batchBytes, long timeMs) {
        if (lacksSlot(partitionIndex)) {
            rebuildSlots(timeMs);
        }
        int start = 2 * findSlot(partitionIndex);
        usedSlotCount += slots[start + 1] == 0 ? 1 : 0;
        int runBytes = (int) slots[start + 1];
        // The appends of the run that followed one to another partition.
        int returnCount = (byte) (slots[start + 1] >>> Integer.SIZE);
        // Bytes take long to accumulate, so a dedicated producer keeps them through a pause.
        if (timeMs - slots[start] > (runBytes > MAX_STICKY_RUN_BYTES ? EXPIRY_MS : LONG_GAP_MS)) {
            runBytes = 0;
            returnCount = 0;
        }
        boolean dedicated = runBytes > MAX_STICKY_RUN_BYTES || returnCount > MAX_STICKY_RETURN_COUNT;
        if (runBytes <= MAX_STICKY_RUN_BYTES) {
            runBytes += batchBytes;
        }
        if (!dedicated && partitionIndex != lastPartitionIndex) {
            returnCount++;
        }
        lastPartitionIndex = partitionIndex;
        slots[start] = timeMs;
        slots[start + 1] = (partitionIndex + 1L) << KEY_SHIFT | (long) returnCount << Integer.SIZE | runBytes;
        return dedicated;
    }

    /** The oldest of the partitions' last appends if none is before {@code minTimeMs}, and otherwise a time before that. */
    long findOldestAppendMs(long minTimeMs) {
        if (getSlotCount() < partitionCount) {
            return 0;
        }
        long oldestMs = Long.MAX_VALUE;
        for (int count = 0; count < partitionCount; count++) {
            oldestMs = Math.min(oldestMs, slots[2 * staleSlot]);
            if (oldestMs < minTimeMs) {
                break;
            }
            staleSlot = staleSlot + 1 == partitionCount ? 0 : staleSlot + 1;
        }
        return oldestMs;
    }

    void writeState(ByteBuf output) {
        Buffers.writeLongs(output, slots);
        output.writeInt(usedSlotCount).writeInt(lastPartitionIndex);
    }

    void readState(ByteBuf input) {
        slots = Buffers.readLongs(input);
        usedSlotCount = input.readInt();
        lastPartitionIndex = input.readInt();
    }

    long getSlotBytes() {
        return (long) Long.BYTES * slots.length;
    }

    private int getSlotCount() {
        return slots.length / 2;
    }

    private boolean lacksSlot(int partitionIndex) {
        return getSlotCount() < partitionCount
                && 2 * usedSlotCount >= getSlotCount()
                && slots[2 * findSlot(partitionIndex) + 1] == 0;
    }

    /** The partition's slot, or the empty one that it would get. */
    private int findSlot(int partitionIndex) {
        if (getSlotCount() == partitionCount) {
            return partitionIndex;
        }
        int mask = getSlotCount() - 1;
        int slot = (partitionIndex * 0x9E3779B9) >>> Integer.numberOfLeadingZeros(mask);
        while (slots[2 * slot + 1] != 0 && slots[2 * slot + 1] >>> KEY_SHIFT != partitionIndex + 1) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private static boolean isLive(long[] table, int start, long timeMs) {
        return table[start + 1] != 0 && timeMs - table[start] <= EXPIRY_MS;
    }

    /** At most a third is used afterwards, so the rebuilds take constant time for each append. */
    private int chooseSlotCount(long timeMs) {
        int liveCount = 0;
        for (int start = 0; start < slots.length; start += 2) {
            liveCount += isLive(slots, start, timeMs) ? 1 : 0;
        }
        return Math.min(partitionCount, Math.max(MIN_SLOT_COUNT, Integer.highestOneBit(6 * liveCount)));
    }

    private void rebuildSlots(long timeMs) {
        long[] oldSlots = slots;
        slots = new long[2 * chooseSlotCount(timeMs)];
        usedSlotCount = 0;
        for (int oldStart = 0; oldStart < oldSlots.length; oldStart += 2) {
            if (isLive(oldSlots, oldStart, timeMs)) {
                int start = 2 * findSlot((int) (oldSlots[oldStart + 1] >>> KEY_SHIFT) - 1);
                System.arraycopy(oldSlots, oldStart, slots, start, 2);
                usedSlotCount++;
            }
        }
    }
}
