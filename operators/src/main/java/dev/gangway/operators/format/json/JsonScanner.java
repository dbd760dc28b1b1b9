package dev.gangway.operators.format.json;

import static dev.gangway.operators.format.bytes.AsciiWords.HIGH_BITS;
import static dev.gangway.operators.format.bytes.AsciiWords.ONES;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gangway.operators.format.bytes.AsciiWords;
import dev.gangway.operators.format.bytes.Bits;
import dev.gangway.operators.format.bytes.Bytes;
import dev.gangway.operators.format.bytes.MalformedDataException;
import dev.gangway.operators.format.bytes.Utf8;
import dev.gangway.operators.format.value.Key;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Validates RFC 8259 JSON in place and reports where each value lies, without allocation. It replaces a streaming
 * parser on the data path; journal/decisions/json-decoding.md has the measurements. Invalid text throws {@link
 * MalformedDataException}.
 */
public final class JsonScanner {
    public enum Token {
        /** A string without escape sequences. */
        STRING,
        ESCAPED_STRING,
        INTEGER,
        /** A number with a fraction or an exponent. */
        DECIMAL,
        NULL,
        /** A boolean, an object or an array. */
        OTHER
    }

    private static final int END = -1;
    private static final int MAX_DEPTH = 200;
    private static final long[] POWERS_OF_TEN =
            LongStream.iterate(1, power -> 10 * power).limit(Long.BYTES + 1).toArray();
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
    private static final byte[] TRUE = "true".getBytes(US_ASCII);
    private static final byte[] FALSE = "false".getBytes(US_ASCII);
    private static final byte[] NULL = "null".getBytes(US_ASCII);

    private byte[] text = new byte[0];
    private int position;
    private int limit;
    private int tokenStart;
    private int tokenEnd;

    public void wrapText(byte[] text, int offset, int length) {
        // Avoids the write barrier, as in ByteReader.wrap.
        if (this.text != text) {
            this.text = text;
        }
        position = offset;
        limit = offset + length;
    }

    /** The start of the last string, after its quote, or of the last number. */
    public int getTokenStart() {
        return tokenStart;
    }

    public int getTokenEnd() {
        return tokenEnd;
    }

    /** The offset of the next byte that is not whitespace. */
    public int findNextOffset() {
        peekToken();
        return position;
    }

    /** The offset after the last value. */
    public int getOffset() {
        return position;
    }

    public boolean isAtEnd() {
        return peekToken() == END;
    }

    /** Consumes {@code character} if it comes next, after any whitespace. */
    public boolean consumeIfPresent(char character) {
        if (peekToken() != character) {
            return false;
        }
        position++;
        return true;
    }

    /** The UTF-8 bytes of {@code expected} as little-endian words, padded with zeros. */
    public static long[] convertToWords(String expected) {
        byte[] bytes = expected.getBytes(UTF_8);
        long[] words = new long[(bytes.length + Long.BYTES - 1) / Long.BYTES];
        Key.copyToWords(bytes, 0, bytes.length, words, 0);
        return words;
    }

    /** Consumes {@code length} bytes if they come next, after any whitespace, and equal {@code words} from {@link #convertToWords}. */
    public boolean consumeIfPresent(long[] words, int length) {
        int offset = findNextOffset();
        int end = offset + length;
        if (end > limit) {
            return false;
        }
        if (length > Long.BYTES && length <= 2 * Long.BYTES) {
            // Entering the loop costs as much as the comparison.
            boolean matches = Bytes.getLong(text, offset) == words[0]
                    && Bytes.getPartialWord(text, offset + Long.BYTES, length - Long.BYTES) == words[1];
            position = matches ? end : offset;
            return matches;
        }
        int index = 0;
        for (; end - offset > Long.BYTES; offset += Long.BYTES) {
            if (Bytes.getLong(text, offset) != words[index++]) {
                return false;
            }
        }
        if (Bytes.getPartialWord(text, offset, end - offset) != words[index]) {
            return false;
        }
        position = end;
        return true;
    }

    /** Consumes a UTF-8 byte order mark, if one comes next. */
    public boolean consumeByteOrderMark() {
        int end = Math.min(limit, position + BYTE_ORDER_MARK.length);
        if (!Arrays.equals(text, position, end, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length)) {
            return false;
        }
        position = end;
        return true;
    }

    /** After a member or an element: consumes a comma and returns true, or consumes {@code closing}. */
    public boolean consumeSeparator(char closing) {
        if (consumeIfPresent(',')) {
            return true;
        }
        expectCharacter(closing);
        return false;
    }

    /** Consumes a member's name and its colon. */
    public Token scanName() {
        expectCharacter('"');
        Token token = scanString();
        expectCharacter(':');
        return token;
    }

    public Token scanValue(int depth) {
        int first = peekToken();
        switch (first) {
            case '"' -> {
                position++;
                return scanString();
            }
            case '{' -> skipContainer('}', depth + 1);
            case '[' -> skipContainer(']', depth + 1);
            case 't' -> skipLiteral(TRUE);
            case 'f' -> skipLiteral(FALSE);
            case 'n' -> {
                skipLiteral(NULL);
                return Token.NULL;
            }
            default -> {
                return scanNumber();
            }
        }
        return Token.OTHER;
    }

    private void skipContainer(char closing, int depth) {
        if (depth > MAX_DEPTH) {
            throw new MalformedDataException("JSON is nested more than " + MAX_DEPTH + " deep");
        }
        position++;
        if (consumeIfPresent(closing)) {
            return;
        }
        do {
            if (closing == '}') {
                scanName();
            }
            scanValue(depth);
        } while (consumeSeparator(closing));
    }

