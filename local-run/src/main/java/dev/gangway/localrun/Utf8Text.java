package dev.gangway.localrun;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.operators.format.bytes.ByteSearch;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;

/** Operations on ranges of UTF-8. Whitespace is that of {@link Character#isWhitespace}, and a line ends as for {@link java.io.BufferedReader}. */
final class Utf8Text {
    private Utf8Text() {}

    static String decodeText(byte[] text, int start, int end) {
        return new String(text, start, end - start, UTF_8);
    }

    /** The offset of the first invalid sequence, or {@code end}. */
    static int findInvalidSequence(byte[] text, int start, int end) {
        int firstNonAscii = ByteSearch.findNonAscii(text, start, end);
        if (firstNonAscii == end) {
            return end;
        }
        CharsetDecoder decoder = UTF_8.newDecoder();
        ByteBuffer bytes = ByteBuffer.wrap(text, firstNonAscii, end - firstNonAscii);
        CharBuffer characters = CharBuffer.allocate(4096);
        while (decoder.decode(bytes, characters.clear(), true).isOverflow()) {
            // The characters are not needed.
        }
        return bytes.position();
    }

    static boolean isLineBreak(byte character) {
        return character == '\n' || character == '\r';
    }

    static int findLineEnd(byte[] text, int start, int end) {
        return ByteSearch.findAny(text, start, end, '\n', '\r', '\r');
    }

    /** The offset after the line break at {@code lineEnd}, or {@code end} if the text ends there. */
    static int skipLineBreak(byte[] text, int lineEnd, int end) {
        boolean isPair = lineEnd + 1 < end && text[lineEnd] == '\r' && text[lineEnd + 1] == '\n';
        return Math.min(end, lineEnd + (isPair ? 2 : 1));
    }

    static int countLineBreaks(byte[] text, int start, int end) {
        int count = 0;
        for (int lineEnd = findLineEnd(text, start, end); lineEnd < end; count++) {
            lineEnd = findLineEnd(text, skipLineBreak(text, lineEnd, end), end);
        }
        return count;
    }

    /** The offset of the first character that is not whitespace, or {@code end}. */
    static int skipLeadingWhitespace(byte[] text, int start, int end) {
        while (start < end && text[start] <= ' ') {
            int length = text[start] >= 0 ? 1 : 3;
            if (!isWhitespace(text, start, Math.min(end, start + length))) {
                break;
            }
            start += length;
        }
        return start;
    }

    /** The offset after the last character that is not whitespace, or {@code start}. */
    static int skipTrailingWhitespace(byte[] text, int start, int end) {
        while (start < end && text[end - 1] <= ' ') {
            int length = text[end - 1] >= 0 ? 1 : 3;
            if (!isWhitespace(text, Math.max(start, end - length), end)) {
                break;
            }
            end -= length;
        }
        return end;
    }

    /** All whitespace that is not ASCII has three bytes, and begins with E1, E2 or E3. */
    private static boolean isWhitespace(byte[] text, int start, int end) {
        if (end - start == 1) {
            return text[start] >= 0 && Character.isWhitespace(text[start]);
        }
        return (text[start] & 0xFC) == 0xE0 && decodeText(text, start, end).isBlank();
    }
}
