package dev.gangway.operators.format.bytes;

import static dev.gangway.operators.format.bytes.AsciiWords.HIGH_BITS;
import static dev.gangway.operators.format.bytes.AsciiWords.ONES;

/** Searches text for ASCII characters, 8 bytes at a time. A search without a match returns {@code end}. */
public final class ByteSearch {
    private ByteSearch() {}

    /** The offset of the first of three characters, which may be equal. */
    public static int findAny(byte[] text, int start, int end, char first, char second, char third) {
        for (int offset = start; offset < end; offset += Long.BYTES) {
            long word = readWord(text, offset);
            long matches = matchFirst(word, first) | matchFirst(word, second) | matchFirst(word, third);
            if (matches != 0) {
                return locateMatch(offset, matches, end);
            }
        }
        return end;
    }

    public static int findCharacter(byte[] text, int start, int end, char character) {
        return findAny(text, start, end, character, character, character);
    }

    /** The offset of the first byte that a JSON string must escape. */
    public static int findJsonEscape(byte[] text, int start, int end) {
        for (int offset = start; offset < end; offset += Long.BYTES) {
            long word = readWord(text, offset);
            long matches = matchFirst(word, '"') | matchFirst(word, '\\') | ((word - ' ' * ONES) & ~word & HIGH_BITS);
            if (matches != 0) {
                return locateMatch(offset, matches, end);
            }
        }
        return end;
    }

    public static int findNonAscii(byte[] text, int start, int end) {
        for (int offset = start; offset < end; offset += Long.BYTES) {
            long matches = readWord(text, offset) & HIGH_BITS;
            if (matches != 0) {
                return locateMatch(offset, matches, end);
            }
        }
        return end;
    }

    /** Bytes beyond the array are 0. */
    private static long readWord(byte[] text, int offset) {
        return offset <= text.length - Long.BYTES
                ? Bytes.getLong(text, offset)
                : Bytes.getPartialWord(text, offset, text.length - offset);
    }

    /** The lowest set bit is the high bit of the first matching byte. Higher bits are undefined. */
    private static long matchFirst(long word, char character) {
        long differences = word ^ (character * ONES);
        return (differences - ONES) & ~differences & HIGH_BITS;
    }

    private static int locateMatch(int offset, long matches, int end) {
        return Math.min(end, offset + (Long.numberOfTrailingZeros(matches) >>> 3));
    }
}
