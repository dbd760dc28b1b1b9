package dev.gangway.operators.window;

import dev.gangway.operators.format.RowResults;

/**
 * An exact distinct count. Each pair of a key and a value has a record in {@code pairs} with its count for each size. An
 * entry's value is the address of that record, or {@link #NO_PAIR}.
 */
record DistinctAccumulator(int sizeCount, CountRecords pairs) implements Accumulator {
    static final int NO_PAIR = -1;

    @Override
    public int getWordCount() {
        return sizeCount;
    }

    @Override
    public void addValue(long[] words, int offset, int sizeIndex, long value, long factor) {
        if (value != NO_PAIR) {
            // A count is negative for a moment if an entry expires in the same step that adds it.
            // The sign bits stand for count > 0 after and before. A branch on them would be unpredictable.
            long count = pairs.addCount((int) value, sizeIndex, factor);
            words[offset + sizeIndex] += (-count >>> (Long.SIZE - 1)) - ((factor - count) >>> (Long.SIZE - 1));
        }
    }

    @Override
    public void addToAllSizes(long[] words, int offset, long value) {
        for (int sizeIndex = 0; sizeIndex < sizeCount; sizeIndex++) {
            addValue(words, offset, sizeIndex, value, 1);
        }
    }

    @Override
    public void readResults(long[] words, int offset, long windowEnd, RowResults results, int firstResult) {
        for (int sizeIndex = 0; sizeIndex < sizeCount; sizeIndex++) {
            results.lowWords[firstResult + sizeIndex] = words[offset + sizeIndex];
        }
    }
}
