package dev.gangway.operators.format.bytes;

/** Classifies and converts 8 ASCII characters at a time. A word is little-endian, so its first character is lowest. */
public final class AsciiWords {
    public static final long ONES = 0x0101010101010101L;
    public static final long HIGH_BITS = 0x8080808080808080L;

    private AsciiWords() {}

    /** The number of decimal digits at the start of {@code word}. */
    public static int countLeadingDigits(long word) {
        return Bits.countTrailingZeroBytes(~matchRange(word, '0', '9') & HIGH_BITS);
    }

    /** The value of the first {@code digitCount} characters, 1 to 8, or -1 if one is not a decimal digit. */
    public static long parseDigits(long word, int digitCount) {
        return countLeadingDigits(word) < digitCount ? -1 : convertDigits(word, digitCount);
    }

    /** Like {@link #parseDigits}, for characters that are known to be digits. */
    public static long convertDigits(long word, int digitCount) {
        long lanes = (word & (0x0F * ONES)) << (Long.SIZE - Byte.SIZE * digitCount);
        lanes = (lanes * 10 + (lanes >>> 8)) & 0x00FF00FF00FF00FFL;
        lanes = (lanes * 100 + (lanes >>> 16)) & 0x0000FFFF0000FFFFL;
        return (lanes * 10_000 + (lanes >>> 32)) & 0xFFFFFFFFL;
    }

    /** The 4 bytes that 8 lowercase hexadecimal digits stand for, little-endian, or -1 if a character is not one. */
    public static long parseHexDigits(long word) {
        long letters = matchRange(word, 'a', 'f');
        if ((letters | matchRange(word, '0', '9')) != HIGH_BITS) {
            return -1;
        }
        long nibbles = (word & (0x0F * ONES)) + 9 * (letters >>> 7);
        long lanes = (nibbles << 4 | nibbles >>> 8) & 0x00FF00FF00FF00FFL;
        lanes = (lanes | lanes >>> 8) & 0x0000FFFF0000FFFFL;
        return (lanes | lanes >>> 16) & 0xFFFFFFFFL;
    }

    /** The inverse of {@link #parseHexDigits}. */
    public static long formatHexDigits(int bytes) {
        long lanes = Integer.toUnsignedLong(bytes);
        lanes = (lanes | lanes << 16) & 0x0000FFFF0000FFFFL;
        lanes = (lanes | lanes << 8) & 0x00FF00FF00FF00FFL;
        long nibbles = (lanes >>> 4 | lanes << 8) & (0x0F * ONES);
        long letters = ((nibbles + 6 * ONES) >>> 4) & ONES;
        return nibbles + '0' * ONES + ('a' - '0' - 10) * letters;
    }

    /** Has the high bit of each byte of {@code word} that is from {@code first} to {@code last}, and no other bit. */
    private static long matchRange(long word, char first, char last) {
        long lowBits = word & ~HIGH_BITS;
        return (lowBits + (0x80 - first) * ONES) & ~(lowBits + (0x7F - last) * ONES) & ~word & HIGH_BITS;
    }
}