    private void skipLiteral(byte[] literal) {
        if (!Arrays.equals(text, position, Math.min(limit, position + literal.length), literal, 0, literal.length)) {
            throw createFailure("a value");
        }
        position += literal.length;
    }

    private Token scanString() {
        tokenStart = position;
        skipPlainCharacters();
        if (peekByte() != '"') {
            return scanRemainingCharacters();
        }
        tokenEnd = position++;
        return Token.STRING;
    }

    private Token scanRemainingCharacters() {
        Token token = Token.STRING;
        boolean ascii = true;
        while (true) {
            skipPlainCharacters();
            int next = peekByte();
            if (next == '"') {
                break;
            } else if (next == '\\') {
                skipEscapeSequence();
                token = Token.ESCAPED_STRING;
            } else if (next < ' ') {
                throw createFailure("a closing quote");
            } else {
                ascii &= next < 0x80;
                position++;
            }
        }
        tokenEnd = position++;
        if (!ascii) {
            Utf8.validateText(text, tokenStart, tokenEnd - tokenStart);
        }
        return token;
    }

    /** Advances 8 bytes at a time to a quote, a backslash, a control character or a byte that is not ASCII. */
    private void skipPlainCharacters() {
        int index = position;
        int lastWord = Math.min(limit, text.length - Long.BYTES + 1);
        while (index < lastWord) {
            long word = Bytes.getLong(text, index);
            // A subtraction sets the high bit of a byte that is too small. Only bytes after a match get a wrong borrow.
            long matches =
                    (word | (word - ' ' * ONES) | ((word ^ ('"' * ONES)) - ONES) | ((word ^ ('\\' * ONES)) - ONES))
                            & HIGH_BITS;
            if (matches != 0) {
                index += Bits.countTrailingZeroBytes(matches);
                break;
            }
            index += Long.BYTES;
        }
        position = Math.min(index, limit);
    }

    private void skipEscapeSequence() {
        position++;
        int kind = peekByte();
        if ("\"\\/bfnrtu".indexOf(kind) < 0) {
            throw createFailure("an escape sequence");
        }
        position++;
        for (int count = kind == 'u' ? 4 : 0; count > 0; count--, position++) {
            if (Character.digit(peekByte(), 16) < 0) {
                throw createFailure("a hexadecimal digit");
            }
        }
    }

    /**
     * Consumes and returns an integer of up to 15 digits without a sign, if it comes next and a comma or a closing brace
     * follows it. Otherwise it consumes nothing, and returns -1.
     */
    public long scanShortInteger() {
        int start = position;
        if (start > text.length - 2 * Long.BYTES) {
            return -1;
        }
        long first = Bytes.getLong(text, start);
        int firstCount = AsciiWords.countLeadingDigits(first);
        if (firstCount == 0 || (firstCount > 1 && (byte) first == '0')) {
            return -1;
        }
        long value = AsciiWords.convertDigits(first, firstCount);
        int end = start + firstCount;
        if (firstCount == Long.BYTES) {
            long second = Bytes.getLong(text, end);
            int secondCount = AsciiWords.countLeadingDigits(second);
            value = secondCount == 0
                    ? value
                    : value * POWERS_OF_TEN[secondCount] + AsciiWords.convertDigits(second, secondCount);
            end += secondCount;
        }
        if (end >= limit || end - start == 2 * Long.BYTES || (text[end] != ',' && text[end] != '}')) {
            return -1;
        }
        tokenStart = start;
        tokenEnd = end;
        position = end;
        return value;
    }

    private Token scanNumber() {
        if (scanShortInteger() >= 0) {
            return Token.INTEGER;
        }
        tokenStart = position;
        if (peekByte() == '-') {
            position++;
        }
        if (peekByte() == '0') {
            position++;
        } else {
            skipDigits("a value");
        }
        Token token = Token.INTEGER;
        if (peekByte() == '.') {
            position++;
            skipDigits("a digit");
            token = Token.DECIMAL;
        }
        if (peekByte() == 'e' || peekByte() == 'E') {
            position++;
            if (peekByte() == '+' || peekByte() == '-') {
                position++;
            }
            skipDigits("a digit");
            token = Token.DECIMAL;
        }
        tokenEnd = position;
        return token;
    }

    private void skipDigits(String expected) {
        int index = position;
        for (int digitCount = Long.BYTES; digitCount == Long.BYTES && index < limit; index += digitCount) {
            long word = Bytes.getPartialWord(text, index, Math.min(Long.BYTES, limit - index));
            digitCount = AsciiWords.countLeadingDigits(word);
        }
        if (index == position) {
            throw createFailure(expected);
        }
        position = index;
    }

    private void expectCharacter(char character) {
        if (!consumeIfPresent(character)) {
            throw createFailure("'" + character + "'");
        }
    }

    private int peekByte() {
        return position < limit ? text[position] & 0xFF : END;
    }

    private int peekToken() {
        int next = peekByte();
        return next > ' ' ? next : skipWhitespace();
    }

    private int skipWhitespace() {
        int next = peekByte();
        while (next <= ' ' && (next == ' ' || next == '\n' || next == '\r' || next == '\t')) {
            position++;
            next = peekByte();
        }
        return next;
    }

    private MalformedDataException createFailure(String expected) {
        return new MalformedDataException((position < limit ? "invalid" : "truncated") + " JSON: expected " + expected);
    }
}
