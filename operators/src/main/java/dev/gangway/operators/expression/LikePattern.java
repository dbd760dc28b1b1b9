package dev.gangway.operators.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.stream.IntStream;

/**
 * A pattern of SQL's {@code LIKE}, matched against valid UTF-8. A mismatch returns only to the last {@code %}, so the time is at
 * most the product of the two lengths.
 */
final class LikePattern {
    private static final int ANY_SEQUENCE = 256;
    private static final int ANY_CHARACTER = 257;

    /** Signed bytes and wildcards. */
    private final int[] elements;

    /** {@code escape} is one character, or empty. With {@code isLowerCase}, the pattern's ASCII letters are converted to that. */
    LikePattern(String pattern, String escape, boolean isLowerCase) {
        IntStream.Builder builder = IntStream.builder();
        boolean isEscaped = false;
        for (String character :
                pattern.codePoints().mapToObj(Character::toString).toList()) {
            if (!isEscaped && character.equals(escape)) {
                isEscaped = true;
            } else if (!isEscaped && (character.equals("%") || character.equals("_"))) {
                builder.add(character.equals("%") ? ANY_SEQUENCE : ANY_CHARACTER);
            } else {
                isEscaped = false;
                for (byte next : character.getBytes(UTF_8)) {
                    builder.add(isLowerCase ? TextConversions.convertToLowerCase(next) : next);
                }
            }
        }
        elements = builder.build().toArray();
    }

    boolean matchesText(byte[] text, int start, int end) {
        int index = 0;
        int retryIndex = -1;
        int retryOffset = 0;
        for (int offset = start; offset < end; ) {
            int element = index < elements.length ? elements[index++] : Integer.MIN_VALUE;
            if (element == ANY_SEQUENCE && index == elements.length) {
                return true;
            } else if (element == ANY_SEQUENCE) {
                retryIndex = index;
                retryOffset = offset;
            } else if (element == ANY_CHARACTER) {
                offset = skipCharacters(text, offset, end, 1);
            } else if (element == text[offset]) {
                offset++;
            } else if (retryIndex < 0) {
                return false;
            } else {
                index = retryIndex;
                retryOffset = skipCharacters(text, retryOffset, end, 1);
                offset = retryOffset;
            }
        }
        while (index < elements.length && elements[index] == ANY_SEQUENCE) {
            index++;
        }
        return index == elements.length;
    }

    /** The offset after {@code count} code points from {@code offset}, or {@code end}. */
    static int skipCharacters(byte[] text, int offset, int end, int count) {
        for (; count > 0 && offset < end; count--) {
            do {
                offset++;
            } while (offset < end && (text[offset] & 0xC0) == 0x80);
        }
        return offset;
    }
}
