package dev.gangway.operators.source;

import java.util.Arrays;

/** Between 8 and 16 evenly spaced elements of a sequence of effective times, or all of a shorter one. */
final class TimeSample {
    private static final int CAPACITY = 16;

    private final long[] times = new long[CAPACITY];
    private int size;
    private long stride = 1;
    private long addedCount;

    void addTime(long time) {
        if ((addedCount++ & (stride - 1)) != 0) {
            return;
        }
        if (size == CAPACITY) {
            size /= 2;
            stride *= 2;
            for (int index = 0; index < size; index++) {
                times[index] = times[2 * index];
            }
        }
        times[size++] = time;
    }

    /**
     * The time below which an element is an outlier: one interquartile range below the first quartile. That is below all
     * of an evenly spread sequence. Requires an element.
     */
    long findOutlierLimit() {
        long[] sorted = Arrays.copyOf(times, size);
        Arrays.sort(sorted);
        long firstQuartile = sorted[size / 4];
        return firstQuartile - (sorted[3 * size / 4] - firstQuartile);
    }
}
