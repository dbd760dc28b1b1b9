package dev.gangway.operators.format.bytes;

/**
 * Branch-free replacements for the zero counts of {@link Long}. Only the C2 compiler turns those into one instruction;
 * under C1, which a host with many workers uses, they are chains of unpredictable branches.
 */
public final class Bits {
    private static final long BYTE_ONES = 0x0101010101010101L;
    private static final long LOW_SEVEN_BITS = 0x7F7F7F7F7F7F7F7FL;
    private static final int DOUBLE_FRACTION_BITS = 52;
    private static final int DOUBLE_EXPONENT_BIAS = 1023;

    private Bits() {}

    /** The number of bytes of {@code word} whose high bit is set. */
    public static int countHighBits(long word) {
        return (int) ((((word >>> 7) & BYTE_ONES) * BYTE_ONES) >>> 56);
    }

    /** The number of bytes below the lowest non-zero one; 8 for 0. */
    public static int countTrailingZeroBytes(long word) {
        return countHighBits(~word & (word - 1));
    }

    /**
     * Has the high bit of the highest non-zero byte of {@code word} and of each byte below it. Other bits are
     * undefined.
     */
    public static long markSignificantBytes(long word) {
        long marks = ((word & LOW_SEVEN_BITS) + LOW_SEVEN_BITS) | word;
        marks |= marks >>> 8;
        marks |= marks >>> 16;
        return marks | marks >>> 32;
    }

    /** The index of the only set bit of {@code powerOfTwo}, which is the exponent of the equal double. */
    public static int findBitIndex(long powerOfTwo) {
        int exponent = (int) (Double.doubleToRawLongBits((double) powerOfTwo) >>> DOUBLE_FRACTION_BITS);
        return (exponent - DOUBLE_EXPONENT_BIAS) & (Long.SIZE - 1);
    }
}
