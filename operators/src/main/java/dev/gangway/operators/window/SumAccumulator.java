package dev.gangway.operators.window;

import dev.gangway.operators.format.FieldValue;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;

/** A sum or a filtered count: 128 bits for each size, low word first. An overflow would need 2^64 events in one window. */
record SumAccumulator(int sizeCount, int scale) implements Accumulator {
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
    public void readResult(long[] words, int offset, int sizeIndex, long windowStart, FieldValue result) {
        long low = words[offset + 2 * sizeIndex];
        long high = words[offset + 2 * sizeIndex + 1];
        if (high == low >> (Long.SIZE - 1)) {
            result.setNumber(low, scale);
        } else {
            byte[] bytes = ByteBuffer.allocate(2 * Long.BYTES)
                    .putLong(high)
                    .putLong(low)
                    .array();
            result.setNumber(new BigDecimal(new BigInteger(bytes), scale));
        }
    }
}
