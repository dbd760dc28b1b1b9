package dev.gangway.peers;

import java.util.function.Consumer;

/**
 * The sliding counts of one partition, at a constant cost per event. The log holds the (key, slide) pairs of the closed
 * slides in time order. A pair is added to the counts of its key when its slide closes, and subtracted when it leaves
 * each window.
 *
 * <p>The counts are in a hash table with linear probing and two longs per slot: the key, then ROW_DUE | count10s << 32
 * | count60s. The second long of an empty slot is 0.
 */
final class WindowCounts extends PartitionState {
    private static final long ROW_DUE = Long.MIN_VALUE;
    private static final long SHORT_WINDOW_UNIT = 1L << 32;

    private final SlideQueue openSlides = new SlideQueue();
    private long[] slots = new long[1 << 16];
    private int keyCount;
    /** The log index of the oldest pair that count10s includes. */
    private long shortWindowIndex;
    /** Every window that ends before this time is closed. */
    private long minOpenWindowEnd;

    WindowCounts(int partition, StateLog log) {
        super(partition, log);
    }

    /** Returns false, and adds nothing, if the slide is closed. */
    boolean addCount(long key, long slide) {
        if (PartialCount.getSlideEnd(slide) < minOpenWindowEnd) {
            return false;
        }
        openSlides.addEntry(key, slide);
        return true;
    }

    /** Emits the rows of the oldest open slide. Returns false if no open slide ends at or before {@code watermark}. */
    boolean closeNextSlide(long watermark, Consumer<CountRow> output) {
        long windowEnd = openSlides.getOldestSlideEnd();
        if (windowEnd > watermark) {
            return false;
        }
        advanceWindows(windowEnd);
        long firstLogIndex = log.getEndIndex();
        for (; openSlides.getOldestSlideEnd() == windowEnd; openSlides.removeOldestEntry()) {
            log.appendEntry(openSlides.getOldestKey(), openSlides.getOldestSlide());
            incrementCounts(log.getEndIndex() - 1, ROW_DUE);
        }
        for (long logIndex = firstLogIndex; logIndex < log.getEndIndex(); logIndex++) {
            int index = findSlot(log.getFirst(logIndex));
            if ((slots[index + 1] & ROW_DUE) != 0) {
                long counts = slots[index + 1] &= ~ROW_DUE;
                output.accept(new CountRow(slots[index], windowEnd, counts >>> 32, (int) counts));
            }
        }
        return true;
    }

    /** Subtracts the slides that the windows ending at {@code windowEnd} do not contain. */
    void advanceWindows(long windowEnd) {
        minOpenWindowEnd = Math.max(minOpenWindowEnd, windowEnd);
        for (; isExpired(shortWindowIndex, windowEnd - JobDefinition.SHORT_WINDOW_MS); shortWindowIndex++) {
            decrementCount(shortWindowIndex, SHORT_WINDOW_UNIT);
        }
        for (; isExpired(log.getStartIndex(), windowEnd - JobDefinition.LONG_WINDOW_MS); log.removeOldestEntry()) {
            decrementCount(log.getStartIndex(), 1);
        }
    }

    @Override
    long[] saveMetadata() {
        long[] metadata = openSlides.copyEntries(1);
        metadata[metadata.length - 1] = minOpenWindowEnd;
        return metadata;
    }

    @Override
    void restoreState(long[] metadata) {
        for (int index = 0; index + 1 < metadata.length; index += 2) {
            openSlides.addEntry(metadata[index], metadata[index + 1]);
        }
        shortWindowIndex = log.getStartIndex();
        for (long logIndex = log.getStartIndex(); logIndex < log.getEndIndex(); logIndex++) {
            incrementCounts(logIndex, 0);
        }
        advanceWindows(metadata[metadata.length - 1]);
    }

    private boolean isExpired(long logIndex, long windowStart) {
        return logIndex < log.getEndIndex() && PartialCount.getSlideEnd(log.getSecond(logIndex)) <= windowStart;
    }

    private void incrementCounts(long logIndex, long flags) {
        long key = log.getFirst(logIndex);
        int index = findSlot(key);
        keyCount += slots[index + 1] == 0 ? 1 : 0;
        slots[index] = key;
        slots[index + 1] += PartialCount.getEventCount(log.getSecond(logIndex)) * (SHORT_WINDOW_UNIT + 1);
        slots[index + 1] |= flags;
        // The load factor limit, 0.5 to 0.75, depends on the partition, so that partitions resize at different times.
        if (keyCount > (long) slots.length * (64 + partition % 32) / 256) {
            doubleCapacity();
        }
    }

    private void decrementCount(long logIndex, long unit) {
        int index = findSlot(log.getFirst(logIndex));
        slots[index + 1] -= PartialCount.getEventCount(log.getSecond(logIndex)) * unit;
        if (slots[index + 1] == 0) {
            removeSlot(index);
        }
    }

    /** Returns the index of the slot that holds {@code key}, or of the empty slot where it belongs. */
    private int findSlot(long key) {
        int mask = slots.length - 1;
        int index = computeHash(key) & mask;
        while (slots[index + 1] != 0 && slots[index] != key) {
            index = index + 2 & mask;
        }
        return index;
    }

    /** Backward-shift deletion. */
    private void removeSlot(int slotIndex) {
        int mask = slots.length - 1;
        int freeIndex = slotIndex;
        for (int index = freeIndex + 2 & mask; slots[index + 1] != 0; index = index + 2 & mask) {
            if ((index - computeHash(slots[index]) & mask) >= (index - freeIndex & mask)) {
                slots[freeIndex] = slots[index];
                slots[freeIndex + 1] = slots[index + 1];
                freeIndex = index;
            }
        }
        slots[freeIndex + 1] = 0;
        keyCount--;
    }

    private void doubleCapacity() {
        long[] previousSlots = slots;
        slots = new long[2 * previousSlots.length];
        for (int previousIndex = 0; previousIndex < previousSlots.length; previousIndex += 2) {
            if (previousSlots[previousIndex + 1] != 0) {
                int index = findSlot(previousSlots[previousIndex]);
                slots[index] = previousSlots[previousIndex];
                slots[index + 1] = previousSlots[previousIndex + 1];
            }
        }
    }

    /** Returns an even number. */
    private static int computeHash(long key) {
        long product = key * 0xC2B2AE3D27D4EB4FL;
        return (int) ((product ^ product >>> 32) * 0xD6E8FEB86659FD93L >>> 32) << 1;
    }
}
