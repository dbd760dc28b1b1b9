package dev.gangway.operators.window;

import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.encoder.RowResults;

/** A sum or a filtered count: 128 bits for each size, low word first. An overflow would need 2^64 events in one window. */
record SumAccumulator(int sizeCount) implements Accumulator {
    @Override
    public int getWordCount() {
        return 2 * sizeCount;
    }

    @Override
    public boolean isAdditive() {
        return true;
    }

    @Override
    public void applyValue(long[] words, int offset, byte[] array, int valueOffset, Change change) {
        long value = Bytes.getLong(array, valueOffset);
        long low = value * change.factor;
        long high = Math.multiplyHigh(value, change.factor);
        for (int mask = change.sizeMask, index = offset; mask != 0; mask >>>= 1, index += 2) {
            if ((mask & 1) != 0) {
                long sum = words[index] + low;
                long carry = ((words[index] & low) | ((words[index] | low) & ~sum)) >>> (Long.SIZE - 1);
                words[index] = sum;
                words[index + 1] += high + carry;
            }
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
