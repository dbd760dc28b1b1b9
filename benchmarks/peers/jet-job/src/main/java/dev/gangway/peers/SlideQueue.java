package dev.gangway.peers;

import java.util.Arrays;

/** A binary min-heap of the (key, slide) pairs of {@link PartialCount}, ordered by the end of the slide. */
final class SlideQueue {
    private long[] entries = new long[1024];
    private int entryCount;

    /** Returns Long.MAX_VALUE if the queue is empty. */
    long getOldestSlideEnd() {
        return entryCount == 0 ? Long.MAX_VALUE : getSlideEnd(0);
    }

    long getOldestKey() {
        return entries[0];
    }

    long getOldestSlide() {
        return entries[1];
    }

    void addEntry(long key, long slide) {
        if (2 * entryCount == entries.length) {
            entries = Arrays.copyOf(entries, 2 * entries.length);
        }
        int index = entryCount++;
        for (; index > 0 && getSlideEnd((index - 1) / 2) > PartialCount.getSlideEnd(slide); index = (index - 1) / 2) {
            moveEntry((index - 1) / 2, index);
        }
        entries[2 * index] = key;
        entries[2 * index + 1] = slide;
    }

    void removeOldestEntry() {
        long lastSlideEnd = getSlideEnd(--entryCount);
        int index = 0;
        for (int child = 1; child < entryCount; child = 2 * index + 1) {
            if (child + 1 < entryCount && getSlideEnd(child + 1) < getSlideEnd(child)) {
                child++;
            }
            if (getSlideEnd(child) >= lastSlideEnd) {
                break;
            }
            moveEntry(child, index);
            index = child;
        }
        moveEntry(entryCount, index);
    }

    /** Returns the pairs followed by {@code suffixLength} elements, which the caller may overwrite. */
    long[] copyEntries(int suffixLength) {
        return Arrays.copyOf(entries, 2 * entryCount + suffixLength);
    }

    private long getSlideEnd(int index) {
        return PartialCount.getSlideEnd(entries[2 * index + 1]);
    }

    private void moveEntry(int fromIndex, int toIndex) {
        entries[2 * toIndex] = entries[2 * fromIndex];
        entries[2 * toIndex + 1] = entries[2 * fromIndex + 1];
    }
}
