package dev.gangway.operators.window;

import dev.gangway.operators.format.FieldValue;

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
            long count = pairs.addCount((int) value, sizeIndex, factor);
            words[offset + sizeIndex] += (count > 0 ? 1 : 0) - (count - factor > 0 ? 1 : 0);
        }
    }

    @Override
    public void readResult(long[] words, int offset, int sizeIndex, long windowStart, FieldValue result) {
        result.setNumber(words[offset + sizeIndex], 0);
    }
}
