package dev.gangway.peers;

import java.util.ArrayDeque;
import java.util.stream.LongStream;

/**
 * The event ids of one partition. The log holds (idHigh, idLow) in arrival order. The index is a hash table with linear
 * probing: a slot holds a non-zero 32-bit hash and the lower 32 bits of the log index, or 0 if it is empty. Ids are
 * compared in full, and expire in groups of {@value #EXPIRY_GROUP_MS} ms.
 */
final class EventIdSet extends PartitionState {
    private static final long EXPIRY_GROUP_MS = 500;

    /** Every id before {@code endIndex} has an event time before {@code endTime}. */
    private record ExpiryGroup(long endIndex, long endTime) {}

    private final ArrayDeque<ExpiryGroup> closedGroups = new ArrayDeque<>();
    private long openGroupEndTime;
    private long[] slots = new long[1 << 16];

    EventIdSet(int partition, StateLog log) {
        super(partition, log);
    }

    boolean containsId(long idHigh, long idLow) {
        int hash = computeHash(idHigh, idLow);
        int mask = slots.length - 1;
        for (int index = hash & mask; slots[index] != 0; index = index + 1 & mask) {
            if (getHash(slots[index]) == hash) {
                long logIndex = log.getStartIndex() + ((int) slots[index] - (int) log.getStartIndex());
                if (log.getFirst(logIndex) == idHigh && log.getSecond(logIndex) == idLow) {
                    return true;
                }
            }
        }
        return false;
    }

    /** The id must not be in the set. */
    void addId(long idHigh, long idLow, long eventTime) {
        if (eventTime >= openGroupEndTime) {
            closedGroups.add(new ExpiryGroup(log.getEndIndex(), openGroupEndTime));
            openGroupEndTime = JobDefinition.computeWindowEnd(eventTime, EXPIRY_GROUP_MS);
        }
        log.appendEntry(idHigh, idLow);
        ensureCapacity();
        insertSlot(createSlot(log.getEndIndex() - 1));
    }

    void removeIdsBefore(long eventTime) {
        while (!closedGroups.isEmpty() && closedGroups.peek().endTime() <= eventTime) {
            for (long endIndex = closedGroups.remove().endIndex(); log.getStartIndex() < endIndex; ) {
                removeSlot(createSlot(log.getStartIndex()));
                log.removeOldestEntry();
            }
        }
    }

    @Override
    long[] saveMetadata() {
        LongStream.Builder metadata = LongStream.builder().add(openGroupEndTime);
        closedGroups.forEach(group -> metadata.add(group.endIndex()).add(group.endTime()));
        return metadata.build().toArray();
    }

    @Override
    void restoreState(long[] metadata) {
        openGroupEndTime = metadata[0];
        for (int index = 1; index < metadata.length; index += 2) {
            closedGroups.add(new ExpiryGroup(metadata[index], metadata[index + 1]));
        }
        ensureCapacity();
        for (long logIndex = log.getStartIndex(); logIndex < log.getEndIndex(); logIndex++) {
            insertSlot(createSlot(logIndex));
        }
    }

    /**
     * Keeps the load factor below a limit between 0.5 and 0.75. The limit depends on the partition, so that the
     * partitions do not all resize at the same time.
     */
    private void ensureCapacity() {
        int capacity = slots.length;
        while (log.getEndIndex() - log.getStartIndex() > (long) capacity * (64 + partition % 32) / 128) {
            capacity *= 2;
        }
        if (capacity > slots.length) {
            long[] previousSlots = slots;
            slots = new long[capacity];
            for (long slot : previousSlots) {
                if (slot != 0) {
                    insertSlot(slot);
                }
            }
        }
    }

    private void insertSlot(long slot) {
        int mask = slots.length - 1;
        int index = getHash(slot) & mask;
        while (slots[index] != 0) {
            index = index + 1 & mask;
        }
        slots[index] = slot;
    }

    /** Backward-shift deletion. */
    private void removeSlot(long slot) {
        int mask = slots.length - 1;
        int freeIndex = getHash(slot) & mask;
        while (slots[freeIndex] != slot) {
            freeIndex = freeIndex + 1 & mask;
        }
        for (int index = freeIndex + 1 & mask; slots[index] != 0; index = index + 1 & mask) {
            if ((index - getHash(slots[index]) & mask) >= (index - freeIndex & mask)) {
                slots[freeIndex] = slots[index];
                freeIndex = index;
            }
        }
        slots[freeIndex] = 0;
    }

    private long createSlot(long logIndex) {
        return (long) computeHash(log.getFirst(logIndex), log.getSecond(logIndex)) << 32 | logIndex & 0xFFFFFFFFL;
    }

    private static int getHash(long slot) {
        return (int) (slot >>> 32);
    }

    private static int computeHash(long idHigh, long idLow) {
        return (int) ((idHigh * 0xC2B2AE3D27D4EB4FL + idLow) * 0xD6E8FEB86659FD93L >>> 32) | Integer.MIN_VALUE;
    }
}
