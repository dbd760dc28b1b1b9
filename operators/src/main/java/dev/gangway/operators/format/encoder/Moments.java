package dev.gangway.operators.format.encoder;

import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.value.Fraction;
import dev.gangway.protocol.job.RowLayout;
import java.math.BigInteger;

/**
 * Computes an average or a sample standard deviation from the moments of unscaled values.
 *
 * <p>Layout in little-endian longs: the number of values; their sum (2); for a deviation, the sum of their squares (3).
 */
public final class Moments {
    public static final int SUM_WORD = 1;
    public static final int SQUARES_WORD = 3;
    public static final int WORD_COUNT = 6;

    /**
     * The root of an integer N that is no square differs from a fraction with the denominator k by more than 1 / (3 k^2 root). So with
     * this many more fraction bits than it has integer bits, it compares as the exact root does, for every k below 2^62.
     */
    private static final int GUARD_BITS = 128;

    /** Above the relative error of a root that is computed with doubles. */
    private static final double MAX_DOUBLE_ERROR = 0x1p-48;

    private static final int SEED_BITS = 100;

    private Moments() {}

    /** Requires at least one value. */
    static void computeAverage(byte[] moments, int scale, Fraction result) {
        long count = Bytes.getLong(moments, 0);
        if (!result.trySetRatio(
                readLong(moments, SUM_WORD, SQUARES_WORD),
                Fraction.multiplyLongs(count, Fraction.getPowerOfTen(scale)))) {
            result.setRatio(
                    readInteger(moments, SUM_WORD, SQUARES_WORD),
                    BigInteger.TEN.pow(scale).multiply(BigInteger.valueOf(count)));
        }
    }

    /** Requires at least two values. A rational result is exact; for any other, see {@link #GUARD_BITS}. */
    static void computeDeviation(byte[] moments, int scale, Fraction result) {
        BigInteger count = readInteger(moments, 0, SUM_WORD);
        BigInteger pairCount = count.multiply(count.subtract(BigInteger.ONE));
        BigInteger square = count.multiply(readInteger(moments, SQUARES_WORD, WORD_COUNT))
                .subtract(readInteger(moments, SUM_WORD, SQUARES_WORD).pow(2))
                .multiply(pairCount);
        int fractionBits = square.bitLength() / 2 + GUARD_BITS;
        result.setRatio(
                computeRoot(square.shiftLeft(2 * fractionBits)),
                pairCount.multiply(BigInteger.TEN.pow(scale)).shiftLeft(fractionBits));
    }

    /** Returns the deviation as a row has it, or {@link Fraction#OVERFLOW} if doubles cannot decide its last digit. */
    static long estimateDeviation(byte[] moments) {
        long count = Bytes.getLong(moments, 0);
        long sum = readLong(moments, SUM_WORD, SQUARES_WORD);
        long minuend = Fraction.multiplyLongs(count, readLong(moments, SQUARES_WORD, WORD_COUNT));
        if (minuend == Fraction.OVERFLOW) {
            return Fraction.OVERFLOW;
        }
        // The square of the sum is at most the minuend.
        double root = Fraction.getPowerOfTen(RowLayout.EXTRA_SCALE)
                * Math.sqrt((double) (minuend - sum * sum) / count / (count - 1));
        long rounded = Math.round(root * (1 - MAX_DOUBLE_ERROR));
        return rounded == Math.round(root * (1 + MAX_DOUBLE_ERROR)) ? rounded : Fraction.OVERFLOW;
    }

    /** Rounds down. Newton's method from a double takes a tenth of the time of {@link BigInteger#sqrt}. */
    private static BigInteger computeRoot(BigInteger square) {
        if (square.signum() == 0) {
            return square;
        }
        int shift = Math.max(0, square.bitLength() - SEED_BITS) / 2;
        BigInteger root = BigInteger.valueOf(
                        (long) Math.sqrt(square.shiftRight(2 * shift).doubleValue()))
                .shiftLeft(shift);
        do {
            // After the first step, no estimate is below the result.
            root = root.add(square.divide(root)).shiftRight(1);
        } while (root.multiply(root).compareTo(square) > 0);
        return root;
    }

    /** The integer in the words from {@code start} up to {@code end}, or {@link Fraction#OVERFLOW}. */
    private static long readLong(byte[] moments, int start, int end) {
        long low = Bytes.getLong(moments, start * Long.BYTES);
        for (int index = start + 1; index < end; index++) {
            if (Bytes.getLong(moments, index * Long.BYTES) != low >> (Long.SIZE - 1)) {
                return Fraction.OVERFLOW;
            }
        }
        return low;
    }

    private static BigInteger readInteger(byte[] moments, int start, int end) {
        byte[] bigEndian = new byte[(end - start) * Long.BYTES];
        for (int index = start; index < end; index++) {
            Bytes.putLongBigEndian(
                    bigEndian, (end - 1 - index) * Long.BYTES, Bytes.getLong(moments, index * Long.BYTES));
        }
        return new BigInteger(bigEndian);
    }
}
