package dev.gangway.operators.format.bytes;

/** Writes the decimal text of a number, 8 digits at a time, or its Avro decimal. */
public final class Decimals {
    /** What {@link #putDecimal} may write, with its padding. */
    static final int MAX_BYTES = 1 + 3 * Long.BYTES;

    private static final long DIGIT_GROUP = 100_000_000;
    private static final long ZERO_DIGITS = 0x3030303030303030L;

    private Decimals() {}

    /** Writes the ASCII text of {@link Long#toString(long)}, and returns the offset after it. */
    public static int putDecimal(byte[] array, int offset, long value) {
        if (value < 0 || value >= DIGIT_GROUP) {
            return putLargeDecimal(array, offset, value);
        }
        long digits = splitDigits(value);
        int zeroCount = Bits.countTrailingZeroBytes(digits | 1L << 56);
        Bytes.putLong(array, offset, (digits | ZERO_DIGITS) >>> (Byte.SIZE * zeroCount));
        return offset + Long.BYTES - zeroCount;
    }

    /** Like {@link #putDecimal}, for {@code unscaled / 10^scale}. It may write {@code scale + 2} bytes more. */
    public static int putScaledDecimal(byte[] array, int offset, long unscaled, int scale) {
        int end = putDecimal(array, offset, unscaled);
        if (scale == 0) {
            return end;
        }
        int firstDigit = unscaled < 0 ? offset + 1 : offset;
        int point = Math.max(end - scale, firstDigit + 1);
        for (int target = point + scale; target > point; target--) {
            array[target] = end > firstDigit ? array[--end] : (byte) '0';
        }
        if (end == firstDigit) {
            array[firstDigit] = '0';
        }
        array[point] = '.';
        return point + 1 + scale;
    }

    /** See {@link ByteWriter#writeAvroDecimal}. It overwrites 9 bytes, and returns the offset after the datum. */
    public static int putAvroDecimal(byte[] array, int offset, long unscaled) {
        int byteCount = Math.max(1, Bits.countHighBits(Bits.markSignificantBytes(Bytes.encodeZigzag(unscaled))));
        array[offset] = (byte) (2 * byteCount);
        Bytes.putLongBigEndian(array, offset + 1, unscaled << (Long.SIZE - Byte.SIZE * byteCount));
        return offset + 1 + byteCount;
    }

    private static int putLargeDecimal(byte[] array, int offset, long value) {
        // Dividing first covers Long.MIN_VALUE, whose magnitude is not a long.
        long upper = value / DIGIT_GROUP;
        long lower = value - upper * DIGIT_GROUP;
        if (value < 0) {
            array[offset++] = '-';
            upper = -upper;
            lower = -lower;
        }
        if (upper == 0) {
            return putDecimal(array, offset, lower);
        }
        int position = putDecimal(array, offset, upper);
        Bytes.putLong(array, position, splitDigits(lower) | ZERO_DIGITS);
        return position + Long.BYTES;
    }

    /**
     * The 8 decimal digits of {@code value}, one in each byte, starting in the lowest. Each step halves all lanes; the
     * multiplications divide by 10,000, 100 and 10.
     */
    private static long splitDigits(long value) {
        long quotients = (value * 109_951_163) >>> 40;
        long lanes = quotients | (value - 10_000 * quotients) << 32;
        quotients = ((lanes * 10_486) >>> 20) & 0x0000007F0000007FL;
        lanes = quotients | (lanes - 100 * quotients) << 16;
        quotients = ((lanes * 103) >>> 10) & 0x000F000F000F000FL;
        return quotients | (lanes - 10 * quotients) << 8;
    }
}
