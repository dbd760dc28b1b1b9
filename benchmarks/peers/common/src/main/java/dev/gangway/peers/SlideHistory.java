package dev.gangway.peers;

import java.util.Arrays;

/**
 * The window state of one key: an immutable sorted array with one element per non-empty slide. An element holds the
 * slide's end in its upper 42 bits and the slide's event count in its lower 22 bits.
 */
public final class SlideHistory {
    private static final int COUNT_BITS = 22;
    private static final long COUNT_MASK = (1L << COUNT_BITS) - 1;
    private static final long[] EMPTY = {};

    private SlideHistory() {}

    /**
     * Returns a copy of {@code history} (null if empty) with {@code count} added at {@code windowEnd}, and without the
     * slides that no window ending after {@code emittedWindowEnd} contains.
     */
    public static long[] addCount(long[] history, long windowEnd, int count, long emittedWindowEnd) {
        long[] slides = history == null ? EMPTY : history;
        int startIndex = 0;
        while (startIndex < slides.length
                && getSlideEnd(slides[startIndex]) + JobDefinition.LONG_WINDOW_MS <= emittedWindowEnd) {
            startIndex++;
        }
        int insertIndex = slides.length;
        while (insertIndex > startIndex && getSlideEnd(slides[insertIndex - 1]) > windowEnd) {
            insertIndex--;
        }
        if (insertIndex > startIndex && getSlideEnd(slides[insertIndex - 1]) == windowEnd) {
            long[] result = Arrays.copyOfRange(slides, startIndex, slides.length);
            result[insertIndex - 1 - startIndex] += count;
            return result;
        }
        long[] result = Arrays.copyOfRange(slides, startIndex, slides.length + 1);
        result[insertIndex - startIndex] = windowEnd << COUNT_BITS | count;
        System.arraycopy(slides, insertIndex, result, insertIndex - startIndex + 1, slides.length - insertIndex);
        return result;
    }

    public static CountRow computeRow(long key, long[] history, long windowEnd) {
        long count10s = 0;
        long count60s = 0;
        for (long slide : history) {
            long age = windowEnd - getSlideEnd(slide);
            if (age >= 0 && age < JobDefinition.LONG_WINDOW_MS) {
                count60s += slide & COUNT_MASK;
                count10s += age < JobDefinition.SHORT_WINDOW_MS ? slide & COUNT_MASK : 0;
            }
        }
        return new CountRow(key, windowEnd, count10s, count60s);
    }

    public static long getSlideEnd(long slide) {
        return slide >>> COUNT_BITS;
    }
}
