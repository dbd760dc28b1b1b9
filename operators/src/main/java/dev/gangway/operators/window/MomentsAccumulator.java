package dev.gangway.operators.window;

import dev.gangway.operators.format.encoder.Moments;
import dev.gangway.operators.format.encoder.RowResults;
import dev.gangway.operators.format.value.Key;

/** An average or a standard deviation: the {@link Moments} of each size. An overflow would need 2^63 events in one window. */
final class MomentsAccumulator implements Accumulator {
    private final Key value = new Key();
    private final int sizeCount;
    private final boolean isDeviation;
    private final int sizeWordCount;

    MomentsAccumulator(int sizeCount, boolean isDeviation) {
        this.sizeCount = sizeCount;
        this.isDeviation = isDeviation;
        sizeWordCount = isDeviation ? Moments.WORD_COUNT : Moments.SQUARES_WORD;
    }

    @Override
    public int getWordCount() {
        return sizeWordCount * sizeCount;
    }

    @Override
    public boolean isAdditive() {
        return true;
    }

    @Override
    public void applyValue(long[] words, int offset, byte[] array, int valueOffset, Change change) {
        if (Key.isMissing(array, valueOffset)) {
            return;
        }
        long number = value.setEncoded(array, valueOffset).getLong();
        long count = change.eventCount;
        long lowSquare = number * number;
        // Read as signed, the lower word is 2^64 too small if its top bit is set.
        long highSquare = Math.multiplyHigh(number, number) + (lowSquare >>> (Long.SIZE - 1));
        for (int mask = change.sizeMask, start = offset; mask != 0; mask >>>= 1, start += sizeWordCount) {
            if ((mask & 1) != 0) {
                words[start] += count;
                addProduct(words, start + Moments.SUM_WORD, start + Moments.SQUARES_WORD, number, count);
                if (isDeviation) {
                    addProduct(words, start + Moments.SQUARES_WORD, start + Moments.WORD_COUNT, lowSquare, count);
                    addProduct(words, start + Moments.SQUARES_WORD + 1, start + Moments.WORD_COUNT, highSquare, count);
                }
            }
        }
    }

    /** Adds the signed product to the little-endian integer from {@code start} up to {@code end}. */
    private static void addProduct(long[] words, int start, int end, long first, long second) {
        long addend = first * second;
        long nextAddend = Math.multiplyHigh(first, second);
        long carry = 0;
        for (int index = start; index < end; index++) {
            long sum = words[index] + addend + carry;
            carry = ((words[index] & addend) | ((words[index] | addend) & ~sum)) >>> (Long.SIZE - 1);
            words[index] = sum;
            addend = nextAddend;
            nextAddend >>= Long.SIZE - 1;
        }
    }

    @Override
    public void readResults(long[] words, int offset, long windowEnd, RowResults results, int firstResult) {
        for (int sizeIndex = 0; sizeIndex < sizeCount; sizeIndex++) {
            results.setMoments(firstResult + sizeIndex, words, offset + sizeIndex * sizeWordCount, isDeviation);
        }
    }
}
