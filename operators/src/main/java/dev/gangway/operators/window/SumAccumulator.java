package dev.gangway.operators.window;

import dev.gangway.operators.format.encoder.RowResults;

/** A sum or a filtered count: 128 bits for each size, low word first. An overflow would need 2^64 events in one window. */
record SumAccumulator(int sizeCount) implements Accumulator {
    @Override
    public int getWordCount() {
        return 2 * sizeCount;
    }

    @Override
    public void addValue(long[] words, int offset, int sizeIndex, long value, long factor) {
        int index = offset + 2 * sizeIndex;
        long low = words[index] + value * factor;
        words[index + 1] += Math.multiplyHigh(value, factor) + (Long.compareUnsigned(low, words[index]) < 0 ? 1 : 0);
        words[index] = low;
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
            results.lowWords[firstResult + sizeIndex] = words[offset + 2 * sizeIndex];
            results.highWords[firstResult + sizeIndex] = words[offset + 2 * sizeIndex + 1];
        }
    }
}
