package dev.gangway.operators.window;

/** Estimates a number of distinct {@link KeyWords words} by linear counting. With a bit for each key, the error is below 1% from 30,000 keys on. */
final class KeyCountEstimator {
    private final long[] bitmap;
    private final long bitCount;

    KeyCountEstimator(long maxKeyCount) {
        bitmap = new long[(int) (Math.min(maxKeyCount, Integer.MAX_VALUE) / Long.SIZE + 1)];
        bitCount = (long) Long.SIZE * bitmap.length;
    }

    void addWord(long word) {
        long bit = ((word >>> Integer.SIZE) * bitCount) >>> Integer.SIZE;
        bitmap[(int) (bit >>> 6)] |= 1L << bit;
    }

    long estimateKeyCount() {
        long zeroCount = bitCount;
        for (long bits : bitmap) {
            zeroCount -= Long.bitCount(bits);
        }
        return Math.round((double) bitCount * Math.log((double) bitCount / (double) Math.max(1, zeroCount)));
    }
}
