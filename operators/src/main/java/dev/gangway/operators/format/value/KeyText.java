package dev.gangway.operators.format.value;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.gangway.operators.format.bytes.AsciiWords;
import dev.gangway.operators.format.bytes.ByteWriter;
import dev.gangway.operators.format.bytes.Bytes;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Allocation-free conversions between keys and their canonical ASCII forms. */
public final class KeyText {
    public static final int UUID_BYTES = 16;
    public static final int UUID_TEXT_BYTES = 36;

    private static final int MAX_DECIMAL_DIGITS = 19;
    private static final Pattern ANY_UUID =
            Pattern.compile("(?i)(?:urn:uuid:|\\{)?([0-9a-f]{8}(?:-?[0-9a-f]{4}){4}[0-9a-f]{8})}?");
    private static final byte[] MINIMUM_LONG = Long.toString(Long.MIN_VALUE).getBytes(US_ASCII);
    private static final byte[] HEX_DIGITS = "0123456789abcdef".getBytes(US_ASCII);

    private KeyText() {}

    /** The value whose {@link Long#toString(long)} is the text, or {@code Long.MIN_VALUE} if there is none. */
    public static long parseCanonicalDecimal(byte[] text, int offset, int length) {
        boolean negative = length > 0 && text[offset] == '-';
        int start = negative ? offset + 1 : offset;
        int end = offset + length;
        if (start == end || end - start > MAX_DECIMAL_DIGITS || (text[start] == '0' && length > 1)) {
            return Long.MIN_VALUE;
        }
        long magnitude = 0;
        int digitCount = (end - start - 1) % Long.BYTES + 1;
        for (int index = start; index < end; index += digitCount, digitCount = Long.BYTES) {
            long digits = AsciiWords.parseDigits(Bytes.getPartialWord(text, index, digitCount), digitCount);
            if (digits < 0) {
                return Long.MIN_VALUE;
            }
            magnitude = magnitude * 100_000_000 + digits;
        }
        // 19 digits fit in 64 unsigned bits, so an overflow shows as a negative magnitude.
        if (magnitude < 0) {
            return Long.MIN_VALUE;
        }
        return negative ? -magnitude : magnitude;
    }

    static boolean isMinimumLong(byte[] text, int offset, int length) {
        return length == MINIMUM_LONG.length
                && Arrays.equals(text, offset, offset + length, MINIMUM_LONG, 0, MINIMUM_LONG.length);
    }

    /** Returns whether the 36 bytes are a lowercase UUID, and if so stores it in {@code target}. */
    public static boolean parseUuid(byte[] text, int offset, Key target) {
        if (text[offset + 8] != '-'
                || text[offset + 13] != '-'
                || text[offset + 18] != '-'
                || text[offset + 23] != '-') {
            return false;
        }
        long first = AsciiWords.parseHexDigits(Bytes.getLong(text, offset));
        long second = AsciiWords.parseHexDigits(joinDigitGroups(text, offset + 9));
        long third = AsciiWords.parseHexDigits(joinDigitGroups(text, offset + 19));
        long fourth = AsciiWords.parseHexDigits(Bytes.getLong(text, offset + 28));
        if ((first | second | third | fourth) < 0) {
            return false;
        }
        target.setUuid(first | second << Integer.SIZE, third | fourth << Integer.SIZE);
        return true;
    }

    /** Stores a UUID in any case, with or without hyphens, braces or its URN prefix. Ignores any other text. */
    public static void parseAnyUuid(String text, Key target) {
        Matcher uuid = ANY_UUID.matcher(text);
        if (uuid.matches()) {
            target.setBytes(HexFormat.of().parseHex(uuid.group(1).replace("-", "")), 0, UUID_BYTES);
        }
    }

    /** The 4 characters before and the 4 after the hyphen at {@code offset + 4}. */
    private static long joinDigitGroups(byte[] text, int offset) {
        return Integer.toUnsignedLong(Bytes.getInt(text, offset))
                | (long) Bytes.getInt(text, offset + 5) << Integer.SIZE;
    }

    public static void writeUuid(byte[] source, int offset, ByteWriter output) {
        int start = output.reserveBytes(UUID_TEXT_BYTES);
        byte[] text = output.getArray();
        long second = AsciiWords.formatHexDigits(Bytes.getInt(source, offset + 4));
        long third = AsciiWords.formatHexDigits(Bytes.getInt(source, offset + 8));
        Bytes.putLong(text, start, AsciiWords.formatHexDigits(Bytes.getInt(source, offset)));
        putDigitGroups(text, start + 8, second);
        putDigitGroups(text, start + 18, third);
        Bytes.putLong(text, start + 28, AsciiWords.formatHexDigits(Bytes.getInt(source, offset + 12)));
    }

    /** Writes a hyphen before each half of {@code digits}. */
    private static void putDigitGroups(byte[] text, int offset, long digits) {
        text[offset] = '-';
        Bytes.putInt(text, offset + 1, (int) digits);
        text[offset + 5] = '-';
        Bytes.putInt(text, offset + 6, (int) (digits >>> Integer.SIZE));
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
