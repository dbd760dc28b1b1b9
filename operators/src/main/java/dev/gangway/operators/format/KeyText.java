package dev.gangway.operators.format;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;

/** Allocation-free conversions between keys and their canonical ASCII forms. */
final class KeyText {
    static final int UUID_BYTES = 16;
    static final int UUID_TEXT_BYTES = 36;

    private static final int MAX_DECIMAL_DIGITS = 19;
    private static final byte[] MINIMUM_LONG = Long.toString(Long.MIN_VALUE).getBytes(US_ASCII);
    private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(US_ASCII);
    private static final byte[] HEX_VALUES = new byte[256];
    private static final int[] UUID_DIGIT_OFFSETS = {0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34};

    static {
        Arrays.fill(HEX_VALUES, (byte) -1);
        for (int value = 0; value < HEX_DIGITS.length; value++) {
            HEX_VALUES[HEX_DIGITS[value]] = (byte) value;
        }
    }

    private KeyText() {}

    /** The value whose {@link Long#toString(long)} is the text, or {@code Long.MIN_VALUE} if there is none. */
    static long parseCanonicalDecimal(byte[] text, int offset, int length) {
        boolean negative = length > 0 && text[offset] == '-';
        int start = negative ? offset + 1 : offset;
        int end = offset + length;
        if (start == end || end - start > MAX_DECIMAL_DIGITS || (text[start] == '0' && length > 1)) {
            return Long.MIN_VALUE;
        }
        long magnitude = 0;
        for (int index = start; index < end; index++) {
            int digit = text[index] - '0';
            if (digit < 0 || digit > 9) {
                return Long.MIN_VALUE;
            }
            magnitude = magnitude * 10 + digit;
        }
        // 19 digits fit in 64 unsigned bits, so an overflow shows as a negative magnitude.
        if (magnitude < 0) {
            return Long.MIN_VALUE;
        }
        return negative ? -magnitude : magnitude;
    }

    static boolean isMinimumLong(byte[] text, int offset, int length) {
        return Arrays.equals(text, offset, offset + length, MINIMUM_LONG, 0, MINIMUM_LONG.length);
    }

    /** Returns whether the 36 bytes are a lowercase UUID. May overwrite 16 bytes of {@code target} in either case. */
    static boolean parseUuid(byte[] text, int offset, byte[] target, int targetOffset) {
        if (text[offset + 8] != '-'
                || text[offset + 13] != '-'
                || text[offset + 18] != '-'
                || text[offset + 23] != '-') {
            return false;
        }
        int signs = 0;
        for (int index = 0; index < UUID_BYTES; index++) {
            int digitOffset = offset + UUID_DIGIT_OFFSETS[index];
            int value = HEX_VALUES[text[digitOffset] & 0xFF] << 4 | HEX_VALUES[text[digitOffset + 1] & 0xFF];
            signs |= value;
            target[targetOffset + index] = (byte) value;
        }
        return signs >= 0;
    }

    static void writeUuid(byte[] source, int offset, ByteWriter output) {
        int start = output.reserveBytes(UUID_TEXT_BYTES);
        byte[] text = output.getArray();
        Arrays.fill(text, start, start + UUID_TEXT_BYTES, (byte) '-');
        for (int index = 0; index < UUID_BYTES; index++) {
            putHex(text, start + UUID_DIGIT_OFFSETS[index], source[offset + index]);
        }
    }

    static void writeHex(byte[] source, int offset, int length, ByteWriter output) {
        int start = output.reserveBytes(2 * length);
        for (int index = 0; index < length; index++) {
            putHex(output.getArray(), start + 2 * index, source[offset + index]);
        }
    }

    private static void putHex(byte[] text, int offset, byte value) {
        text[offset] = HEX_DIGITS[(value >>> 4) & 0xF];
        text[offset + 1] = HEX_DIGITS[value & 0xF];
    }
}
